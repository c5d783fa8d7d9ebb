// Reads the identification string of an SSH endpoint (RFC 4253 section 4.2).
#pragma once

#include <string_view>

#include "listed_transaction.h"
#include "parser_stream.h"
#include "protocol_text.h"
#include "transaction_matcher.h"

namespace chainkeeper::ids {

class SshParser : public StreamParser {
 public:
  SshParser(ParserStream& stream, TransactionMatcher& transactions)
      : stream_(stream), transactions_(transactions) {}

  // Continues the detection after the current line.
  void skip_line() {
    stream_.start_parser(Parser::kSsh);
    stream_.state.phase = kSkippedLine;
  }

  void parse_bytes(std::string_view& bytes) override {
    if (stream_.state.phase == kSkippedLine) {
      const bool has_line_end = bytes.find('\n') != std::string_view::npos;
      take_until(bytes, '\n');
      if (has_line_end) stream_.start_parser(Parser::kDetection);
      return;
    }
    const auto line = stream_.collect_line(bytes);
    if (!line) return;
    std::string_view fields = trim_whitespace(*line);
    take_until(fields, '-');
    banner_.start_message(*line);
    banner_.add_value(Buffer::kSshProtocol, take_until(fields, '-'));
    banner_.add_value(
        Buffer::kSshSoftware, fields,
        stream_.is_to_server() ? Detail::kSshClientSoftware : Detail::kSshServerSoftware);
    const Position end = stream_.get_position(bytes);
    transactions_.match_transaction(banner_, {end - std::ssize(*line), end});
    stream_.start_parser(Parser::kNone);
  }

 private:
  static constexpr std::uint8_t kSkippedLine = 1;  // A ParserState::phase.

  ParserStream& stream_;
  TransactionMatcher& transactions_;
  ListedTransaction banner_{Application::kSsh};
};

}  // namespace chainkeeper::ids
