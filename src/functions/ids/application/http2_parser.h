// Divides a cleartext HTTP/2 stream into messages (RFC 9113).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "http_inspector.h"

namespace chainkeeper::ids {

// ParserState describes the current frame: `number` is its stream ID and `end_position` its end.
// `message` holds an incomplete header block, and `message_flags` the flags of its first frame.
class Http2Parser : public StreamParser {
 public:
  Http2Parser(ParserStream& stream, HttpInspector& inspector)
      : stream_(stream), state_(stream.state), inspector_(inspector) {}

  void parse_bytes(std::string_view& bytes) override;
  void finish_stream() override;

 private:
  // ParserState::phase.
  enum Phase : std::uint8_t { kPreface, kFrameHeader, kFramePayload };

  void parse_frame_header(std::string_view& bytes);
  void parse_payload(std::string_view& bytes);
  void parse_data(std::string_view payload, Range range);
  void parse_header_frame(std::string_view payload, Range range);
  void inspect_header_block(std::string_view block, Range range);

  ParserStream& stream_;
  ParserState& state_;
  HttpInspector& inspector_;
  std::string head_;
};

}  // namespace chainkeeper::ids
