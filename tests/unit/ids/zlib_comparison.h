// Compares DeflateDecoder with zlib.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>

#include <zlib.h>

#include "functions/ids/application/deflate_decoder.h"

namespace chainkeeper::ids {

struct InflateComparison {
  bool is_equal = true;  // In the output and the error, after each part of the input.
  bool is_malformed = false;
  std::size_t output_size = 0;
};

inline InflateComparison compare_with_zlib(std::span<const std::string> parts, bool has_wrapper) {
  constexpr int kDetectWrapper = 32;
  z_stream stream{};
  inflateInit2(&stream, has_wrapper ? MAX_WBITS + kDetectWrapper : -MAX_WBITS);
  DeflateDecoder decoder(has_wrapper);
  InflateComparison result;
  for (std::string part : parts) {
    std::string expected;
    stream.next_in = reinterpret_cast<Bytef*>(part.data());
    stream.avail_in = part.size();
    for (int status = Z_OK; status != Z_BUF_ERROR && !result.is_malformed;) {
      std::array<char, 4096> block;
      stream.next_out = reinterpret_cast<Bytef*>(block.data());
      stream.avail_out = block.size();
      status = inflate(&stream, Z_SYNC_FLUSH);
      expected.append(block.data(), block.size() - stream.avail_out);
      if (status == Z_STREAM_END) inflateReset(&stream);
      result.is_malformed = status == Z_DATA_ERROR || status == Z_NEED_DICT;
    }
    std::string output;
    for (auto bytes = decoder.decode_bytes(part); !bytes.empty(); bytes = decoder.decode_bytes({}))
      output += bytes;
    result.output_size += output.size();
    result.is_equal = output == expected && decoder.is_malformed() == result.is_malformed;
    if (!result.is_equal || result.is_malformed) break;
  }
  inflateEnd(&stream);
  return result;
}

}  // namespace chainkeeper::ids
