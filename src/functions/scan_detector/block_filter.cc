#include "block_filter.h"

#include <algorithm>
#include <chrono>

#include "packet_kind.h"

namespace chainkeeper::scan_detector {
namespace {

// A row can outlast its block, so each reader compares block_end.
constexpr TableOptions kFilterTableOptions{.phase = Phase::kComplete, .expiry = Expiry::kDeferred};

}  // namespace

BlockFilter::BlockFilter(TableSetup& setup, const Settings& settings)
    : settings_(settings),
      refused_flows_(setup, "refused_flows", kFilterTableOptions),
      affected_subscribers_(setup, "affected_subscribers", kFilterTableOptions) {
  refused_flows_.set_group_function(
      [](const FlowKey& key) { return get_host_id(key.local_address); });
}

bool BlockFilter::filter_attempt(const Packet& packet, Duration block_time, Time now) {
  if (const FlowRow previous = find_flow(packet.flow)) previous.erase();
  const bool is_blocked = block_time > Duration::zero();
  if (is_blocked && has_capacity(packet.direction)) {
    const FlowRow flow = refused_flows_.insert(packet.flow);
    *flow = {now + block_time, packet.direction};
    refresh_flow(flow, now);
  }
  return is_blocked;
}

bool BlockFilter::filter_retransmission(const Packet& packet, Duration block_time, Time now) {
  // A flow without a row is older than the block, unless the table had no capacity for it.
  const FlowRow flow = find_flow(packet.flow);
  if ((!flow || now >= flow->block_end) && has_capacity(packet.direction)) return false;
  return filter_attempt(packet, block_time, now);
}

bool BlockFilter::filter_affected_packet(const Packet& packet, Time now) {
  const FlowRow flow = refused_flows_.find(packet.flow);
  if (!flow || now >= flow->block_end) return false;
  // The other end opens a flow of its own. Otherwise a forged attempt could keep a subscriber from
  // reaching the blocked address.
  if (packet.direction != flow->direction && classify_packet(packet) == PacketKind::kOpen) {
    flow.erase();
    return false;
  }
  // A refused SYN can have the ports of an established connection, which has no row, and any remote
  // host can forge one. Dropping the segments with SYN suffices to prevent a new connection.
  const bool is_segment = packet.protocol == kTcp;
  if (packet.flow.protocol == kTcp && (!is_segment || (packet.tcp_flags & kTcpSyn) == 0)) {
    if (is_segment && packet.direction != flow->direction) flow->has_older_connection = 1;
    if (flow->direction == Direction::kInbound || flow->has_older_connection != 0) return false;
  }
  refresh_flow(flow, now);
  return true;
}

void BlockFilter::forget_subscriber(HostId subscriber) {
  const HostRange hosts = get_subscriber_hosts(settings_.plan, get_host_key(subscriber));
  refused_flows_.visit_groups(hosts.first, hosts.last, [](FlowRow flow) {
    if (flow->direction == Direction::kOutbound) flow.erase();
  });
}

BlockFilter::FlowRow BlockFilter::find_flow(const FlowKey& key) {
  return is_subscriber_affected(key) ? refused_flows_.find(key) : FlowRow{};
}

bool BlockFilter::has_capacity(Direction direction) const {
  const std::size_t subscriber_row_count =
      direction == Direction::kOutbound ? settings_.max_subscriber_flow_count : 0;
  return std::max(refused_flows_.get_row_count(), affected_subscribers_.get_row_count()) <
         subscriber_row_count + settings_.max_remote_flow_count;
}

// Until the block ends, the row outlasts that of AttemptTracker, which treats the flow's packets as
// retransmissions. Rounding limits the writes to one per second.
void BlockFilter::refresh_flow(FlowRow flow, Time now) {
  using std::chrono::seconds;
  const FlowKey key = flow.get_key();
  const Time idle_end = now + settings_.attempt_timeout + 2 * settings_.get_idle_timeout(key);
  const Time deadline =
      std::min<Time>(flow->block_end, std::chrono::ceil<seconds>(idle_end) + seconds{1});
  flow.set_deadline(deadline);
  const auto subscriber =
      affected_subscribers_.find_or_insert(get_host_id(key.local_address), deadline);
  subscriber.set_deadline(std::max(subscriber.get_deadline(), deadline));
}

}  // namespace chainkeeper::scan_detector
