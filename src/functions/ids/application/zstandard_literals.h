// Decodes the Huffman-coded literals of Zstandard blocks (RFC 8878 sections 3.1.1.3.1 and 4).
//
// libzstd has one Huffman decoder for CPUs with BMI2 and one for others. They agree only on valid
// streams, and no parameter selects between them. So the library must not see a damaged stream.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace chainkeeper::ids {

// Serves the compressed blocks of one frame, in order.
class ZstandardLiterals {
 public:
  // Returns a block that libzstd decodes equally on every CPU, or nothing if `block` is malformed.
  // That is `block` itself until the frame has had a damaged stream. Many receivers accept one, so
  // its literals are then stored raw. The result is valid until the next call.
  std::optional<std::string_view> canonicalize_block(std::string_view block);

 private:
  struct HuffmanCode {
    char symbol = 0;
    std::uint8_t bit_count = 0;
  };

  bool read_tree(std::string_view& bytes);
  bool decode_streams(std::string_view bytes, std::size_t stream_count, std::size_t literal_count);

  std::vector<HuffmanCode> codes_;  // By the next max_bit_count_ bits of a stream.
  int max_bit_count_ = 0;
  bool has_damaged_stream_ = false;
  std::string raw_block_;
};

}  // namespace chainkeeper::ids
