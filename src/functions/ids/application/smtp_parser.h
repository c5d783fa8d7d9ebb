// Finds the mails in the stream of an SMTP client (RFC 5321, RFC 3030), and their attachments.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "../settings.h"
#include "listed_transaction.h"
#include "mime_files.h"
#include "parser_stream.h"
#include "transaction_matcher.h"

namespace chainkeeper::ids {

// ParserState::message holds the mail.
class SmtpParser : public StreamParser {
 public:
  SmtpParser(const Settings& settings, ParserStream& stream, TransactionMatcher& transactions)
      : settings_(settings), stream_(stream), state_(stream.state), transactions_(transactions) {}

  void parse_bytes(std::string_view& bytes) override;
  void finish_stream() override { add_mail_bytes({}, /*is_last=*/true, stream_.get_position({})); }

 private:
  // ParserState::phase.
  enum Phase : std::uint8_t {
    kCommand,
    kChunk,      // Up to `end_position`.
    kLastChunk,  // Likewise.
    kLineStart,  // This and the following are positions in the text after DATA.
    kAfterDot,
    kAfterDotAndReturn,
    kInLine,
  };

  // ParserState::message_flags: the mail has reached its limit, and was inspected then.
  static constexpr std::uint8_t kIsInspected = 1;

  void parse_command(std::string_view& bytes);
  void parse_chunk(std::string_view& bytes);
  void parse_text(std::string_view& bytes);
  void add_mail_bytes(std::string_view bytes, bool is_last, Position end);

  const Settings& settings_;
  ParserStream& stream_;
  ParserState& state_;
  TransactionMatcher& transactions_;
  ListedTransaction mail_{Application::kSmtp};
  HeaderList headers_;
  MimeFiles files_;
  std::string text_;
};

}  // namespace chainkeeper::ids
