#include "bench/router_traffic.h"

#include <algorithm>

#include <fmt/core.h>

#include "chainkeeper/config.h"
#include "packet/headers.h"
#include "packet/parser.h"

namespace chainkeeper::bench {
namespace {

constexpr std::uint32_t kFirstUniformSubscriber = 0x6440'0001;  // 100.64.0.1
constexpr std::uint32_t kFirstUniformServer = 0x0b00'0000;      // Flow i has server i.
constexpr std::uint32_t kUniformFlowsPerSubscriber = 10;

class WorkloadStream final : public RouterStream {
 public:
  WorkloadStream(const TrafficModel& model, std::uint32_t index)
      : payloads_(model.payloads), stream_(model, index, /*learns_translations=*/true) {
    stream_.defer_untranslated_handshakes();
  }

  void set_rate(Time start, double packets_per_second) override {
    stream_.set_rate(start, packets_per_second);
  }

  Time get_next_time() const override { return stream_.get_next_time(); }

  std::optional<RouterPacket> write_next(Time end, MutableByteView buffer) override {
    const std::optional<DuePacket> packet = take_next(end);
    if (!packet) return std::nullopt;
    const PacketSpec& spec = packet->spec;
    write_packet(spec, payloads_, buffer.data());
    return RouterPacket{buffer.first(spec.ip_byte_count),
                        spec.direction,
                        packet->due_time,
                        packet->awaits_translation,
                        packet->is_drop_expected,
                        get_acknowledged_connection(spec)};
  }

  void record_arrivals(std::span<const SegmentArrival> arrivals, MonotonicTime now) override {
    for (const SegmentArrival& arrival : arrivals) endpoints_.record_arrival(arrival);
    endpoints_.expire_segments(now, stream_.get_next_time());
  }

  bool has_unsent_packets() const override { return endpoints_.has_unsent_packets(); }

  void add_translation(const Translation& translation) override {
    stream_.add_translation(translation);
  }

  StreamCounters get_counters() const override { return stream_.get_counters(); }

 private:
  std::optional<DuePacket> take_next(Time end) {
    while (true) {
      if (const auto released = endpoints_.take_released_packet()) return released;
      const std::optional<Time> time = stream_.take_next(end);
      if (!time) return std::nullopt;
      const DuePacket packet{stream_.get_written_packet(), *time,
                             stream_.take_translation_request(), stream_.is_drop_expected()};
      if (!endpoints_.hold_packet(packet)) return packet;
    }
  }

  const PayloadPool& payloads_;
  PacketStream stream_;
  TcpEndpoints endpoints_;
};

class UniformStream final : public RouterStream {
 public:
  UniformStream(const TrafficOptions& options, std::uint16_t packet_byte_count, std::size_t index,
                std::size_t stream_count)
      : payloads_(options.seed),
        random_(options.seed, index),
        packet_byte_count_(packet_byte_count),
        index_(index),
        stream_count_(stream_count),
        flow_count_((options.flow_count - index + stream_count - 1) / stream_count) {}

  void set_rate(Time start, double packets_per_second) override {
    start_ = start;
    interval_ns_ = 1e9 * stream_count_ / packets_per_second;
    position_ = 0;
  }

  Time get_next_time() const override {
    if (translations_.size() < flow_count_) return kStartTime;
    return start_ + Duration{static_cast<std::int64_t>(position_ * interval_ns_)};
  }

  std::optional<RouterPacket> write_next(Time end, MutableByteView buffer) override {
    const bool opens_flow = counters_.new_flow_count < flow_count_;
    const Time time = get_next_time();
    if (time >= end || (!opens_flow && translations_.size() < flow_count_)) return std::nullopt;
    const std::size_t flow =
        opens_flow ? counters_.new_flow_count++ : random_.generate_below(flow_count_);
    const std::uint64_t number = flow * stream_count_ + index_;
    const std::uint64_t bits = random_.generate();
    PacketSpec spec{
        .source = {kFirstUniformSubscriber + number / kUniformFlowsPerSubscriber,
                   static_cast<std::uint16_t>(40'000 + number % kUniformFlowsPerSubscriber)},
        .destination = {kFirstUniformServer + number, 4500},
        .payload_offset = PayloadPool::choose_offset(bits),
        .payload_byte_count = static_cast<std::uint16_t>(
            packet_byte_count_ - get_header_byte_count(/*is_ipv6=*/false, /*is_tcp=*/false)),
        .ip_byte_count = packet_byte_count_};
    if (!opens_flow && bits >> 63U != 0) {
      spec.source = spec.destination;
      spec.destination = {translations_[flow].address, translations_[flow].port};
      spec.direction = Direction::kInbound;
    }
    write_packet(spec, payloads_, buffer.data());
    ++position_;
    ++counters_.packet_count;
    counters_.byte_count += packet_byte_count_;
    return RouterPacket{buffer.first(packet_byte_count_), spec.direction, time, opens_flow};
  }

  void add_translation(const Translation& translation) override {
    translations_.push_back(translation);
  }

  StreamCounters get_counters() const override { return counters_; }

 private:
  PayloadPool payloads_;
  Random random_;
  std::uint16_t packet_byte_count_;
  std::size_t index_;
  std::size_t stream_count_;
  std::size_t flow_count_;
  std::vector<Translation> translations_;
  StreamCounters counters_;
  Time start_ = kOpeningEndTime;
  double interval_ns_ = 0;
  std::int64_t position_ = 0;
};

}  // namespace

StreamLayout choose_stream_layout(std::uint64_t flow_count, std::uint32_t partition_count,
                                  std::uint32_t router_count) {
  // With at least as many streams as partitions, no bulk flow is faster than its plan expects.
  const std::uint32_t min_count = (partition_count + router_count - 1) / router_count;
  return {router_count,
          static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
              flow_count / router_count / kFlowsPerBulkFlowPair, min_count, partition_count))};
}

RouterTraffic make_workload_traffic(const TrafficModel& model, const AddressPlan& plan,
                                    std::uint32_t router_index) {
  const StreamLayout layout = model.population.get_layout();
  RouterTraffic traffic{.has_expected_drops = true};
  traffic.find_stream = [&plan, layout](ByteView packet, Direction direction) {
    return layout.get_stream(/*router=*/0, steer_packet(plan, packet, direction));
  };
  for (std::uint32_t partition = 0; partition < layout.streams_per_router; ++partition) {
    const std::uint32_t index = layout.get_stream(router_index, partition);
    traffic.streams.push_back(std::make_unique<WorkloadStream>(model, index));
    traffic.flow_count += model.population.get_hosts(index).flow_count;
  }
  return traffic;
}

RouterTraffic make_uniform_traffic(const TrafficOptions& options, const AddressPlan& plan,
                                   std::uint16_t packet_byte_count, const RouterShare& share,
                                   std::size_t thread_count) {
  const std::size_t stream_count = share.count * thread_count;
  if (options.flow_count < stream_count) {
    throw InputError(fmt::format("{} threads need at least as many flows", stream_count));
  }
  if (!plan.is_subscriber(IpAddress::from_ipv4(kFirstUniformSubscriber))) {
    throw InputError("packets of one size need the subscriber prefix 100.64.0.0/10");
  }
  RouterTraffic traffic{.flow_count = options.flow_count / share.count};
  traffic.find_stream = [thread_count](ByteView packet, Direction direction) -> std::size_t {
    if (packet.size() < ipv4::kMinHeaderBytes) return 0;
    const std::size_t offset =
        direction == Direction::kOutbound ? ipv4::kDestinationOffset : ipv4::kSourceOffset;
    return (load_big_endian32(&packet[offset]) - kFirstUniformServer) % thread_count;
  };
  for (std::size_t index = 0; index < thread_count; ++index) {
    traffic.streams.push_back(std::make_unique<UniformStream>(
        options, packet_byte_count, share.index * thread_count + index, stream_count));
  }
  return traffic;
}

}  // namespace chainkeeper::bench
