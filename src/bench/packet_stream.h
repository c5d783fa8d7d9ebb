// The packets of one partition: a pure function of the model, the rate schedule and the
// translations, so that the verifier can generate them again.
//
// The flows are in a table of fixed size, and each train goes to a random entry. After a train the
// entry may get a successor, which sends its first packet at once. kHandshakeDelay later, when its
// translation is known, the old flow closes and the successor takes over the entry.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <unordered_set>
#include <vector>

#include "bench/mobile_planner.h"
#include "bench/train.h"
#include "runtime/outcome.h"

namespace chainkeeper::bench {

// The time of the first packet: 2026-01-01T00:00:00Z.
inline constexpr Time kStartTime{std::chrono::seconds{1'767'225'600}};
// A new stream opens its flows in the interval up to this time, and sends nothing else.
inline constexpr Time kOpeningEndTime = kStartTime + std::chrono::milliseconds{1500};

// The subscriber of a NAT64 flow sees its IPv4 packets with a longer header.
inline constexpr std::size_t kMaxStreamPacketBytes =
    kFullPacketBytes + get_header_byte_count(true, true) - get_header_byte_count(false, true);

// The public end of a flow. Port 0 means that the flow's first packet was dropped.
struct Translation {
  std::uint32_t address = 0;
  std::uint16_t port = 0;
};

// `outcome` is that of a flow's first packet.
Translation read_translation(const Outcome& outcome);

inline std::uint64_t get_remote_address(const PacketSpec& spec) {
  return (spec.direction == Direction::kOutbound ? spec.destination : spec.source).address;
}

// Totals of the packets that a stream has written.
struct StreamCounters {
  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t new_flow_count = 0;  // Without probes.
  std::uint64_t probe_count = 0;
  std::uint64_t over_limit_count = 0;  // Packets that kThrottledLimit refuses.
  std::uint64_t signature_count = 0;
  // Those in a flow that has lost a packet to shedding. Nothing retransmits it, so the gap stays.
  std::uint64_t signature_after_gap_count = 0;

  StreamCounters& operator+=(const StreamCounters& other);
  StreamCounters operator-(const StreamCounters& other) const;
};

class PacketStream {
 public:
  // With `learns_translations`, an inbound IPv4 packet goes to the address that its flow's first
  // packet left with; `translations` has those that are already known. Otherwise it goes to the
  // subscriber's address.
  PacketStream(const TrafficModel& model, std::uint32_t partition, bool learns_translations,
               std::deque<Translation> translations = {});

  // From `start` on, sends this partition's share of `packets_per_second`. `start` is at or after
  // kOpeningEndTime and the time of the last packet.
  void set_rate(Time start, double packets_per_second);

  // Writes the next packet to `allocate(RecordKind, Time, std::size_t byte_count)`, which returns a
  // MutableByteView. Returns false if no packet is due before `end`, or if it needs a translation
  // that is not yet known.
  template <typename Allocator>
  bool write_next(Time end, Allocator allocate) {
    if (next_time_ >= end || (train_.is_empty() && !plan_next_train(end))) return false;
    const PacketSpec& spec = train_.take_packet();
    const MutableByteView output =
        allocate(get_record_kind(spec.direction), next_time_, spec.ip_byte_count);
    write_packet(spec, model_.payloads, output.data());
    count_packet(spec);
    advance_time();
    return true;
  }

  // Like write_next, but only returns the packet's time. get_written_packet describes it.
  std::optional<Time> take_next(Time end);
  // Returns whether that packet is a probe or a part of a throttled download.
  bool is_drop_expected() const;
  // After the opening, a missing translation then delays only the handshakes. The packets are no
  // longer a function of the translations alone, so no verifier can generate them again.
  void defer_untranslated_handshakes() { defers_handshakes_ = true; }

  const PacketSpec& get_written_packet() const { return train_.get_taken_packet(); }
  // A TCP segment that was written for the host with `remote_address` is never sent.
  void record_gap(std::uint64_t remote_address);

  // Call it with the outcome of each packet, in order.
  void handle_outcome(const Outcome& outcome) {
    if (!awaited_indexes_.empty() && awaited_indexes_.front() == outcome_count_) [[unlikely]] {
      awaited_indexes_.pop_front();
      translations_.push_back(read_translation(outcome));
    }
    ++outcome_count_;
  }

  // Instead of handle_outcome, for a sender that sees no outcomes: whenever the first returns true
  // for the packet just written, the second must follow with that packet's translation, in order.
  bool take_translation_request() {
    if (awaited_indexes_.empty() || awaited_indexes_.front() >= counters_.packet_count)
      return false;
    awaited_indexes_.pop_front();
    return true;
  }
  void add_translation(const Translation& translation) { translations_.push_back(translation); }

  // No packet before this time is left.
  Time get_next_time() const { return next_time_; }

  // Returns the number of packets that the current rate has left before `end`.
  std::uint64_t count_due_packets(Time end) const;

  std::uint64_t count_established_flows() const;
  const StreamCounters& get_counters() const { return counters_; }
  std::deque<Translation> take_translations() { return std::move(translations_); }

 private:
  struct Successor {
    Flow flow;
    Time due_time;
    std::uint32_t flow_index = 0;
  };

  struct ThrottledSubscriber {
    TokenBucket inbound_bucket;  // Mirrors the rate limiter's.
    Time refresh_time;
  };

  // What the packets of the train count for, once they are written.
  struct TrainAccounting {
    std::uint64_t* last_packet_counter = nullptr;
    TokenBucket* inbound_bucket = nullptr;
  };

  void add_flows(const std::vector<Subscriber>& subscribers);
  void set_interval(Time start, double partition_packets_per_second);
  void advance_time() {
    next_time_ = rate_start_ + Duration{static_cast<std::int64_t>(++position_ * interval_ns_)};
  }
  void count_packet(const PacketSpec& spec) {
    ++counters_.packet_count;
    counters_.byte_count += spec.ip_byte_count;
    if (accounting_.last_packet_counter && train_.is_empty()) {
      ++*accounting_.last_packet_counter;
      if (accounting_.last_packet_counter == &counters_.signature_count) record_signature(spec);
    }
    if (accounting_.inbound_bucket && spec.direction == Direction::kInbound) [[unlikely]] {
      counters_.over_limit_count +=
          !accounting_.inbound_bucket->try_take(spec.ip_byte_count, next_time_);
    }
  }
  void record_signature(const PacketSpec& spec);

  bool plan_next_train(Time end);
  bool plan_train();
  bool needs_translation(const Flow& flow) const { return learns_translations_ && !flow.is_ipv6; }
  std::uint32_t choose_flow_index();
  Flow make_flow(const Flow& predecessor);
  void plan_opening();
  void plan_new_flow(std::uint32_t flow_index, bool is_dns = false);
  void plan_handshake();
  void plan_data_train();
  void plan_mobile_train(MobilePlanner& planner);
  bool plan_signature(Flow& flow);
  bool is_throttled_train_due() const;
  void plan_throttled_train();
  void plan_outbound_probe();
  void plan_inbound_probe();
  void plan_inbound_attempt(std::uint32_t flow_index);
  void add_data(Flow& flow, Direction direction, std::uint16_t ip_byte_count);

  const TrafficModel& model_;
  const PartitionHosts& hosts_;
  bool learns_translations_;
  Random random_;
  Train train_;
  std::optional<MobilePlanner> mobile_planner_;
  TrainAccounting accounting_;
  StreamCounters counters_;

  Time rate_start_;
  Time next_time_;
  double interval_ns_ = 0;
  std::int64_t position_ = 0;  // Counts the intervals since rate_start_.
  std::int64_t next_connection_position_ = 0;
  bool is_opening_ = true;
  bool defers_handshakes_ = false;

  std::vector<Flow> flows_;  // Those of the throttled subscribers come last.
  std::array<std::uint32_t, 8> upcoming_indexes_{};  // Their flows are being prefetched.
  std::uint32_t chosen_count_ = 0;
  std::uint32_t opened_count_ = 0;
  std::deque<Successor> successors_;
  std::vector<ThrottledSubscriber> throttled_subscribers_;
  StreamCounters opening_counters_;
  std::uint64_t throttled_packet_count_ = 0;
  std::uint64_t next_signature_packet_count_ = 0;
  std::uint64_t outbound_probe_count_ = 0;
  double outbound_probe_credit_ = 0;
  double inbound_probe_credit_ = 0;

  std::deque<Translation> translations_;  // In the order of the flows' first packets.
  std::size_t used_translation_count_ = 0;
  std::size_t requested_translation_count_ = 0;
  std::deque<std::uint64_t> awaited_indexes_;  // Of the first packets without an outcome.
  std::uint64_t outcome_count_ = 0;
  std::unordered_set<std::uint64_t> remote_hosts_with_gaps_;
  std::unordered_multiset<std::uint64_t> remote_hosts_with_signatures_;
};

}  // namespace chainkeeper::bench
