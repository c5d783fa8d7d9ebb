#include "bench/router_traffic.h"

#include <map>
#include <set>

#include <gtest/gtest.h>

#include "packet/headers.h"
#include "packet/parser.h"

namespace chainkeeper::bench {
namespace {

const AddressPlan& get_router_plan() {
  static const AddressPlan kPlan{
      6, {*parse_prefix("100.64.0.0/10"), *parse_prefix("2001:db8::/32")}, {}};
  return kPlan;
}

TEST(RouterTrafficTest, DividesTheSubscribersAmongRoutersThatEachReachEveryPartition) {
  const TrafficOptions options{Workload::kMobile, 40'000};
  const Population whole(options, get_router_plan());
  std::multiset<std::tuple<bool, std::uint32_t, std::uint32_t>> expected;
  std::map<std::uint32_t, std::uint32_t> ipv4_partitions;
  for (std::uint32_t partition = 0; partition < 6; ++partition) {
    for (const Subscriber& subscriber : whole.get_hosts(partition).subscribers) {
      expected.emplace(subscriber.is_ipv6, subscriber.index, subscriber.flow_count);
      if (!subscriber.is_ipv6) ipv4_partitions[subscriber.index] = partition;
    }
  }
  for (const auto& [router_count, stream_count] : {std::pair(1U, 6U), {3U, 6U}, {8U, 2U}}) {
    const StreamLayout layout = choose_stream_layout(options.flow_count, 6, router_count);
    EXPECT_EQ(layout.streams_per_router, stream_count);
    const Population divided(options, get_router_plan(), layout);
    decltype(expected) actual;
    std::set<std::pair<std::uint32_t, std::uint32_t>> routers_and_partitions;
    for (std::uint32_t stream = 0; stream < layout.get_stream_count(); ++stream) {
      for (const Subscriber& subscriber : divided.get_hosts(stream).subscribers) {
        actual.emplace(subscriber.is_ipv6, subscriber.index, subscriber.flow_count);
        if (!subscriber.is_ipv6)
          routers_and_partitions.emplace(stream / stream_count, ipv4_partitions[subscriber.index]);
      }
    }
    EXPECT_EQ(actual, expected);
    EXPECT_EQ(routers_and_partitions.size(), router_count * 6);
  }
}

// Delays each direction separately, so that an answer that is sent early overtakes its cause.
class DelayingPath {
 public:
  void send_packet(const RouterPacket& packet, Time now) {
    const Duration delay = packet.direction == Direction::kOutbound ? 40ms : 3ms;
    packets_.emplace(now + delay,
                     std::pair(packet, std::vector(packet.bytes.begin(), packet.bytes.end())));
  }

  void deliver_packets(RouterStream& stream, Time now) {
    std::vector<SegmentArrival> arrivals;
    while (!packets_.empty() && packets_.begin()->first <= now) {
      const auto [sent, bytes] = packets_.extract(packets_.begin()).mapped();
      Packet packet;
      ASSERT_EQ(parse_packet(bytes, sent.direction, packet), ParseError::kNone);
      if (packet.flow.protocol == kTcp) check_segment(packet);
      if (sent.awaits_translation)
        stream.add_translation({packet.flow.local_address.to_ipv4(), packet.flow.local_port});
      if (sent.acknowledged_connection != 0)
        arrivals.push_back(
            {sent.acknowledged_connection, sent.direction, read_end_sequence(bytes), now});
    }
    stream.record_arrivals(arrivals, MonotonicTime{now - kStartTime});
  }

  std::uint64_t segment_count = 0;
  std::uint64_t early_acknowledgement_count = 0;

 private:
  void check_segment(const Packet& packet) {
    ++segment_count;
    auto& ends = ends_[hash_value(packet.flow, 0)];
    const auto sender = static_cast<std::size_t>(packet.direction);
    if ((packet.tcp_flags & kTcpSyn) == 0) {
      EXPECT_EQ(ends[sender], packet.tcp_sequence);
    }
    ends[sender] = packet.tcp_sequence + packet.payload_byte_count +
                   ((packet.tcp_flags & (kTcpSyn | kTcpFin)) != 0 ? 1 : 0);
    const std::optional<std::uint32_t> peer_end = ends[1 - sender];
    if ((packet.tcp_flags & kTcpAck) != 0 &&
        (!peer_end || static_cast<std::int32_t>(packet.tcp_acknowledgement - *peer_end) > 0)) {
      ++early_acknowledgement_count;
    }
  }

  std::multimap<Time, std::pair<RouterPacket, std::vector<std::uint8_t>>> packets_;
  std::map<std::uint64_t, std::array<std::optional<std::uint32_t>, 2>> ends_;  // By flow.
};

TEST(RouterTrafficTest, AcknowledgesOnlyWhatHasArrivedAndSendsEveryPacket) {
  const TrafficModel model({Workload::kMobile, 6000}, get_router_plan());
  const RouterTraffic traffic = make_workload_traffic(model, get_router_plan(), 0);
  RouterStream& stream = *traffic.streams.front();
  DelayingPath path;
  std::vector<std::uint8_t> buffer(kMaxStreamPacketBytes);
  std::uint64_t sent_count = 0;
  Time now = kStartTime;
  const auto send_until = [&](Time end, Duration offset) {
    for (; stream.get_next_time() < end || stream.has_unsent_packets(); now += 1ms) {
      path.deliver_packets(stream, now);
      for (; const auto packet = stream.write_next(std::min(end, now - offset), buffer);
           ++sent_count)
        path.send_packet(*packet, now);
    }
  };
  send_until(kOpeningEndTime, {});
  stream.set_rate(kOpeningEndTime, 120'000);
  const Time start = now;
  send_until(kOpeningEndTime + 2s, start - kOpeningEndTime);

  EXPECT_GT(path.segment_count, 20'000);
  EXPECT_EQ(path.early_acknowledgement_count, 0);
  EXPECT_EQ(sent_count, stream.get_counters().packet_count);
  // A bulk flow that waited at each change of direction would need minutes.
  EXPECT_LT(now - start, 3s);
}

TEST(TcpEndpointsTest, ReleasesTheAnswerToALostSegmentAtTheTimeout) {
  TcpEndpoints endpoints;
  const Endpoint remote{1, 443};
  EXPECT_FALSE(
      endpoints.hold_packet({{.destination = remote, .tcp_flags = kTcpSyn, .is_tcp = true}}));
  EXPECT_TRUE(endpoints.hold_packet({{.source = remote,
                                      .tcp_acknowledgement = 1,
                                      .tcp_flags = kTcpSyn | kTcpAck,
                                      .is_tcp = true,
                                      .direction = Direction::kInbound}}));
  endpoints.expire_segments(MonotonicTime{TcpEndpoints::kLossTimeout / 2}, kStartTime);
  EXPECT_FALSE(endpoints.take_released_packet());
  endpoints.expire_segments(MonotonicTime{TcpEndpoints::kLossTimeout}, kOpeningEndTime);
  EXPECT_EQ(endpoints.take_released_packet().value_or(DuePacket{}).due_time, kOpeningEndTime);
  EXPECT_FALSE(endpoints.has_unsent_packets());
}

}  // namespace
}  // namespace chainkeeper::bench
