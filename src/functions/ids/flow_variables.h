// The flowbits and flowints of one flow.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "flow.h"
#include "rule.h"

namespace chainkeeper::ids {

class FlowVariables {
 public:
  void load(const BufferStore& buffers, const Inspection& inspection);
  void store(BufferStore& buffers, Inspection& inspection) const;

  bool passes_tests(const Rule& rule) const;
  void apply_changes(const Rule& rule);

 private:
  bool passes_test(const Flowbit& bit) const;
  bool passes_test(const FlowInteger& integer) const;
  void change_integer(const FlowInteger& integer);
  std::optional<std::uint32_t> find_integer(std::uint32_t name_hash) const;
  std::uint32_t get_operand(const FlowInteger& integer) const;

  // A set bit is the hash of its name. An integer has that hash in the upper half, and its value in
  // the lower.
  std::vector<std::uint64_t> words_;
};

}  // namespace chainkeeper::ids
