// The refused attempts whose outcome is still to come.
#pragma once

#include <cstdint>

#include "chainkeeper/table.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

// One bit per attempt. A row covers 64 consecutive stamps, so a fast scanner uses few rows, and
// uses them in order.
class AttemptSet {
 public:
  explicit AttemptSet(TableSetup& setup)
      : bitmaps_(setup, "refused_attempts", {.phase = Phase::kComplete}) {}

  void insert(AttemptId attempt) { *bitmaps_.find_or_insert(get_key(attempt)) |= get_bit(attempt); }

  // Returns whether `attempt` was in the set.
  bool erase(AttemptId attempt) {
    if (bitmaps_.get_row_count() == 0) return false;
    const auto row = bitmaps_.find(get_key(attempt));
    if (!row || (*row & get_bit(attempt)) == 0) return false;
    *row &= ~get_bit(attempt);
    if (*row == 0) row.erase();
    return true;
  }

  void prefetch(AttemptId attempt) {
    if (bitmaps_.get_row_count() != 0) bitmaps_.prefetch(get_key(attempt));
  }

 private:
  static AttemptId get_key(AttemptId attempt) { return {attempt.sequence / 64, attempt.partition}; }
  static std::uint64_t get_bit(AttemptId attempt) {
    return std::uint64_t{1} << (attempt.sequence % 64);
  }

  Table<AttemptId, std::uint64_t> bitmaps_;
};

}  // namespace chainkeeper::scan_detector
