#include "literal_database.h"

#include <atomic>
#include <stdexcept>

#include <fmt/format.h>
#include <hs.h>

namespace chainkeeper::ids {
namespace {

std::atomic<std::size_t> database_count;

void check_status(hs_error_t status, std::string_view function_name) {
  if (status != HS_SUCCESS) {
    throw std::runtime_error(fmt::format("{} failed with status {}", function_name, status));
  }
}

// One thread's scratch space, which grows to fit each database that the thread uses.
class Scratch {
 public:
  Scratch() = default;
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { hs_free_scratch(scratch_); }

  hs_scratch_t* prepare(const hs_database_t* database, std::size_t serial_number) {
    if (serial_number >= is_prepared_.size()) is_prepared_.resize(serial_number + 1);
    if (!is_prepared_[serial_number]) {
      check_status(hs_alloc_scratch(database, &scratch_), "hs_alloc_scratch");
      is_prepared_[serial_number] = true;
    }
    return scratch_;
  }

 private:
  hs_scratch_t* scratch_ = nullptr;
  std::vector<bool> is_prepared_;
};

int append_index(unsigned index, unsigned long long /*begin*/, unsigned long long /*end*/,
                 unsigned /*flags*/, void* context) {
  auto& indexes = *static_cast<std::vector<std::uint32_t>*>(context);
  if (indexes.empty() || indexes.back() != index) indexes.push_back(index);
  return 0;
}

}  // namespace

LiteralDatabase::LiteralDatabase(const std::vector<Literal>& literals,
                                 const std::vector<std::uint32_t>& indexes)
    : serial_number_(database_count++) {
  // hs_compile_lit_multi of Vectorscan 5.4.9 refuses a literal that starts with a zero byte.
  std::vector<std::string> expressions(indexes.size());
  std::vector<const char*> patterns;
  std::vector<unsigned> flags;
  for (const std::uint32_t index : indexes) {
    const Literal& literal = literals[index];
    std::string& expression = expressions[patterns.size()];
    for (const unsigned char byte : literal.bytes) expression += fmt::format("\\x{:02x}", byte);
    patterns.push_back(expression.c_str());
    flags.push_back(literal.ignores_case ? HS_FLAG_CASELESS : 0);
  }
  hs_database_t* database = nullptr;
  hs_compile_error_t* error = nullptr;
  if (hs_compile_multi(patterns.data(), flags.data(), indexes.data(), indexes.size(), HS_MODE_BLOCK,
                       nullptr, &database, &error) != HS_SUCCESS) {
    const std::string message = fmt::format("hs_compile_multi failed: {}", error->message);
    hs_free_compile_error(error);
    throw std::runtime_error(message);
  }
  database_.reset(database, hs_free_database);
}

void LiteralDatabase::scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  if (bytes.empty()) return;  // hs_scan refuses a null pointer, even with a length of 0.
  thread_local Scratch scratch;
  check_status(hs_scan(database_.get(), bytes.data(), bytes.size(), 0,
                       scratch.prepare(database_.get(), serial_number_), append_index, &indexes),
               "hs_scan");
}

}  // namespace chainkeeper::ids
