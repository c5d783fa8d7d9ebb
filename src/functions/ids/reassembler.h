// Puts TCP segments in order.
//
// A segment that arrives out of order is inspected at once, together with the held bytes next to
// it, so a gap does not delay an alert. Its matches are remembered, and are not reported again when
// the same bytes are delivered in order. Rules that depend on earlier bytes wait for that delivery.
//
// With a pass rule on payload, every verdict depends on earlier bytes. The receiver of a normalized
// flow cannot read past a gap, so there the segment is *deferred*: it is inspected only at its
// delivery, with the bounds that it had. In other flows the receiver may have the gap's bytes, so
// only a segment that matches a pass rule is deferred, and those after it. The others are inspected
// at once, and are also delivered with their bounds.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "flow_variables.h"
#include "matcher.h"
#include "settings.h"
#include "stream_inspector.h"
#include "urgent_filter.h"

namespace chainkeeper::ids {

// Parsers read only delivered bytes, so in their streams an acknowledged gap is skipped sooner.
inline bool has_parsed_protocol(const Inspection& inspection) {
  using enum Application;
  const Application application = inspection.get_application();
  return application != kUnknown && application != kFailed &&
         !(application == kTls && inspection.get_stream().is_unparsed);
}

// Returns whether the payload of `packet` has a position in `stream`.
bool belongs_to_stream(const Packet& packet, const Stream& stream);

class Reassembler {
 public:
  Reassembler(const Settings& settings, BufferStore& buffers, Matcher& matcher,
              ApplicationInspector& applications)
      : settings_(settings),
        buffers_(buffers),
        matcher_(matcher),
        applications_(applications),
        streams_(settings, buffers, matcher, applications),
        urgent_filter_(buffers, matcher, streams_) {}

  // Records the packet's acknowledgement for the gaps of the opposite stream.
  void record_acknowledgement(const Inspection& inspection);

  // Returns whether the segment has payload bytes that were not inspected before.
  bool inspect_segment(Inspection& inspection);

  // Accounts for the payload at `range`, which ends beyond stream_depth.
  void pass_depth(Inspection& inspection, Range range);

  // Decides the conditions on absent bytes if the stream has no gap and ends before `end_sequence`.
  // Acknowledged gaps are skipped first. At expiry, all gaps are.
  void finish_message(Inspection& inspection, std::uint32_t end_sequence);

 private:
  struct ReportedMatch {
    Range range;
    std::uint64_t rule_hash = 0;  // In the stored list, 0 marks a deferred segment.
  };

  // As a rule_hash, marks a segment that is deferred for the match of a pass rule.
  static constexpr std::uint64_t kHeldPassHash = 1;

  void inspect_alone(Inspection& inspection);
  void match_packet_rules(const Window& segment);
  void inspect_retransmission(Inspection& inspection, const Window& segment);
  bool inspect_unordered(Inspection& inspection, const Window& segment);
  bool is_keepalive(const Inspection& inspection, const Window& segment);
  bool ends_acknowledged_bytes(const Inspection& inspection, Position position);
  void find_new_bytes(const Inspection& inspection, const Window& segment);
  bool hold_segment(Inspection& inspection, const Window& segment);
  bool try_to_hold(Inspection& inspection, const Window& segment);
  void inspect_late_bytes(const Window& segment, Position first_undelivered);
  bool defers_segments(const Inspection& inspection) const;
  Position find_held_pass() const;  // Returns kUnbounded if there is none.
  void record_segment_bounds(const Window& segment);
  bool has_effective_pass(const Inspection& inspection, std::size_t first_index);
  void defer_segment(const Inspection& inspection, const Window& segment);
  void defer_pass_match(Inspection& inspection, const Window& segment, std::size_t first_index);
  void inspect_held(const Inspection& inspection, const Window& segment);
  void deliver_run(Inspection& inspection, const Window& segment);
  void deliver_segments(Inspection& inspection, Range run, bool starts_with_payload);
  void skip_gap(Inspection& inspection, Position position);
  void skip_all_gaps(Inspection& inspection);
  void skip_acknowledged_gaps(Inspection& inspection, Position min_held_byte_count);
  void remove_reported_matches(const Inspection& inspection, std::size_t first_index,
                               bool is_in_order);
  void load_state(Inspection& inspection);
  void store_state(Inspection& inspection);

  const Settings& settings_;
  BufferStore& buffers_;
  Matcher& matcher_;
  ApplicationInspector& applications_;
  StreamInspector streams_;
  UrgentFilter urgent_filter_;

  // The state of the current stream, while a segment takes the out-of-order path.
  RangeSet held_;
  RangeSet skipped_;
  std::vector<ReportedMatch> reported_;
  std::vector<Range> deferred_segments_;

  std::vector<ReportedMatch> new_reports_;
  std::vector<const Match*> ordered_matches_;
  std::vector<Position> segment_ends_;
  RangeSet new_bytes_;
  RangeSet peer_held_;
  std::vector<Position> acknowledgement_;
  FlowVariables variables_;
  std::string run_bytes_;
};

}  // namespace chainkeeper::ids
