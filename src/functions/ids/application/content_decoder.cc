#include "content_decoder.h"

#include <algorithm>
#include <array>
#include <memory>
#include <new>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <brotli/decode.h>
#include <zlib.h>

#include "chainkeeper/bytes.h"
#include "protocol_text.h"
#include "zstandard_decoder.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kCachedDecoderCount = 128;
constexpr std::size_t kMaxBrotliWindowBytes = 16 << 20;
constexpr char kGzipFirstByte = 0x1f;

class Decompressor {
 public:
  struct Step {
    std::string_view output;
    bool is_malformed = false;
    std::size_t discarded_size = 0;  // An upper bound of what was decoded before an error.
  };

  Decompressor() = default;
  Decompressor(const Decompressor&) = delete;
  Decompressor& operator=(const Decompressor&) = delete;
  virtual ~Decompressor() = default;

  // Consumes some of `input`. The output is valid until the next call.
  virtual Step decompress_block(std::string_view& input) = 0;
};

// Some senders declare gzip and do not compress.
class CopyingDecompressor : public Decompressor {
  Step decompress_block(std::string_view& input) override {
    return {take_bytes(input, input.size())};
  }
};

// Or that of gzip. Senders confuse the two.
bool has_zlib_header(char first_byte) {
  return first_byte == kGzipFirstByte || (static_cast<unsigned>(first_byte) & 0xfU) == Z_DEFLATED;
}

// Faster libraries do not return each byte with the input that completes it, so a signature could
// pass a `drop` (journal/ids-inspection-cost.md).
class ZlibDecompressor : public Decompressor {
 public:
  explicit ZlibDecompressor(bool has_header) {
    constexpr int kDetectHeader = 32;
    if (inflateInit2(&stream_, has_header ? MAX_WBITS + kDetectHeader : -MAX_WBITS) != Z_OK)
      throw std::bad_alloc();
  }
  ~ZlibDecompressor() override { inflateEnd(&stream_); }

 private:
  Step decompress_block(std::string_view& input) override {
    thread_local std::array<std::uint8_t, 16 << 10> block;
    stream_.next_in = const_cast<Bytef*>(get_text_bytes(input).data());
    stream_.avail_in = input.size();
    stream_.next_out = block.data();
    stream_.avail_out = block.size();
    const int status = inflate(&stream_, Z_SYNC_FLUSH);
    if (status == Z_MEM_ERROR) throw std::bad_alloc();
    input.remove_prefix(input.size() - stream_.avail_in);
    // RFC 1952 section 2.2: another member may follow.
    if (status == Z_STREAM_END) inflateReset(&stream_);
    return {get_text({block.data(), stream_.next_out}),
            status == Z_DATA_ERROR || status == Z_NEED_DICT};
  }

  z_stream stream_{};
};

class BrotliDecompressor : public Decompressor {
 public:
  BrotliDecompressor() {
    if (state_ == nullptr) throw std::bad_alloc();
  }
  ~BrotliDecompressor() override { BrotliDecoderDestroyInstance(state_); }

 private:
  // The library decodes into its window, and all of that work is returned as output.
  Step decompress_block(std::string_view& input) override {
    std::size_t input_size = input.size();
    const std::uint8_t* next_input = get_text_bytes(input).data();
    std::size_t output_size = 0;
    const BrotliDecoderResult result = BrotliDecoderDecompressStream(
        state_, &input_size, &next_input, &output_size, nullptr, nullptr);
    const BrotliDecoderErrorCode error = BrotliDecoderGetErrorCode(state_);
    if (error <= BROTLI_DECODER_ERROR_ALLOC_CONTEXT_MODES &&
        error >= BROTLI_DECODER_ERROR_ALLOC_BLOCK_TYPE_TREES) {
      throw std::bad_alloc();
    }
    if (result == BROTLI_DECODER_RESULT_ERROR) {
      return {.is_malformed = true, .discarded_size = kMaxBrotliWindowBytes};
    }
    input.remove_prefix(input.size() - input_size);
    const std::uint8_t* output = BrotliDecoderTakeOutput(state_, &output_size);
    return {get_text({output, output_size})};
  }

  BrotliDecoderState* state_ = BrotliDecoderCreateInstance(nullptr, nullptr, nullptr);
};

class ZstandardDecompressor : public Decompressor {
 public:
  explicit ZstandardDecompressor(std::size_t max_size) : decoder_(max_size) {}

 private:
  Step decompress_block(std::string_view& input) override {
    const std::optional<std::string_view> output = decoder_.decode_bytes(input);
    return {output.value_or(""), !output};
  }

  ZstandardDecoder decoder_;
};

std::unique_ptr<Decompressor> make_decompressor(ContentCoding coding, char first_byte,
                                                std::size_t max_size) {
  if (coding == ContentCoding::kBrotli) return std::make_unique<BrotliDecompressor>();
  if (coding == ContentCoding::kZstandard) return std::make_unique<ZstandardDecompressor>(max_size);
  // Senders use the name "deflate" both with and without the zlib header.
  if (coding == ContentCoding::kDeflate || has_zlib_header(first_byte))
    return std::make_unique<ZlibDecompressor>(has_zlib_header(first_byte));
  return std::make_unique<CopyingDecompressor>();
}

class CachedDecoder {
 public:
  DecodedContent decode_content(const EncodedContent& content) {
    if (!decompressor_ || coding_ != content.coding || max_size_ != content.max_decoded_size ||
        input_ != content.earlier_bytes) {
      restart_decoding(content);
      add_input(content.earlier_bytes);
    }
    add_input(content.new_bytes);
    if (has_ended()) decompressor_.reset();
    return {output_, produced_size_, is_malformed_};
  }

 private:
  bool has_ended() const { return is_malformed_ || output_.size() >= max_size_; }

  void restart_decoding(const EncodedContent& content) {
    decompressor_.reset();
    coding_ = content.coding;
    max_size_ = content.max_decoded_size;
    input_.clear();
    output_.clear();
    produced_size_ = 0;
    is_malformed_ = false;
  }

  void add_input(std::string_view bytes) {
    if (bytes.empty()) return;
    if (!decompressor_) {
      decompressor_ = make_decompressor(coding_, bytes.front(), max_size_);
      may_lack_header_ = (coding_ == ContentCoding::kGzip || coding_ == ContentCoding::kDeflate) &&
                         has_zlib_header(bytes.front());
    }
    input_ += bytes;
    decompress_bytes(bytes);
    // The padding of a stored block can look like a header, so receivers then try without one.
    if (is_malformed_ && output_.empty() && std::exchange(may_lack_header_, false)) {
      decompressor_ = std::make_unique<ZlibDecompressor>(/*has_header=*/false);
      is_malformed_ = false;
      decompress_bytes(input_);
    }
    if (is_malformed_ && coding_ == ContentCoding::kBrotli) recover_brotli_output(bytes);
  }

  // The library returns no output from a call that fails, but a receiver with other cuts has it.
  void recover_brotli_output(std::string_view new_bytes) {
    const std::size_t produced_size = produced_size_;
    decompressor_ = std::make_unique<BrotliDecompressor>();
    output_.clear();
    is_malformed_ = false;
    decompress_bytes(std::string_view(input_).substr(0, input_.size() - new_bytes.size()));
    while (!new_bytes.empty() && !has_ended()) decompress_bytes(take_bytes(new_bytes, 1));
    is_malformed_ = true;
    produced_size_ = produced_size;  // It has the bound of the discarded bytes.
  }

  void decompress_bytes(std::string_view bytes) {
    while (!has_ended()) {
      const std::size_t input_size = bytes.size();
      const Decompressor::Step step = decompressor_->decompress_block(bytes);
      output_ += step.output.substr(0, max_size_ - output_.size());
      produced_size_ += step.output.size() + step.discarded_size;
      is_malformed_ = step.is_malformed;
      if (step.output.empty() && bytes.size() == input_size) return;
    }
  }

  std::unique_ptr<Decompressor> decompressor_;
  ContentCoding coding_ = ContentCoding::kIdentity;
  std::size_t max_size_ = 0;
  std::string input_;
  std::string output_;
  std::size_t produced_size_ = 0;
  bool is_malformed_ = false;
  bool may_lack_header_ = false;
};

// Replaces the least recently used decoder. If two bodies shared one by their hashes, each of their
// segments would be decoded from the start.
class DecoderCache {
 public:
  CachedDecoder& find_decoder(std::uint64_t hint) {
    std::size_t index = std::ranges::find(hints_, hint) - hints_.begin();
    if (index == hints_.size()) index = std::ranges::min_element(last_uses_) - last_uses_.begin();
    hints_[index] = hint;
    last_uses_[index] = ++use_count_;
    return decoders_[index];
  }

 private:
  std::vector<std::uint64_t> hints_ = std::vector<std::uint64_t>(kCachedDecoderCount);
  std::vector<std::uint64_t> last_uses_ = hints_;  // Values of use_count_.
  std::vector<CachedDecoder> decoders_{kCachedDecoderCount};
  std::uint64_t use_count_ = 0;
};

}  // namespace

ContentCoding parse_content_coding(std::string_view codings) {
  // The last coding is the outermost one.
  ContentCoding coding = ContentCoding::kIdentity;
  while (!codings.empty()) {
    std::string_view name = trim_whitespace(take_until(codings, ','));
    if (starts_ignoring_case(name, "x-")) name.remove_prefix(2);
    if (equals_ignoring_case(name, "gzip")) coding = ContentCoding::kGzip;
    if (equals_ignoring_case(name, "deflate")) coding = ContentCoding::kDeflate;
    if (equals_ignoring_case(name, "br")) coding = ContentCoding::kBrotli;
    if (equals_ignoring_case(name, "zstd")) coding = ContentCoding::kZstandard;
  }
  return coding;
}

DecodedContent decode_content(const EncodedContent& content, std::uint64_t cache_hint) {
  thread_local DecoderCache cache;
  return cache.find_decoder(cache_hint).decode_content(content);
}

}  // namespace chainkeeper::ids
