// Divides an SMB or NFS stream into messages, and matches the data of each read or write.
#pragma once

#include <string_view>
#include <vector>

#include "../settings.h"
#include "listed_transaction.h"
#include "parser_stream.h"
#include "transaction_matcher.h"

namespace chainkeeper::ids {

// ParserState::number is the size of the part of a message that is being collected, or 0 between
// messages. The message ends at `end_position`.
class FileTransferParser : public StreamParser {
 public:
  FileTransferParser(Application application, const Settings& settings, Matcher& matcher,
                     ParserStream& stream, TransactionMatcher& transactions)
      : settings_(settings),
        matcher_(matcher),
        stream_(stream),
        transactions_(transactions),
        transfer_(application) {}

  void parse_bytes(std::string_view& bytes) override;

  // For NFS over UDP, in which each datagram is one message.
  void inspect_datagram(std::string_view message);

 private:
  void inspect_message(std::string_view message, Position end);
  void match_transfer(std::string_view message, std::string_view data, Range range);

  const Settings& settings_;
  Matcher& matcher_;
  ParserStream& stream_;
  TransactionMatcher& transactions_;
  ListedTransaction transfer_;
  std::vector<std::string_view> data_;
};

}  // namespace chainkeeper::ids
