// The settings of an EdgeClient.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "net/node.h"
#include "protocol/edge_status.h"

namespace chainkeeper {

inline constexpr Duration kDefaultTargetDelay = 4ms;

struct EdgeOptions {
  // The largest UDP payload in either direction; the path's MTU may lower it. With 1, each record
  // is sent alone.
  std::size_t max_datagram_byte_count = kMaxDatagramBytes;
  // The bound, for each partition, on the records that are queued and not yet stamped.
  std::size_t max_queued_byte_count = std::size_t{16} << 20U;
  // The bound, for all partitions together, on the records that are appended and have no outcome.
  std::size_t max_retained_byte_count = SIZE_MAX;
  // Also sends the payloads that the functions have waived. It gains nothing, and exists to measure
  // the bypass; see journal/payload-bypass.md.
  bool ignores_payload_waivers = false;
  // For a sender that calls resubmit_packet: the packets behind a refused one are refused too, so
  // that the function sees their flow in order.
  bool orders_refusals = true;
  // Full frames wait for the next flush, up to one batch of the leader, and so does feedback. The
  // records between two flushes then form one batch, whatever payload is omitted.
  bool holds_full_frames = false;
  // Required for any record that is_command.
  bool sends_commands = false;
  // For a sender that cannot wait, and so calls offer_packet. It has no effect in capture time.
  bool sheds_load = false;
  // The sender reports the packets that are refused, or dropped from a queue; see LossLedger.
  bool reports_discards = false;
  // With `sheds_load`: the queueing inside the cluster that an overload may cause. See
  // ClusterCredit.
  Duration target_delay = kDefaultTargetDelay;
  EdgeRole role = EdgeRole::kClient;  // It has no effect in capture time.
  GatewayIdentity identity;           // An empty name selects the default.
  // One thread of a gateway sends the status of all, which this returns. The others send none.
  std::function<EdgeProgress()> get_progress;
  bool sends_status = true;
};

}  // namespace chainkeeper
