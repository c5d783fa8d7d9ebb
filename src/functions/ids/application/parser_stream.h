// The replicated state of the protocol parser of one TCP stream.
//
// Small state is one blob, which exists only while it differs from its initial value. The bytes of
// an incomplete message are in append-only logs, so each is replicated once.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "../flow_variables.h"
#include "../matcher.h"
#include "content_decoder.h"
#include "protocol_counters.h"

namespace chainkeeper::ids {

// Stream::parser stores these values, so new ones are appended.
enum class Parser : std::uint8_t {
  kNone,
  kDetection,
  kDns,
  kTls,
  kHttp,
  kHttp2,
  kSsh,
  kSmtp,
  kSmb,
  kNfs,
  // Like kNone. A close, which the receiver has not acknowledged, has cut a message short.
  kClosed
};

// Each parser defines the meaning of the fields without a comment.
struct ParserState {
  Position end_position = 0;
  std::uint32_t number = 0;
  Log input{.index = 0};    // The first bytes of a field that is being collected.
  Log message{.index = 1};  // Bytes from several fields.
  std::uint8_t phase = 0;
  std::uint8_t frame_type = 0;
  std::uint8_t frame_flags = 0;
  std::uint8_t message_flags = 0;
  std::uint64_t padding_size = 0;

  friend bool operator==(const ParserState&, const ParserState&) = default;
};

// DNS has its own state, because it runs beside another parser on its port.
struct DnsState {
  Log input{.index = 2};
  std::uint32_t message_size = 0;  // 0 while the length is being collected.

  friend bool operator==(const DnsState&, const DnsState&) = default;
};

inline constexpr std::uint32_t kFirstBodyLogIndex = 3;

// An HTTP message whose body is being inspected.
struct BodyState {
  std::uint32_t stream_id = 0;  // 0 in HTTP/1.
  Log log;                      // The head, then the body without its transfer coding.
  std::uint32_t head_size = 0;
  std::uint32_t decoded_size = 0;
  ContentCoding coding = ContentCoding::kIdentity;
  std::uint8_t is_multipart : 1 = 0;
  std::uint8_t is_partial : 1 = 0;  // Other responses may have the rest of its file.
  std::uint8_t is_decided : 1 = 0;  // Its text has ended. Later bytes only join its file.
  std::uint8_t has_selected_magic_rules : 1 = 0;
  std::uint8_t reserved : 4 = 0;
  bool has_unlisted_rules = false;  // The list of pending rules had no room for some.
  bool is_raw = false;  // The text has the body as it was sent. Another state decodes it.
};

// The progress in a multipart/byteranges body.
struct ByterangeCursor {
  std::uint32_t stream_id = 0;
  std::uint32_t is_in_data = 0;
  Position body_offset = 0;  // Of the first byte that is not consumed.
  Position file_offset = 0;  // Of the next data.
  Range range;               // These two are from the current part's Content-Range.
  Position file_size = 0;
};

// The file of a 200 response whose body is being inspected, so that no part needs its head.
struct WholeResponse {
  std::uint64_t stream_id = 0;
  std::uint64_t file_hash = 0;
};

// An HTTP/2 stream that the receiver has reset. Its sender continues until it has read that frame.
struct CancelledStream {
  std::uint32_t stream_id = 0;
  std::uint32_t max_request_id = 0;  // Of the requests that were open at the reset.
};

// A rule whose prefilter literal has occurred in a message that has not ended.
struct PendingRule {
  enum Status : std::uint8_t {
    kUntried,
    kSearching,  // The chain that the indexes name is undecided.
    kAwaitingEnd,
    kDecided,
  };

  std::uint64_t rule_key : 48 = 0;
  std::uint64_t chain_index : 8 = 0;
  std::uint64_t stage_index : 8 = 0;
  std::uint64_t section_index : 8 = 0;
  std::uint64_t cursor : 24 = 0;
  // The search resumes this many bytes before the end, which seldom changes with a segment.
  std::uint64_t resume_distance : 24 = 0;
  std::uint64_t log_index : 6 = 0;  // Names the message.
  std::uint64_t status : 2 = kUntried;
};

class ParserStream {
 public:
  ParserStream(BufferStore& buffers, Matcher& matcher, ProtocolCounters& counters)
      : buffers_(buffers), matcher_(matcher), counters_(counters) {}

  // `new_byte_count` bytes follow the stream's next position. The other methods are for the time
  // between these two calls.
  void load_state(Inspection& inspection, Direction direction, std::size_t new_byte_count = 0);
  void store_state();

  // Replaces load_state for a body that is inspected in one part. store_state does not follow.
  void load_empty_state(Inspection& inspection);

  Inspection& get_inspection() const { return *inspection_; }
  ProtocolCounters& get_counters() const { return counters_; }
  bool is_to_server() const { return direction_ == inspection_->flow.client_direction; }
  Parser get_parser() const { return parser_; }
  Position get_loaded_byte_count() const { return std::ssize(loaded_blob_); }
  BufferOwner get_owner() const { return inspection_->get_owner(direction_); }

  // Returns the position of `rest`, which are the last of the new bytes.
  Position get_position(std::string_view rest) const { return end_position_ - std::ssize(rest); }

  // Tests the flow's variables with the changes of the packet's matches up to the position `end`.
  bool passes_flow_tests(const Rule& rule, Position end);

  // Keeps a rule from matching in the rest of `body`.
  void decide_rule(std::uint64_t rule_key, const BodyState& body);

  // Discards the state of the previous parser. Parser::kNone leaves only raw inspection.
  void start_parser(Parser parser);
  void stop_dns_parser();

  // Both count the cause, and start Parser::kNone.
  void stop_at_malformed_data();
  void stop_at_limit();

  // If a quota or the subscriber's step budget is exhausted, the next methods return false or
  // nothing, and store_state stops the parser.
  bool has_failed() const { return has_failed_; }
  bool charge_steps(std::int64_t step_count);
  bool charge_copied_bytes(Position byte_count);
  bool append_log(Log& log, std::string_view bytes);
  bool read_log(const Log& log, Range range, std::string& output);  // Appends to `output`.
  void erase_log(Log& log) { buffers_.erase_log(get_owner(), log); }

  // Returns the bytes of `log` followed by `bytes`. The result is valid until the next call, whose
  // `bytes` it may be.
  std::optional<std::string_view> join_log(const Log& log, std::string_view bytes);

  // Consumes `bytes` until `log` and they make up `size` bytes, and then returns those, like
  // join_log, and empties `log`.
  std::optional<std::string_view> collect_bytes(Log& log, std::string_view& bytes,
                                                std::size_t size);

  // Likewise, with state.input, up to and including a LF.
  std::optional<std::string_view> collect_line(std::string_view& bytes);

  ParserState state;
  DnsState dns_state;
  std::vector<BodyState> bodies;
  std::vector<PendingRule> pending_rules;
  std::vector<ByterangeCursor> byterange_cursors;
  std::vector<CancelledStream> cancelled_streams;
  std::vector<WholeResponse> whole_responses;
  std::string requests;     // In a server's stream: see request_list.h.
  std::string saved_bytes;  // The bytes that detection has seen, or an HPACK dynamic table.

 private:
  void decode_state();
  void encode_state();

  BufferStore& buffers_;
  Matcher& matcher_;
  ProtocolCounters& counters_;
  Inspection* inspection_ = nullptr;
  Direction direction_ = Direction::kOutbound;
  Position end_position_ = 0;
  Parser parser_ = Parser::kNone;
  bool has_failed_ = false;
  FlowVariables variables_;
  std::vector<char> loaded_blob_;
  std::string new_blob_;
  std::string joined_bytes_;
  std::string next_joined_bytes_;
};

// Parses one protocol. It keeps nothing between calls but what is in its ParserStream.
class StreamParser {
 public:
  virtual ~StreamParser() = default;

  // Consumes some of `bytes`, which is not empty, or changes the parser or its phase.
  virtual void parse_bytes(std::string_view& bytes) = 0;

  // Inspects the incomplete message with which the stream has ended.
  virtual void finish_stream() {}
};

}  // namespace chainkeeper::ids
