#include "range_inspector.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include <fmt/format.h>

#include "request_list.h"

namespace chainkeeper::ids {
namespace {

constexpr std::uint32_t kFileStreamId = 1U << 31U;  // No stream of HTTP/2 has it.
constexpr std::int64_t kStepsPerFileRange = 2;
constexpr std::int64_t kStepsPerSearchedFlow = 2;
constexpr std::int64_t kStepsPerLoadedFlow = 50;

bool drops_each_match(const Rule& rule) {
  return rule.action == Action::kDrop && !rule.has_shared_condition();
}

}  // namespace

void check_file_quota(const ConfigReader& config, const Settings& settings, const RuleSet& rules) {
  const MessageRules& response_rules =
      rules.get_buffer_index().get_rules(Application::kHttp, /*is_to_server=*/false);
  const std::int64_t needed_byte_count = PartialFiles::count_quota_bytes(settings.body_depth);
  const std::uint32_t limit = QuotaTable::get_max_file_bytes(settings);
  if (!response_rules.needs_progress(Progress::kBody) || needed_byte_count <= limit) return;
  config.reject(
      limit == settings.buffer_limit.per_host ? "max_buffer_bytes_per_host" : "max_buffer_bytes",
      fmt::format("allows a host {} bytes of partial files, but one file needs {} at a "
                  "body_depth of {}; raise this limit, or lower body_depth",
                  limit, needed_byte_count, settings.body_depth));
}

RangeInspector::RangeInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                               QuotaTable& quotas, BufferStore& buffers, FlowTable& flows,
                               Matcher& matcher, ProtocolCounters& counters)
    : settings_(settings),
      rules_(rules),
      buffers_(buffers),
      flows_(flows),
      matcher_(matcher),
      files_(setup, quotas, buffers),
      transactions_(rules, matcher),
      stream_(buffers, matcher, counters),
      bodies_(settings, rules, matcher, transactions_, stream_),
      other_stream_(buffers, matcher, counters) {}

// The server's address is left out, since a host may have several.
FileId RangeInspector::identify_file(const HttpMessage& response, Position file_size) const {
  const Packet& packet = matcher_.get_inspection().packet;
  const std::string_view etag = response.get_headers().find_value("etag").value_or("");
  const std::uint64_t url_hash = hash_request_url(response.get_request_details());
  const auto hash_file = [&](Position size) {
    const std::array<std::uint64_t, 4> fields{url_hash, packet.get_source_port(),
                                              static_cast<std::uint64_t>(packet.direction),
                                              static_cast<std::uint64_t>(size)};
    return XXH3_64bits_withSeed(etag.data(), etag.size(),
                                XXH3_64bits(fields.data(), sizeof(fields)));
  };
  return {hash_file(file_size), hash_file(kUnbounded), file_size};
}

std::uint64_t RangeInspector::hash_whole_response(const HttpMessage& response) {
  const std::optional<ContentRange> content = response.find_content_range();
  if (!content || settings_.has_previous_state_version ||
      hash_request_url(response.get_request_details()) == 0) {
    return 0;
  }
  return identify_file(response, content->file_size).hash;
}

bool RangeInspector::has_ranges(std::uint64_t file_hash) {
  const Inspection& inspection = matcher_.get_inspection();
  const FileId* sized_file = files_.find_sized_file(inspection, file_hash);
  const Row file = files_.find_file(inspection, sized_file ? sized_file->hash : file_hash);
  return file && file->has_ranges() && !settings_.has_previous_state_version;
}

void RangeInspector::inspect_part(ParserStream& stream, const BodyState& body, RangePart part) {
  Inspection& inspection = matcher_.get_inspection();
  if (!inspection.has_row() || hash_request_url(part.response.get_request_details()) == 0) return;
  stream_.load_empty_state(inspection);
  // Each part searches the headers and the matches.
  if (!stream_.charge_steps(std::ssize(part.response.get_headers().get_fields()) +
                            std::ssize(matcher_.get_matches())) ||
      !stream_.charge_copied_bytes(std::ssize(part.response.get_head()))) {
    return;
  }
  FileId id = identify_file(part.response, part.content.file_size);
  if (const FileId* sized_file = files_.find_sized_file(inspection, id.hash);
      sized_file != nullptr && !part.is_partial) {
    id = *sized_file;
    part.content.file_size = id.size;
  }
  const bool was_over_limit = inspection.is_over_limit;
  const bool is_joined = part.is_partial || has_ranges(id.hash);
  const Rule* dropping_rule = find_dropping_rule(part.first_match_index);
  joined_rule_hashes_.clear();
  // The dropped response may have been a 200 without a length.
  if (dropping_rule == nullptr && is_joined && !repeat_drop(id.hash, part) &&
      !(part.is_partial && repeat_drop(id.unsized_hash, part))) {
    if (part.is_partial) {
      join_earlier_responses(id, part);
      join_part(id, part);
    } else {
      join_whole_part(id, stream, body, part);
    }
    dropping_rule = find_dropping_rule(part.first_match_index);
  }
  // The rest of the response may have the same occurrence.
  for (const std::uint64_t rule_hash : joined_rule_hashes_)
    stream.decide_rule(rule_hash & kRuleKeyMask, body);
  if (dropping_rule != nullptr) mark_file(id, *dropping_rule, is_joined);
  // The response is still inspected by itself at a file's limit, so `limit_action` does not apply.
  inspection.is_over_limit = was_over_limit || inspection.has_skipped_work;
}

void RangeInspector::join_whole_part(const FileId& id, ParserStream& stream, const BodyState& body,
                                     RangePart part) {
  const Row file = files_.find_file(matcher_.get_inspection(), id.hash);
  if (!file) return;
  if (load_prefix_size(file) < part.offset) {
    if (!load_stored_bytes(stream, body, part.offset)) return;
    part.bytes = response_bytes_.append(part.bytes);
    part.offset = 0;
  }
  join_part(id, part);
  response_matches_.clear();
}

void RangeInspector::join_ended_response(ParserStream& stream, const BodyState& body,
                                         const BodyPart& part) {
  Inspection& inspection = matcher_.get_inspection();
  if (!inspection.has_row() || settings_.has_previous_state_version) return;
  const std::optional<ContentRange> content = load_incomplete_response(stream, body);
  if (!content || (content->file_size == kUnbounded && !part.is_interrupted)) return;
  const FileId id = identify_file(response_, content->file_size);
  const Row file = files_.find_file(inspection, id.hash);
  if (file && file->dropping_rule_hash != 0) return;
  const bool was_over_limit = inspection.is_over_limit;
  stream_.load_empty_state(inspection);
  const std::size_t first_match_index = matcher_.get_matches().size();
  if (load_stored_bytes(stream, body, settings_.body_depth))
    join_prefix(id, response_, part.range, /*is_resumed=*/false);
  if (const Rule* rule = find_dropping_rule(first_match_index))
    mark_file(id, *rule, /*has_ranges=*/true);
  inspection.is_over_limit = was_over_limit || inspection.has_skipped_work;
}

// At the start of a range, joins the bytes before it that only 200 responses have.
void RangeInspector::join_earlier_responses(const FileId& id, const RangePart& part) {
  if (part.offset != part.content.range.begin || part.bytes.empty() ||
      part.offset >= settings_.body_depth || settings_.has_previous_state_version ||
      load_prefix_size(files_.find_file(matcher_.get_inspection(), id.hash)) >= part.offset) {
    return;
  }
  if (id.size != kUnbounded) join_unsized_file(id, part);
  join_open_responses(id, part);
}

void RangeInspector::join_unsized_file(const FileId& id, const RangePart& part) {
  const Row file = files_.find_file(matcher_.get_inspection(), id.unsized_hash);
  const Position size = std::min(load_prefix_size(file), part.offset);
  if (size == 0 || !stream_.charge_copied_bytes(size)) return;
  const FlowKey quota_key = file->make_quota_key();
  response_bytes_.resize(size);
  buffers_.copy_held(file->get_owner(quota_key), held_, {0, size}, response_bytes_.data());
  buffers_.load(file->get_owner(quota_key), BlobKind::kReportedMatches, response_matches_);
  join_prefix(id, part.response, part.stream_range, /*is_resumed=*/true);
}

// A client can resume a response whose connection is silent, or which only the client has closed.
void RangeInspector::join_open_responses(const FileId& id, const RangePart& part) {
  const Inspection& inspection = matcher_.get_inspection();
  const Packet& packet = inspection.packet;
  std::vector<std::pair<FlowKey, Flow>> candidates;
  flows_.visit_tcp_flows(get_subscriber(packet), [&](const FlowKey& key, const Flow& flow) {
    matcher_.add_parser_steps(kStepsPerSearchedFlow);
    const std::uint16_t server_port = packet.is_outbound() ? key.local_port : key.remote_port;
    if (flow.get_stream(packet.direction).has_partial_message && !flow.is_blocked &&
        flow.client_direction != packet.direction && server_port == packet.get_source_port() &&
        flow.allocation.id != inspection.flow.allocation.id) {
      candidates.emplace_back(key, flow);
    }
  });
  // The latest response joins last, and so replaces another version.
  std::ranges::sort(candidates, {}, [](const auto& item) { return +item.second.allocation.id; });
  for (auto& [key, flow] : candidates) {
    const Packet other_packet{.flow = key};
    Inspection other{other_packet, inspection.context,       inspection.counters, flow,
                     {},           inspection.may_be_dropped};
    other_stream_.load_state(other, packet.direction);
    if (!stream_.charge_steps(kStepsPerLoadedFlow) ||
        !stream_.charge_copied_bytes(other_stream_.get_loaded_byte_count())) {
      return;
    }
    for (const BodyState& body : other_stream_.bodies) {
      const std::optional<ContentRange> content = load_incomplete_response(other_stream_, body);
      if (!content) continue;
      const std::uint64_t hash = identify_file(response_, content->file_size).hash;
      if ((hash == id.hash || hash == id.unsized_hash) &&
          load_stored_bytes(other_stream_, body, part.offset)) {
        join_prefix(id, response_, part.stream_range, /*is_resumed=*/true);
      }
    }
  }
}

// Sets held_, if there is a `file`.
Position RangeInspector::load_prefix_size(const Row& file) {
  if (!file) return 0;
  const FlowKey quota_key = file->make_quota_key();
  buffers_.load(file->get_owner(quota_key), BlobKind::kHeldRanges, held_.intervals);
  const Range* prefix = held_.find(0);
  return prefix != nullptr ? prefix->end : 0;
}

// Sets response_. Returns nothing unless `body` has some, but not all, bytes of a 200 response.
std::optional<ContentRange> RangeInspector::load_incomplete_response(ParserStream& stream,
                                                                     const BodyState& body) {
  if (body.is_partial || body.is_raw || body.log.size <= body.head_size) return std::nullopt;
  response_head_.clear();
  if (!stream.read_log(body.log, {0, body.head_size}, response_head_) ||
      !stream.charge_steps(count_mime_steps(response_head_))) {
    return std::nullopt;
  }
  response_.parse_head(response_head_, /*is_request=*/false);
  response_.set_request_details(RequestList(stream.requests).find_details(body.stream_id));
  const std::optional<ContentRange> content = response_.find_content_range();
  const bool is_incomplete =
      content && Position{body.log.size} - body.head_size < content->file_size;
  if (!is_incomplete || hash_request_url(response_.get_request_details()) == 0) return std::nullopt;
  return content;
}

// Sets response_bytes_ to at most `max_size` bytes of `body`, and sets response_matches_.
bool RangeInspector::load_stored_bytes(ParserStream& stream, const BodyState& body,
                                       Position max_size) {
  response_bytes_.clear();
  const Range stored{body.head_size, std::min<Position>(body.log.size, body.head_size + max_size)};
  if (!stream.read_log(body.log, stored, response_bytes_)) return false;
  // A decided rule has had its alert, or these bytes rule it out. A drop has marked the file.
  for (const PendingRule& pending : stream.pending_rules) {
    if (pending.log_index != body.log.index || pending.status != PendingRule::kDecided) continue;
    const auto rule_index = rules_.find_stream_rule(pending.rule_key);
    if (!rule_index || drops_each_match(rules_.get_rule(*rule_index))) continue;
    response_matches_.push_back(
        {rules_.get_rule(*rule_index).text_hash, stream.get_inspection().flow.allocation.id});
  }
  return true;
}

// Joins response_bytes_.
void RangeInspector::join_prefix(const FileId& id, HttpMessage& response, Range stream_range,
                                 bool is_resumed) {
  join_part(id, {response,
                 {{0, id.size}, id.size},
                 0,
                 response_bytes_,
                 stream_range,
                 matcher_.get_matches().size(),
                 /*is_partial=*/is_resumed});
  response_matches_.clear();
}

bool RangeInspector::is_effective(const Match& match) {
  return stream_.passes_flow_tests(matcher_.get_rule(match), match.range.end);
}

// Returns a rule that drops the packet for one of the matches from `first_match_index` on.
const Rule* RangeInspector::find_dropping_rule(std::size_t first_match_index) {
  const Rule* dropping_rule = nullptr;
  const std::vector<Match>& matches = matcher_.get_matches();
  for (std::size_t index = 0; index < matches.size(); ++index) {
    const Rule& rule = matcher_.get_rule(matches[index]);
    if (rule.action == Action::kPass && is_effective(matches[index])) return nullptr;
    if (index >= first_match_index && drops_each_match(rule) && is_effective(matches[index])) {
      dropping_rule = &rule;
    }
  }
  return dropping_rule;
}

void RangeInspector::mark_file(const FileId& id, const Rule& rule, bool has_ranges) {
  Inspection& inspection = matcher_.get_inspection();
  const Row file = files_.find_or_create_file(inspection, id);
  if (!file) return inspection.record_limit(&Counters::buffer_limit_hits);
  files_.erase_bytes(file);
  if (file->dropping_rule_hash == 0) file->is_marked_without_ranges = has_ranges ? 0 : 1;
  file->dropping_rule_hash = rule.text_hash;
}

// Returns whether the file is marked. A reload that removes or changes the rule ends its marks.
bool RangeInspector::repeat_drop(std::uint64_t file_hash, const RangePart& part) {
  const Inspection& inspection = matcher_.get_inspection();
  const Row file = files_.find_file(inspection, file_hash);
  if (!file || file->dropping_rule_hash == 0) return false;
  const auto rule_index = rules_.find_stream_rule(file->dropping_rule_hash & kRuleKeyMask);
  if (!rule_index || !drops_each_match(rules_.get_rule(*rule_index))) {
    files_.erase_file(file);
    return false;
  }
  files_.restart_timeout(inspection, file);
  std::vector<Match>& matches = matcher_.get_matches();
  if (std::ranges::none_of(matches, &Match::skips_flow_tests)) {
    matches.push_back({.rule_index = *rule_index,
                       .source = MatchSource::kTransaction,
                       .range = part.stream_range,
                       .skips_flow_tests = true});
    part.response.add_details(matches.back().details);
  }
  return true;
}

void RangeInspector::join_part(const FileId& id, RangePart part) {
  Inspection& inspection = matcher_.get_inspection();
  const Position limit = std::min(part.content.file_size, settings_.body_depth);
  if (part.offset >= limit || part.bytes.empty()) return;
  part.bytes = part.bytes.substr(0, limit - part.offset);
  // A response that has delivered all inspected bytes has had the file's matches.
  if (part.is_body_prefix && part.offset + std::ssize(part.bytes) == limit) {
    if (const Row file = files_.find_file(inspection, id.hash)) files_.erase_file(file);
    return;
  }
  const Row file = files_.find_or_create_file(inspection, id,
                                              /*is_interrupted_download=*/!part.is_partial);
  if (!file) return inspection.record_limit(&Counters::buffer_limit_hits);
  const FlowKey quota_key = file->make_quota_key();
  const BufferOwner owner = file->get_owner(quota_key);
  if (!store_part(file, owner, part)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
    return files_.erase_file(file);
  }
  const Range* prefix = held_.find(0);
  if (prefix == nullptr || (prefix->end < limit && !may_end_unsized_file(part, prefix->end)))
    return;
  bytes_.resize(std::min(prefix->end, limit));
  buffers_.copy_held(owner, held_, {0, std::ssize(bytes_)}, bytes_.data());
  const bool is_complete = std::ssize(bytes_) == limit;
  if (is_complete) files_.erase_file(file);
  const std::size_t first_index = joined_rule_hashes_.size();
  match_file(part);
  if (is_complete) return;
  for (const std::uint64_t rule_hash : std::span(joined_rule_hashes_).subspan(first_index))
    part_matches_.push_back({rule_hash, inspection.flow.allocation.id});
  if (!buffers_.store(owner, BlobKind::kReportedMatches, part_matches_)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
    files_.erase_file(file);
  }
}

// Without a total length, the end of any range may be that of the file. Returns whether `part` has
// extended the prefix, of which its own body has only some, to such an end.
bool RangeInspector::may_end_unsized_file(const RangePart& part, Position prefix_size) const {
  const Position end = part.offset + std::ssize(part.bytes);
  return part.content.file_size == kUnbounded && prefix_size > old_prefix_size_ &&
         (prefix_size > end || (end == part.content.range.end && !part.is_body_prefix));
}

// Sets held_, old_prefix_size_ and part_matches_. Returns false if the quota has no room.
bool RangeInspector::store_part(const Row& file, const BufferOwner& owner, const RangePart& part) {
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  matcher_.add_parser_steps(kStepsPerFileRange * std::ssize(held_.intervals));
  if (buffers_.conflicts_with_held(owner, held_, part.offset, part.bytes)) {
    files_.erase_bytes(file);
    held_.intervals.clear();
  }
  old_prefix_size_ = held_.contains(0) ? held_.intervals[0].end : 0;
  buffers_.load(owner, BlobKind::kReportedMatches, part_matches_);
  const std::uint64_t flow_id = matcher_.get_inspection().flow.allocation.id;
  const auto add_match = [&](const PartMatch& added) {
    const auto found = std::ranges::find(part_matches_, added.rule_hash, &PartMatch::rule_hash);
    (found == part_matches_.end() ? part_matches_.emplace_back() : *found) = added;
  };
  std::ranges::for_each(response_matches_, add_match);
  for (const Match& match : std::span(matcher_.get_matches()).subspan(part.first_match_index)) {
    if (is_effective(match)) add_match({matcher_.get_rule(match).text_hash, flow_id});
  }
  return files_.reclaim_bytes(file, std::ssize(part.bytes)) &&
         buffers_.store(owner, BlobKind::kReportedMatches, part_matches_) &&
         buffers_.hold(owner, held_, part.offset, part.bytes);
}

// Adds the matches of bytes_, as the body of the response that has completed it.
void RangeInspector::match_file(const RangePart& part) {
  if (!stream_.charge_copied_bytes(std::ssize(bytes_)) ||
      !stream_.charge_steps(count_mime_steps(part.response.get_head())))
    return;
  std::vector<Match>& matches = matcher_.get_matches();
  // The file's flow variables must not give a rule a second match, through the part's own.
  for (std::size_t index = matches.size(); index-- > part.first_match_index;) {
    if (!is_effective(matches[index]))
      matches.erase(matches.begin() + static_cast<std::ptrdiff_t>(index));
  }
  std::size_t index = matches.size();
  message_.parse_head(part.response.get_head(), /*is_request=*/false);
  message_.set_request_details(part.response.get_request_details());
  message_.set_file_size(part.content.file_size);
  transactions_.select_rules(message_, Progress::kHeaders);
  // With two positions, RuleActions applies the writers of flow variables before their readers.
  bodies_.start_body(kFileStreamId, message_,
                     {.bytes = bytes_,
                      .is_last = std::ssize(bytes_) == part.content.file_size ||
                                 std::ssize(bytes_) < settings_.body_depth,
                      .range = {part.stream_range.begin, part.stream_range.end + 1}});

  // A match of a part does not count again, but the file's other rules see its flow variables.
  const std::uint64_t flow_id = matcher_.get_inspection().flow.allocation.id;
  while (index < matches.size()) {
    const Rule& rule = matcher_.get_rule(matches[index]);
    const auto earlier = std::ranges::find(part_matches_, rule.text_hash, &PartMatch::rule_hash);
    if (earlier == part_matches_.end()) {
      if (is_effective(matches[index])) joined_rule_hashes_.push_back(rule.text_hash);
      ++index;
    } else if (earlier->flow_id != flow_id && rule.action != Action::kDrop) {
      matches[index++].repetition = Repetition::kReported;
    } else {
      matches.erase(matches.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }
}

}  // namespace chainkeeper::ids
