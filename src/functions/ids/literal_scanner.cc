#include "literal_scanner.h"

#include <hs.h>

#include <algorithm>
#include <cstring>
#include <mutex>
#include <new>
#include <string>

#include <fmt/format.h>

#include "chainkeeper/bytes.h"
#include "chainkeeper/config.h"
#include "literal_search.h"

namespace chainkeeper::ids {
namespace {

// Hyperscan needs memory for each thread, of a size that fits every database.
struct ScanScratch {
  ScanScratch() = default;
  ScanScratch(const ScanScratch&) = delete;
  ~ScanScratch() { hs_free_scratch(memory); }

  hs_scratch_t* memory = nullptr;
  std::uint64_t version = 0;
};

struct ScratchPrototype {
  std::mutex mutex;
  ScanScratch scratch;
};

ScratchPrototype& get_scratch_prototype() {
  static ScratchPrototype prototype;
  return prototype;
}

// With valid arguments, only an allocation can fail.
void require_hyperscan_success(hs_error_t status) {
  if (status != HS_SUCCESS) throw std::bad_alloc();
}

hs_scratch_t* get_thread_scratch(std::uint64_t min_version) {
  thread_local ScanScratch scratch;
  if (scratch.version < min_version) [[unlikely]] {
    ScratchPrototype& prototype = get_scratch_prototype();
    const std::scoped_lock lock(prototype.mutex);
    hs_scratch_t* clone = nullptr;
    require_hyperscan_success(hs_clone_scratch(prototype.scratch.memory, &clone));
    hs_free_scratch(scratch.memory);
    scratch.memory = clone;
    scratch.version = prototype.scratch.version;
  }
  return scratch.memory;
}

// NOLINTNEXTLINE(google-runtime-int): the signature is Hyperscan's.
int append_literal_index(unsigned index, unsigned long long /*from*/, unsigned long long /*to*/,
                         unsigned /*flags*/, void* indexes) {
  static_cast<std::vector<std::uint32_t>*>(indexes)->push_back(index);
  return 0;
}

}  // namespace

Range find_redundant_range(std::string_view bytes) {
  constexpr Position kPeriod = 8;
  constexpr Position kMargin = LiteralScanner::kMaxLiteralBytes + kPeriod;
  constexpr Position kBlockBytes = 128;
  const std::uint8_t* const data = get_text_bytes(bytes).data();
  const Position size = std::ssize(bytes);
  const auto is_periodic = [&](Position offset) {
    return offset + kPeriod + kBlockBytes <= size &&
           load_unaligned<std::uint64_t>(data + offset) ==
               load_unaligned<std::uint64_t>(data + offset + kPeriod) &&
           std::memcmp(data + offset, data + offset + kPeriod, kBlockBytes) == 0;
  };
  for (Position begin = 0; begin < size; begin += kBlockBytes) {
    Position end = begin;
    while (is_periodic(end)) end += kBlockBytes;
    if (end > begin) return {begin + kMargin, end + kPeriod - kMargin};
  }
  return {size, size};
}

bool LiteralScanner::is_database_literal(const Literal& literal) {
  return literal.bytes.size() >= 3 &&
         literal.bytes.find_first_not_of(literal.bytes[0]) != std::string::npos;
}

LiteralScanner::LiteralScanner(const std::vector<Literal>& literals) {
  // hs_compile_lit_multi takes a literal that starts with a zero byte for an empty one.
  std::vector<std::string> expressions;
  expressions.reserve(literals.size());
  std::vector<const char*> pointers;
  std::vector<unsigned> flags;
  std::vector<unsigned> indexes;
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    const Literal& literal = literals[index];
    if (!is_database_literal(literal)) {
      short_literals_.emplace_back(literal, index);
      continue;
    }
    indexes.push_back(index);
    expressions.push_back(
        fmt::format("\\x{:02x}", fmt::join(get_text_bytes(literal.bytes), "\\x")));
    pointers.push_back(expressions.back().c_str());
    flags.push_back(HS_FLAG_SINGLEMATCH | (literal.ignores_case ? HS_FLAG_CASELESS : 0));
  }
  if (indexes.empty()) return;
  hs_database_t* database = nullptr;
  hs_compile_error_t* error = nullptr;
  if (hs_compile_multi(pointers.data(), flags.data(), indexes.data(), indexes.size(), HS_MODE_BLOCK,
                       nullptr, &database, &error) != HS_SUCCESS) {
    const std::shared_ptr<hs_compile_error_t> owner(error, hs_free_compile_error);
    throw InputError(
        fmt::format("Hyperscan cannot compile the rules' literals: {}", error->message));
  }
  database_.reset(database, hs_free_database);
  ScratchPrototype& prototype = get_scratch_prototype();
  const std::scoped_lock lock(prototype.mutex);
  require_hyperscan_success(hs_alloc_scratch(database, &prototype.scratch.memory));
  scratch_version_ = ++prototype.scratch.version;
}

void LiteralScanner::scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const {
  scan_distinct_parts(bytes, [&](std::string_view part) {
    for (const auto& [literal, index] : short_literals_) {
      if (find_literal(part, literal) != std::string_view::npos) indexes.push_back(index);
    }
    scan_database(part, indexes);
  });
}

void LiteralScanner::scan_database(std::string_view bytes,
                                   std::vector<std::uint32_t>& indexes) const {
  if (!database_) return;
  require_hyperscan_success(hs_scan(database_.get(), bytes.data(), bytes.size(), 0,
                                    get_thread_scratch(scratch_version_), append_literal_index,
                                    &indexes));
}

void sort_unique(std::vector<std::uint32_t>& indexes) {
  if (indexes.size() < 2) return;
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

}  // namespace chainkeeper::ids
