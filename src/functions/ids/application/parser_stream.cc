#include "parser_stream.h"

#include <algorithm>

#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxLineBytes = 16 << 10;
constexpr Position kLogBytesPerStep = 32;
// Only a RequestList with paths is longer.
constexpr Position kUnchargedRequestBytes = 32 << 10;

constexpr std::size_t kListLengthBytes = 4;

template <typename List>
void encode_state_list(const List& list, std::string& blob) {
  static_assert(PlainData<typename List::value_type>);
  append_vector(blob, kListLengthBytes,
                {reinterpret_cast<const char*>(list.data()), list.size() * sizeof(list[0])});
}

template <typename Fields>
Fields decode_state_fields(FieldReader& reader) {
  const ByteView bytes = get_text_bytes(reader.read_bytes(sizeof(Fields)));
  return bytes.empty() ? Fields{} : load_unaligned<Fields>(bytes.data());
}

template <typename List>
void decode_state_list(FieldReader& reader, List& list) {
  const std::string_view bytes = reader.read_vector(kListLengthBytes);
  list.resize(bytes.size() / sizeof(list[0]));
  bytes.copy(reinterpret_cast<char*>(list.data()), list.size() * sizeof(list[0]));
}

}  // namespace

void ParserStream::load_state(Inspection& inspection, Direction direction,
                              std::size_t new_byte_count) {
  inspection_ = &inspection;
  direction_ = direction;
  has_failed_ = false;
  const Stream& stream = inspection.flow.get_stream(direction);
  end_position_ = stream.get_next_position() + static_cast<Position>(new_byte_count);
  parser_ = static_cast<Parser>(stream.parser);
  if (parser_ == Parser::kClosed) parser_ = Parser::kNone;
  buffers_.load(get_owner(), BlobKind::kParserState, loaded_blob_);
  decode_state();
  if (parser_ == Parser::kNone && !stream.is_unparsed) {
    // In saved state from before Stream::parser existed, the blob is the start of a message.
    parser_ = Parser::kDetection;
    saved_bytes.assign(loaded_blob_.begin(), loaded_blob_.end());
  }
}

void ParserStream::load_empty_state(Inspection& inspection) {
  inspection_ = &inspection;
  direction_ = inspection.packet.direction;
  has_failed_ = false;
  parser_ = Parser::kHttp;
  loaded_blob_.clear();
  decode_state();
}

void ParserStream::store_state() {
  // The other direction's messages must not restart a parser that a close has stopped.
  if (direction_ != inspection_->packet.direction &&
      static_cast<Parser>(inspection_->flow.get_stream(direction_).parser) == Parser::kClosed) {
    return;
  }
  if (std::ssize(requests) > kUnchargedRequestBytes)
    charge_copied_bytes(std::ssize(requests) - kUnchargedRequestBytes);
  if (!has_failed_) {
    encode_state();
    if (new_blob_ != std::string_view(loaded_blob_.data(), loaded_blob_.size()) &&
        !buffers_.store(get_owner(), BlobKind::kParserState, new_blob_)) {
      inspection_->record_limit(&Counters::buffer_limit_hits);
      has_failed_ = true;
    }
  }
  if (has_failed_) {
    start_parser(Parser::kNone);
    stop_dns_parser();
    buffers_.erase(get_owner(), BlobKind::kParserState);
  }
  Stream& stream = inspection_->flow.get_stream(direction_);
  stream.parser = static_cast<std::uint8_t>(parser_);
  stream.is_unparsed = parser_ == Parser::kNone;
  stream.has_partial_message = state.input.size != 0 || state.message.size != 0 || !bodies.empty();
}

void ParserStream::decode_state() {
  FieldReader reader({loaded_blob_.data(), parser_ == Parser::kNone ? 0 : loaded_blob_.size()});
  state = decode_state_fields<ParserState>(reader);
  dns_state = decode_state_fields<DnsState>(reader);
  decode_state_list(reader, bodies);
  decode_state_list(reader, saved_bytes);
  decode_state_list(reader, requests);
  decode_state_list(reader, pending_rules);
  decode_state_list(reader, byterange_cursors);
  decode_state_list(reader, cancelled_streams);
  decode_state_list(reader, whole_responses);
}

void ParserStream::encode_state() {
  new_blob_.clear();
  if (state == ParserState{} && dns_state == DnsState{} && bodies.empty() && requests.empty() &&
      saved_bytes.empty()) {
    return;
  }
  new_blob_.append(get_text(get_bytes(state))).append(get_text(get_bytes(dns_state)));
  encode_state_list(bodies, new_blob_);
  encode_state_list(saved_bytes, new_blob_);
  encode_state_list(requests, new_blob_);
  encode_state_list(pending_rules, new_blob_);
  // A missing list is decoded as an empty one.
  if (byterange_cursors.empty() && cancelled_streams.empty() && whole_responses.empty()) return;
  encode_state_list(byterange_cursors, new_blob_);
  encode_state_list(cancelled_streams, new_blob_);
  if (!whole_responses.empty()) encode_state_list(whole_responses, new_blob_);
}

bool ParserStream::passes_flow_tests(const Rule& rule, Position end) {
  if (!rule.tests_flow_variables()) return true;
  variables_.load(buffers_, *inspection_);
  matcher_.add_parser_steps(std::ssize(matcher_.get_matches()));
  for (const Match& match : matcher_.get_matches()) {
    const Rule& writer = matcher_.get_rule(match);
    if (match.range.end <= end && match.repetition != Repetition::kRetransmitted &&
        variables_.passes_tests(writer)) {
      variables_.apply_changes(writer);
    }
  }
  return variables_.passes_tests(rule);
}

void ParserStream::decide_rule(std::uint64_t rule_key, const BodyState& body) {
  auto pending = std::ranges::find_if(pending_rules, [&](const PendingRule& listed) {
    return listed.rule_key == rule_key && listed.log_index == body.log.index;
  });
  if (pending == pending_rules.end())
    pending = pending_rules.insert(pending, {.rule_key = rule_key, .log_index = body.log.index});
  pending->status = PendingRule::kDecided;
}

void ParserStream::start_parser(Parser parser) {
  erase_log(state.input);
  erase_log(state.message);
  for (BodyState& body : bodies) erase_log(body.log);
  state = {};
  bodies.clear();
  pending_rules.clear();
  byterange_cursors.clear();
  whole_responses.clear();
  saved_bytes.clear();
  if (parser != Parser::kDetection && parser != Parser::kHttp && parser != Parser::kHttp2) {
    requests.clear();
    cancelled_streams.clear();
  }
  parser_ = parser;
}

void ParserStream::stop_dns_parser() {
  erase_log(dns_state.input);
  dns_state = {};
}

void ParserStream::stop_at_malformed_data() {
  counters_.record_malformed_message();
  start_parser(Parser::kNone);
}

void ParserStream::stop_at_limit() {
  counters_.record_message_limit(*inspection_);
  start_parser(Parser::kNone);
}

bool ParserStream::charge_steps(std::int64_t step_count) {
  has_failed_ = has_failed_ || !matcher_.charge_steps(step_count);
  return !has_failed_;
}

bool ParserStream::charge_copied_bytes(Position byte_count) {
  return charge_steps(byte_count / kLogBytesPerStep);
}

bool ParserStream::append_log(Log& log, std::string_view bytes) {
  if (!has_failed_ && !buffers_.append_log(get_owner(), log, bytes)) {
    inspection_->record_limit(&Counters::buffer_limit_hits);
    has_failed_ = true;
  }
  return !has_failed_;
}

bool ParserStream::read_log(const Log& log, Range range, std::string& output) {
  if (!charge_copied_bytes(range.get_size())) return false;
  buffers_.read_log(get_owner(), log, range, output);
  return true;
}

std::optional<std::string_view> ParserStream::join_log(const Log& log, std::string_view bytes) {
  if (log.size == 0) return bytes;
  next_joined_bytes_.clear();
  if (!read_log(log, {0, log.size}, next_joined_bytes_)) return std::nullopt;
  joined_bytes_.swap(next_joined_bytes_.append(bytes));
  return joined_bytes_;
}

std::optional<std::string_view> ParserStream::collect_bytes(Log& log, std::string_view& bytes,
                                                            std::size_t size) {
  const std::string_view taken = take_bytes(bytes, size - log.size);
  if (log.size + taken.size() < size) {
    append_log(log, taken);
    return std::nullopt;
  }
  const auto field = join_log(log, taken);
  erase_log(log);
  return field;
}

std::optional<std::string_view> ParserStream::collect_line(std::string_view& bytes) {
  const std::size_t size = state.input.size + std::min(bytes.find('\n'), bytes.size()) + 1;
  if (size <= kMaxLineBytes) return collect_bytes(state.input, bytes, size);
  stop_at_limit();
  return std::nullopt;
}

}  // namespace chainkeeper::ids
