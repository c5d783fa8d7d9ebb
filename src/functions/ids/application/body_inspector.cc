#include "body_inspector.h"

#include <algorithm>
#include <array>
#include <span>

#include "protocol_text.h"
#include "request_list.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxPendingRuleCount = 128;  // In one stream.
constexpr Position kOverlapBytes = BufferPrefilter::kMaxLiteralBytes - 1;
constexpr std::int64_t kDecompressedBytesPerStep = 4;
constexpr std::int64_t kDecoderSetupStepCount = 500;
// A sender can make the cache of decoders miss, and then the earlier bytes are decoded again.
constexpr std::int64_t kRedecodedBytesPerStep = 16;
constexpr std::int64_t kStepsPerBodyPart = 50;
constexpr std::int64_t kStepsPerPendingRule = 10;
constexpr std::int64_t kStepsPerByterangeLine = 2;
constexpr std::int64_t kStepsPerByterange = 200;

bool grows_with_body(Buffer buffer) {
  return buffer == Buffer::kPayload || get_progress(buffer) >= Progress::kBody;
}

ContentCoding get_body_coding(const HeaderList& headers) {
  const auto coding = parse_content_coding(headers.find_value("transfer-encoding").value_or(""));
  if (coding != ContentCoding::kIdentity) return coding;
  return parse_content_coding(headers.find_value("content-encoding").value_or(""));
}

}  // namespace

void BodyInspector::start_body(std::uint32_t stream_id, HttpMessage& message,
                               const BodyPart& part) {
  if (!transactions_.get_rules(Application::kHttp).needs_progress(Progress::kBody)) return;
  const BodyState body{.stream_id = stream_id,
                       .head_size = static_cast<std::uint32_t>(message.get_head().size()),
                       .coding = get_body_coding(message.get_headers()),
                       .is_multipart = message.is_multipart_request(),
                       .is_partial = message.is_partial_content()};
  if (!add_body(body, part.is_last)) return;
  if (stream_id == 0 && (message.is_chunked() || body.coding != ContentCoding::kIdentity) &&
      transactions_.get_rules(Application::kHttp).has_raw_body_rules) {
    add_body({.head_size = body.head_size, .is_raw = true}, part.is_last);
  }
  inspect_texts(stream_id, &message, part);
}

void BodyInspector::continue_body(std::uint32_t stream_id, const BodyPart& part) {
  transactions_.clear_candidates();
  inspect_texts(stream_id, nullptr, part);
}

BodyState* BodyInspector::find_body(std::uint32_t stream_id, bool is_raw) {
  const auto body = std::ranges::find_if(stream_.bodies, [&](const BodyState& item) {
    return item.stream_id == stream_id && item.is_raw == is_raw;
  });
  return body == stream_.bodies.end() ? nullptr : &*body;
}

// Returns false if `body` needs a log and none is free.
bool BodyInspector::add_body(BodyState body, bool is_complete) {
  body.log = {.index = kFirstBodyLogIndex};
  while (std::ranges::any_of(
      stream_.bodies, [&](const BodyState& other) { return other.log.index == body.log.index; })) {
    ++body.log.index;
  }
  if (body.log.index == Log::kIndexCount && !is_complete) {
    stream_.get_counters().record_message_limit(stream_.get_inspection());
    return false;
  }
  stream_.bodies.push_back(body);
  return true;
}

// `message` is null unless `part` is the first.
void BodyInspector::inspect_texts(std::uint32_t stream_id, HttpMessage* message,
                                  const BodyPart& part) {
  for (const bool is_raw : {false, true}) {
    const std::string_view bytes = is_raw ? part.raw_bytes : part.bytes;
    body_ = find_body(stream_id, is_raw);
    if (body_ == nullptr || (message == nullptr && bytes.empty() && !part.is_last)) continue;
    message_ = message;
    inspect_part({bytes, part.is_last, part.range, {}, part.is_interrupted});
  }
}

// Returns the positions of the earlier parts in the body's log.
Range BodyInspector::get_stored_range() const {
  return {body_->head_size, std::max<Position>(body_->log.size, body_->head_size)};
}

void BodyInspector::inspect_part(BodyPart part) {
  // The last part of a complete body with a length has bytes.
  if (part.is_last && part.bytes.empty() && range_handler_ != nullptr && !stream_.is_to_server())
    range_handler_->join_ended_response(stream_, *body_, part);
  const std::size_t first_match_index = matcher_.get_matches().size();
  if (!body_->is_decided && !match_part(part)) return;
  if (range_handler_ != nullptr && !body_->is_raw && !stream_.is_to_server()) {
    report_range(part, first_match_index);
  }
  // A range of an encoded file need not be decodable by itself.
  const bool extends_file =
      range_handler_ != nullptr && body_->is_partial &&
      get_stored_range().get_size() + std::ssize(part.bytes) < settings_.body_depth;
  if (part.is_last || (body_->is_decided && !extends_file)) {
    std::erase_if(stream_.pending_rules,
                  [&](const PendingRule& rule) { return rule.log_index == body_->log.index; });
    if (!body_->is_raw) {
      std::erase_if(stream_.byterange_cursors, [&](const ByterangeCursor& cursor) {
        return cursor.stream_id == body_->stream_id;
      });
      std::erase_if(stream_.whole_responses, [&](const WholeResponse& response) {
        return response.stream_id == body_->stream_id;
      });
    }
    stream_.erase_log(body_->log);
    stream_.bodies.erase(stream_.bodies.begin() + (body_ - stream_.bodies.data()));
    return;
  }
  if (body_->log.size == 0) stream_.append_log(body_->log, message_->get_head());
  stream_.append_log(body_->log, part.bytes);
}

// Returns false if the parser has failed.
bool BodyInspector::match_part(BodyPart& part) {
  old_end_ = get_text_end();
  discarded_byte_count_ = 0;
  const std::int64_t step_count =
      kStepsPerBodyPart + kStepsPerPendingRule * std::ssize(stream_.pending_rules);
  if (!stream_.charge_steps(step_count) || !decode_part(part)) return false;
  body_->is_decided = part.is_last || is_truncated_;
  // Only the decoded text decides what is absent from a message.
  is_last_ = body_->is_decided && !body_->is_raw;
  range_ = part.range;
  has_whole_text_ = false;
  completes_file_buffer_ =
      std::ranges::any_of(std::array{Buffer::kFileName, Buffer::kFileMagic}, [&](Buffer buffer) {
        return !is_buffer_known(buffer, old_end_) && is_buffer_known(buffer, get_text_end());
      });
  select_rules();
  // The second round is for the rules whose tests of flow variables need a match of the first.
  const std::size_t old_match_count = matcher_.get_matches().size();
  for (const bool is_first_round : {true, false}) {
    for (std::size_t index = 0; index < stream_.pending_rules.size(); ++index) {
      PendingRule& pending = stream_.pending_rules[index];
      if (pending.log_index == body_->log.index &&
          (is_first_round || pending.status == PendingRule::kUntried) && advance_rule(pending)) {
        skip_in_other_text(PendingRule(pending));
      }
    }
    if (is_last_ || matcher_.get_matches().size() == old_match_count) break;
  }
  // This may exhaust the budget, so it follows the searches of the text.
  matcher_.add_parser_steps(discarded_byte_count_ / kDecompressedBytesPerStep);
  return true;
}

// Returns whether `part` of a 200 response may complete ranges. A body that has all inspected bytes
// in its first part needs none.
bool BodyInspector::continues_ranges(const BodyPart& part) {
  std::vector<WholeResponse>& responses = stream_.whole_responses;
  if (body_->log.size == 0 && !body_->is_decided) {
    if (const std::uint64_t file_hash = range_handler_->hash_whole_response(*message_))
      responses.push_back({body_->stream_id, file_hash});
  }
  const auto response = std::ranges::find(responses, body_->stream_id, &WholeResponse::stream_id);
  return response != responses.end() && !part.bytes.empty() &&
         range_handler_->has_ranges(response->file_hash);
}

void BodyInspector::report_range(const BodyPart& part, std::size_t first_match_index) {
  if ((!body_->is_partial && !continues_ranges(part) &&
       matcher_.get_matches().size() == first_match_index) ||
      !stream_.get_inspection().has_packet || load_message() == nullptr) {
    return;
  }
  if (message_->has_byteranges()) return report_byteranges(part, first_match_index);
  if (const std::optional<ContentRange> content = message_->find_content_range()) {
    range_handler_->inspect_part(
        stream_, *body_,
        {*message_, *content, content->range.begin + get_stored_range().get_size(), part.bytes,
         part.range, first_match_index, body_->is_partial != 0, content->range.begin == 0});
  }
}

// RFC 9110 section 14.6. Each Content-Range gives the size of its data, so no boundary is searched.
void BodyInspector::report_byteranges(const BodyPart& part, std::size_t first_match_index) {
  std::vector<ByterangeCursor>& cursors = stream_.byterange_cursors;
  auto cursor = std::ranges::find(cursors, body_->stream_id, &ByterangeCursor::stream_id);
  if (cursor == cursors.end()) cursor = cursors.insert(cursor, {.stream_id = body_->stream_id});
  // An incomplete line stays in the log, and is read once, when it ends.
  if (cursor->is_in_data == 0 && part.bytes.find('\n') == std::string_view::npos) return;
  const Range stored = get_stored_range();
  encoded_bytes_.clear();
  if (!stream_.read_log(body_->log, {stored.begin + cursor->body_offset, stored.end},
                        encoded_bytes_))
    return;
  std::string_view rest = encoded_bytes_.append(part.bytes);
  while (!rest.empty() && stream_.charge_steps(cursor->is_in_data != 0 ? kStepsPerByterange
                                                                       : kStepsPerByterangeLine)) {
    if (cursor->is_in_data != 0) {
      const std::string_view data = take_bytes(rest, cursor->range.end - cursor->file_offset);
      range_handler_->inspect_part(stream_, *body_,
                                   {*message_,
                                    {cursor->range, cursor->file_size},
                                    cursor->file_offset,
                                    data,
                                    part.range,
                                    first_match_index});
      cursor->file_offset += std::ssize(data);
      cursor->is_in_data = cursor->file_offset < cursor->range.end;
      continue;
    }
    if (rest.find('\n') == std::string_view::npos) break;
    const std::string_view line = take_line(rest);
    if (starts_ignoring_case(line, "content-range:")) {
      const ContentRange content = parse_content_range(line).value_or(ContentRange{});
      cursor->range = content.range;
      cursor->file_size = content.file_size;
      cursor->file_offset = content.range.begin;
    }
    cursor->is_in_data = line.empty() && cursor->file_offset < cursor->range.end;
  }
  cursor->body_offset += std::ssize(encoded_bytes_) - std::ssize(rest);
}

// A rule alerts once per message.
void BodyInspector::skip_in_other_text(const PendingRule& matched) {
  if (const BodyState* other = find_body(body_->stream_id, !body_->is_raw))
    stream_.decide_rule(matched.rule_key, *other);
}

// Extends the text, and sets text_suffix_. The body ends early at its limit or a decoding error.
bool BodyInspector::decode_part(BodyPart& part) {
  const Range stored = get_stored_range();
  // A reload may have lowered the limit.
  const Position depth =
      body_->is_raw ? std::min(settings_.match_span, settings_.body_depth) : settings_.body_depth;
  const std::size_t limit = std::max({depth, stored.get_size(), Position{body_->decoded_size}});
  part.bytes = part.bytes.substr(0, limit - stored.get_size());
  is_truncated_ = stored.get_size() + part.bytes.size() == limit;
  if (body_->coding == ContentCoding::kIdentity) {
    text_suffix_ = part.bytes;
    body_->decoded_size += part.bytes.size();
    return true;
  }
  encoded_bytes_.clear();
  if (!stream_.charge_steps(stored.is_empty() ? kDecoderSetupStepCount
                                              : body_->decoded_size / kRedecodedBytesPerStep) ||
      !stream_.read_log(body_->log, stored, encoded_bytes_)) {
    return false;
  }
  const DecodedContent decoded =
      decode_content({body_->coding, encoded_bytes_, part.bytes, limit},
                     hash_value(stream_.get_inspection().packet.flow, body_->stream_id));
  if (decoded.is_malformed) stream_.get_counters().record_malformed_message();
  const Position new_size = static_cast<Position>(decoded.produced_size) - body_->decoded_size;
  if (decoded.is_malformed && decoded.bytes.empty() && body_->decoded_size == 0) {
    // Some senders declare a coding and do not apply it.
    body_->coding = ContentCoding::kIdentity;
    text_suffix_ = encoded_bytes_.append(part.bytes);
  } else {
    is_truncated_ |= decoded.is_malformed || decoded.bytes.size() == limit;
    text_suffix_ = decoded.bytes;
  }
  body_->decoded_size = text_suffix_.size();
  discarded_byte_count_ = static_cast<Position>(decoded.produced_size - decoded.bytes.size());
  return stream_.charge_steps((new_size - discarded_byte_count_) / kDecompressedBytesPerStep);
}

// Returns whether no byte after `text_end` changes `buffer`. A file exists from its first byte on.
bool BodyInspector::is_buffer_known(Buffer buffer, Position text_end) const {
  const Position file_size = body_->is_multipart || body_->is_raw ? 0 : text_end - body_->head_size;
  return (buffer == Buffer::kFileName && file_size > 0) ||
         (buffer == Buffer::kFileMagic && file_size >= kDescribedFileBytes);
}

// Lists the candidates as pending rules.
void BodyInspector::select_rules() {
  const MessageRules& rules = transactions_.get_rules(Application::kHttp);
  Position begin = get_text_end() > old_end_ ? old_end_ - kOverlapBytes : get_text_end();
  const bool relists_rules = is_last_ && body_->has_unlisted_rules;
  if (relists_rules ||
      ((is_last_ || completes_file_buffer_) && rules.needs_progress(Progress::kEnd))) {
    const bool selects_magic_rules =
        relists_rules || (!body_->has_selected_magic_rules &&
                          (is_last_ || is_buffer_known(Buffer::kFileMagic, get_text_end())));
    body_->has_selected_magic_rules |= selects_magic_rules;
    HttpMessage* const message = load_whole_message();
    if (message != nullptr)
      transactions_.select_rules(*message, Progress::kEnd, !selects_magic_rules);
    if (relists_rules) begin = 0;
  }
  transactions_.select_body_rules(load_text(std::max<Position>(begin, 0)).value_or(""));
  std::vector<PendingRule>& list = stream_.pending_rules;
  const auto old_count = std::ssize(list);
  for (const std::uint32_t rule_index : transactions_.get_candidates()) {
    const Rule& rule = rules_.get_rule(rule_index);
    const PendingRule added{.rule_key = rule.text_hash & kRuleKeyMask,
                            .log_index = body_->log.index};
    if (rule.progress < Progress::kBody || (body_->is_raw && !matches_raw_body(rule)) ||
        std::any_of(list.begin(), list.begin() + old_count, [&](const PendingRule& listed) {
          return listed.rule_key == added.rule_key && listed.log_index == added.log_index;
        })) {
      continue;
    }
    if (is_last_ || (list.size() < kMaxPendingRuleCount && !body_->has_unlisted_rules)) {
      list.push_back(added);
    } else {
      body_->has_unlisted_rules = true;
    }
  }
}

// Returns whether the rule has matched.
bool BodyInspector::advance_rule(PendingRule& pending) {
  if (pending.status == PendingRule::kAwaitingEnd && (is_last_ || completes_file_buffer_)) {
    pending.status = PendingRule::kUntried;
  }
  if (pending.status > PendingRule::kSearching) return false;
  // A reload may have removed the rule.
  const std::optional<std::uint32_t> rule_index = rules_.find_stream_rule(pending.rule_key);
  if (!rule_index) return false;
  const Rule& rule = rules_.get_rule(*rule_index);
  // Later bytes may set a flowbit that a rule on the file's name or type needs.
  if (rule.progress == Progress::kEnd && !is_last_ &&
      !stream_.passes_flow_tests(rule, range_.end)) {
    pending.status = PendingRule::kUntried;
    return false;
  }
  if (pending.status == PendingRule::kSearching) resume_rule(rule, pending);
  if (pending.status != PendingRule::kUntried || !try_rule(rule, pending)) return false;
  transactions_.add_match(*rule_index, *message_, range_);
  return true;
}

// Continues the undecided chain. If its outcome allows a match, the rule is to be tried again.
void BodyInspector::resume_rule(const Rule& rule, PendingRule& pending) {
  const Position begin = old_end_ - static_cast<Position>(pending.resume_distance);
  if (search_chain(rule.sections.at(pending.section_index), begin, pending)) {
    pending.status = PendingRule::kUntried;
  }
}

// Matches `rule` from the start of the message, and sets the status of `pending`.
bool BodyInspector::try_rule(const Rule& rule, PendingRule& pending) {
  pending.status = PendingRule::kDecided;
  const auto matches_sections = [&](bool is_growing, HttpMessage* message) {
    return message != nullptr && std::ranges::all_of(rule.sections, [&](const auto& section) {
             return grows_with_body(section.buffer) != is_growing ||
                    transactions_.matches_section(section, *message);
           });
  };
  if (!matches_sections(/*is_growing=*/false, load_message())) return false;
  return is_last_ ? matches_sections(/*is_growing=*/true, load_whole_message())
                  : try_open_sections(rule, pending);
}

// Returns whether the sections on the body match, whatever bytes follow.
bool BodyInspector::try_open_sections(const Rule& rule, PendingRule& pending) {
  bool needs_end = false;
  for (std::size_t section_index = 0; section_index < rule.sections.size(); ++section_index) {
    const BufferSection& section = rule.sections[section_index];
    if (!grows_with_body(section.buffer)) continue;
    if (is_buffer_known(section.buffer, get_text_end()) && !section.pattern.imports_variables()) {
      HttpMessage* const message = load_whole_message();
      if (message == nullptr || !transactions_.matches_section(section, *message)) return false;
      continue;
    }
    if (!is_searchable(section)) {
      needs_end = true;
      continue;
    }
    for (std::size_t index = 0; index < section.pattern.parts[0].plan.chains.size(); ++index) {
      pending.section_index = section_index;
      pending.chain_index = index;
      pending.stage_index = 0;
      pending.cursor = 0;
      if (!search_chain(section, 0, pending)) return false;
    }
  }
  pending.status = needs_end ? PendingRule::kAwaitingEnd : PendingRule::kDecided;
  return !needs_end;
}

// Searches the text from `begin` for the chain that `pending` names. Returns whether the chain is
// decided in favour of the rule, and otherwise sets the status of `pending`.
bool BodyInspector::search_chain(const BufferSection& section, Position begin,
                                 PendingRule& pending) {
  const Chain& chain = section.pattern.parts[0].plan.chains.at(pending.chain_index);
  const Position origin = section.buffer == Buffer::kPayload ? 0 : body_->head_size;
  begin = std::clamp(begin, origin, get_text_end());
  pending.status = PendingRule::kDecided;
  const std::optional<std::string_view> text = load_text(begin);
  if (!text) return false;
  const Window window{.bytes = *text,
                      .begin = begin,
                      .origin = origin,
                      .is_continuation = begin > origin,
                      .is_open = !is_last_};
  for (; pending.stage_index < chain.stages.size(); ++pending.stage_index) {
    const Stage& stage = chain.stages[pending.stage_index];
    const StageResult result =
        matcher_.find_stage(stage, window, std::max(static_cast<Position>(pending.cursor), origin));
    if (result.match) {
      pending.cursor = result.match->end;
      continue;
    }
    if (is_last_) return chain.is_negated;
    if (result.resume_position) {
      pending.status = PendingRule::kSearching;
      pending.resume_distance =
          std::max(get_text_end() - std::max(*result.resume_position, origin), kOverlapBytes);
    } else if (stage.decision_limit != kUnbounded) {
      pending.status = PendingRule::kAwaitingEnd;
    }
    return chain.is_negated && pending.status == PendingRule::kDecided;
  }
  return !chain.is_negated;
}

// Whether a part of the body can decide `section`.
bool BodyInspector::is_searchable(const BufferSection& section) const {
  const BufferPattern& pattern = section.pattern;
  if (get_progress(section.buffer) == Progress::kEnd ||
      (section.buffer == Buffer::kFileData && body_->is_multipart) || pattern.parts.size() != 1 ||
      pattern.matches_absent_buffer()) {
    return false;
  }
  const auto& [transforms, plan, size_tests] = pattern.parts[0];
  return transforms.is_empty() && size_tests.empty() && plan.has_positive_chain() &&
         !plan.imports_variables;
}

// Returns the text from `begin` on. Earlier results become invalid if `begin` is lower than theirs.
std::optional<std::string_view> BodyInspector::load_text(Position begin) {
  const Position suffix_begin = get_text_end() - std::ssize(text_suffix_);
  if (begin >= suffix_begin) return text_suffix_.substr(begin - suffix_begin);
  longer_text_.clear();
  if (body_->log.size == 0) {
    longer_text_ = message_->get_head().substr(begin, suffix_begin - begin);
  } else if (!stream_.read_log(body_->log, {begin, suffix_begin}, longer_text_)) {
    return std::nullopt;
  }
  loaded_text_.swap(longer_text_.append(text_suffix_));
  text_suffix_ = loaded_text_;
  return text_suffix_;
}

HttpMessage* BodyInspector::load_message() {
  if (message_ != nullptr) return message_;
  stored_head_.clear();
  if (!stream_.read_log(body_->log, {0, body_->head_size}, stored_head_) ||
      !stream_.charge_steps(count_mime_steps(stored_head_))) {
    return nullptr;
  }
  message_ = &stored_message_;
  message_->parse_head(stored_head_, stream_.is_to_server());
  message_->set_request_details(RequestList(stream_.requests).find_details(body_->stream_id));
  return message_;
}

HttpMessage* BodyInspector::load_whole_message() {
  if (has_whole_text_) return message_;
  const std::optional<std::string_view> text = load_text(0);
  if (!text || load_message() == nullptr) return nullptr;
  if (body_->is_multipart && !stream_.charge_steps(count_mime_steps(*text))) return nullptr;
  message_->set_whole_text(*text, is_truncated_);
  has_whole_text_ = true;
  return message_;
}

}  // namespace chainkeeper::ids
