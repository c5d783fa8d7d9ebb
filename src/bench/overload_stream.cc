#include "bench/overload_stream.h"

#include <algorithm>

namespace chainkeeper::bench {
namespace {

constexpr std::uint32_t kSegmentBytes = kFullPacketBytes - get_header_byte_count(true, true);
constexpr std::uint32_t kDatagramPayloadBytes = 32;
constexpr std::uint32_t kFloodPacketsPerFlow = 10'000;
constexpr std::uint32_t kFloodPacketsPerOutboundPacket = 4;
constexpr std::uint32_t kLocalPortCount = 60'000;

std::uint32_t count_data_packets(const TrafficModel& model) {
  if (model.options.overload == OverloadKind::kPackets) return kFloodPacketsPerFlow;
  if (model.overload_download.empty()) return 0;
  // The request, the response and a RST.
  return (model.overload_download.back().byte_count + kSegmentBytes - 1) / kSegmentBytes + 2;
}

}  // namespace

OverloadStream::OverloadStream(const TrafficModel& model, std::uint32_t partition,
                               std::deque<Translation> translations)
    : model_(model),
      hosts_(model.population.get_hosts(partition).overloading_subscribers),
      is_tcp_(!model.overload_download.empty()),
      data_packet_count_(count_data_packets(model)),
      random_(mix_hash(model.options.seed, partition), kOverloadStream),
      train_(model),
      subscribers_(hosts_.size()),
      translations_(std::move(translations)) {}

std::optional<OverloadStep> OverloadStream::choose_step() {
  if (answered_count_ < translations_.size()) return OverloadStep{OverloadStep::Kind::kAnswer};
  const std::uint16_t index = random_.generate_below(subscribers_.size());
  const SubscriberState& subscriber = subscribers_[index];
  if (subscriber.remaining_count > 0) return OverloadStep{OverloadStep::Kind::kData, index};
  if (subscriber.is_opening) return std::nullopt;
  return OverloadStep{OverloadStep::Kind::kOpen, index};
}

Record OverloadStream::write_step(OverloadStep step, MutableByteView buffer) {
  train_.clear();
  if (step.kind == OverloadStep::Kind::kOpen) {
    plan_open(step.subscriber);
  } else if (step.kind == OverloadStep::Kind::kAnswer) {
    plan_answer();
  } else {
    planned_flow_ = subscribers_[step.subscriber].flow;
    plan_data(data_packet_count_ - subscribers_[step.subscriber].remaining_count);
  }
  const PacketSpec& spec = train_.take_packet();
  write_packet(spec, model_.payloads, buffer.data());
  return {get_record_kind(spec.direction), {}, buffer.first(spec.ip_byte_count)};
}

void OverloadStream::commit_step(OverloadStep step) {
  if (step.kind == OverloadStep::Kind::kAnswer) {
    SubscriberState& subscriber = subscribers_[openings_.front().subscriber];
    openings_.pop_front();
    ++answered_count_;
    subscriber = {planned_flow_, data_packet_count_, subscriber.opened_count};
    return;
  }
  SubscriberState& subscriber = subscribers_[step.subscriber];
  if (step.kind == OverloadStep::Kind::kOpen) {
    openings_.push_back({planned_flow_, step.subscriber});
    ++subscriber.opened_count;
    subscriber.is_opening = data_packet_count_ > 0;
  } else {
    subscriber.flow = planned_flow_;
    --subscriber.remaining_count;
  }
}

void OverloadStream::plan_open(std::uint16_t subscriber) {
  const Subscriber& host = hosts_[subscriber];
  const std::uint32_t opened_count = subscribers_[subscriber].opened_count;
  planned_flow_ = {.subscriber_index = host.index,
                   .remote_index = Random(host.index, opened_count)
                                       .generate_between(kFirstServerIndex, kRemoteHostCount - 1),
                   .local_port = static_cast<std::uint16_t>(1024 + opened_count % kLocalPortCount),
                   .remote_port = static_cast<std::uint16_t>(is_tcp_ ? 80 : 4500),
                   .is_tcp = is_tcp_,
                   .is_ipv6 = host.is_ipv6};
  if (is_tcp_) return train_.add_segment(planned_flow_, Direction::kOutbound, kTcpSyn);
  add_data(Direction::kOutbound, /*payload_offset=*/0, kDatagramPayloadBytes);
}

void OverloadStream::plan_answer() {
  planned_flow_ = openings_.front().flow;
  // After a dropped first packet, the chain drops the rest of the flow too.
  if (const Translation translation = translations_[answered_count_]; translation.port != 0) {
    planned_flow_.public_address = translation.address;
    planned_flow_.public_port = translation.port;
  } else {
    planned_flow_.public_address =
        model_.population.get_subscriber_ipv4(planned_flow_.subscriber_index);
  }
  if (is_tcp_) return train_.add_segment(planned_flow_, Direction::kInbound, kTcpSyn | kTcpAck);
  add_data(Direction::kInbound, /*payload_offset=*/0, kDatagramPayloadBytes);
}

void OverloadStream::plan_data(std::uint32_t packet_index) {
  if (!is_tcp_) {
    const bool is_outbound = packet_index % kFloodPacketsPerOutboundPacket == 0;
    return add_data(is_outbound ? Direction::kOutbound : Direction::kInbound,
                    PayloadPool::choose_offset(mix_hash(0, packet_index)), kDatagramPayloadBytes);
  }
  if (packet_index == 0) {
    const PooledMessage& request = model_.overload_download.front();
    return add_data(Direction::kOutbound, request.offset, request.byte_count);
  }
  if (packet_index + 1 == data_packet_count_) {
    return train_.add_segment(planned_flow_, Direction::kOutbound, kTcpRst | kTcpAck);
  }
  const PooledMessage& response = model_.overload_download.back();
  const std::uint32_t offset = (packet_index - 1) * kSegmentBytes;
  add_data(Direction::kInbound, response.offset + offset,
           std::min(kSegmentBytes, response.byte_count - offset));
}

void OverloadStream::add_data(Direction direction, std::uint32_t payload_offset,
                              std::uint32_t byte_count) {
  const std::uint16_t ip_byte_count =
      get_header_byte_count(planned_flow_.is_ipv6, is_tcp_) + byte_count;
  train_.add_data(planned_flow_, {direction, ip_byte_count}, payload_offset);
}

}  // namespace chainkeeper::bench
