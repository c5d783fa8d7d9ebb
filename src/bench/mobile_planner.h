// Plans the payload of one partition's flows in the `mobile` workload.
//
// A few *bulk* flows pass their first MiB during the opening and never end, so their share of the
// bytes is the same at every rate and time. A few HTTP *transfers* are in progress at once. The
// other trains go to a random TLS or QUIC flow.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "bench/train.h"

namespace chainkeeper::bench {

inline constexpr std::uint32_t kFlowsPerBulkFlowPair = 2000;

// Returns an estimate of the share of all bytes that the fastest flow has.
double estimate_top_bulk_flow_share(std::uint64_t flow_count, std::uint32_t partition_count);

class MobilePlanner {
 public:
  // Assigns a protocol to each of `flows`. The arguments must outlive the planner.
  MobilePlanner(const TrafficModel& model, std::span<Flow> flows, Train& train, Random& random);

  // Sets the transport, server port and sequence numbers that the protocol of the new `flow` needs,
  // and plans its first packet.
  void plan_first_packet(Flow& flow);

  // Plans the rest of the protocol's handshake, after that of TCP.
  void plan_handshake(Flow& flow);

  // Plans a train towards the first MiB of a bulk flow, unless none needs one now.
  void plan_bulk_opening();

  // Plans a train of a bulk flow or an HTTP transfer, and returns true, if they have less than
  // their share of `byte_count`, which is the total since the opening.
  bool plan_due_train(std::uint64_t byte_count);

  // `flow` is an established TLS or QUIC flow.
  void plan_ciphertext(Flow& flow);

  // Plans a short segment of the TLS `flow` and returns true, if `byte_count` further inbound bytes
  // are then within one record.
  bool plan_record_start(Flow& flow, std::uint32_t byte_count);

  void finish_opening() {
    quic_byte_count_ = 0;
    advanced_ack_counts_ = {};
  }

 private:
  struct Transfer {
    Flow* flow = nullptr;                     // Null between two exchanges.
    std::span<const PooledMessage> messages;  // Those that are not complete.
    std::uint32_t sent_byte_count = 0;        // Of the first.
  };

  void choose_bulk_flows();
  void acknowledge_train(Flow& flow);
  bool start_transfer(Transfer& transfer);
  bool plan_http_train();
  std::uint32_t add_message_packet(Flow& flow, const PooledMessage& message, std::uint32_t offset);
  void add_ciphertext(Flow& flow, PacketShape shape, std::uint32_t random_bits);

  const TrafficModel& model_;
  const MobileContent& content_;
  std::span<Flow> flows_;
  Train& train_;
  Random& random_;
  std::vector<Flow*> bulk_flows_;  // TLS and QUIC alternate. The fastest come first.
  std::vector<Flow*> http_flows_;
  std::vector<Transfer> transfers_;
  std::uint64_t bulk_opening_train_count_ = 0;
  std::uint64_t bulk_byte_count_ = 0;
  std::uint64_t http_byte_count_ = 0;
  std::uint64_t quic_byte_count_ = 0;
  std::array<std::uint64_t, 2> advanced_ack_counts_{};  // By Direction; see acknowledge_train.
};

}  // namespace chainkeeper::bench
