// Matches the rules that need the body of an HTTP message, as that body arrives.
//
// Only new bytes are scanned for prefilter literals. A rule whose literal occurs is tried once on
// the stored message. If it is undecided, it becomes a PendingRule, and one of its chains is
// searched in later bytes until that chain is decided.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "../settings.h"
#include "http_message.h"
#include "parser_stream.h"
#include "transaction_matcher.h"

namespace chainkeeper::ids {

struct BodyPart {
  std::string_view bytes;  // Without the transfer coding.
  bool is_last = false;
  Range range;                  // Its stream positions.
  std::string_view raw_bytes;   // In HTTP/1: those at `range`.
  bool is_interrupted = false;  // A close or a reset makes it the last part.
};

inline BodyPart make_interrupted_part(Range range) {
  return {.is_last = true, .range = range, .is_interrupted = true};
}

// Bytes of a response, as a part of its file.
struct RangePart {
  HttpMessage& response;
  ContentRange content;  // Of the whole response.
  Position offset = 0;   // Of `bytes`, in the file.
  std::string_view bytes;
  Range stream_range;
  std::size_t first_match_index = 0;  // The Matcher's later matches are those of `bytes`.
  bool is_partial = true;             // Other responses may have some of the inspected bytes.
  bool is_body_prefix = false;        // The response's body starts with the file up to `bytes`.
};

class RangeHandler {
 public:
  virtual ~RangeHandler() = default;

  // Returns 0 unless `response` has status 200, and ranges can join it.
  virtual std::uint64_t hash_whole_response(const HttpMessage& response) = 0;

  // Returns whether the client may have ranges of the file with that hash.
  virtual bool has_ranges(std::uint64_t file_hash) = 0;

  // For each part of a partial response, and for those of other responses that have a match or
  // ranges. `body`, which is in `stream`, has the earlier parts.
  virtual void inspect_part(ParserStream& stream, const BodyState& body, RangePart part) = 0;

  // For the last part of a response that is not partial, and may end before its file does.
  virtual void join_ended_response(ParserStream& stream, const BodyState& body,
                                   const BodyPart& part) = 0;
};

// Offsets count in the *text* of a message: its head, followed by its decoded body. If an HTTP/1
// body has a coding, its first `match_span` bytes also form a *raw* text, for payload keywords.
class BodyInspector {
 public:
  BodyInspector(const Settings& settings, const RuleSet& rules, Matcher& matcher,
                TransactionMatcher& transactions, ParserStream& stream)
      : settings_(settings),
        rules_(rules),
        matcher_(matcher),
        transactions_(transactions),
        stream_(stream) {}

  void set_range_handler(RangeHandler& handler) { range_handler_ = &handler; }

  // Call right after TransactionMatcher has matched the head of `message`.
  void start_body(std::uint32_t stream_id, HttpMessage& message, const BodyPart& part);

  // Does nothing if the body is no longer inspected.
  void continue_body(std::uint32_t stream_id, const BodyPart& part);

 private:
  BodyState* find_body(std::uint32_t stream_id, bool is_raw);
  bool add_body(BodyState body, bool is_complete);
  void inspect_texts(std::uint32_t stream_id, HttpMessage* message, const BodyPart& part);
  void inspect_part(BodyPart part);
  bool match_part(BodyPart& part);
  bool continues_ranges(const BodyPart& part);
  void report_range(const BodyPart& part, std::size_t first_match_index);
  void report_byteranges(const BodyPart& part, std::size_t first_match_index);
  Range get_stored_range() const;
  void skip_in_other_text(const PendingRule& matched);
  bool decode_part(BodyPart& part);
  bool is_buffer_known(Buffer buffer, Position text_end) const;
  void select_rules();
  bool advance_rule(PendingRule& pending);
  void resume_rule(const Rule& rule, PendingRule& pending);
  bool try_rule(const Rule& rule, PendingRule& pending);
  bool try_open_sections(const Rule& rule, PendingRule& pending);
  bool search_chain(const BufferSection& section, Position begin, PendingRule& pending);
  bool is_searchable(const BufferSection& section) const;
  Position get_text_end() const { return Position{body_->head_size} + body_->decoded_size; }
  std::optional<std::string_view> load_text(Position begin);
  HttpMessage* load_message();
  HttpMessage* load_whole_message();

  const Settings& settings_;
  const RuleSet& rules_;
  Matcher& matcher_;
  TransactionMatcher& transactions_;
  ParserStream& stream_;
  RangeHandler* range_handler_ = nullptr;  // Null in the inspector of joined ranges.

  // The remaining members describe the current part.
  BodyState* body_ = nullptr;
  HttpMessage* message_ = nullptr;  // Null until the stored head is parsed.
  bool has_whole_text_ = false;     // Whether message_ has.
  bool is_last_ = false;
  bool completes_file_buffer_ = false;  // The file's name or type has become known.
  bool is_truncated_ = false;           // By the limit or by a decoding error.
  Range range_;
  Position discarded_byte_count_ = 0;  // Decoded, but not part of the text.
  Position old_end_ = 0;               // Of the text before this part.
  std::string_view text_suffix_;       // As much of the text as has been loaded.
  std::string loaded_text_;
  std::string longer_text_;
  std::string encoded_bytes_;
  std::string stored_head_;
  HttpMessage stored_message_;
};

}  // namespace chainkeeper::ids
