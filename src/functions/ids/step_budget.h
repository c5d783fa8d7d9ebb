// Bounds the work of each search, of each packet, and of each sender.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "chainkeeper/host_id.h"
#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"

namespace chainkeeper::ids {

// The searches for one packet share a number of free steps, and so do its parsers. Further steps
// come from token buckets of its sender. All of them count towards one limit per packet, far below
// the timeout of a hang. Steps are counted rather than timed, so replicas agree.
class StepBudget {
 public:
  StepBudget(TableSetup& setup, const AddressPlan& plan);

  // Calls `void inspect()`, during which the next three methods apply to `packet`.
  template <typename Inspect>
  [[gnu::always_inline]] void run_charged(const Packet& packet, Inspect inspect) {
    const Account outer = std::exchange(account_, {&packet});
    inspect();
    if (account_.charged_count != 0) [[unlikely]]
      charge_buckets();
    account_ = outer;
  }

  // For a packet that its sender can retransmit, before its inspection. Returns false if the sender
  // is in too much debt. Otherwise the sender's own bucket does not limit this packet.
  bool admit_packet();

  // Returns the steps that one rule may take in `window_size` bytes, after the searches have taken
  // `used_count`.
  std::int64_t get_step_limit(std::int64_t used_count, std::size_t window_size);

  // Charges the steps by which the total of the searches, or of the parsers, grows from
  // `old_count`. Returns false if no step was left.
  bool charge_total(std::int64_t old_count, std::int64_t new_count);

  void refill(const HostRange& hosts);

 private:
  struct Account {
    const Packet* packet = nullptr;
    std::int64_t total_count = 0;              // With the free steps.
    std::int64_t charged_count = 0;            // Not yet taken from the buckets.
    std::optional<std::int64_t> bucket_count;  // What they had, if they were read.
    bool is_admitted = false;
  };

  struct InboundKey {
    IpAddress subscriber;
    IpAddress remote_host;  // The subscriber again, for the bucket that all remote hosts share.
  };

  std::int64_t count_bucket_steps();
  void charge_buckets();

  // Calls `visit(table, key, refill_time_per_step)` for each bucket of the packet's sender. Its own
  // one has kRefillTimePerStep.
  template <typename Visit>
  void visit_buckets(Visit visit);

  const AddressPlan& plan_;
  Account account_;
  // The time at which a bucket is full again, which is also the row's deadline.
  Table<IpAddress, std::int64_t> outbound_buckets_;
  Table<InboundKey, std::int64_t> inbound_buckets_;
};

}  // namespace chainkeeper::ids
