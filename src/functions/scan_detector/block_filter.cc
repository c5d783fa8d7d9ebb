#include "block_filter.h"

#include <algorithm>
#include <chrono>

#include "packet_kind.h"

namespace chainkeeper::scan_detector {

BlockFilter::BlockFilter(TableSetup& setup, const Settings& settings)
    : settings_(settings), refused_flows_(setup, "refused_flows", {.phase = Phase::kComplete}) {}

bool BlockFilter::filter_attempt(const Packet& packet, std::optional<BlockStatus> block, Time now) {
  if (const auto previous = refused_flows_.find(packet.flow)) previous.erase();
  if (block && has_capacity(packet.direction)) {
    const Time block_end = now + block->remaining_time;
    const Time deadline = get_deadline(packet.flow, block_end, now);
    *refused_flows_.insert(packet.flow, deadline) = {block_end, packet.direction};
  }
  return block.has_value();
}

bool BlockFilter::filter_retransmission(const Packet& packet, std::optional<BlockStatus> block,
                                        Time now) {
  // A flow without a row is older than the block, unless the table had no capacity for it.
  if (refused_flows_.peek(packet.flow) == nullptr && has_capacity(packet.direction)) return false;
  return filter_attempt(packet, block, now);
}

bool BlockFilter::filter_packet(const Packet& packet, Time now) {
  if (refused_flows_.get_row_count() == 0) return false;
  const auto flow = refused_flows_.find(packet.flow);
  if (!flow) return false;
  // The other end opens a flow of its own. Otherwise a forged attempt could keep a subscriber from
  // reaching the blocked address.
  if (packet.direction != flow->direction && classify_packet(packet) == PacketKind::kOpen) {
    flow.erase();
    return false;
  }
  flow.set_deadline(get_deadline(packet.flow, flow->block_end, now));
  return true;
}

bool BlockFilter::has_capacity(Direction direction) const {
  const std::size_t subscriber_row_count =
      direction == Direction::kOutbound ? settings_.max_subscriber_flow_count : 0;
  return refused_flows_.get_row_count() < subscriber_row_count + settings_.max_remote_flow_count;
}

// Until the block ends, the row outlasts that of AttemptTracker, which treats the flow's packets as
// retransmissions. Rounding limits the writes to one per second.
Time BlockFilter::get_deadline(const FlowKey& key, Time block_end, Time now) const {
  const Time idle_end = now + settings_.attempt_timeout + 2 * settings_.get_idle_timeout(key);
  return std::min<Time>(
      block_end, std::chrono::ceil<std::chrono::seconds>(idle_end) + std::chrono::seconds{1});
}

}  // namespace chainkeeper::scan_detector
