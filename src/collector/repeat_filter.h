// Finds the events that a partition emits a second time after a `recover`.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string_view>
#include <unordered_map>

namespace chainkeeper {

// The survivor executes its uncommitted batches again, and the timers of the lost ones expire
// again. Only a reader knows which of their events it has had. Those can have other sequence
// numbers now.
class RepeatFilter {
 public:
  // Returns whether `line` starts a generation.
  static bool is_boundary(std::string_view line);

  // Takes every line of one cluster in the order of collection, or at least each boundary and the
  // lines of interest. Returns whether `line` repeats one of the batches that a recovery undid.
  bool check_repeat(std::string_view line);

 private:
  static constexpr std::size_t kMaxRecentCount = std::size_t{1} << 21U;  // Of all partitions.

  struct RecentEvent {
    std::uint64_t sequence = 0;
    std::uint64_t hash = 0;  // Without the sequence number.
  };

  struct Partition {
    std::deque<RecentEvent> recent_events;
    std::unordered_map<std::uint64_t, std::size_t> undone_counts;  // By hash.
  };

  std::map<std::uint32_t, Partition> partitions_;
};

}  // namespace chainkeeper
