#include "zstandard_decoder.h"

#include <algorithm>
#include <new>

#define ZSTD_STATIC_LINKING_ONLY
#define ZSTD_DISABLE_DEPRECATE_WARNINGS
#include <zstd.h>

#include "chainkeeper/bytes.h"
#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kZstandardBlockHeaderBytes = 3;
constexpr std::size_t kZstandardChecksumBytes = 4;

}  // namespace

ZstandardDecoder::ZstandardDecoder(std::size_t max_decoded_size)
    : context_(ZSTD_createDCtx(), ZSTD_freeDCtx),
      output_(new char[max_decoded_size + ZSTD_BLOCKSIZE_MAX]) {
  if (!context_) throw std::bad_alloc();
}

std::optional<std::string_view> ZstandardDecoder::decode_bytes(std::string_view& input) {
  const std::size_t old_size = output_size_;
  const std::string_view bytes = take_bytes(input, missing_size_);
  missing_size_ -= bytes.size();
  if (field_ == Field::kRawBlock) {
    std::ranges::copy(bytes, &output_[output_size_]);
    append_history(bytes.size());
  } else if (field_ != Field::kIgnoredBytes) {
    field_bytes_ += bytes;
  }
  if (missing_size_ == 0) {
    if (field_ == Field::kIgnoredBytes) {
      expect_field(Field::kFrameHeader, 1);
    } else if (!(field_ == Field::kFrameHeader   ? read_frame_header()
                 : field_ == Field::kBlockHeader ? read_block_header()
                                                 : decode_block())) {
      return std::nullopt;
    }
  }
  return std::string_view(&output_[old_size], output_size_ - old_size);
}

void ZstandardDecoder::expect_field(Field field, std::size_t size) {
  const bool is_absent = field == Field::kIgnoredBytes && size == 0;
  field_ = is_absent ? Field::kFrameHeader : field;
  missing_size_ = is_absent ? 1 : size;
  field_bytes_.clear();
}

bool ZstandardDecoder::read_frame_header() {
  ZSTD_frameHeader header{};
  const std::size_t size = ZSTD_getFrameHeader(&header, field_bytes_.data(), field_bytes_.size());
  if (ZSTD_isError(size) != 0) return false;
  if (size > 0) {
    missing_size_ = size - field_bytes_.size();
  } else if (header.frameType == ZSTD_skippableFrame) {
    expect_field(Field::kIgnoredBytes, header.frameContentSize);
  } else {
    ZSTD_decompressBegin(context_.get());
    literals_ = {};
    has_checksum_ = header.checksumFlag != 0;
    expect_field(Field::kBlockHeader, kZstandardBlockHeaderBytes);
  }
  return true;
}

// Section 3.1.1.2.
bool ZstandardDecoder::read_block_header() {
  field_bytes_ += '\0';
  const auto header = load_unaligned<std::uint32_t>(get_text_bytes(field_bytes_).data());
  const unsigned type = (header >> 1U) & 3U;
  is_last_block_ = (header & 1U) != 0;
  block_size_ = header >> 3U;
  if (type == 3 || block_size_ > ZSTD_BLOCKSIZE_MAX) return false;
  if (type == 1) {
    expect_field(Field::kRunLengthBlock, 1);
  } else if (block_size_ == 0) {
    finish_block();
  } else {
    expect_field(type == 0 ? Field::kRawBlock : Field::kCompressedBlock, block_size_);
  }
  return true;
}

bool ZstandardDecoder::decode_block() {
  if (field_ == Field::kRunLengthBlock) {
    std::fill_n(&output_[output_size_], block_size_, field_bytes_[0]);
    append_history(block_size_);
  } else if (field_ == Field::kCompressedBlock) {
    const std::optional<std::string_view> block = literals_.canonicalize_block(field_bytes_);
    if (!block) return false;
    const std::size_t size = ZSTD_decompressBlock(context_.get(), &output_[output_size_],
                                                  ZSTD_BLOCKSIZE_MAX, block->data(), block->size());
    if (ZSTD_isError(size) != 0) return false;
    output_size_ += size;
  }
  finish_block();
  return true;
}

void ZstandardDecoder::finish_block() {
  if (is_last_block_) {
    expect_field(Field::kIgnoredBytes, has_checksum_ ? kZstandardChecksumBytes : 0);
  } else {
    expect_field(Field::kBlockHeader, kZstandardBlockHeaderBytes);
  }
}

// Lets later blocks refer to the next `size` bytes of the output, which the library has not
// written.
void ZstandardDecoder::append_history(std::size_t size) {
  if (size > 0) ZSTD_insertBlock(context_.get(), &output_[output_size_], size);
  output_size_ += size;
}

}  // namespace chainkeeper::ids
