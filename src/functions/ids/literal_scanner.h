// Finds which of many literals occur in a buffer, with Hyperscan.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "payload_check.h"

struct hs_database;

namespace chainkeeper::ids {

// Immutable, and safe to share between threads.
class LiteralScanner {
 public:
  static constexpr std::size_t kMaxLiteralBytes = 32;

  // False for a literal that is searched by itself: one of under 3 bytes halves Hyperscan's speed,
  // and one that repeats a byte makes it confirm every offset of padding.
  static bool is_database_literal(const Literal& literal);

  // Requires 1 to kMaxLiteralBytes in each literal.
  explicit LiteralScanner(const std::vector<Literal>& literals);

  // Appends the indexes of the literals that occur in `bytes`. Their order and their repeats may
  // depend on the CPU.
  void scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

  // As scan, in one of scan_distinct_parts, and for the literals for which is_database_literal
  // holds.
  void scan_database(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

 private:
  std::vector<std::pair<Literal, std::uint32_t>> short_literals_;  // With their indexes.
  std::shared_ptr<hs_database> database_;
  std::uint64_t scratch_version_ = 0;  // The first one that fits database_.
};

// Returns a long range of `bytes` that repeats 8 bytes, as zero padding does, and has at least
// kMaxLiteralBytes + 8 of such bytes before and after it. Every literal that overlaps it then also
// occurs outside it. Without one, returns an empty range at the end.
Range find_redundant_range(std::string_view bytes);

// Calls `scan(part)` for the parts of `bytes` between such ranges, in which a search would have a
// candidate at every offset.
template <typename Scan>
void scan_distinct_parts(std::string_view bytes, Scan scan) {
  while (!bytes.empty()) {
    const Range redundant = find_redundant_range(bytes);
    scan(bytes.substr(0, redundant.begin));
    bytes.remove_prefix(redundant.end);
  }
}

// Sorts `indexes`, and removes repeats.
void sort_unique(std::vector<std::uint32_t>& indexes);

}  // namespace chainkeeper::ids
