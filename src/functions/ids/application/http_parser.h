// Divides an HTTP/1 stream into messages (RFC 9112).
#pragma once

#include <string>
#include <string_view>

#include "http_inspector.h"

namespace chainkeeper::ids {

class HttpParser : public StreamParser {
 public:
  HttpParser(ParserStream& stream, HttpInspector& inspector)
      : stream_(stream), state_(stream.state), inspector_(inspector) {}

  void parse_bytes(std::string_view& bytes) override;
  void finish_stream() override;

 private:
  // ParserState::phase. In the phases that read lines, `number` is 1 once the line is not empty.
  // Before a response, `padding_size` counts the skipped bytes.
  enum Phase : std::uint8_t {
    kStartLine,
    kHeaderLines,
    kContent,    // Up to `end_position`.
    kChunkSize,  // `end_position` is the value of the digits so far.
    kChunkExtension,
    kChunkData,  // Up to `end_position`.
    kTrailerLines,
  };

  std::size_t find_empty_line(std::string_view bytes);
  bool skip_to_status_line(std::string_view& bytes);
  void decide_omitted_body(std::string_view bytes);
  void parse_head(std::string_view& bytes);
  void parse_partial_head(std::string_view& bytes);
  void start_message(std::string_view head, std::string_view& bytes, bool is_closed);
  void choose_framing(const HttpMessage& message, Position position);
  BodyPart read_body(std::string_view& bytes);
  bool read_chunk_size(std::string_view& bytes);

  ParserStream& stream_;
  ParserState& state_;
  HttpInspector& inspector_;
  std::string chunk_bytes_;
  bool is_chunk_malformed_ = false;  // In the latest read_body.
};

}  // namespace chainkeeper::ids
