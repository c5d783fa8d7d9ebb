#include "http_parser.h"

#include <algorithm>
#include <utility>

#include "protocol_detection.h"
#include "protocol_text.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kNoEmptyLine = std::string_view::npos;
constexpr int kSwitchingProtocols = 101;
constexpr int kContinue = 100;
constexpr int kFirstRefusal = 300;
constexpr int kNoContent = 204;
constexpr int kNotModified = 304;
constexpr Position kMaxContentBytes = Position{1} << 48U;

}  // namespace

void HttpParser::parse_bytes(std::string_view& bytes) {
  is_chunk_malformed_ = false;
  if (state_.message_flags != 0) decide_omitted_body(bytes);
  if (state_.phase <= kHeaderLines) {
    parse_head(bytes);
  } else {
    inspector_.continue_body(0, read_body(bytes));
  }
  if (is_chunk_malformed_) stream_.stop_at_malformed_data();
}

// After a refusal, a client sends either the announced body or its next request.
void HttpParser::decide_omitted_body(std::string_view bytes) {
  if (std::exchange(state_.message_flags, 0) != kBodyMayBeOmitted) return;
  if (detect_application({.bytes = bytes, .is_to_server = true, .is_midway = true}) ==
          Application::kFailed &&
      detect_application({.bytes = bytes, .is_to_server = true, .accepts_any_method = true}) !=
          Application::kHttp) {
    return;
  }
  const Position end = stream_.get_position(bytes);
  inspector_.continue_body(0, {.is_last = true, .range = {end, end}});
  state_ = {};
}

// Browsers skip some bytes before a status line, such as the rest of a body that exceeds its
// length. Returns whether the collected bytes and `bytes` may start one.
bool HttpParser::skip_to_status_line(std::string_view& bytes) {
  constexpr std::size_t kMaxSkippedBytes = 1024;
  while (!bytes.empty()) {
    // Only the slash tells a status line from a word in the skipped bytes.
    const std::string_view prefix = state_.padding_size == 0 ? "HTTP" : "HTTP/";
    if (state_.input.size >= prefix.size() ||
        starts_ignoring_case(prefix.substr(state_.input.size),
                             bytes.substr(0, prefix.size() - state_.input.size))) {
      return true;
    }
    if (state_.padding_size == 0) stream_.get_counters().record_malformed_message();
    state_.padding_size += state_.input.size != 0 ? state_.input.size : take_bytes(bytes, 1).size();
    stream_.erase_log(state_.input);
    state_.number = 0;
    if (state_.padding_size > kMaxSkippedBytes) {
      stream_.start_parser(Parser::kNone);
      break;
    }
  }
  return false;
}

void HttpParser::finish_stream() {
  std::string_view no_bytes;
  const Position end = stream_.get_position(no_bytes);
  if (state_.input.size == 0) {
    inspector_.continue_body(0, make_interrupted_part({end, end}));
  } else if (const auto head = stream_.collect_bytes(state_.input, no_bytes, state_.input.size)) {
    start_message(*head, no_bytes, /*is_closed=*/true);
  }
}

// Returns the offset after the first line that has only CRs.
std::size_t HttpParser::find_empty_line(std::string_view bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    if (state_.number == 0) {
      if (bytes[offset] == '\n') return offset + 1;
      if (bytes[offset] == '\r') continue;
    }
    offset = bytes.find('\n', offset);
    state_.number = offset == kNoEmptyLine ? 1 : 0;
    if (offset == kNoEmptyLine) break;
  }
  return kNoEmptyLine;
}

void HttpParser::parse_head(std::string_view& bytes) {
  if (state_.input.size == 0 && state_.padding_size == 0) {
    // RFC 9112 section 2.2.
    take_bytes(bytes, std::ranges::find_if_not(bytes, is_whitespace) - bytes.begin());
    if (bytes.empty()) return;
    // A client may use a tunnel or an upgrade whose response was not parsed.
    if (stream_.is_to_server() ? !is_visible_ascii(bytes.front())
                               : bytes.front() == kTlsHandshakeRecord && stream_.requests.empty()) {
      return stream_.start_parser(Parser::kDetection);
    }
  }
  if (!stream_.is_to_server() && !skip_to_status_line(bytes)) return;
  const std::size_t size = find_empty_line(bytes.substr(0, kMaxHttpHeadBytes - state_.input.size));
  if (size == kNoEmptyLine) return parse_partial_head(bytes);
  const auto head = stream_.collect_bytes(state_.input, bytes, state_.input.size + size);
  if (!head) return;
  if (kHttp2Preface.starts_with(*head)) {
    stream_.start_parser(Parser::kDetection);
    stream_.saved_bytes = *head;
    return;
  }
  start_message(*head, bytes, /*is_closed=*/false);
}

// The rules for the start line do not wait for the headers.
void HttpParser::parse_partial_head(std::string_view& bytes) {
  const Position begin = stream_.get_position(bytes) - state_.input.size;
  const std::string_view part = take_bytes(bytes, kMaxHttpHeadBytes - state_.input.size);
  const std::size_t line_size = part.find('\n') + 1;
  if (state_.phase == kStartLine && line_size != 0) {
    state_.phase = kHeaderLines;
    const auto line = stream_.join_log(state_.input, part.substr(0, line_size));
    if (!line || (!kHttp2Preface.starts_with(*line) &&
                  inspector_.inspect_head(0, *line, {begin, begin + std::ssize(*line)},
                                          Progress::kStart, Progress::kStart) == nullptr)) {
      return;
    }
  }
  if (!stream_.append_log(state_.input, part) || state_.input.size < kMaxHttpHeadBytes) return;
  finish_stream();
  stream_.stop_at_limit();
}

void HttpParser::start_message(std::string_view head, std::string_view& bytes, bool is_closed) {
  const Position position = stream_.get_position(bytes);
  const HttpMessage* const message = inspector_.inspect_head(
      0, head, {position - std::ssize(head), position},
      state_.phase == kStartLine ? Progress::kStart : Progress::kHeaders, Progress::kHeaders);
  if (message == nullptr) return;
  const int status = stream_.is_to_server() ? 0 : message->get_status_code();
  const std::string_view method = inspector_.find_request_method(0);
  const bool ends_http = (status == kSwitchingProtocols && message->is_interim_response()) ||
                         (method == "CONNECT" && status / 100 == 2);
  state_ = {};
  // RFC 9112 section 6.3.
  if (!is_closed && !ends_http && !message->is_interim_response() && method != "HEAD" &&
      status != kNoContent && status != kNotModified) {
    choose_framing(*message, position);
  }
  if (status == kContinue || status >= kFirstRefusal) {
    inspector_.answer_expectation(/*is_refused=*/status != kContinue);
  }
  const bool awaits_answer = message->expects_continue() && bytes.empty();
  inspector_.start_body(0, read_body(bytes));
  if (awaits_answer && state_.phase != kStartLine) state_.message_flags = kBodyAwaitsAnswer;
  if (ends_http) inspector_.switch_protocols();
}

void HttpParser::choose_framing(const HttpMessage& message, Position position) {
  if (message.is_chunked()) {
    state_.phase = kChunkSize;
    return;
  }
  const std::optional<std::uint64_t> length = message.find_content_length();
  if (!length && message.get_headers().find_value("content-length")) {
    stream_.get_counters().record_malformed_message();
  }
  if (length || !stream_.is_to_server()) {
    state_.phase = kContent;
    state_.end_position = position + static_cast<Position>(std::min<std::uint64_t>(
                                         length.value_or(kMaxContentBytes), kMaxContentBytes));
  }
}

// Consumes `bytes` up to the end of the message.
BodyPart HttpParser::read_body(std::string_view& bytes) {
  BodyPart part{.range = {stream_.get_position(bytes)}, .raw_bytes = bytes};
  const auto take_content = [&](Phase next_phase) {
    const std::string_view content =
        take_bytes(bytes, state_.end_position - stream_.get_position(bytes));
    if (stream_.get_position(bytes) == state_.end_position) state_ = {.phase = next_phase};
    return content;
  };
  if (state_.phase == kContent) part.bytes = take_content(kStartLine);
  chunk_bytes_.clear();
  while (state_.phase > kContent && !bytes.empty() && !is_chunk_malformed_) {
    if (state_.phase == kChunkData) {
      part.bytes = chunk_bytes_.append(take_content(kChunkSize));
    } else if (state_.phase == kTrailerLines) {
      const std::size_t size = find_empty_line(bytes);
      take_bytes(bytes, size);
      if (size != kNoEmptyLine) state_ = {};
    } else {
      is_chunk_malformed_ = !read_chunk_size(bytes);
    }
  }
  part.is_last = state_.phase == kStartLine || is_chunk_malformed_;
  part.range.end = stream_.get_position(bytes);
  part.raw_bytes.remove_suffix(bytes.size());
  return part;
}

// RFC 9112 section 7.1. The line break after the previous chunk counts as leading white space.
bool HttpParser::read_chunk_size(std::string_view& bytes) {
  while (!bytes.empty()) {
    const char character = take_bytes(bytes, 1).front();
    const int digit = get_digit_value(character);
    if (state_.phase == kChunkSize && digit < 16) {
      state_.number = 1;
      state_.end_position = state_.end_position * 16 + digit;
      if (state_.end_position > kMaxContentBytes) return false;
    } else if (state_.number == 0) {
      if (!is_whitespace(character)) return false;
    } else if (character != '\n') {
      state_.phase = kChunkExtension;
    } else {
      state_ = state_.end_position == 0
                   ? ParserState{.phase = kTrailerLines}
                   : ParserState{.end_position = stream_.get_position(bytes) + state_.end_position,
                                 .phase = kChunkData};
      break;
    }
  }
  return true;
}

}  // namespace chainkeeper::ids
