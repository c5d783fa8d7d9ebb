#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/shared_bytes.h"
#include "runtime/omission_tracker.h"
#include "runtime/payload_waiver.h"
#include "runtime/record.h"

namespace chainkeeper {

struct OmissionCounters {
  std::uint64_t record_count = 0;
  std::uint64_t byte_count = 0;
};

// The payload waivers that one edge holds for one partition. Record numbers are the edge's own.
//
// A waiver returns after later packets have left. It is void if one of them is a *barrier*, after
// which a function may need the payload again: a packet that can start a connection between the
// same two addresses, or a command, reload or release. So the results of one edge's traffic do not
// depend on when its waivers arrive.
class WaiverTable {
 public:
  // A waiver takes one entry, and each of its one or two address pairs another. Keys are hashes
  // with `hash_seed`; a collision can drop a packet, but cannot pass one uninspected.
  // `orders_refusals` enables Record::follows_omission.
  explicit WaiverTable(std::size_t max_entry_count = 0, std::uint64_t hash_seed = 0,
                       bool orders_refusals = false)
      : max_entry_count_(max_entry_count),
        hash_seed_(hash_seed),
        orders_refusals_(orders_refusals) {}

  // Must see every record once, in order. `frame` has the records from the previous `end` up to
  // this one, after `prefix_byte_count` other bytes. Returns `frame`, or a copy with the omissions
  // and their flags, whose prefix is uninitialized. `live_time` replaces the times of the records.
  SharedBytes omit_payloads(const SharedBytes& frame, std::size_t prefix_byte_count,
                            std::uint64_t end, std::optional<Time> live_time,
                            OmissionCounters& counters);

  // Applies the waiver of the record `record_number`, whose time is `time`. It takes effect only if
  // it comes from every stage of `payload_stage_mask`.
  void apply_waiver(const PayloadWaiver& waiver, std::uint64_t record_number, Time time,
                    std::uint32_t payload_stage_mask);

  // Both as in OmissionTracker. `bytes` is the refused packet.
  void add_resubmission(ByteView bytes, Direction direction, std::uint64_t record_number);
  void set_outcome_count(std::uint64_t count) { tracker_.set_outcome_count(count); }
  // Call it when all frames with omissions that are in flight will be sent again whole.
  void forget_omissions() {
    if (!tracker_.has_pending_resubmissions()) tracker_ = {};
  }

  // Returns `frame` to be sent again whole, after omit_payloads has returned `shortened` for it.
  // Unless the omissions were forgotten, their records get Record::follows_omission.
  SharedBytes restore_payloads(const SharedBytes& frame, const SharedBytes& shortened,
                               std::size_t prefix_byte_count) const;

  // Frees the table once all its entries have expired.
  void advance_time(Time time);

  // For a chain in which no function needs payload. It lasts until withdraw_all().
  void waive_all() { is_all_waived_ = max_entry_count_ > 0; }

  void withdraw_all() {
    entries_.clear();
    is_all_waived_ = false;
  }

  std::size_t get_entry_count() const { return entries_.size(); }

 private:
  // A waiver, or an address pair whose barriers are recorded.
  struct Entry {
    Time expiry;
    std::uint64_t first_record_number = 0;  // The first record that it applies to.
    std::uint32_t first_tcp_sequence = 0;
    std::array<std::uint16_t, 2> barrier_indexes{};
  };

  struct Candidate {
    Record record;
    Packet packet;
    std::optional<std::uint64_t> flow_hash;  // If the packet is omittable.
    bool is_parsed = false;
  };

  // With equal byte counts, the packet stays whole and gets Record::follows_omission.
  struct Omission {
    const std::uint8_t* record = nullptr;
    std::uint16_t header_byte_count = 0;
    std::uint16_t body_byte_count = 0;
  };

  std::uint64_t hash_flow(const FlowKey& flow, Direction direction) const;
  std::uint64_t hash_address_pair(const IpAddress& local, const IpAddress& remote) const;
  std::uint64_t hash_flow_or_datagram(const Packet& packet) const;
  void omit_every_payload(ByteReader& reader);
  void read_candidate(ByteReader& reader, Candidate& candidate) const;
  void examine_packet(const Candidate& candidate);
  void order_whole_packet(const Candidate& candidate);
  void add_omission(const Record& record, std::uint64_t flow_hash, std::size_t kept_byte_count);
  bool is_waived(std::uint64_t flow_hash, std::uint32_t tcp_sequence) const;
  SharedBytes copy_without_omissions(const SharedBytes& frame, std::size_t prefix_byte_count,
                                     OmissionCounters& counters) const;
  bool reserve_entries();

  std::size_t max_entry_count_;
  std::uint64_t hash_seed_;
  bool orders_refusals_;
  bool is_all_waived_ = false;
  OmissionTracker tracker_;
  absl::flat_hash_map<std::uint64_t, Entry> entries_;
  // By the hash of an address pair: the number of the record after its latest barrier. Only pairs
  // with an entry write here, so other hosts' connections void no waiver.
  std::vector<std::uint64_t> barrier_ends_;
  std::uint64_t next_record_number_ = 0;
  Time time_;
  Time latest_expiry_;
  Time next_sweep_time_;  // For a full table. Any other is swept when it has doubled.
  std::size_t swept_entry_count_ = 0;
  std::vector<Candidate> group_;  // Their lookups overlap.
  std::vector<Omission> omissions_;
};

}  // namespace chainkeeper
