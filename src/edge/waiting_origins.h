#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <utility>

#include <absl/container/btree_map.h>

#include "edge/packet_origin.h"

namespace chainkeeper {

// Lower bounds of the times of packets that leave in any order. The packets of about a millisecond
// form a group, so one costs an addition.
class WaitingOrigins {
 public:
  // Returns the group of the packet.
  std::uint64_t add_origin(const PacketOrigin& origin) {
    const MonotonicTime time = origin.get_earliest_time();
    if (groups_.empty() || time >= group_end_) {
      groups_.push_back({time});
      group_end_ = time + 1ms;
    }
    groups_.back().earliest_time = std::min(groups_.back().earliest_time, time);
    ++groups_.back().packet_count;
    if (origin.other_partition) [[unlikely]]
      ++hairpin_counts_[get_hairpin_key(origin)];
    return first_group_ + groups_.size() - 1;
  }

  void remove_origin(const PacketOrigin& origin, std::uint64_t group) {
    --groups_[group - first_group_].packet_count;
    for (; !groups_.empty() && groups_.front().packet_count == 0; ++first_group_)
      groups_.pop_front();
    if (!origin.other_partition) [[likely]]
      return;
    const auto found = hairpin_counts_.find(get_hairpin_key(origin));
    if (--found->second == 0) hairpin_counts_.erase(found);
  }

  // Calls `visit(PacketOrigin)` with the bounds.
  template <typename Visitor>
  void visit_origins(Visitor visit) const {
    for (const Group& group : groups_) {
      if (group.packet_count > 0) visit(PacketOrigin{group.earliest_time});
    }
    for (const auto& [key, count] : hairpin_counts_) visit(PacketOrigin{key.first, key.second});
  }

 private:
  struct Group {
    MonotonicTime earliest_time;
    std::size_t packet_count = 0;
  };

  using HairpinKey = std::pair<MonotonicTime, std::optional<std::uint16_t>>;

  static HairpinKey get_hairpin_key(const PacketOrigin& origin) {
    return {std::chrono::floor<std::chrono::milliseconds>(origin.get_earliest_time()),
            origin.other_partition};
  }

  std::deque<Group> groups_;
  std::uint64_t first_group_ = 0;
  MonotonicTime group_end_;
  absl::btree_map<HairpinKey, std::uint32_t> hairpin_counts_;
};

}  // namespace chainkeeper
