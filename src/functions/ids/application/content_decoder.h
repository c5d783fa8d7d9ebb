// Decompresses HTTP bodies (RFC 9110 section 8.4.1).
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace chainkeeper::ids {

enum class ContentCoding : std::uint8_t { kIdentity, kGzip, kDeflate, kBrotli, kZstandard };

// `codings` is the value of Content-Encoding or Transfer-Encoding.
ContentCoding parse_content_coding(std::string_view codings);

struct EncodedContent {
  ContentCoding coding = ContentCoding::kGzip;
  std::string_view earlier_bytes;  // These were decoded before, without an error.
  std::string_view new_bytes;
  std::size_t max_decoded_size = 0;
};

struct DecodedContent {
  std::string_view bytes;         // From the start of the body. Valid until the thread's next call.
  std::size_t produced_size = 0;  // Includes what the library decoded beyond max_decoded_size.
  bool is_malformed = false;
};

// The result depends on `content` alone. No library can save its decoder in rows, so each thread
// caches some decoders. One continues only if it has read exactly `earlier_bytes`, and otherwise
// those are decoded again. `cache_hint` should be the same for all calls for one body.
DecodedContent decode_content(const EncodedContent& content, std::uint64_t cache_hint);

}  // namespace chainkeeper::ids
