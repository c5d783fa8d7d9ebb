// The durable record of each port block that is out of the pool.
#pragma once

#include <cstdint>
#include <functional>

#include "address_pool.h"
#include "chainkeeper/context.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/migration.h"

namespace chainkeeper::nat {

enum class LeaseState : std::uint32_t {
  kOpen,      // Its allocation is logged, and its release is not.
  kResting,   // Only its subscriber can take the block again.
  kOrphaned,  // It rests, and its subscriber's address has changed hands.
};

struct Lease {
  std::uint32_t subscriber_address = 0;  // 0 for an IPv6 subscriber.
  LeaseState state = LeaseState::kOpen;
};

// A row changes only with its block's state, never with a mapping. After a power cut these rows are
// all that the NAT knows about its pool.
class LeaseTable {
 public:
  // Receives each lease after a power cut, before any packet, and must end an open one. Another cut
  // can make it receive a lease twice. The subscriber of an orphaned lease is unspecified.
  using RecoveryHandler =
      std::function<void(const PortBlock&, HostId subscriber, LeaseState, Context&)>;

  explicit LeaseTable(TableSetup& setup, RecoveryHandler handle_recovery = nullptr);

  void set_lease(const PortBlock& block, HostId subscriber, LeaseState state);
  void erase_lease(const PortBlock& block);

  // The handler runs in the steps of the recovery, since one batch cannot hold a large pool.
  void schedule_recovery(Context& context);

  // Moves each lease to the partition of its public address. Its subscriber is now usually in
  // another one, so the lease ends with the saved cluster, and its block rests as an orphan.
  static void repartition_leases(const SavedFunctionState& saved, const SavedFunctionState& next);

 private:
  Table<PortBlock, Lease> leases_;
  Table<PortBlock, HostId> ipv6_subscribers_;  // Of the leases that have one.
};

}  // namespace chainkeeper::nat
