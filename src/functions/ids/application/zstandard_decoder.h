// Decodes Zstandard frames (RFC 8878 section 3.1), with a result that depends only on their bytes.
//
// libzstd's streaming API accepts or rejects a damaged frame depending on how its input was cut. So
// the frames are divided here, and the library decodes whole blocks into one contiguous buffer.
// Windows, content sizes and checksums are not verified: a receiver may use the bytes before it
// notices such an error.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "zstandard_literals.h"

struct ZSTD_DCtx_s;

namespace chainkeeper::ids {

class ZstandardDecoder {
 public:
  // The caller stops once it has received `max_decoded_size` bytes.
  explicit ZstandardDecoder(std::size_t max_decoded_size);

  // Consumes some of `input`. Returns the new output, or nothing if the input is malformed.
  std::optional<std::string_view> decode_bytes(std::string_view& input);

 private:
  enum class Field : std::uint8_t {
    kFrameHeader,
    kBlockHeader,
    kRawBlock,
    kRunLengthBlock,
    kCompressedBlock,
    kIgnoredBytes  // A checksum, or the data of a skippable frame.
  };

  void expect_field(Field field, std::size_t size);
  bool read_frame_header();
  bool read_block_header();
  bool decode_block();
  void finish_block();
  void append_history(std::size_t size);

  std::unique_ptr<ZSTD_DCtx_s, std::size_t (*)(ZSTD_DCtx_s*)> context_;
  std::unique_ptr<char[]> output_;  // NOLINT(*-avoid-c-arrays): it must stay uninitialized.
  std::size_t output_size_ = 0;
  ZstandardLiterals literals_;
  Field field_ = Field::kFrameHeader;
  std::size_t missing_size_ = 1;  // Of the field.
  std::string field_bytes_;
  std::size_t block_size_ = 0;
  bool is_last_block_ = false;
  bool has_checksum_ = false;
};

}  // namespace chainkeeper::ids
