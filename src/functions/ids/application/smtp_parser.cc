#include "smtp_parser.h"

#include <algorithm>
#include <charconv>

#include "protocol_detection.h"
#include "protocol_text.h"

namespace chainkeeper::ids {

void SmtpParser::parse_bytes(std::string_view& bytes) {
  if (!stream_.is_to_server()) return stream_.start_parser(Parser::kNone);
  if (state_.phase == kCommand) return parse_command(bytes);
  state_.phase <= kLastChunk ? parse_chunk(bytes) : parse_text(bytes);
}

void SmtpParser::parse_command(std::string_view& bytes) {
  // The server may refuse STARTTLS, so only the first record ends SMTP.
  if (state_.input.size == 0 && bytes.front() == kTlsHandshakeRecord) {
    return stream_.start_parser(Parser::kDetection);
  }
  std::string_view line = stream_.collect_line(bytes).value_or("");
  const std::string_view command = take_word(line);
  if (equals_ignoring_case(command, "DATA")) state_.phase = kLineStart;
  if (!equals_ignoring_case(command, "BDAT")) return;
  const std::string_view digits = take_word(line);
  std::uint32_t size = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), size).ec != std::errc()) {
    return stream_.get_counters().record_malformed_message();
  }
  state_.phase = equals_ignoring_case(line, "LAST") ? kLastChunk : kChunk;
  state_.end_position = stream_.get_position(bytes) + size;
  parse_chunk(bytes);
}

void SmtpParser::parse_chunk(std::string_view& bytes) {
  const std::string_view part =
      take_bytes(bytes, state_.end_position - stream_.get_position(bytes));
  const bool has_ended = stream_.get_position(bytes) == state_.end_position;
  add_mail_bytes(part, has_ended && state_.phase == kLastChunk, stream_.get_position(bytes));
  if (!has_ended) return;
  state_.phase = kCommand;
  state_.end_position = 0;
}

// RFC 5321 section 4.5.2: a dot at the start of a line is removed, and by itself ends the mail.
void SmtpParser::parse_text(std::string_view& bytes) {
  text_.clear();
  while (!bytes.empty() && state_.phase != kCommand) {
    const char character = take_bytes(bytes, 1).front();
    const bool follows_dot = state_.phase == kAfterDot || state_.phase == kAfterDotAndReturn;
    if (state_.phase == kLineStart && character == '.') {
      state_.phase = kAfterDot;
    } else if (state_.phase == kAfterDot && character == '\r') {
      state_.phase = kAfterDotAndReturn;
    } else if (follows_dot && character == '\n') {
      state_.phase = kCommand;
    } else {
      text_ += character;
      state_.phase = character == '\n' ? kLineStart : kInLine;
    }
  }
  add_mail_bytes(text_, state_.phase == kCommand, stream_.get_position(bytes));
}

void SmtpParser::add_mail_bytes(std::string_view bytes, bool is_last, Position end) {
  const bool was_inspected = state_.message_flags == kIsInspected;
  const std::size_t room = std::max<Position>(settings_.body_depth - state_.message.size, 0);
  const bool is_full = was_inspected || bytes.size() >= room;
  state_.message_flags = is_full && !is_last ? kIsInspected : 0;
  if (was_inspected) return;
  if (!is_last && !is_full) {
    stream_.append_log(state_.message, bytes);
    return;
  }
  const auto text = stream_.collect_bytes(state_.message, bytes,
                                          state_.message.size + std::min(bytes.size(), room));
  if (!text || text->empty() || !stream_.charge_steps(count_mime_steps(*text))) return;
  mail_.start_message(*text);
  for (const auto& file : files_.extract_files(headers_, headers_.parse_fields(*text))) {
    mail_.add_value(Buffer::kFileName, file.name, Detail::kFileName);
    mail_.add_value(Buffer::kFileData, file.data);
  }
  transactions_.match_transaction(mail_, {end - std::ssize(*text), end});
}

}  // namespace chainkeeper::ids
