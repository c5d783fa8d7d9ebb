#include "http2_parser.h"

#include <algorithm>

#include "field_reader.h"
#include "hpack_decoder.h"
#include "protocol_detection.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kFrameHeaderBytes = 9;

constexpr std::uint8_t kDataFrame = 0;
constexpr std::uint8_t kHeadersFrame = 1;
constexpr std::uint8_t kResetFrame = 3;
constexpr std::uint8_t kPushPromiseFrame = 5;
constexpr std::uint8_t kContinuationFrame = 9;

constexpr std::uint8_t kEndStreamFlag = 1;
constexpr std::uint8_t kEndHeadersFlag = 4;
constexpr std::uint8_t kPaddedFlag = 8;
constexpr std::uint8_t kPriorityFlag = 0x20;

// In ParserState::message_flags only.
constexpr std::uint8_t kIsPromiseFlag = 0x80;

constexpr std::int64_t kHpackBytesPerStep = 2;

}  // namespace

void Http2Parser::parse_bytes(std::string_view& bytes) {
  if (state_.phase == kPreface) {
    state_.phase = kFrameHeader;
    if (!stream_.is_to_server()) return;
    // Detection has seen all of the client's preface.
    const Position begin = stream_.get_position(bytes);
    take_bytes(bytes, kHttp2Preface.size());
    return inspector_.inspect_upgrade_request({begin, stream_.get_position(bytes)});
  }
  if (state_.phase == kFrameHeader) parse_frame_header(bytes);
  if (state_.phase == kFramePayload) parse_payload(bytes);
}

void Http2Parser::finish_stream() {
  const Position end = stream_.get_position({});
  while (!stream_.bodies.empty() && !stream_.has_failed()) {
    inspector_.continue_body(stream_.bodies.front().stream_id, make_interrupted_part({end, end}));
  }
}

// RFC 9113 section 4.1.
void Http2Parser::parse_frame_header(std::string_view& bytes) {
  const auto header = stream_.collect_bytes(state_.input, bytes, kFrameHeaderBytes);
  if (!header) return;
  FieldReader reader(*header);
  state_.end_position = stream_.get_position(bytes) + static_cast<Position>(reader.read_number(3));
  state_.frame_type = reader.read_number(1);
  state_.frame_flags = reader.read_number(1);
  state_.number = reader.read_number(4) & 0x7fffffffU;
  state_.padding_size = 0;
  state_.phase = kFramePayload;
}

void Http2Parser::parse_payload(std::string_view& bytes) {
  const Position begin = stream_.get_position(bytes);
  const Range range{begin, std::min(state_.end_position, begin + std::ssize(bytes))};
  if (range.end == state_.end_position) state_.phase = kFrameHeader;
  const std::uint8_t type = state_.frame_type;
  if (type == kHeadersFrame || type == kPushPromiseFrame || type == kContinuationFrame) {
    const std::size_t size = state_.input.size + state_.end_position - begin;
    if (state_.message.size + size > kMaxHttpHeadBytes) return stream_.stop_at_limit();
    const auto payload = stream_.collect_bytes(state_.input, bytes, size);
    if (payload) parse_header_frame(*payload, {range.end - std::ssize(*payload), range.end});
    return;
  }
  const std::string_view payload = take_bytes(bytes, range.get_size());
  if (type == kDataFrame) parse_data(payload, range);
  if (type == kResetFrame) {
    inspector_.continue_body(state_.number, make_interrupted_part(range));
    if (range.end == state_.end_position) inspector_.cancel_peer_stream(state_.number);
  }
}

// RFC 9113 section 6.1.
void Http2Parser::parse_data(std::string_view payload, Range range) {
  if ((state_.frame_flags & kPaddedFlag) != 0 && !payload.empty()) {
    state_.frame_flags ^= kPaddedFlag;
    state_.padding_size = FieldReader(take_bytes(payload, 1)).read_number(1);
    ++range.begin;
  }
  const Position data_size = state_.end_position - state_.padding_size - range.begin;
  inspector_.continue_body(
      state_.number,
      {payload.substr(0, std::max<Position>(data_size, 0)),
       range.end == state_.end_position && (state_.frame_flags & kEndStreamFlag) != 0, range});
}

// RFC 9113 sections 6.2, 6.6 and 6.10.
void Http2Parser::parse_header_frame(std::string_view payload, Range range) {
  if (state_.frame_type != kContinuationFrame) {
    const bool is_promise = state_.frame_type == kPushPromiseFrame;
    state_.message_flags = is_promise ? kIsPromiseFlag : state_.frame_flags & kEndStreamFlag;
    FieldReader reader(payload);
    const std::size_t padding_size = reader.read_number((state_.frame_flags & kPaddedFlag) ? 1 : 0);
    if (is_promise) reader.read_bytes(4);
    if (!is_promise && (state_.frame_flags & kPriorityFlag) != 0) reader.read_bytes(5);
    payload = reader.read_bytes(reader.get_rest().size() - padding_size);
    if (reader.is_truncated()) return stream_.stop_at_malformed_data();
  }
  const std::size_t size = state_.message.size + payload.size();
  if ((state_.frame_flags & kEndHeadersFlag) == 0) {
    stream_.append_log(state_.message, payload);
  } else if (const auto block = stream_.collect_bytes(state_.message, payload, size)) {
    inspect_header_block(*block, range);
  }
}

void Http2Parser::inspect_header_block(std::string_view block, Range range) {
  if (!stream_.charge_steps((std::ssize(block) + std::ssize(stream_.saved_bytes)) /
                            kHpackBytesPerStep)) {
    return;
  }
  if (!decode_header_block(block, stream_.is_to_server(), stream_.saved_bytes, head_)) {
    return stream_.stop_at_malformed_data();
  }
  const std::uint32_t stream_id = state_.number;
  const BodyPart part{.is_last = (state_.message_flags & kEndStreamFlag) != 0,
                      .range = {range.end, range.end}};
  // Trailers have no pseudo-headers (section 8.1). Like a promise, they have only header buffers.
  const bool starts_message =
      state_.message_flags != kIsPromiseFlag && head_[head_.find('\n') + 1] == ':';
  if (starts_message) inspector_.finish_cancelled_streams(stream_id, range.begin);
  if (inspector_.inspect_head(stream_id, head_, range,
                              starts_message ? Progress::kStart : Progress::kHeaders,
                              Progress::kHeaders) == nullptr) {
    return;
  }
  starts_message ? inspector_.start_body(stream_id, part)
                 : inspector_.continue_body(stream_id, part);
}

}  // namespace chainkeeper::ids
