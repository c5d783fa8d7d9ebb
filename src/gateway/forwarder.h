#pragma once

#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "edge/fragment_orderer.h"
#include "gateway/interfaces.h"
#include "runtime/outcome.h"

namespace chainkeeper {

// Decides which packets enter the chain, and where those that leave it go. It performs no I/O of
// its own and holds no function state.
class Forwarder {
 public:
  // Queues a record for the cluster. Returns false if the queue of `partition` is full.
  using RecordSink = std::function<bool(std::uint32_t partition, const Record& record)>;
  // Returns true if another thread's forwarder gets the packet, through accept_packet.
  using PacketHandoff = std::function<bool(Side side, ByteView bytes)>;
  // Receives the time since which the next records for the RecordSink may have waited.
  using InputStartHandler = std::function<void(MonotonicTime time)>;

  Forwarder(AddressPlan plan, Interfaces& interfaces, RecordSink submit_record,
            GatewayCounters& counters, const FragmentLimits& fragment_limits = {});
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;

  void set_handoff(PacketHandoff try_hand_off) { try_hand_off_ = std::move(try_hand_off); }
  void set_input_start_handler(InputStartHandler handler) {
    handle_input_start_ = std::move(handler);
  }

  // From `expiry` on, a reload may have replaced `plan`. A packet that it refuses is then held,
  // until a later plan accepts it or a current one refuses it.
  void set_plan(AddressPlan plan, MonotonicTime expiry);
  const AddressPlan& get_plan() const { return plan_; }

  void advance_time(MonotonicTime now);
  // Excludes `duration`, in which no input was read, from the timeouts of fragments. Call it
  // before advance_time.
  void record_pause(Duration duration) { total_pause_duration_ += duration; }
  // Sets when the next packets reached the gateway. A fragment that waits for the first one arrives
  // when it is released, but at most `hold_timeout` after this time. So a hold alone delays no
  // progress, and a pause of the gateway does not make the fragment late.
  void set_arrival_time(MonotonicTime time) { arrival_time_ = time; }
  // For the RecordSink and the PacketHandoff.
  MonotonicTime get_arrival_time() const { return arrival_time_; }
  // The next packets may have waited in the kernel since `time`. Calls the InputStartHandler.
  void set_input_start(MonotonicTime time) { handle_input_start_(input_start_ = time); }
  MonotonicTime get_input_start() const { return input_start_; }
  // Both return a lower bound of the arrival times of the packets that wait for a fragment, or for
  // a plan. A packet that an expired plan has dropped counts as waiting until the next plan.
  MonotonicTime get_first_held_fragment_time() const;
  MonotonicTime get_first_unplanned_time() const;
  // Returns how often packets were dropped that a plan, new or unknown, may have accepted.
  std::uint64_t get_plan_loss_count() const { return plan_loss_count_; }
  // Drops the packets that wait for a plan, and holds no more.
  void stop_holding_packets();
  void handle_received_packet(Side side, ByteView bytes);
  // For a packet that another forwarder has received and handed off.
  void accept_packet(Side side, ByteView bytes);
  void handle_outcome(const Outcome& outcome);
  // handle_outcome includes this.
  void deliver_generated_packets(const Outcome& outcome);

  // For a packet between two subscribers that this or another forwarder has had the outcome of.
  void submit_second_pass(std::uint32_t partition, ByteView bytes);

  // Returns the partition of the second pass, if `record` is an outbound packet to a subscriber.
  std::optional<std::uint32_t> find_receiver_partition(const Record& record) const;

  void release_all_fragments() { orderer_.release_all_fragments(); }
  std::size_t count_held_fragments() const { return orderer_.count_held_fragments(); }
  const FragmentCounters& get_fragment_counters() const { return orderer_.get_counters(); }

 private:
  struct HeldPacket {
    Side side = Side::kInside;
    GatewayDrop reason{};  // By the expired plan.
    std::vector<std::uint8_t> bytes;
    MonotonicTime arrival_time;
  };

  struct FragmentTimes {
    MonotonicTime arrival_time;
    std::multiset<MonotonicTime>::iterator input_start;
  };

  void submit_packet(RecordKind kind, ByteView bytes);
  void dispatch_packet(Side side, ByteView bytes);
  bool must_hold_packet(Side side, ByteView bytes) const;
  void order_fragment(ByteView bytes, Direction direction);
  void submit_fragment(ByteView bytes, Direction direction, std::uint64_t tag);
  void refuse_packet(Side side, ByteView bytes, GatewayDrop reason);
  void drop_unplanned_packet(GatewayDrop reason, MonotonicTime arrival_time);
  bool is_local(const IpAddress& address) const;
  std::optional<GatewayDrop> check_addresses(const Packet& packet) const;
  void update_mtus();
  std::size_t get_egress_mtu(const Packet& packet) const;
  void handle_oversized_packet(Side side, const Packet& packet, std::size_t mtu);
  bool admit_too_big_error(const Packet& packet);
  void send_nat64_packet(Side side, const Outcome& outcome);
  Duration get_orderer_time() const { return now_ - total_pause_duration_; }
  void deliver_generated_packet(RecordKind cause, Direction direction, ByteView bytes);
  void send_packet(Side side, ByteView bytes);

  AddressPlan plan_;
  Duration plan_expiry_ = Duration::max();
  std::deque<HeldPacket> held_packets_;
  std::size_t held_byte_count_ = 0;
  MonotonicTime first_dropped_time_ =
      MonotonicTime::max();  // Of those that an expired plan dropped.
  std::uint64_t plan_loss_count_ = 0;
  Interfaces& interfaces_;
  BySide<std::size_t> mtus_{};
  Duration mtu_update_time_{};
  RecordSink submit_record_;
  PacketHandoff try_hand_off_;
  GatewayCounters& counters_;
  FragmentOrderer orderer_;
  Duration hold_timeout_;
  std::uint64_t fragment_tag_ = 0;   // Of the last fragment for `orderer_`.
  std::uint64_t submitted_tag_ = 0;  // Of the last one that it did not hold.
  absl::flat_hash_map<std::uint64_t, FragmentTimes> held_fragment_times_;  // By tag.
  std::multiset<MonotonicTime> held_input_starts_;
  InputStartHandler handle_input_start_ = [](MonotonicTime) {};
  MonotonicTime input_start_ = MonotonicTime::max();
  Duration now_{};
  Duration total_pause_duration_{};
  MonotonicTime arrival_time_;
  Duration error_bucket_full_time_{};
};

}  // namespace chainkeeper
