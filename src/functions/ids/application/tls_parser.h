// Reads the records of a TLS stream until its handshake is encrypted or no rule needs more.
#pragma once

#include <string>
#include <string_view>

#include "parser_stream.h"
#include "tls_handshake.h"
#include "transaction_matcher.h"

namespace chainkeeper::ids {

// ParserState::input holds all records so far, and `number` is the size at which they are parsed
// again. `phase` counts the parts that were matched: the server name, the hello, the certificate.
// Sets `handshake` to the handshake bytes of `records`. Returns whether more may follow.
bool join_handshake_fragments(std::string_view records, std::string& handshake);

class TlsParser : public StreamParser {
 public:
  TlsParser(ParserStream& stream, TransactionMatcher& transactions)
      : stream_(stream), transactions_(transactions) {}

  void parse_bytes(std::string_view& bytes) override;

  // Starts at a client's second hello. If the first has matched, only its verdicts are new.
  void start_repeated_hello() {
    stream_.start_parser(Parser::kTls);
    stream_.state.message_flags = stream_.get_inspection().flow.has_payload_match;
  }

 private:
  bool match_new_parts(const TlsHandshake::Layout& layout, std::string_view records,
                       Position begin);

  ParserStream& stream_;
  TransactionMatcher& transactions_;
  TlsHandshake handshake_{Application::kTls};
  std::string handshake_bytes_;
};

}  // namespace chainkeeper::ids
