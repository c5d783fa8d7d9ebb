#include "range_inspector.h"

#include <algorithm>

#include "alert_details.h"
#include "request_list.h"

namespace chainkeeper::ids {
namespace {

constexpr std::uint32_t kFileStreamId = 1U << 31U;  // No stream of HTTP/2 has it.
constexpr std::size_t kMaxStaleRangeCount = 2048;
constexpr std::int64_t kStepsPerPiece = 200;

// These bound the steps of a search for open responses. The second kind runs for every range.
constexpr std::int64_t kMaxGapSearchFlowCount = 4096;
constexpr std::int64_t kMaxVersionSearchFlowCount = 256;

// The server's address is left out, since a host may have several.
std::uint64_t hash_file_name(const Packet& packet, std::uint64_t url_hash) {
  return url_hash ^ (packet.get_source_port() * 2U + static_cast<unsigned>(packet.direction));
}

}  // namespace

RangeInspector::RangeInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                               QuotaTable& quotas, BufferStore& buffers, FlowTable& flows,
                               Matcher& matcher, ProtocolCounters& counters)
    : settings_(settings),
      buffers_(buffers),
      matcher_(matcher),
      files_(setup, quotas, buffers),
      transactions_(rules, matcher),
      stream_(buffers, matcher, counters),
      bodies_(settings, rules, matcher, transactions_, stream_),
      open_responses_(settings, rules, quotas, buffers, flows, matcher, counters, *this),
      validators_(buffers),
      matches_(rules, buffers, matcher),
      sources_(buffers) {}

RangeInspector::Row RangeInspector::find_file(std::uint64_t url_hash) {
  const Inspection& inspection = matcher_.get_inspection();
  return files_.find_file(inspection, hash_file_name(inspection.packet, url_hash));
}

void RangeInspector::record_open_response(std::uint64_t url_hash) {
  if (const Row file = find_file(url_hash)) file->has_open_response = 1;
}

// If the file has the bytes before `offset`, only a later response than its own may replace them.
ResponseFilter RangeInspector::join_open_responses(std::uint64_t url_hash, Position offset) {
  ResponseFilter filter{url_hash, /*min_ordinal=*/offset > 0 ? 0 : UINT64_MAX};
  std::int64_t max_flow_count = offset > 0 ? kMaxGapSearchFlowCount : 0;
  if (const Row file = find_file(url_hash)) {
    const FlowKey quota_key = file->make_quota_key();
    const BufferOwner owner = file->get_owner(quota_key);
    buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
    if (get_prefix_size() >= offset) {
      sources_.load_sources(owner);
      filter.min_ordinal = sources_.get_max_ordinal();
      max_flow_count =
          file->has_open_response != 0 ? kMaxGapSearchFlowCount : kMaxVersionSearchFlowCount;
    }
  }
  const Inspection& inspection = matcher_.get_inspection();
  if (inspection.has_row() && inspection.has_packet &&
      open_responses_.report_responses(filter, max_flow_count)) {
    if (const Row file = find_file(url_hash)) file->has_open_response = 0;
  }
  return filter;
}

// The response is still inspected by itself at a file's limit, so `limit_action` does not apply.
void RangeInspector::inspect_part(const RangePart& part) {
  Inspection& inspection = matcher_.get_inspection();
  const bool was_over_limit = inspection.is_over_limit;
  join_part(inspection, part);
  inspection.is_over_limit = was_over_limit;
}

void RangeInspector::join_part(Inspection& inspection, RangePart part) {
  const std::uint64_t url_hash = hash_request_url(part.response.get_request_details());
  const Position limit = std::min(part.content.file_size, settings_.body_depth);
  if (!inspection.has_row() || url_hash == 0 || part.offset >= limit) return;
  part.bytes = part.bytes.substr(0, limit - part.offset);
  if (part.bytes.empty()) return record_final_matches(url_hash, part);
  const Row file =
      files_.find_or_create_file(inspection, hash_file_name(inspection.packet, url_hash));
  if (!file) return inspection.record_limit(&Counters::buffer_limit_hits);
  const FlowKey quota_key = file->make_quota_key();
  const BufferOwner owner = file->get_owner(quota_key);
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  sources_.load_sources(owner);
  const RangeSet offsets = sources_.resolve_conflicts(owner, held_, part);
  if (offsets.count_values() == std::ssize(part.bytes)) return add_part(file, owner, part, limit);
  if (!sources_.store_sources(owner)) inspection.record_limit(&Counters::buffer_limit_hits);
  // No piece differs from the bytes of a later response, so the recursion has one level.
  for (const Range& range : offsets.intervals) {
    RangePart piece = part;
    piece.offset = range.begin;
    piece.bytes = part.bytes.substr(range.begin - part.offset, range.get_size());
    if (!matcher_.charge_steps(kStepsPerPiece)) return;
    join_part(inspection, piece);
  }
}

// Requires that held_ and sources_ are those of `file`, whose inspected bytes end at `limit`.
void RangeInspector::add_part(const Row& file, const BufferOwner& owner, const RangePart& part,
                              Position limit) {
  Inspection& inspection = matcher_.get_inspection();
  matches_.load_records(owner, part);
  const bool has_room = update_version(*file, owner, part);
  const Position old_size = get_prefix_size();
  const bool fills_gap =
      part.offset <= old_size && held_.overlaps({old_size, part.get_range().end + 1});
  if (!has_room || !store_part(file, owner, part)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
    return files_.erase_file(file);
  }
  matches_.remove_anticipated_matches();
  const bool is_inspected = match_file(file, owner, part, old_size);
  matches_.record_matches(fills_gap ? std::optional(old_size) : std::nullopt);
  // A client that still reads an older version does not append the newer one's bytes to it.
  if (sources_.is_outdated(part.ordinal)) matches_.remove_later_matches();
  // The client may still request the bytes that were dropped, or that it has in another version.
  const bool is_finished = get_prefix_size() >= limit && !matches_.has_match(Action::kDrop) &&
                           file->has_mixed_versions == 0;
  if (!is_inspected || is_finished) return files_.erase_file(file);
  if (!matches_.store_records(owner)) inspection.record_limit(&Counters::buffer_limit_hits);
}

// The end of a response may follow its last byte in another packet.
void RangeInspector::record_final_matches(std::uint64_t url_hash, const RangePart& part) {
  if (matcher_.get_matches().size() == part.first_match_index ||
      part.offset == part.content.range.begin)
    return;
  const Row file = find_file(url_hash);
  if (!file) return;
  const FlowKey quota_key = file->make_quota_key();
  const BufferOwner owner = file->get_owner(quota_key);
  sources_.load_sources(owner);
  // A later response may have delivered another version.
  if (sources_.get_max_ordinal() != part.ordinal) return;
  matches_.load_records(owner, part);
  matches_.record_matches(std::nullopt);
  matches_.store_records(owner);
}

Position RangeInspector::get_prefix_size() const {
  const Range* prefix = held_.find(0);
  return prefix != nullptr ? prefix->end : 0;
}

// Discards the bytes of earlier versions from the offset of `part` on, if it shows that the file
// has changed. A client may still append it to the bytes before it. Returns false at the quota's
// limit.
bool RangeInspector::update_version(PartialFile& file, const BufferOwner& owner,
                                    const RangePart& part) {
  const VersionChange change = validators_.add_response(owner, part.server, part.response);
  const bool has_conflict = buffers_.conflicts_with_held(owner, held_, part.offset, part.bytes);
  buffers_.load(owner, kStaleRangesBlob, stale_.intervals);
  if (change != VersionChange::kNone || (has_conflict && !stale_.overlaps(part.get_range()))) {
    stale_ = held_;
  }
  const bool is_etag_replaced = change == VersionChange::kReplaced;
  if (is_etag_replaced) sources_.compare_etags(part);
  if ((is_etag_replaced || has_conflict) && !discard_stale_bytes(file, owner, part)) return false;
  if (is_etag_replaced) matches_.erase_pass_records();
  if (stale_.intervals.size() < kMaxStaleRangeCount) {
    if (sources_.is_outdated(part.ordinal)) {
      RangeSet gaps{{part.get_range()}};
      gaps.remove(held_);
      stale_.add(gaps);
    } else {
      stale_.remove(part.get_range());
    }
  }
  if (!stale_.is_empty()) file.has_mixed_versions = 1;
  return buffers_.store(owner, kStaleRangesBlob, stale_.intervals);
}

// Returns false at the quota's limit.
bool RangeInspector::discard_stale_bytes(PartialFile& file, const BufferOwner& owner,
                                         const RangePart& part) {
  RangeSet discarded = stale_;
  discarded.remove({0, part.offset});
  stale_.remove({part.offset, kUnbounded});
  discarded.remove(sources_.find_retained_offsets(part));
  // The file's matches still hold, and may be those of a newer version.
  if (discarded.is_empty() && sources_.get_max_ordinal() > part.ordinal) return true;
  if (!buffers_.release_ranges(owner, held_, discarded.intervals)) return false;
  sources_.discard_offsets(discarded);
  matches_.erase_records(discarded);
  file.inspected_size = file.recorded_size = 0;
  return true;
}

// Returns false if the quota has no room.
bool RangeInspector::store_part(const Row& file, const BufferOwner& owner, const RangePart& part) {
  const std::string_view head = part.offset == 0 ? part.response.get_head() : "";
  if (part.offset == 0) file->head_flow_id = part.flow_id;
  sources_.add_part(part);
  return files_.reclaim_bytes(file, std::ssize(head) + std::ssize(part.bytes)) &&
         sources_.store_sources(owner) &&
         (head.empty() || buffers_.store(owner, BlobKind::kRetainedBytes, head)) &&
         buffers_.hold(owner, held_, part.offset, part.bytes);
}

// Adds the matches that need bytes of other responses. `old_size` is the size of the file's prefix
// without `part`. Returns false, having counted it, at a limit.
bool RangeInspector::match_file(const Row& file, const BufferOwner& owner, const RangePart& part,
                                Position old_size) {
  using enum FileMatches::MatchEnd;
  const Range range = part.get_range();
  const Position size = get_prefix_size();
  const bool repeats_later_match = matches_.repeats_match(/*needs_later_bytes=*/true);
  const bool needs_later_bytes = size > range.end && (size > old_size || repeats_later_match);
  // A response from offset 0 has had the matches of its bytes by itself.
  const bool needs_earlier_bytes = part.content.range.begin > 0 || part.response.has_byteranges();
  if (!needs_earlier_bytes && !needs_later_bytes) return true;
  if (range.begin >= size) {
    // The bytes that follow a pass match in its flow are not inspected, and leave a gap.
    if (matches_.has_match(Action::kPass)) matches_.replay_matches();
    return true;
  }

  bool is_inspected = true;
  // Returns the index of the first new match.
  const auto inspect_until = [&](Position end) {
    const std::size_t first_index = matcher_.get_matches().size();
    is_inspected = is_inspected && inspect_prefix(file, owner, part, end);
    return first_index;
  };
  if (file->recorded_size < old_size) {
    matches_.adopt_matches(inspect_until(old_size), {file->recorded_size, old_size},
                           file->head_flow_id,
                           /*keeps_missed_drops=*/file->has_mixed_versions == 0);
  }
  if (file->inspected_size > range.begin &&
      (repeats_later_match || matches_.repeats_match(/*needs_later_bytes=*/false) ||
       matches_.may_end_drop_match())) {
    file->inspected_size = 0;
  }
  matches_.filter_matches(inspect_until(range.begin), kBeforePart);
  if (needs_earlier_bytes) {
    matches_.filter_matches(inspect_until(range.end), kInPart);
  } else {
    matches_.adopt_matches(inspect_until(range.end), range, part.flow_id);
  }
  if (needs_later_bytes) {
    matches_.filter_matches(inspect_until(size), size > old_size ? kAfterGap : kAfterPart);
  }
  file->recorded_size = size;
  matches_.replay_matches();
  return is_inspected;
}

// Extends the file's body to the offset `end`. Returns false, having counted it, at a limit.
bool RangeInspector::inspect_prefix(const Row& file, const BufferOwner& owner,
                                    const RangePart& part, Position end) {
  if (end <= file->inspected_size) return true;
  buffers_.load(owner, BlobKind::kRetainedBytes, head_);
  const std::string_view head(head_.data(), head_.size());
  bytes_.resize(end - file->inspected_size);
  buffers_.copy_held(owner, held_, {file->inspected_size, end}, bytes_.data());
  files_.reclaim_bytes(file, std::ssize(head) + std::ssize(bytes_));
  BodyPart body{bytes_, end >= part.content.file_size, part.stream_range};
  // RuleActions must test the flowbits of later bytes after the changes of even a one-byte part.
  if (end > part.get_range().end && !body.range.is_empty()) ++body.range.end;
  stream_.load_owner_state(matcher_.get_inspection(), owner);
  stream_.charge_copied_bytes(std::ssize(bytes_));
  if (file->inspected_size == 0) {
    stream_.start_parser(Parser::kHttp);
    stream_.requests.clear();
    RequestList(stream_.requests).add_request(kFileStreamId, part.response.get_request_details());
    message_.parse_head(head, /*is_request=*/false);
    message_.set_request_details(part.response.get_request_details());
    transactions_.select_rules(message_, Progress::kHeaders);
    bodies_.start_body(kFileStreamId, message_, body);
  } else {
    bodies_.continue_body(kFileStreamId, body);
  }
  stream_.store_state();
  file->inspected_size = end;
  return !stream_.has_failed();
}

}  // namespace chainkeeper::ids
