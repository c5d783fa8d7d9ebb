// Measures the synthetic traffic from its bytes alone.
#include <algorithm>
#include <functional>
#include <map>
#include <numeric>

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include "bench/packet_stream.h"
#include "chainkeeper/config.h"
#include "packet/checksum.h"
#include "packet/parser.h"

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 500'000;

AddressPlan make_plan() {
  return {.partition_count = 4,
          .subscriber_prefixes = {*parse_prefix("100.64.0.0/10"), *parse_prefix("2001:db8::/32")},
          .public_prefixes = {*parse_prefix("198.18.0.0/20")}};
}

struct FlowHash {
  std::size_t operator()(const FlowKey& key) const { return hash_value(key); }
};

struct FlowState {
  std::array<std::uint32_t, 2> next_sequences{};
  std::array<std::uint64_t, 2> payload_byte_counts{};
  std::uint64_t packet_count = 0;
  std::uint32_t fin_count = 0;
  bool is_answered = false;
  bool is_new = false;  // Started after the opening.
};

// The counts are of the packets after the opening.
struct Sample {
  Sample(const TrafficOptions& options, Duration duration) : model(options, plan) {
    for (std::uint32_t partition = 0; partition < plan.partition_count; ++partition) {
      PacketStream stream(model, partition, /*learns_translations=*/false);
      read_packets(stream, partition, kOpeningEndTime);
      opened_count += stream.count_established_flows();
      const StreamCounters opening_counters = stream.get_counters();
      stream.set_rate(kOpeningEndTime, kRate);
      read_packets(stream, partition, kOpeningEndTime + duration);
      established_count += stream.count_established_flows();
      counters += stream.get_counters() - opening_counters;
    }
  }

  void read_packets(PacketStream& stream, std::uint32_t partition, Time end) {
    std::vector<std::uint8_t> bytes;
    Packet packet;
    Direction direction{};
    const auto allocate = [&](RecordKind kind, Time time, std::size_t size) {
      EXPECT_GE(time, packet.time);
      packet.time = time;
      direction = get_direction(kind);
      bytes.resize(size);
      return MutableByteView(bytes);
    };
    while (stream.write_next(end, allocate)) {
      ASSERT_EQ(parse_packet(bytes, direction, packet), ParseError::kNone);
      ASSERT_EQ(packet.ip_byte_count, bytes.size());
      ASSERT_TRUE(has_valid_checksum(packet));
      ASSERT_TRUE(!packet.is_ipv4() || finish_checksum(sum_words(packet.bytes.first(20))) == 0);
      ASSERT_EQ(steer_packet(plan, bytes, direction), partition);
      add_packet(packet);
    }
  }

  void add_packet(const Packet& packet) {
    const auto [entry, is_first] = flows.try_emplace(packet.flow);
    FlowState& flow = entry->second;
    if (packet.protocol == kTcp) check_segment(packet, flow);
    flow.is_answered |= !is_first;
    ++flow.packet_count;
    std::uint64_t& offset = flow.payload_byte_counts[static_cast<std::size_t>(packet.direction)];
    offset += packet.payload_byte_count;
    if (packet.time < kOpeningEndTime) return;
    deep_byte_count +=
        offset > kStreamDepthBytes && packet.flow.remote_port == 443 ? packet.ip_byte_count : 0;
    bytes_by_service[{packet.protocol, packet.flow.remote_port}] += packet.ip_byte_count;
    flow.is_new |= is_first;
    ++packet_count;
    byte_count += packet.ip_byte_count;
    inbound_byte_count += packet.is_outbound() ? 0 : packet.ip_byte_count;
    max_packet_byte_count = std::max(max_packet_byte_count, packet.ip_byte_count);
    ++packets_by_subscriber[get_host_key(packet.flow.local_address)];
    if (packet.tcp_flags == kTcpSyn) ++attempts_by_source[packet.get_source_address()];
    train_length = packet.flow == previous_flow ? train_length + 1 : 1;
    previous_flow = packet.flow;
    long_train_count += train_length == kMaxTrainLength + 1 &&
                        !is_in_class(packet.flow.local_address, SubscriberClass::kThrottled);
  }

  void check_segment(const Packet& packet, FlowState& flow) {
    const auto sender = static_cast<std::size_t>(packet.direction);
    if ((packet.tcp_flags & kTcpSyn) == 0) {
      sequence_error_count += packet.tcp_sequence != flow.next_sequences[sender];
    }
    if ((packet.tcp_flags & kTcpAck) != 0) {
      sequence_error_count += packet.tcp_acknowledgement != flow.next_sequences[1 - sender];
    }
    flow.next_sequences[sender] = packet.tcp_sequence + packet.payload_byte_count +
                                  ((packet.tcp_flags & (kTcpSyn | kTcpFin)) != 0);
    flow.fin_count += (packet.tcp_flags & kTcpFin) != 0;
  }

  bool is_in_class(const IpAddress& address, SubscriberClass subscriber_class) const {
    return std::ranges::any_of(plan.subscriber_prefixes, [&](const Prefix& prefix) {
      return get_class_prefix(prefix, subscriber_class).contains(address);
    });
  }

  double get_packet_share(SubscriberClass subscriber_class) const {
    double count = 0;
    for (const auto& [address, subscriber_count] : packets_by_subscriber) {
      if (is_in_class(address, subscriber_class)) count += subscriber_count;
    }
    return count / packet_count;
  }

  double count_new_flows(
      const std::function<bool(const FlowKey&, const FlowState&)>& filter) const {
    return std::ranges::count_if(flows, [&](const auto& entry) {
      return entry.second.is_new && filter(entry.first, entry.second);
    });
  }

  AddressPlan plan = make_plan();
  TrafficModel model;
  StreamCounters counters;
  absl::flat_hash_map<FlowKey, FlowState, FlowHash> flows;
  std::map<IpAddress, std::uint64_t> packets_by_subscriber;
  std::map<IpAddress, std::uint64_t> attempts_by_source;
  double packet_count = 0;
  double byte_count = 0;
  double inbound_byte_count = 0;
  double deep_byte_count = 0;
  std::map<std::pair<int, int>, double> bytes_by_service;  // By protocol and server port.
  std::uint64_t opened_count = 0;
  std::uint64_t established_count = 0;
  std::uint64_t sequence_error_count = 0;
  std::uint64_t long_train_count = 0;
  std::uint16_t max_packet_byte_count = 0;
  FlowKey previous_flow;
  std::uint32_t train_length = 0;
};

void expect_operator_flows(const Sample& sample, double aggregate_tolerance = 0.002) {
  const auto is_probe = [&](const FlowKey& key, const FlowState&) {
    return sample.is_in_class(key.local_address, SubscriberClass::kScanner) ||
           !sample.plan.is_subscriber(key.local_address);
  };
  const double attempt_count = sample.count_new_flows([](auto&, auto&) { return true; });
  const double probe_count = sample.count_new_flows(is_probe);
  const double flow_count = attempt_count - probe_count;
  EXPECT_EQ(sample.sequence_error_count, 0);
  EXPECT_EQ(sample.opened_count, sample.model.options.flow_count + sample.plan.partition_count);
  EXPECT_EQ(sample.established_count, sample.opened_count);
  EXPECT_NEAR(sample.packet_count / flow_count, 62, 1.5);
  EXPECT_NEAR(probe_count / attempt_count, 0.01, 0.0005);
  EXPECT_NEAR(
      sample.count_new_flows([](auto& key, auto&) { return key.protocol == kUdp; }) / flow_count,
      0.30, 0.01);
  EXPECT_NEAR(sample.count_new_flows([](auto& key, auto&) {
    return !key.local_address.is_ipv4();
  }) / flow_count,
              0.35, 0.015);
  EXPECT_NEAR(sample.get_packet_share(SubscriberClass::kAggregate), 0.05, aggregate_tolerance);
  EXPECT_NEAR(sample.counters.over_limit_count / sample.packet_count, 0.02, 0.0002);
  EXPECT_NEAR(sample.counters.signature_count, sample.packet_count / kPacketsPerSignature, 5);
  if (sample.model.mobile_content) return;
  // Two trains of one flow are adjacent only by chance.
  EXPECT_LT(sample.long_train_count, sample.packet_count / 10'000);
}

TEST(TrafficTest, MobileHasTheStatedShares) {
  Sample sample({Workload::kMobile, 40'000, /*seed=*/7}, 4s);

  // The 40 bulk flows have most of the packets, so the share of a plan depends on few draws.
  expect_operator_flows(sample, /*aggregate_tolerance=*/0.05);
  EXPECT_NEAR(sample.packet_count, 4 * kRate, 10);
  EXPECT_NEAR(sample.byte_count / sample.packet_count, 800, 5);
  EXPECT_NEAR(sample.inbound_byte_count / sample.byte_count, 0.85, 0.003);
  EXPECT_NEAR(sample.deep_byte_count / sample.byte_count, 0.70, 0.005);
  EXPECT_NEAR((sample.bytes_by_service[{kTcp, 443}] / sample.byte_count), 0.55, 0.01);
  EXPECT_NEAR((sample.bytes_by_service[{kUdp, 443}] / sample.byte_count), 0.35, 0.002);
  EXPECT_NEAR((sample.bytes_by_service[{kTcp, 80}] / sample.byte_count), 0.07, 0.002);
  EXPECT_GT((sample.bytes_by_service[{kUdp, 53}]), 0);
}

TEST(TrafficTest, OperatorHasTheStatedShares) {
  const Sample sample({Workload::kOperator, 40'000, /*seed=*/7}, 4s);

  expect_operator_flows(sample);
  EXPECT_NEAR(sample.packet_count, 4 * kRate, 10);
  EXPECT_NEAR(sample.byte_count / sample.packet_count, 800, 5);
  EXPECT_NEAR(sample.inbound_byte_count / sample.byte_count, 0.85, 0.003);
}

TEST(TrafficTest, SmallHasTheSameFlowsIn64BytePackets) {
  const Sample sample({Workload::kSmall, 40'000, /*seed=*/8}, 4s);

  expect_operator_flows(sample);
  EXPECT_EQ(sample.max_packet_byte_count, 64);
  EXPECT_EQ(sample.byte_count, 64 * sample.packet_count);
}

TEST(TrafficTest, FlowSizesAreHeavyTailed) {
  const Sample sample({Workload::kSmall, 20'000, /*seed=*/9}, 8s);
  std::vector<std::uint64_t> sizes;
  for (const auto& [key, flow] : sample.flows) {
    if (flow.is_answered) sizes.push_back(flow.packet_count);
  }
  std::ranges::sort(sizes, std::greater());
  const double top_packet_count =
      std::accumulate(sizes.begin(), sizes.begin() + sizes.size() / 5, 0.0);

  EXPECT_LT(sizes[sizes.size() / 2], 30);
  // With exponential sizes the largest fifth would have 52% of the packets.
  EXPECT_GT(top_packet_count / std::accumulate(sizes.begin(), sizes.end(), 0.0), 0.62);
}

TEST(TrafficTest, FourMillionFlowsBelongTo400000SubscribersWithZipfLoad) {
  const Population population({Workload::kOperator, 4'000'000}, make_plan());
  std::vector<std::uint32_t> flow_counts;
  for (std::uint32_t partition = 0; partition < 4; ++partition) {
    for (const Subscriber& subscriber : population.get_hosts(partition).subscribers) {
      flow_counts.push_back(subscriber.flow_count);
    }
  }
  std::ranges::sort(flow_counts, std::greater());

  EXPECT_EQ(flow_counts.size(), 400'000);
  EXPECT_EQ(std::accumulate(flow_counts.begin(), flow_counts.end(), 0U), 4'000'000);
  EXPECT_NEAR(static_cast<double>(flow_counts[4'000]) / flow_counts[40'000], 10, 1);
  const double top_bits_per_second = 40e9 * flow_counts[0] / 4'000'000;
  EXPECT_LT(top_bits_per_second, 50e6);
}

TEST(TrafficTest, ConnectionsAreCompleteAndShort) {
  const Sample sample({Workload::kConnections, 20'000, /*seed=*/10}, 2s);

  EXPECT_EQ(sample.sequence_error_count, 0);
  EXPECT_EQ(sample.packets_by_subscriber.size(), 20'000 / 50);
  EXPECT_EQ(sample.established_count, 20'000);
  EXPECT_NEAR(sample.counters.new_flow_count, 2 * kRate / 7, 10);
  std::uint64_t closed_count = 0;
  for (const auto& [key, flow] : sample.flows) {
    ASSERT_EQ(key.protocol, kTcp);
    if (flow.fin_count != 2) continue;
    ASSERT_GE(flow.packet_count, 6);  // The last acknowledgement may be after the end.
    ASSERT_LE(flow.packet_count, 7);
    ++closed_count;
  }
  EXPECT_NEAR(closed_count, 1.7 * kRate / 7, 100);
}

TEST(TrafficTest, SharedHasOneSourceWith30PercentOfTheAttempts) {
  const Sample sample({Workload::kShared, 50'000, /*seed=*/11}, 1s);
  std::vector<double> counts;
  for (const auto& [source, count] : sample.attempts_by_source) {
    ASSERT_FALSE(sample.plan.is_subscriber(source));
    counts.push_back(count);
  }
  std::ranges::sort(counts, std::greater());

  EXPECT_EQ(sample.sequence_error_count, 0);
  EXPECT_NEAR(counts[0] / (sample.packet_count / 2), 0.30, 0.01);
  EXPECT_NEAR(counts[0] / counts[1], 2.57, 0.15);
  EXPECT_GT(counts.size(), 1000);
}

TEST(TrafficTest, RejectsAPrefixThatIsTooSmall) {
  const AddressPlan plan{.subscriber_prefixes = {*parse_prefix("10.0.0.0/24")}};

  EXPECT_NO_THROW(Population({Workload::kOperator, 1000}, plan));
  EXPECT_THROW(Population({Workload::kOperator, 2000}, plan), InputError);
}

}  // namespace
}  // namespace chainkeeper::bench
