// Lets a TCP receiver accept only what the detector has inspected.
//
// The invariant of a normalized flow: each forwarded byte within stream_depth equals the inspected
// byte at its position, and ConnectionTracker has fixed where the positions start. A segment that
// its receiver discards, for its TTL, its timestamp or any other reason, is then merely lost.
#pragma once

#include <optional>
#include <string_view>

#include "buffer_reclaimer.h"
#include "connection_tracker.h"
#include "reporter.h"
#include "unacknowledged_bytes.h"

namespace chainkeeper::ids {

class Normalizer {
 public:
  Normalizer(const Settings& settings, BufferStore& buffers, BufferReclaimer& reclaimer,
             Reporter& reporter, EditCounterTable& edits)
      : settings_(settings),
        reclaimer_(reclaimer),
        reporter_(reporter),
        edits_(edits),
        copies_(buffers) {}

  // Makes all existing flows midstream ones, because their rows may not describe every byte that
  // has passed.
  static void demote_flows(Counters& counters) {
    counters.last_midstream_id = counters.flows + counters.datagrams;
  }

  // Precedes the lookup of a TCP flow.
  void apply_settings(const Context& context, Counters& counters) const;

  // Returns whether apply_settings, edit_segment and check_segment would only record the segment.
  // Requires a member of an established flow without a verdict, whose only control flag is ACK.
  bool accepts_without_change(const Inspection& inspection);

  // The next methods apply to the inspected segment, in this order.

  // Removes the data of a SYN, the urgent pointer, and the offer of Multipath TCP. Returns false if
  // the segment needs such an edit, and has been forwarded in fragments.
  bool edit_segment(Inspection& inspection);

  // Returns the reason to drop the segment, if there is one.
  std::optional<DropReason> check_segment(const Inspection& inspection, Membership membership);

  // Frees the copies of the peer's bytes that the segment acknowledges.
  void release_acknowledged(const Inspection& inspection) {
    if (inspection.flow.unacknowledged_mask != 0) copies_.release_acknowledged(inspection);
  }

  // Returns whether the payload differs from forwarded bytes that its receiver may still lack.
  bool conflicts_with_copies(const Inspection& inspection);

  // Keeps the new bytes until their acknowledgement, and removes the acknowledged ones. Returns
  // false if it has dropped the segment.
  bool copy_payload(Inspection& inspection);

  // Replaces copy_payload in a passed flow.
  void remove_acknowledged_start(Inspection& inspection);

  // Follows the verdict on a reassembled segment with Inspection::removed_byte_count.
  static void replace_fragments(const Inspection& inspection);

  // Takes the flow out of the invariant, because a limit has cost it bytes or matching state.
  void report_limit(const Inspection& inspection);

 private:
  Position get_normalized_end(const Context& context) const;
  bool must_demote(const Inspection& inspection) const;
  bool fits_streams(const Inspection& inspection);
  bool follows_unacknowledged(const Inspection& inspection, Position begin,
                              Position min_byte_count);
  bool must_yield_quota(const Inspection& inspection, Position begin);
  static bool keeps_signature(const Inspection& inspection);
  bool report_one_direction(const Inspection& inspection);
  void leave_invariant(const Inspection& inspection, std::string_view event_name);
  Position get_acknowledged_end(const Inspection& inspection);
  void remove_prefix(Inspection& inspection, Position byte_count);

  const Settings& settings_;
  BufferReclaimer& reclaimer_;
  Reporter& reporter_;
  EditCounterTable& edits_;
  UnacknowledgedBytes copies_;
};

}  // namespace chainkeeper::ids
