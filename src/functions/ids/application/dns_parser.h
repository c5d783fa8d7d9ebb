// Passes the names in DNS queries to the matcher.
#pragma once

#include <string>
#include <string_view>

#include "listed_transaction.h"
#include "parser_stream.h"
#include "transaction_matcher.h"

namespace chainkeeper::ids {

// Iterates over the question names of a DNS query (RFC 1035 section 4.1). A response has none.
class DnsQuestionReader {
 public:
  explicit DnsQuestionReader(std::string_view message);

  // Sets `name` to the next name, with dots between its labels. Returns false after the last one,
  // or at a malformed one.
  bool read_name(std::string& name);

  bool is_malformed() const { return is_malformed_; }

 private:
  std::string_view message_;
  std::size_t offset_;
  std::size_t remaining_count_ = 0;
  bool is_malformed_ = false;
};

// Whether a segment that follows a gap starts with the length and the header of a usual query.
bool starts_with_dns_query(std::string_view segment);

class DnsParser {
 public:
  DnsParser(Matcher& matcher, TransactionMatcher& transactions, ProtocolCounters& counters)
      : matcher_(matcher), transactions_(transactions), counters_(counters) {}

  void inspect_message(std::string_view message, Range range);
  void inspect_stream(ParserStream& stream, std::string_view bytes);

 private:
  Matcher& matcher_;
  TransactionMatcher& transactions_;
  ProtocolCounters& counters_;
  ListedTransaction question_{Application::kDns};
  std::string name_;
};

}  // namespace chainkeeper::ids
