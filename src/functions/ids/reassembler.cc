#include "reassembler.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "rule_actions.h"

namespace chainkeeper::ids {
namespace {

// The receiver has the bytes of an acknowledged gap, so nobody will retransmit them. They may still
// be on their way to the detector, so the gap is skipped only once this many bytes follow it.
constexpr Position kAcknowledgedGapBytes = 4 << 10;

constexpr std::size_t kMaxSkippedRangeCount = 6;
constexpr std::size_t kMaxReportedMatchCount = 1024;
constexpr std::size_t kMaxDeferredSegmentCount = 512;  // Further ones are delivered together.

Range get_range(const Window& window) { return {window.begin, window.get_end()}; }

}  // namespace

bool belongs_to_stream(const Packet& packet, const Stream& stream) {
  const Position begin = stream.get_position(get_payload_sequence(packet));
  // A receiver discards the data of a SYN for another connection.
  if (!stream.has_origin || ((packet.tcp_flags & kTcpSyn) != 0 && begin != kOrigin)) return false;
  return begin >= 0 && !(stream.has_unseen_start && begin + std::ssize(packet.payload) <= kOrigin);
}

bool Reassembler::inspect_segment(Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Stream& stream = inspection.get_stream();
  if (packet.payload.empty()) return false;
  Window segment{.bytes = get_text(packet.payload),
                 .begin = stream.get_position(get_payload_sequence(packet)),
                 .origin = kOrigin,
                 .is_open = true};
  if (has_tcp_flags(packet, kTcpRst) || inspection.is_payload_discarded) [[unlikely]] {
    match_packet_rules(segment);
    return true;
  }
  if (!inspection.has_row() || !belongs_to_stream(packet, stream)) [[unlikely]] {
    inspect_alone(inspection);
    return true;
  }
  if (has_tcp_flags(packet, kTcpUrg) && !settings_.normalizes(inspection))
    urgent_filter_.record_pointer(inspection);

  const Position depth_end = kOrigin + settings_.stream_depth;
  segment.bytes = segment.bytes.substr(0, std::max<Position>(depth_end - segment.begin, 0));
  bool has_new_bytes = !segment.bytes.empty();
  if (has_new_bytes && segment.begin == stream.get_next_position() &&
      !inspection.get_owner().has_blob(BlobKind::kHeldRanges)) [[likely]] {
    urgent_filter_.deliver(inspection, segment.bytes, /*is_payload=*/true, held_);
    inspection.counters.inspected_bytes += segment.bytes.size();
  } else if (has_new_bytes) {
    has_new_bytes = inspect_unordered(inspection, segment);
  }
  segment.bytes = get_text(packet.payload);
  if (segment.get_end() > depth_end) pass_depth(inspection, get_range(segment));
  return has_new_bytes;
}

void Reassembler::finish_message(Inspection& inspection, std::uint32_t end_sequence) {
  const Stream& stream = inspection.get_stream();
  const Position end = stream.get_position(end_sequence);
  if (inspection.get_owner().has_blob(BlobKind::kHeldRanges)) {
    load_state(inspection);
    if (!inspection.has_packet) {
      skip_all_gaps(inspection);
    } else if (held_.intervals.back().end == end) {
      skip_acknowledged_gaps(inspection, 0);
    } else {
      return;
    }
    store_state(inspection);
  }
  if (stream.awaits_message_end && (!inspection.has_packet || stream.get_next_position() == end)) {
    streams_.finish_message(inspection);
  }
}

void Reassembler::record_acknowledgement(const Inspection& inspection) {
  const BufferOwner peer = inspection.get_owner(reverse_direction(inspection.packet.direction));
  if (!peer.has_blob(BlobKind::kHeldRanges) || (inspection.packet.tcp_flags & kTcpAck) == 0) return;
  const Position position = inspection.flow.get_stream(peer.direction)
                                .get_position(inspection.packet.tcp_acknowledgement);
  buffers_.load(peer, BlobKind::kAcknowledgement, acknowledgement_);
  acknowledgement_.resize(1);
  acknowledgement_[0] = std::max(acknowledgement_[0], position);
  buffers_.store(peer, BlobKind::kAcknowledgement, acknowledgement_);
}

// Inspects a payload that has no position in a stream, as if it were a stream by itself.
void Reassembler::inspect_alone(Inspection& inspection) {
  const Window window{
      .bytes = get_text(inspection.packet.payload), .begin = kOrigin, .origin = kOrigin};
  if (!inspection.has_row()) applications_.inspect_stream(inspection, window.bytes);
  matcher_.match_isolated(window);
  matcher_.match_payload(window, get_range(window));
  inspection.counters.inspected_bytes += window.bytes.size();
}

void Reassembler::match_packet_rules(const Window& segment) {
  matcher_.select_rules(segment);
  matcher_.match_payload({.bytes = segment.bytes, .begin = segment.begin}, /*new_bytes=*/{});
}

// A rule's verdict on a single packet must hold for the retransmission too.
void Reassembler::inspect_retransmission(Inspection& inspection, const Window& segment) {
  match_packet_rules(segment);
  // The receiver may lack the inspected bytes, and would then accept other ones.
  const bool is_held = segment.begin > inspection.get_stream().get_next_position();
  inspection.has_held_pass = is_held && find_held_pass() <= segment.begin;
  const bool is_deferred = inspection.has_held_pass || (is_held && defers_segments(inspection));
  if (inspection.flow.has_dropped_packet && !is_deferred) {
    if (inspection.has_overlap_conflict) inspection.drop_packet(DropReason::kDropRule);
    Window window = segment;
    window.match_span = settings_.match_span;
    matcher_.match_isolated(window);
    // The stream has had its matches, and these bytes may never reach the receiver.
    std::erase_if(matcher_.get_matches(), [&](const Match& match) {
      return inspection.flow.is_normalized && match.source == MatchSource::kStream &&
             matcher_.get_rule(match).action == Action::kPass;
    });
  }
  if (inspection.has_overlap_conflict) return;
  for (Match& match : matcher_.get_matches()) match.repetition = Repetition::kRetransmitted;
}

void Reassembler::pass_depth(Inspection& inspection, Range range) {
  const Position depth_end = kOrigin + settings_.stream_depth;
  const Stream& stream = inspection.get_stream();
  inspection.counters.beyond_depth_bytes += range.end - std::max(range.begin, depth_end);
  if (settings_.drops_beyond_depth && inspection.has_packet) {
    inspection.drop_packet(DropReason::kStreamDepth);
  }
  if (inspection.get_owner().has_blob(BlobKind::kHeldRanges)) {
    load_state(inspection);
    skip_acknowledged_gaps(inspection, 0);
    store_state(inspection);
  }
  // The position is still needed to validate a RST. A segment far ahead of an unfinished stream
  // must not move it, or one such segment would end the inspection.
  if (stream.get_next_position() >= depth_end && range.end > stream.get_next_position()) {
    streams_.skip_to(inspection, range.end);
  }
}

bool Reassembler::inspect_unordered(Inspection& inspection, const Window& segment) {
  const Stream& stream = inspection.get_stream();
  load_state(inspection);
  if (is_keepalive(inspection, segment)) return false;
  // Positions before a removed urgent byte no longer correspond to sequence numbers.
  inspection.has_overlap_conflict =
      ((inspection.packet.tcp_flags & kTcpUrg) == 0 &&
       streams_.conflicts_with_delivered(inspection, segment.begin, segment.bytes)) ||
      buffers_.conflicts_with_held(inspection.get_owner(), held_, segment.begin, segment.bytes);
  find_new_bytes(inspection, segment);
  if (new_bytes_.is_empty()) {
    inspect_retransmission(inspection, segment);
    return false;
  }
  const Range new_range{new_bytes_.intervals.front().begin, new_bytes_.intervals.back().end};

  // The segment may start a message, at which the parser can resume.
  if (has_parsed_protocol(inspection) && ends_acknowledged_bytes(inspection, segment.begin)) {
    skip_all_gaps(inspection);
  }
  const Position first_undelivered = stream.get_next_position();
  if (segment.begin > first_undelivered && !hold_segment(inspection, segment)) return false;
  inspect_late_bytes(segment, first_undelivered);
  const std::size_t first_match_index = matcher_.get_matches().size();
  const bool is_held = segment.begin > stream.get_next_position();
  inspection.has_held_pass = is_held && find_held_pass() <= segment.begin;
  const bool is_deferred = inspection.has_held_pass || (is_held && defers_segments(inspection));
  if (is_deferred) {
    defer_segment(inspection, segment);
  } else if (is_held) {
    inspect_held(inspection, segment);
  } else if (segment.get_end() > stream.get_next_position()) {
    deliver_run(inspection, segment);
  }
  // inspect_held has selected the rules of a window that has these bytes, unless they conflict.
  if (!is_held || is_deferred || inspection.has_overlap_conflict ||
      find_held_pass() < segment.get_end())
    matcher_.select_rules(segment);
  matcher_.match_payload(segment, is_deferred ? Range{} : new_range);
  if (is_held && !is_deferred) defer_pass_match(inspection, segment, first_match_index);
  remove_reported_matches(inspection, first_match_index, !is_held);
  inspection.counters.inspected_bytes += new_bytes_.count_values();
  skip_acknowledged_gaps(inspection, kAcknowledgedGapBytes);
  if (reported_.size() > kMaxReportedMatchCount && !inspection.flow.is_normalized) {
    inspection.record_limit(&Counters::out_of_order_limit_hits);
    skip_all_gaps(inspection);
  }
  store_state(inspection);
  return true;
}

// RFC 9293 section 3.8.4: a keepalive may carry one garbage byte at the last position sent. It is
// sent only when no data is outstanding, so a held byte there must have been acknowledged.
bool Reassembler::is_keepalive(const Inspection& inspection, const Window& segment) {
  if (inspection.packet.payload.size() != 1 || skipped_.contains(segment.begin)) return false;
  const Position end = segment.get_end();
  return held_.is_empty() ? end == inspection.get_stream().get_next_position()
                          : ends_acknowledged_bytes(inspection, end);
}

// Returns whether the held bytes end at `position`, and the receiver has acknowledged just those.
bool Reassembler::ends_acknowledged_bytes(const Inspection& inspection, Position position) {
  if (held_.is_empty() || held_.intervals.back().end != position) return false;
  buffers_.load(inspection.get_owner(), BlobKind::kAcknowledgement, acknowledgement_);
  return !acknowledgement_.empty() && acknowledgement_[0] == position;
}

// Sets new_bytes_ to the positions of `segment` that were neither delivered nor held.
void Reassembler::find_new_bytes(const Inspection& inspection, const Window& segment) {
  const Range range = get_range(segment);
  new_bytes_.assign(range.intersect({inspection.get_stream().get_next_position(), kUnbounded}));
  new_bytes_.remove(held_);
  for (const Range& gap : skipped_.intervals) new_bytes_.add(gap.intersect(range));
}

// At a limit, either skips gaps until the segment fits or is in order, or drops the packet and
// returns false. The sender of a normalized flow retransmits the gap first, and then this segment.
bool Reassembler::hold_segment(Inspection& inspection, const Window& segment) {
  ++inspection.counters.out_of_order_segments;
  if (try_to_hold(inspection, segment)) return true;
  ++inspection.counters.out_of_order_limit_hits;
  if (settings_.drops_at_limit || inspection.flow.is_normalized) {
    // The stream is unchanged and will inspect the retransmission, so the flow is not blocked.
    inspection.drop_packet(DropReason::kInspectionLimit);
    return false;
  }
  inspection.has_lost_state = true;
  do {
    skip_gap(inspection,
             held_.is_empty() ? segment.begin : std::min(segment.begin, held_.intervals[0].begin));
  } while (segment.begin > inspection.get_stream().get_next_position() &&
           !try_to_hold(inspection, segment));
  return true;
}

bool Reassembler::try_to_hold(Inspection& inspection, const Window& segment) {
  buffers_.load(inspection.get_owner(reverse_direction(inspection.packet.direction)),
                BlobKind::kHeldRanges, peer_held_.intervals);
  return (reported_.size() <= kMaxReportedMatchCount || !inspection.flow.is_normalized) &&
         held_.count_values() + peer_held_.count_values() + new_bytes_.count_values() <=
             settings_.max_out_of_order_bytes &&
         buffers_.hold(inspection.get_owner(), held_, segment.begin, segment.bytes);
}

// Inspects the new bytes of `segment` that belong to skipped gaps.
void Reassembler::inspect_late_bytes(const Window& segment, Position first_undelivered) {
  for (const Range& range : new_bytes_.intervals) {
    const Range late = range.intersect({0, first_undelivered});
    if (late.is_empty()) return;
    skipped_.remove(late);
    matcher_.match_isolated({.bytes = segment.get_bytes(late),
                             .begin = late.begin,
                             .origin = kOrigin,
                             .is_open = true,
                             .match_span = settings_.match_span});
  }
}

bool Reassembler::defers_segments(const Inspection& inspection) const {
  return inspection.flow.is_normalized && settings_.has_payload_pass_rules &&
         !settings_.has_previous_state_version;
}

Position Reassembler::find_held_pass() const {
  Position position = kUnbounded;
  for (const ReportedMatch& report : reported_) {
    if (report.rule_hash == kHeldPassHash) position = std::min(position, report.range.begin);
  }
  return position;
}

void Reassembler::record_segment_bounds(const Window& segment) {
  if (deferred_segments_.size() < kMaxDeferredSegmentCount)
    deferred_segments_.push_back(get_range(segment));
}

void Reassembler::defer_segment(const Inspection& inspection, const Window& segment) {
  record_segment_bounds(segment);
  inspection.get_stream().has_deferred_rules = true;
}

// Returns whether a stream rule's pass among the matches from `first_index` on passes its tests of
// flow variables, after the changes of the packet's other matches.
bool Reassembler::has_effective_pass(const Inspection& inspection, std::size_t first_index) {
  std::vector<Match>& matches = matcher_.get_matches();
  const std::size_t match_count = matches.size();
  const auto is_stream_pass = [&](const Match& match) {
    const Rule& rule = matcher_.get_rule(match);
    return rule.action == Action::kPass && rule.matches_streams();
  };
  if (std::ranges::none_of(std::span(matches).subspan(first_index), is_stream_pass)) return false;
  matcher_.match_headers(/*has_new_payload=*/true);
  ordered_matches_.clear();
  for (const Match& match : matches) ordered_matches_.push_back(&match);
  std::ranges::sort(ordered_matches_, {}, [&](const Match* match) {
    return std::tuple(make_order_key(matcher_.get_rule(*match), *match), match);
  });
  variables_.load(buffers_, inspection);
  bool has_pass = false;
  for (const Match* match : ordered_matches_) {
    const Rule& rule = matcher_.get_rule(*match);
    if (!variables_.passes_tests(rule)) continue;
    variables_.apply_changes(rule);
    has_pass |= match >= &matches[first_index] && is_stream_pass(*match);
  }
  matches.resize(match_count);  // FlowInspector matches the headers afterwards.
  return has_pass;
}

// A pass that ends in the held `segment` must not exempt the gap before it, so the segment keeps
// its bounds. If the matches from `first_index` on already have one, all stream rules wait.
void Reassembler::defer_pass_match(Inspection& inspection, const Window& segment,
                                   std::size_t first_index) {
  if (!settings_.has_payload_pass_rules || settings_.has_previous_state_version) return;
  if (!has_effective_pass(inspection, first_index)) return record_segment_bounds(segment);
  std::vector<Match>& matches = matcher_.get_matches();
  const auto first = matches.begin() + static_cast<std::ptrdiff_t>(first_index);
  const auto is_stream_match = [&](const Match& match) {
    return matcher_.get_rule(match).matches_streams();
  };
  matches.erase(std::remove_if(first, matches.end(), is_stream_match), matches.end());
  defer_segment(inspection, segment);
  reported_.push_back({get_range(segment), kHeldPassHash});
  inspection.has_held_pass = true;
}

void Reassembler::inspect_held(const Inspection& inspection, const Window& segment) {
  const Range run = *held_.find(segment.begin);
  const Range range =
      run.intersect({segment.begin - settings_.match_span,
                     std::min(segment.get_end() + settings_.match_span, find_held_pass())});
  run_bytes_.resize(range.get_size());
  buffers_.copy_held(inspection.get_owner(), held_, range, run_bytes_.data());
  // A run at or before kOrigin starts a stream that was joined midway, and follows no known gap.
  matcher_.match_isolated({.bytes = run_bytes_,
                           .begin = range.begin,
                           .origin = kOrigin,
                           .is_continuation = range.begin > run.begin,
                           .is_open = true,
                           .match_span = settings_.match_span},
                          /*defers_ordered_rules=*/run.begin > kOrigin);
}

// Delivers `segment`, which starts at or before the next position, and the held bytes that it
// reaches.
void Reassembler::deliver_run(Inspection& inspection, const Window& segment) {
  Range run{inspection.get_stream().get_next_position(), segment.get_end()};
  run_bytes_ = segment.get_bytes(run);
  if (const Range* reached = held_.find(run.end)) run.end = reached->end;
  run_bytes_.resize(run.get_size());
  buffers_.copy_held(inspection.get_owner(), held_, run, run_bytes_.data());
  buffers_.release_held(inspection.get_owner(), held_, run.end);
  if (!run.is_empty()) deliver_segments(inspection, run, !segment.bytes.empty());
}

// Delivers run_bytes_, which have the positions `run`, cut at the bounds of the deferred segments.
void Reassembler::deliver_segments(Inspection& inspection, Range run, bool starts_with_payload) {
  segment_ends_.assign(1, run.end);
  for (const Range& segment : deferred_segments_) {
    for (const Position bound : {segment.begin, segment.end}) {
      if (bound > run.begin && bound < run.end) segment_ends_.push_back(bound);
    }
  }
  std::ranges::sort(segment_ends_);
  const Window window{.bytes = run_bytes_, .begin = run.begin};
  Position begin = run.begin;
  for (const Position end : segment_ends_) {
    if (end == begin) continue;
    const bool is_deferred =
        !deferred_segments_.empty() && (begin != run.begin || !starts_with_payload);
    if (is_deferred) matcher_.start_deferred_segment();
    urgent_filter_.deliver(inspection, window.get_bytes({begin, end}), /*is_payload=*/is_deferred,
                           held_);
    if (is_deferred) matcher_.finish_deferred_segment();
    begin = end;
  }
}

// Continues at `position`, and delivers the held bytes that start there.
void Reassembler::skip_gap(Inspection& inspection, Position position) {
  const Position next = inspection.get_stream().get_next_position();
  if (next >= kOrigin) ++inspection.counters.stream_gaps;
  skipped_.add({next, position});
  if (skipped_.intervals.size() > kMaxSkippedRangeCount)
    skipped_.intervals.erase(skipped_.intervals.begin());
  streams_.skip_to(inspection, position);
  const std::size_t first_match_index = matcher_.get_matches().size();
  deliver_run(inspection, {.begin = position});
  remove_reported_matches(inspection, first_match_index, /*is_in_order=*/true);
}

void Reassembler::skip_all_gaps(Inspection& inspection) {
  while (!held_.is_empty()) skip_gap(inspection, held_.intervals[0].begin);
}

// In a stream that was joined midway, the bytes before the origin count as acknowledged. They
// do not while the server's SYN is pending, since that will set the origin.
void Reassembler::skip_acknowledged_gaps(Inspection& inspection, Position min_held_byte_count) {
  buffers_.load(inspection.get_owner(), BlobKind::kAcknowledgement, acknowledgement_);
  const Position acknowledged = std::max(inspection.is_origin_pending() ? 0 : kOrigin,
                                         acknowledgement_.empty() ? 0 : acknowledgement_[0]);
  while (!held_.is_empty() && held_.intervals[0].begin <= acknowledged &&
         held_.count_values() >= min_held_byte_count) {
    skip_gap(inspection, held_.intervals[0].begin);
  }
}

// Removes the matches from `first_index` on that were reported before. Each report cancels one
// match, because more context may move an occurrence but never removes it. Matches in held bytes
// then replace the reports that they cancelled, unless their flowbit test fails.
void Reassembler::remove_reported_matches(const Inspection& inspection, std::size_t first_index,
                                          bool is_in_order) {
  std::vector<Match>& matches = matcher_.get_matches();
  new_reports_.clear();
  variables_.load(buffers_, inspection);
  const auto is_reported = [&](const Match& match) {
    const Rule& rule = matcher_.get_rule(match);
    if (!rule.matches_streams()) return false;
    const auto report = std::ranges::find_if(reported_, [&](const ReportedMatch& item) {
      return item.rule_hash == rule.text_hash && item.range.overlaps(match.range);
    });
    const bool is_repeat = report != reported_.end();
    if (is_repeat) reported_.erase(report);
    if (!is_in_order && (is_repeat || variables_.passes_tests(rule))) {
      new_reports_.push_back({match.range, rule.text_hash});
    }
    return is_repeat;
  };
  const auto first = matches.begin() + static_cast<std::ptrdiff_t>(first_index);
  matches.erase(std::remove_if(first, matches.end(), is_reported), matches.end());
  reported_.insert(reported_.end(), new_reports_.begin(), new_reports_.end());
  std::ranges::sort(reported_, {}, [](const ReportedMatch& report) {
    return std::tuple(report.range.begin, report.range.end, report.rule_hash);
  });
}

void Reassembler::load_state(Inspection& inspection) {
  inspection.is_unordered = true;
  const BufferOwner owner = inspection.get_owner();
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  buffers_.load(owner, BlobKind::kSkippedRanges, skipped_.intervals);
  buffers_.load(owner, BlobKind::kReportedMatches, reported_);
  deferred_segments_.clear();
  for (const ReportedMatch& report : reported_) {
    if (report.rule_hash == 0) deferred_segments_.push_back(report.range);
  }
  std::erase_if(reported_, [](const ReportedMatch& report) { return report.rule_hash == 0; });
}

void Reassembler::store_state(Inspection& inspection) {
  const BufferOwner owner = inspection.get_owner();
  Stream& stream = inspection.get_stream();
  if (held_.is_empty()) stream.has_deferred_rules = false;
  if (stream.has_deferred_rules) stream.awaits_message_end = true;
  const Position next = stream.get_next_position();
  for (const Range& segment : deferred_segments_) reported_.push_back({segment});
  std::erase_if(reported_, [&](const ReportedMatch& report) { return report.range.end <= next; });
  if (held_.is_empty()) buffers_.erase(owner, BlobKind::kAcknowledgement);
  const bool has_stored_reports = buffers_.store(owner, BlobKind::kReportedMatches, reported_);
  if (!buffers_.store(owner, BlobKind::kSkippedRanges, skipped_.intervals) || !has_stored_reports) {
    inspection.record_limit(&Counters::buffer_limit_hits);
  }
}

}  // namespace chainkeeper::ids
