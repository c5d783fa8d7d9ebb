// Subscribers, edges with a PacketScheduler, and a partition that runs a NAT on batches in order.
#pragma once

#include <deque>
#include <functional>
#include <random>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"
#include "edge/edge_client.h"
#include "packet/headers.h"

namespace chainkeeper::overload_model {

inline constexpr Duration kTick = 250us;
// The partition needs this for each packet, of which the edge knows only a part.
inline constexpr Duration kPacketCost = 20us;
inline constexpr Duration kUsualReportedCost = 12us;
inline constexpr double kCapacity = 1s / kPacketCost;
inline constexpr std::uint32_t kPublicAddressCount = 100;
inline constexpr int kReturnPacketCount = 60;

enum class Pattern : std::uint8_t {
  kFlows,        // Each subscriber has `flow_count` flows.
  kNewFlows,     // Each packet has another remote port.
  kReturns,      // One subscriber after another sends kReturnPacketCount packets at once.
  kSweep,        // Inbound to all ports of the subscriber's public address; the NAT drops them.
  kForgedSweep,  // The same from random sources.
  kServerSweep,  // The same from the address of the other groups' server.
};

// Subscribers that behave alike.
struct Group {
  std::uint32_t first_subscriber = 0;
  std::uint32_t subscriber_count = 0;
  double packets_per_second = 0;
  double outbound_share = 0.3;
  Duration extra_cost{};
  Pattern pattern = Pattern::kFlows;
  std::uint16_t flow_count = 1;
  std::optional<std::size_t> edge;  // By default a flow's hash selects it.

  struct Counters {
    std::uint64_t offered_count = 0;
    std::uint64_t dropped_count = 0;
    std::uint64_t served_count = 0;
    std::uint64_t timely_count = 0;     // Within 25 ms.
    std::uint64_t overdue_count = 0;    // After the default --edge-timeout.
    std::uint64_t overtaken_count = 0;  // By a later packet of any group.
    Duration max_delay{};
  } counters;

  double get_late_share() const {
    return 1 -
           static_cast<double>(counters.timely_count) / static_cast<double>(counters.served_count);
  }
  double get_served_share() const {
    return static_cast<double>(counters.served_count) / static_cast<double>(counters.offered_count);
  }
};

class Model {
 public:
  explicit Model(std::size_t edge_count = 1, std::uint64_t seed = 1) : random_(seed) {
    for (std::size_t index = 0; index < edge_count; ++index) edges_.emplace_back(seed + index);
  }

  Group& add_group(const Group& group) { return groups_.emplace_back(group); }
  void reset_counters() {
    for (Group& group : groups_) group.counters = {};
  }
  Duration get_busy_time() const { return busy_time_; }
  std::size_t get_queued_count() const {
    std::size_t count = 0;
    for (const Edge& edge : edges_) count += edge.scheduler.get_queued_count();
    return count;
  }
  bool is_overloaded() const { return edges_[0].scheduler.is_overloaded(now_); }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kTick) {
      for (Group& group : groups_) offer_packets(group);
      run_partition();
      for (Edge& edge : edges_) poll_edge(edge);
    }
  }

  // No code runs and no packet arrives.
  void pause_for(Duration duration) { now_ += duration; }

  double speed = 1;  // Of the partition.
  Duration path_delay = 500us;
  Duration cluster_delay{};  // It adds to that, and the leader reports it.
  std::size_t max_byte_count = std::size_t{80} << 20U;  // Of each edge's queue.

 private:
  static constexpr std::uint32_t kFirstSubscriber = 0x6440'0000;
  static constexpr std::uint32_t kFirstPublicAddress = 0xc612'0000;
  static constexpr std::uint16_t kFirstPublicPort = 1024;
  static constexpr std::uint32_t kServer = 0xcb00'7101;

  using Bytes = std::array<std::uint8_t, ipv4::kMinHeaderBytes + udp::kHeaderBytes>;

  struct ModelPacket {
    Group* group = nullptr;
    MonotonicTime time;
    std::uint32_t subscriber = 0;
    std::uint32_t remote_address = kServer;
    std::uint16_t port = 0;
    std::uint16_t remote_port = 443;
    bool is_outbound = false;
    bool is_mapped = true;

    RecordKind get_kind() const {
      return is_outbound ? RecordKind::kOutboundPacket : RecordKind::kInboundPacket;
    }
    std::uint16_t get_public_port() const {
      return kFirstPublicPort + subscriber / kPublicAddressCount * kPortBitmapBits + port;
    }
    std::uint64_t hash_flow() const {
      return hash_value(
          std::array<std::uint32_t, 4>{subscriber, remote_address, port, remote_port});
    }

    Bytes build_bytes(bool is_public) const {
      static const PacketBytes prototype =
          build_packet({{IpAddress::from_ipv4(1), 1}, {IpAddress::from_ipv4(2), 2}});
      Bytes bytes;
      std::copy_n(prototype.begin(), bytes.size(), bytes.begin());
      const std::size_t local = is_outbound ? 0 : 1;
      store_big_endian32(&bytes[ipv4::kSourceOffset + 4 * local],
                         is_public ? kFirstPublicAddress + subscriber % kPublicAddressCount
                                   : kFirstSubscriber + subscriber);
      store_big_endian32(&bytes[ipv4::kSourceOffset + 4 * (1 - local)], remote_address);
      store_big_endian16(&bytes[ipv4::kMinHeaderBytes + 2 * local],
                         is_public ? get_public_port() : port);
      store_big_endian16(&bytes[ipv4::kMinHeaderBytes + 2 * (1 - local)], remote_port);
      return bytes;
    }
  };

  struct Frame {
    std::vector<ModelPacket> packets;
    ClusterCredit::Mark mark;
    MonotonicTime time;
    std::optional<MonotonicTime> outcome_time;
    MonotonicTime stamp_time;
    BatchDelays delays;
  };

  struct Edge {
    explicit Edge(std::uint64_t seed)
        : context(seed), scheduler(context, kDefaultTargetDelay, seed) {}

    SchedulerContext context;
    PacketScheduler scheduler;
    std::vector<ModelPacket> open_frame;
    std::deque<Frame> frames;
    std::uint64_t last_sent_tag = 0;
  };

  void offer_packets(Group& group) {
    if (group.packets_per_second == 0) return;
    const bool is_returning = group.pattern == Pattern::kReturns;
    const int burst_packet_count = is_returning ? kReturnPacketCount : 1;
    std::poisson_distribution<int> burst_counts(group.packets_per_second * to_seconds(kTick) /
                                                burst_packet_count);
    for (int count = burst_counts(random_) * burst_packet_count; count > 0; --count) {
      ModelPacket packet{&group, now_};
      const std::uint64_t index =
          is_returning ? group.counters.offered_count / kReturnPacketCount : random_();
      packet.subscriber = group.first_subscriber + index % group.subscriber_count;
      packet.port = random_() % group.flow_count;
      packet.is_outbound = std::bernoulli_distribution(group.outbound_share)(random_);
      if (group.pattern == Pattern::kNewFlows)
        packet.remote_port = 1024 + new_flow_count_++ % 60'000;
      if (group.pattern >= Pattern::kSweep) {
        packet.is_outbound = packet.is_mapped = false;
        packet.port = random_();
        if (group.pattern == Pattern::kSweep) packet.remote_address = kServer + 1;
        if (group.pattern == Pattern::kForgedSweep) packet.remote_address = random_();
      }
      ++group.counters.offered_count;
      Edge& edge = edges_[group.edge.value_or(packet.hash_flow() % edges_.size())];
      const Bytes bytes = packet.build_bytes(/*is_public=*/!packet.is_outbound);
      const QueuedPacket offered{packet.get_kind(), bytes, {now_}, next_tag_++};
      waiting_packets_[offered.tag] = packet;
      edge.context.max_partition_byte_count = max_byte_count;
      if (edge.scheduler.is_bypassed()) {
        send_packet(edge, offered, edge.scheduler.get_credit().get_mean_reported_cost());
      } else if (!edge.scheduler.queue_packet(offered, /*order_key=*/{}, /*is_lagging=*/false,
                                              std::bind_front(&Model::drop_packet, this))) {
        drop_packet(offered);
      }
    }
  }

  void send_packet(Edge& edge, const QueuedPacket& sent, Duration expected_cost) {
    const ModelPacket packet = waiting_packets_.extract(sent.tag).mapped();
    if (packet.group->pattern == Pattern::kFlows) {
      std::uint64_t& end_tag = end_tags_[packet.hash_flow() + (packet.is_outbound ? 1 : 0)];
      if (sent.tag < std::exchange(end_tag, sent.tag + 1)) ADD_FAILURE() << "a flow is reordered";
    }
    if (sent.tag < edge.last_sent_tag) ++packet.group->counters.overtaken_count;
    edge.last_sent_tag = std::max(edge.last_sent_tag, sent.tag);
    edge.open_frame.push_back(packet);
    edge.scheduler.get_credit().record_sent_packet(sent.bytes.size());
    edge.scheduler.get_credit().set_expected_cost(expected_cost);
  }

  void drop_packet(const QueuedPacket& dropped) {
    ++waiting_packets_.extract(dropped.tag).mapped().group->counters.dropped_count;
  }

  void poll_edge(Edge& edge) {
    for (; !edge.frames.empty() &&
           edge.frames.front().outcome_time.value_or(MonotonicTime::max()) <= now_;
         edge.frames.pop_front()) {
      const Frame& frame = edge.frames.front();
      for (const ModelPacket& packet : frame.packets) finish_packet(edge, packet);
      edge.scheduler.retire_frame(frame.mark, frame.time, {.batch = frame.delays}, now_);
    }
    edge.scheduler.poll(now_, std::bind_front(&Model::drop_packet, this));
    while (edge.scheduler.release_packet(std::bind_front(&Model::send_packet, this, std::ref(edge)),
                                         std::bind_front(&Model::drop_packet, this))) {
    }
    if (edge.open_frame.empty()) return;
    edge.frames.push_back(
        {std::exchange(edge.open_frame, {}), edge.scheduler.get_credit().get_mark(), now_});
    open_batch_.push_back(&edge.frames.back());
  }

  // As in BatchPacer, a batch has the frames of a third of the recent latency.
  void run_partition() {
    if (now_ >= next_batch_time_ && !open_batch_.empty()) {
      for (Frame* frame : open_batch_) frame->stamp_time = now_;
      batches_.push_back(std::exchange(open_batch_, {}));
      next_batch_time_ = now_ + std::min<Duration>(latency_, 30ms) / 3;
    }
    cpu_time_ =
        std::min(cpu_time_, Duration{}) + std::chrono::duration_cast<Duration>(speed * kTick);
    while (cpu_time_ > 0s) {
      for (Frame* frame : std::exchange(batch_, {})) {
        frame->outcome_time = now_ + path_delay + cluster_delay;
        frame->delays.add_delay(BatchStep::kGather, frame->stamp_time - frame->time);
        frame->delays.add_delay(BatchStep::kDispatch, now_ - frame->stamp_time + cluster_delay);
        latency_ = now_ - frame->time;
      }
      if (batches_.empty()) return;
      batch_ = std::move(batches_.front());
      batches_.pop_front();
      for (const Frame* frame : batch_) {
        for (const ModelPacket& packet : frame->packets)
          cpu_time_ -= kPacketCost + packet.group->extra_cost;
      }
    }
  }

  // Each range of ports is the block of one subscriber.
  PortBitmap list_mapped_ports(const ModelPacket& packet) const {
    const std::uint32_t subscriber =
        static_cast<std::uint16_t>(packet.get_public_port() - kFirstPublicPort) / kPortBitmapBits *
            kPublicAddressCount +
        packet.subscriber % kPublicAddressCount;
    PortBitmap ports{};
    for (const Group& group : groups_) {
      if (subscriber - group.first_subscriber >= group.subscriber_count) continue;
      for (std::size_t port = 0; port < group.flow_count; ++port)
        ports[port / 64] |= std::uint64_t{1} << port % 64;
    }
    return ports;
  }

  void finish_packet(Edge& edge, const ModelPacket& packet) {
    const Bytes received = packet.build_bytes(/*is_public=*/!packet.is_outbound);
    const Bytes forwarded = packet.build_bytes(/*is_public=*/packet.is_outbound);
    edge.scheduler.begin_outcome({packet.get_kind(), {}, received});
    const PortBitmap open_ports = packet.is_mapped ? PortBitmap{} : list_mapped_ports(packet);
    edge.scheduler.end_outcome(
        {.kind = packet.get_kind(),
         .packet = packet.is_mapped ? ByteView(forwarded) : ByteView(),
         .reported_cost = kUsualReportedCost + packet.group->extra_cost,
         .open_ports = packet.is_mapped ? nullptr : get_bytes(open_ports).data()});
    busy_time_ += kPacketCost + packet.group->extra_cost;
    Group::Counters& counters = packet.group->counters;
    ++counters.served_count;
    counters.timely_count += now_ - packet.time <= 25ms ? 1 : 0;
    counters.overdue_count += now_ - packet.time > 30s ? 1 : 0;
    counters.max_delay = std::max(counters.max_delay, now_ - packet.time);
  }

  std::mt19937_64 random_;
  MonotonicTime now_{1000s};
  std::deque<Group> groups_;
  std::deque<Edge> edges_;
  absl::flat_hash_map<std::uint64_t, ModelPacket> waiting_packets_;  // By tag.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> end_tags_;       // By flow and direction.
  std::uint64_t next_tag_ = 0;
  std::uint64_t new_flow_count_ = 0;
  std::vector<Frame*> open_batch_;
  std::deque<std::vector<Frame*>> batches_;
  std::vector<Frame*> batch_;  // It is being processed.
  MonotonicTime next_batch_time_;
  Duration latency_{};
  Duration busy_time_{};
  Duration cpu_time_{};  // What the current tick has left.
};

}  // namespace chainkeeper::overload_model
