// Gives a test access to tables that the built-in functions keep private.
#pragma once

#include <functional>
#include <string_view>
#include <utility>

#include "chainkeeper/function.h"

namespace chainkeeper {

// Forwards the declarations of a chain's functions. It must outlive the Harness.
class ObservedTable : private TableSetup {
 public:
  // `expiry_handler` is set for the table, unless its function sets another.
  explicit ObservedTable(std::string_view name, ExpiryHandler expiry_handler = {})
      : name_(name), expiry_handler_(std::move(expiry_handler)) {}

  FunctionRegistry wrap_registry(FunctionRegistry registry) {
    for (FunctionType& type : registry) {
      type.load = [this, load = type.load](ConfigReader& reader,
                                           const AddressPlan& plan) -> FunctionFactory {
        return [this, factory = load(reader, plan)](TableSetup& setup, std::uint32_t partition) {
          setup_ = &setup;
          return factory(*this, partition);
        };
      };
    }
    return registry;
  }

  // Of the latest declaration, so the chain should have one partition.
  RawTable* get_table() const { return table_; }
  std::size_t get_row_byte_count() const { return row_byte_count_; }

 private:
  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override {
    Declaration& declaration = setup_->declare_table(name, key_byte_count, value_byte_count, phase);
    if (name == name_) {
      declaration.expiry_handler = expiry_handler_;
      table_ = declaration.table;
      row_byte_count_ = detail::kWordBytes + detail::round_up_to_words(key_byte_count) +
                        detail::round_up_to_words(value_byte_count);
    }
    return declaration;
  }

  std::string_view name_;
  ExpiryHandler expiry_handler_;
  TableSetup* setup_ = nullptr;
  RawTable* table_ = nullptr;
  std::size_t row_byte_count_ = 0;
};

}  // namespace chainkeeper
