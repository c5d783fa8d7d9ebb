// Frees the buffers of idle flows when a quota is nearly full, and costs nothing before that.
//
// A connection can end without a packet that shows it, and its row then stays for hours. Its
// buffers must not keep later flows from being inspected.
//
// A packet that finds an account nearly full searches some flows, and evicts the longest idle of
// them until the account has room. For a subscriber's account those are all its flows. Each other
// account has a clock hand, which moves over the flow table by a fixed number of slots per search.
#pragma once

#include <cstdint>
#include <vector>

#include "flow_table.h"

namespace chainkeeper::ids {

class BufferReclaimer {
 public:
  BufferReclaimer(TableSetup& setup, QuotaTable& quotas, FlowTable& flows)
      : quotas_(quotas), flows_(flows), hands_(setup, "reclaimed_quotas") {}

  // Makes room in the accounts that the inspected flow is charged to.
  void reclaim_buffers(const Inspection& inspection, Resource resource,
                       bool skips_subscriber = false);

  // The next four apply to the account of the inspected flow's subscriber.

  // Returns whether reclaim_buffers would evict flows.
  bool is_nearly_full(const Inspection& inspection, Resource resource) const;

  // Returns whether one more eighth of the limit would make it so.
  bool is_near_eviction(const Inspection& inspection, Resource resource) const;

  // Evicts only flows that have been idle for longer than an ordinary retransmission takes. Returns
  // whether the account is no longer nearly full.
  bool reclaim_abandoned_buffers(const Inspection& inspection, Resource resource);

  // Evicts only those of such flows that hold bytes behind a gap, from Resource::kBufferBytes.
  // Returns whether the account is no longer near eviction.
  bool reclaim_abandoned_gaps(const Inspection& inspection);

 private:
  struct Candidate {
    bool has_large_buffers = false;
    Duration idle_time;
    FlowKey key;
  };

  // A revolution starts without a row. One that is not moving delays that until it expires.
  struct Hand {
    std::uint32_t next_slot = 0;
    bool is_moving = false;
    bool has_evicted = false;   // In this revolution.
    bool requires_gap = false;  // It then delays no search of all flows.
    std::uint8_t reserved = 0;
  };

  void search_flows(const Inspection& inspection, const QuotaTable::AccountKey& account,
                    Resource resource, Duration min_idle_time, bool requires_gap = false);

  QuotaTable& quotas_;
  FlowTable& flows_;
  Table<QuotaTable::AccountKey, Hand> hands_;
  std::vector<Candidate> candidates_;
};

}  // namespace chainkeeper::ids
