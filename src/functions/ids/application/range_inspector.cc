#include "range_inspector.h"

#include <algorithm>
#include <span>

#include <xxhash.h>

#include "alert_details.h"
#include "request_list.h"

namespace chainkeeper::ids {
namespace {

constexpr std::uint32_t kFileStreamId = 1U << 31U;  // No stream of HTTP/2 has it.

std::uint64_t hash_etag(const HttpMessage& response) {
  const std::optional<std::string_view> etag = response.get_headers().find_value("etag");
  return etag ? XXH3_64bits(etag->data(), etag->size()) : 0;
}

// Returns whether a match of `rule` affects later matches, and may be applied any number of times.
bool is_replayable(const Rule& rule) {
  const auto is_idempotent = [](const Flowbit& bit) {
    return bit.is_test() || bit.operation == BitOperation::kSet;
  };
  return rule.action == Action::kPass ||
         (rule.action == Action::kAlert && rule.changes_flow_variables() &&
          rule.flow_integers.empty() && std::ranges::all_of(rule.flowbits, is_idempotent));
}

}  // namespace

RangeInspector::RangeInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                               QuotaTable& quotas, BufferStore& buffers, Matcher& matcher,
                               ProtocolCounters& counters)
    : settings_(settings),
      rules_(rules),
      buffers_(buffers),
      matcher_(matcher),
      files_(setup, quotas, buffers),
      transactions_(rules, matcher),
      stream_(buffers, matcher, counters),
      bodies_(settings, rules, matcher, transactions_, stream_) {}

// The response is still inspected by itself at a file's limit, so `limit_action` does not apply.
void RangeInspector::inspect_part(const RangePart& part) {
  Inspection& inspection = matcher_.get_inspection();
  const bool was_over_limit = inspection.is_over_limit;
  join_part(inspection, part);
  inspection.is_over_limit = was_over_limit;
}

void RangeInspector::join_part(Inspection& inspection, RangePart part) {
  const Packet& packet = inspection.packet;
  const std::uint64_t url_hash = hash_request_url(part.response.get_request_details());
  const Position limit = std::min(part.content.file_size, settings_.body_depth);
  part.bytes = part.bytes.substr(0, std::max<Position>(limit - part.offset, 0));
  if (part.bytes.empty() || !inspection.has_row() || url_hash == 0) return;
  // The server's address is left out, since a host may have several.
  const unsigned service = packet.get_source_port() * 2U + static_cast<unsigned>(packet.direction);
  const Row file = files_.find_or_create_file(inspection, url_hash ^ service);
  if (!file) return inspection.record_limit(&Counters::buffer_limit_hits);
  const FlowKey quota_key = file->make_quota_key();
  const BufferOwner owner = file->get_owner(quota_key);
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  buffers_.load(owner, BlobKind::kReportedMatches, reported_rule_hashes_);
  const Position old_size = std::min(get_prefix_size(), part.offset);
  if (!store_part(file, owner, part)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
    return files_.erase_file(file);
  }
  record_matches(*file, part, part.first_match_index);

  const Position size = get_prefix_size();
  const bool joins_responses = part.content.range.begin > 0 || size > part.get_range().end;
  if (joins_responses && part.offset < size) {
    // The bytes that one response has delivered from offset 0 have had their alerts.
    const std::size_t own_match_count = matcher_.get_matches().size();
    std::size_t first_index = own_match_count;
    bool is_inspected = inspect_prefix(file, owner, part, old_size);
    record_matches(*file, part, first_index);
    remove_repeated_matches(part, first_index);

    first_index = matcher_.get_matches().size();
    is_inspected = is_inspected && inspect_prefix(file, owner, part, size);
    remove_repeated_matches(part, first_index);
    record_matches(*file, part, first_index);
    if (matcher_.get_matches().size() > own_match_count) replay_matches(part);
    if (!is_inspected) return files_.erase_file(file);
  }
  if (size >= limit && file->dropped_range.is_empty()) return files_.erase_file(file);
  buffers_.store(owner, BlobKind::kReportedMatches, reported_rule_hashes_);
}

Position RangeInspector::get_prefix_size() const {
  const Range* prefix = held_.find(0);
  return prefix != nullptr ? prefix->end : 0;
}

void RangeInspector::load_bytes(const BufferOwner& owner, Range range) {
  bytes_.resize(range.get_size());
  buffers_.copy_held(owner, held_, range, bytes_.data());
}

// Returns false if the quota has no room.
bool RangeInspector::store_part(const Row& file, const BufferOwner& owner, const RangePart& part) {
  const std::uint64_t etag_hash = hash_etag(part.response);
  const bool has_other_etag =
      etag_hash != 0 && file->etag_hash != 0 && etag_hash != file->etag_hash;
  if (etag_hash != 0) file->etag_hash = etag_hash;
  if (has_other_etag || buffers_.conflicts_with_held(owner, held_, part.offset, part.bytes)) {
    // The file has changed. A client may still append the part to the bytes before it.
    load_bytes(owner, {0, std::min(get_prefix_size(), part.offset)});
    buffers_.load(owner, BlobKind::kRetainedBytes, head_);
    buffers_.erase_all(owner);
    buffers_.store(owner, BlobKind::kRetainedBytes, head_);
    held_.intervals.clear();
    reported_rule_hashes_.clear();
    file->inspected_size = 0;
    file->dropped_range = file->dropped_range.intersect({0, part.offset});
    if (!buffers_.hold(owner, held_, 0, bytes_)) return false;
  }
  // The client requests dropped bytes again, so the rule must match again.
  if (file->dropped_range.overlaps(part.get_range())) {
    file->inspected_size = 0;
    std::erase_if(reported_rule_hashes_, [&](std::uint64_t rule_hash) {
      const auto index = rules_.find_stream_rule(rule_hash & kRuleKeyMask);
      return !index || rules_.get_rule(*index).action == Action::kDrop;
    });
  }
  const std::string_view head = part.offset == 0 ? part.response.get_head() : "";
  return files_.reclaim_bytes(file, std::ssize(head) + std::ssize(part.bytes)) &&
         (head.empty() || buffers_.store(owner, BlobKind::kRetainedBytes, head)) &&
         buffers_.hold(owner, held_, part.offset, part.bytes);
}

// Extends the file's body to the offset `end`. Returns false, having counted it, at a limit.
bool RangeInspector::inspect_prefix(const Row& file, const BufferOwner& owner,
                                    const RangePart& part, Position end) {
  if (end <= file->inspected_size) return true;
  buffers_.load(owner, BlobKind::kRetainedBytes, head_);
  const std::string_view head(head_.data(), head_.size());
  load_bytes(owner, {file->inspected_size, end});
  files_.reclaim_bytes(file, std::ssize(head) + std::ssize(bytes_));
  const BodyPart body{bytes_, end >= part.content.file_size, part.stream_range};
  stream_.load_file_state(matcher_.get_inspection(), owner);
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

// Records the Matcher's matches from `first_index` on.
void RangeInspector::record_matches(PartialFile& file, const RangePart& part,
                                    std::size_t first_index) {
  for (const Match& match : std::span(matcher_.get_matches()).subspan(first_index)) {
    const Rule& rule = matcher_.get_rule(match);
    if (rule.action == Action::kDrop) {
      const Range range = part.get_range();
      const Range earlier = file.dropped_range.is_empty() ? range : file.dropped_range;
      file.dropped_range = {std::min(earlier.begin, range.begin), std::max(earlier.end, range.end)};
    }
    if (std::ranges::count(reported_rule_hashes_, rule.text_hash) == 0) {
      reported_rule_hashes_.push_back(rule.text_hash);
    }
  }
}

// The file's earlier matches may have passed another flow, or set its flowbits.
void RangeInspector::replay_matches(const RangePart& part) {
  for (const std::uint64_t rule_hash : reported_rule_hashes_) {
    const auto index = rules_.find_stream_rule(rule_hash & kRuleKeyMask);
    if (!index || !is_replayable(rules_.get_rule(*index))) continue;
    matcher_.get_matches().push_back(
        {*index, MatchSource::kTransaction, part.stream_range, {}, Repetition::kReported});
  }
}

// Removes the matches from `first_index` on that the file or `part` has already had.
void RangeInspector::remove_repeated_matches(const RangePart& part, std::size_t first_index) {
  std::vector<Match>& matches = matcher_.get_matches();
  const auto earlier = std::span(matches).first(first_index).subspan(part.first_match_index);
  const auto is_repeated = [&](const Match& match) {
    const Rule& rule = matcher_.get_rule(match);
    const bool counts_once = rule.action != Action::kDrop || rule.has_rate_condition();
    return std::ranges::count(earlier, match.rule_index, &Match::rule_index) != 0 ||
           (counts_once && std::ranges::count(reported_rule_hashes_, rule.text_hash) != 0);
  };
  const auto first = matches.begin() + static_cast<std::ptrdiff_t>(first_index);
  matches.erase(std::remove_if(first, matches.end(), is_repeated), matches.end());
}

}  // namespace chainkeeper::ids
