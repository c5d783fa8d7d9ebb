// Decodes DEFLATE (RFC 1951), with or without the wrappers of zlib (RFC 1950) and gzip (RFC 1952).
//
// It returns each byte, and each error, with the input byte that decides it, exactly as zlib does.
// The faster libraries do not (journal/ids-inspection-cost.md).
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace chainkeeper::ids {

class DeflateDecoder {
 public:
  // Another stream may follow the end of one (RFC 1952 section 2.2).
  explicit DeflateDecoder(bool has_wrapper) : has_wrapper_(has_wrapper) {}

  // Keeps `input`, and returns the next bytes of the output, which are valid until the next call.
  // They are empty only if the decoder needs more input, or is_malformed().
  std::string_view decode_bytes(std::string_view input);

  bool is_malformed() const { return state_ == State::kMalformed; }

 private:
  enum class State : std::uint8_t {
    kWrapperHeader,
    kBlockHeader,
    kStoredBytes,
    kSymbols,
    kWrapperTrailer,
    kMalformed
  };

  // A code, and the value that its extra bits are added to.
  struct alignas(4) Symbol {
    // In `kind`. Any lower value is the number of extra bits.
    static constexpr std::uint8_t kLiteral = 0x80;
    static constexpr std::uint8_t kEndOfBlock = 0x40;
    static constexpr std::uint8_t kInvalid = 0x20;

    std::uint8_t bit_count = 0;
    std::uint8_t kind = kInvalid;
    std::uint16_t value = 0;
  };

  class HuffmanCode {
   public:
    static constexpr unsigned kMaxBitCount = 15;
    static constexpr unsigned kMaxTableBitCount = 10;

    // Symbol `i` means `meanings[i]`, and has a code of `lengths[i]` bits. Returns false unless the
    // code is complete or empty, or `allows_single_code` and it has one code of one bit.
    bool assign_codes(std::span<const std::uint8_t> lengths, const Symbol* meanings,
                      unsigned table_bit_count, bool allows_single_code);

    // The lowest of `bits` is the next one of the input.
    template <unsigned kTableBitCount>
    Symbol find_symbol(std::uint64_t bits) const;

   private:
    Symbol find_long_symbol(std::uint64_t bits, unsigned table_bit_count) const;

    std::array<Symbol, 1U << kMaxTableBitCount> table_;  // Has no bit_count for a longer code.
    // By length: the code after the last one, and the index after the last one in sorted_symbols_.
    std::array<std::uint16_t, kMaxBitCount + 1> end_codes_;
    std::array<std::uint16_t, kMaxBitCount + 1> end_indexes_;
    std::array<Symbol, 288> sorted_symbols_;
  };

  struct BlockCodes {
    bool assign_codes(std::span<const std::uint8_t> literal_lengths,
                      std::span<const std::uint8_t> distance_lengths);

    HuffmanCode literals;  // And the lengths of matches.
    HuffmanCode distances;
  };

  // The next methods return the next state, or nothing if they need more input or output space. A
  // header or trailer that is cut is read again from its start.
  std::optional<State> read_wrapper_header();
  std::optional<State> read_gzip_header(std::string_view header);
  std::optional<State> read_block_header();
  std::optional<State> read_dynamic_codes();
  std::optional<State> copy_stored_bytes();
  std::optional<State> decode_symbols();
  std::optional<State> read_wrapper_trailer();

  // Returns at least 57 bits. Those after the input are zeros.
  std::uint64_t peek_bits() const;
  std::uint32_t read_bits(unsigned bit_count);
  bool is_past_input() const { return bit_offset_ > 8 * input_size_; }
  // Returns the input from the next whole byte on.
  std::string_view align_input();
  State finish_block() const;

  bool has_wrapper_;
  bool is_gzip_ = false;
  bool is_last_block_ = false;
  State state_ = State::kWrapperHeader;
  std::string input_;  // Zeros follow the first input_size_ bytes.
  std::size_t input_size_ = 0;
  std::size_t bit_offset_ = 0;  // In input_.
  std::string output_;          // The first output_size_ bytes are all that was decoded.
  std::size_t output_size_ = 0;
  std::size_t output_limit_ = 0;   // Of the current call. A match may exceed it.
  std::size_t stream_offset_ = 0;  // In output_.
  std::size_t stored_byte_count_ = 0;
  const BlockCodes* codes_ = nullptr;
  BlockCodes dynamic_codes_;
};

}  // namespace chainkeeper::ids
