#include "traffic/fragment_hoisting.h"

#include <algorithm>
#include <map>

#include "edge/fragment_orderer.h"

namespace chainkeeper {
namespace {

// Returns, by the index of each late first fragment, the index of its earliest sibling.
std::map<std::size_t, std::size_t> find_late_first_fragments(
    const std::vector<CapturedPacket>& packets) {
  std::map<std::size_t, std::size_t> sibling_indexes;
  std::size_t index = 0;
  std::uint64_t reordered_count = 0;
  FragmentOrderer orderer([&](ByteView, Direction, std::uint64_t released_index) {
    const std::uint64_t count = orderer.get_counters().reordered_count;
    if (std::exchange(reordered_count, count) != count) {
      sibling_indexes.try_emplace(index, released_index);
    }
  });
  for (; index < packets.size(); ++index) {
    prefetch_later_header(packets, index);
    // The direction only selects whose byte limit applies, and the addresses imply it.
    orderer.submit_packet(packets[index].get_bytes(), Direction::kOutbound, index,
                          packets[index].time.time_since_epoch());
  }
  return sibling_indexes;
}

}  // namespace

void hoist_first_fragments(std::vector<CapturedPacket>& packets) {
  const std::map<std::size_t, std::size_t> sibling_indexes = find_late_first_fragments(packets);
  if (sibling_indexes.empty()) return;
  std::map<std::size_t, std::size_t> first_indexes;  // By sibling index.
  for (const auto& [first, sibling] : sibling_indexes) first_indexes[sibling] = first;
  std::vector<CapturedPacket> ordered;
  ordered.reserve(packets.size());
  for (std::size_t index = 0; index < packets.size(); ++index) {
    if (const auto first = first_indexes.find(index); first != first_indexes.end()) {
      ordered.emplace_back(packets[first->second]).time = packets[index].time;
    }
    if (!sibling_indexes.contains(index)) ordered.push_back(packets[index]);
  }
  packets = std::move(ordered);
}

}  // namespace chainkeeper
