#include "bench/mobile_planner.h"

#include <algorithm>
#include <cmath>

#include "packet/headers.h"

namespace chainkeeper::bench {
namespace {

constexpr std::uint32_t kFlowsPerTransfer = 2000;
constexpr std::uint32_t kMinTransferCount = 4;
constexpr std::uint32_t kResolverCount = 4;

// Each such train has half of its packets in each direction.
constexpr std::uint32_t kOpeningTrainsPerBulkFlow =
    kStreamDepthBytes / (kFullPacketBytes - get_header_byte_count(true, true)) /
        (kMaxTrainLength / 2) +
    1;

bool is_below_share(std::uint64_t count, double share, std::uint64_t total) {
  return static_cast<double>(count) < share * static_cast<double>(total);
}

}  // namespace

double estimate_top_bulk_flow_share(std::uint64_t flow_count, std::uint32_t partition_count) {
  const auto pair_count =
      std::max<std::uint64_t>(flow_count / partition_count / kFlowsPerBulkFlowPair, 1);
  return kBulkByteShare / partition_count / std::sqrt(pair_count);
}

MobilePlanner::MobilePlanner(const TrafficModel& model, std::span<Flow> flows, Train& train,
                             Random& random)
    : model_(model),
      content_(*model.mobile_content),
      flows_(flows),
      train_(train),
      random_(random),
      transfers_(std::max<std::size_t>(flows.size() / kFlowsPerTransfer, kMinTransferCount)) {
  choose_bulk_flows();
  for (Flow& flow : flows_) {
    if (flow.is_reserved) continue;
    // A DNS flow ends with its answer, and so takes no entry.
    const double fraction = random_.generate_fraction() * (1 - kDnsFlowShare);
    flow.protocol = fraction < kTcpFlowShare ? FlowProtocol::kTls : FlowProtocol::kQuic;
    if (fraction >= kHttpFlowShare) continue;
    flow.protocol = FlowProtocol::kHttp;
    http_flows_.push_back(&flow);
  }
}

void MobilePlanner::choose_bulk_flows() {
  const std::size_t pair_count =
      std::min(std::max<std::size_t>(flows_.size() / kFlowsPerBulkFlowPair, 1), flows_.size() / 4);
  while (bulk_flows_.size() < 2 * pair_count) {
    Flow& flow = flows_[random_.generate_below(flows_.size())];
    if (flow.is_reserved) continue;
    flow.is_reserved = true;
    flow.protocol = bulk_flows_.size() % 2 == 0 ? FlowProtocol::kTls : FlowProtocol::kQuic;
    bulk_flows_.push_back(&flow);
  }
}

void MobilePlanner::plan_first_packet(Flow& flow) {
  const Exchange& exchange = content_.get_exchange(flow.protocol, flow.local_port);
  flow.is_tcp = flow.protocol == FlowProtocol::kTls || flow.protocol == FlowProtocol::kHttp;
  if (flow.protocol == FlowProtocol::kHttp) flow.remote_port = 80;
  if (flow.protocol == FlowProtocol::kDns) {
    flow.remote_port = 53;
    flow.remote_index = kFirstServerIndex + flow.remote_index % kResolverCount;
  }
  if (flow.protocol == FlowProtocol::kTls) {
    // The SYN and the handshake end at a record boundary.
    for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
      std::uint32_t end = flow.get_next_sequence(direction) + 1;
      for (const PooledMessage& message : exchange) {
        if (message.direction == direction) end += message.byte_count;
      }
      flow.get_next_sequence(direction) += -end % MobileContent::kTlsRecordBytes;
    }
  }
  if (flow.is_tcp) return train_.add_segment(flow, Direction::kOutbound, kTcpSyn);
  add_message_packet(flow, exchange.front(), 0);
}

void MobilePlanner::plan_handshake(Flow& flow) {
  if (flow.protocol == FlowProtocol::kHttp) return;
  const std::span messages(content_.get_exchange(flow.protocol, flow.local_port));
  for (const PooledMessage& message : messages.subspan(flow.is_tcp ? 0 : 1)) {
    for (std::uint32_t offset = 0; offset < message.byte_count;) {
      offset = add_message_packet(flow, message, offset);
    }
  }
  acknowledge_train(flow);
}

// A receiver acknowledges data within 0.5 s (RFC 9293 section 3.8.6.3), and only a bulk flow has
// its next train so soon. plan_ciphertext omits as many later ACKs, so the shares do not change.
void MobilePlanner::acknowledge_train(Flow& flow) {
  const std::optional<Direction> sender = train_.find_unacknowledged_direction();
  if (!flow.is_tcp || flow.is_reserved || !sender) return;
  const Direction direction = get_opposite(*sender);
  train_.add_segment(flow, direction, kTcpAck);
  ++advanced_ack_counts_[static_cast<std::size_t>(direction)];
}

void MobilePlanner::plan_bulk_opening() {
  const std::size_t index = bulk_opening_train_count_ / kOpeningTrainsPerBulkFlow;
  if (index == bulk_flows_.size()) return;
  ++bulk_opening_train_count_;
  if (!bulk_flows_[index]->is_established) return;
  for (std::uint32_t count = 0; count < kMaxTrainLength; ++count) {
    add_ciphertext(*bulk_flows_[index], {static_cast<Direction>(count % 2), kFullPacketBytes},
                   random_.generate());
  }
}

bool MobilePlanner::plan_due_train(std::uint64_t byte_count) {
  if (is_below_share(http_byte_count_, kHttpByteShare, byte_count) && plan_http_train()) {
    http_byte_count_ += train_.count_bytes();
    return true;
  }
  if (bulk_flows_.empty() || !is_below_share(bulk_byte_count_, kBulkByteShare, byte_count))
    return false;
  // The square gives the rates a Pareto tail with index 2.
  const double fraction = random_.generate_fraction();
  const auto pair_index = static_cast<std::size_t>(fraction * fraction * bulk_flows_.size()) / 2;
  Flow& flow =
      *bulk_flows_[2 * pair_index + is_below_share(quic_byte_count_, kQuicByteShare, byte_count)];
  if (!flow.is_established) return false;
  plan_ciphertext(flow);
  bulk_byte_count_ += train_.count_bytes();
  return true;
}

void MobilePlanner::plan_ciphertext(Flow& flow) {
  for (auto count = random_.generate_between(1, kMaxTrainLength); count > 0; --count) {
    const std::uint64_t bits = random_.generate();
    const PacketShape shape = model_.shapes[(bits >> 32U) % model_.shapes.size()];
    std::uint64_t& advanced_count = advanced_ack_counts_[static_cast<std::size_t>(shape.direction)];
    if (flow.is_tcp && shape.ip_byte_count == 0 && advanced_count > 0 && !train_.is_empty()) {
      --advanced_count;
    } else {
      add_ciphertext(flow, shape, bits);
    }
  }
  acknowledge_train(flow);
}

bool MobilePlanner::plan_record_start(Flow& flow, std::uint32_t byte_count) {
  constexpr PacketShape kShape{Direction::kInbound, 200};
  const std::uint32_t offset =
      flow.get_next_sequence(kShape.direction) % MobileContent::kTlsRecordBytes;
  if (offset + kShape.ip_byte_count + byte_count > MobileContent::kTlsRecordBytes) return false;
  add_ciphertext(flow, kShape, /*random_bits=*/0);
  return true;
}

bool MobilePlanner::start_transfer(Transfer& transfer) {
  if (http_flows_.empty()) return false;
  Flow& flow = *http_flows_[random_.generate_below(http_flows_.size())];
  if (flow.is_reserved || !flow.is_established) return false;
  flow.is_reserved = true;
  transfer = {&flow, content_.get_exchange(FlowProtocol::kHttp, random_.generate())};
  return true;
}

// The receiver acknowledges every second segment, and the last one of a message.
bool MobilePlanner::plan_http_train() {
  Transfer& transfer = transfers_[random_.generate_below(transfers_.size())];
  if (transfer.flow == nullptr && !start_transfer(transfer)) return false;
  Flow& flow = *transfer.flow;
  const PooledMessage& message = transfer.messages.front();
  const std::uint32_t segment_count = random_.generate_between(1, kMaxTrainLength * 2 / 3);
  for (std::uint32_t count = 1;
       count <= segment_count && transfer.sent_byte_count < message.byte_count; ++count) {
    transfer.sent_byte_count = add_message_packet(flow, message, transfer.sent_byte_count);
    if (count % 2 == 0 || transfer.sent_byte_count == message.byte_count) {
      const bool is_request = message.direction == Direction::kOutbound;
      train_.add_segment(flow, is_request ? Direction::kInbound : Direction::kOutbound, kTcpAck);
    }
  }
  if (transfer.sent_byte_count < message.byte_count) return true;
  flow.is_reserved = transfer.messages.size() > 1;
  transfer = {flow.is_reserved ? &flow : nullptr, transfer.messages.subspan(1)};
  return true;
}

// Plans the packet that starts at `offset` of `message`, and returns the offset of the next one.
std::uint32_t MobilePlanner::add_message_packet(Flow& flow, const PooledMessage& message,
                                                std::uint32_t offset) {
  const std::uint32_t header_byte_count = get_header_byte_count(flow.is_ipv6, flow.is_tcp);
  const std::uint16_t ip_byte_count =
      std::min<std::uint32_t>(header_byte_count + message.byte_count - offset, kFullPacketBytes);
  train_.add_data(flow, {message.direction, ip_byte_count}, message.offset + offset);
  if (flow.protocol == FlowProtocol::kQuic) quic_byte_count_ += ip_byte_count;
  return offset + ip_byte_count - header_byte_count;
}

void MobilePlanner::add_ciphertext(Flow& flow, PacketShape shape, std::uint32_t random_bits) {
  if (flow.is_tcp) {
    return train_.add_data(flow, shape,
                           content_.get_tls_offset(flow.get_next_sequence(shape.direction)));
  }
  train_.add_data(flow, shape, content_.choose_quic_offset(random_bits));
  quic_byte_count_ +=
      get_header_byte_count(flow.is_ipv6, false) + train_.get_payload_byte_count(flow, shape);
}

}  // namespace chainkeeper::bench
