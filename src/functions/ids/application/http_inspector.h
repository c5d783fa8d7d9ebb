// Inspects HTTP messages, whichever version of the protocol has framed them.
#pragma once

#include <cstdint>
#include <string_view>

#include "body_inspector.h"

namespace chainkeeper::ids {

// ParserState::message_flags of an HTTP/1 request with "Expect", until the first byte of its body.
inline constexpr std::uint8_t kBodyAwaitsAnswer = 1;
inline constexpr std::uint8_t kBodyMayBeOmitted = 2;

// `stream_id` is 0 in HTTP/1.
class HttpInspector {
 public:
  HttpInspector(const Settings& settings, const RuleSet& rules, Matcher& matcher,
                TransactionMatcher& transactions, ParserStream& stream)
      : transactions_(transactions),
        stream_(stream),
        peer_(stream),
        bodies_(settings, rules, matcher, transactions, stream) {}

  void set_range_handler(RangeHandler& handler) { bodies_.set_range_handler(handler); }

  // Parses `head` and matches the rules from `first` to `last`. Returns null if the parser has
  // stopped instead.
  HttpMessage* inspect_head(std::uint32_t stream_id, std::string_view head, Range range,
                            Progress first, Progress last);

  // Call once after inspect_head has received a whole head, even if the message has no body.
  void start_body(std::uint32_t stream_id, const BodyPart& part);
  void continue_body(std::uint32_t stream_id, const BodyPart& part);

  // For a RST_STREAM, after which the peer sends no END_STREAM (RFC 9113 section 6.4).
  void cancel_peer_stream(std::uint32_t stream_id);

  // Call before the head of the message `stream_id`. Ends the cancelled messages that precede it.
  void finish_cancelled_streams(std::uint32_t stream_id, Position position);

  // Returns the method of the request that the next response answers, or no bytes.
  std::string_view find_request_method(std::uint32_t stream_id) const;

  // Applies the latest response to a request that awaits one (RFC 9110 section 10.1.1).
  void answer_expectation(bool is_refused);

  // Detects the protocol of both streams anew, after the latest response.
  void switch_protocols();

  // Matches the request that has upgraded the connection, if any, as a request of HTTP/2.
  void inspect_upgrade_request(Range range);

 private:
  void load_peer();
  bool charge_list_search(std::uint32_t stream_id);
  void finish_part(std::uint32_t stream_id, const BodyPart& part);

  TransactionMatcher& transactions_;
  ParserStream& stream_;
  ParserStream peer_;
  BodyInspector bodies_;
  HttpMessage message_;
};

}  // namespace chainkeeper::ids
