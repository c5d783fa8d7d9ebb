#include "deflate_decoder.h"

#include <algorithm>
#include <cstring>

#include <zlib.h>

#include "chainkeeper/bytes.h"

namespace chainkeeper::ids {
namespace {

constexpr unsigned kLiteralTableBitCount = 10;
constexpr unsigned kDistanceTableBitCount = 8;
constexpr unsigned kLengthTableBitCount = 7;

constexpr std::size_t kMaxLiteralCodeCount = 286;
constexpr std::size_t kMaxDistanceCodeCount = 30;
constexpr std::size_t kEndOfBlockSymbol = 256;

constexpr std::size_t kInflatedBytesPerCall = 4 << 10;
constexpr std::size_t kMatchCopyBytes = 16;
constexpr std::size_t kMaxMatchBytes = 258;
// No reader is over 57 bits past the input before it tests that, and it loads 8 bytes.
constexpr std::size_t kInputPaddingBytes = 24;

std::uint64_t load_deflate_bits(const std::uint8_t* input, std::size_t bit_offset) {
  return load_unaligned<std::uint64_t>(input + bit_offset / 8) >> (bit_offset % 8);
}

std::uint32_t get_lowest_bits(std::uint64_t bits, unsigned count) {
  return bits & ((1U << count) - 1);
}

// It may overwrite kMatchCopyBytes after the match.
[[gnu::always_inline]] inline void copy_match(char* output, std::size_t distance,
                                              std::size_t byte_count) {
  const char* source = output - distance;
  const char* const end = output + byte_count;
  // Each copy doubles the distance to equal bytes.
  for (; distance < kMatchCopyBytes && output < end; output += distance, distance *= 2) {
    std::memmove(output, source, kMatchCopyBytes);
  }
  for (; output < end; output += kMatchCopyBytes, source += kMatchCopyBytes) {
    std::memcpy(output, source, kMatchCopyBytes);
  }
}

}  // namespace

// RFC 1951 section 3.2.2.
bool DeflateDecoder::HuffmanCode::assign_codes(std::span<const std::uint8_t> lengths,
                                               const Symbol* meanings, unsigned table_bit_count,
                                               bool allows_single_code) {
  std::array<std::uint16_t, kMaxBitCount + 1> counts{};
  for (const std::uint8_t length : lengths) ++counts[length];
  std::uint32_t code = 0;
  for (std::uint32_t length = 1, index = 0; length <= kMaxBitCount; ++length) {
    code = 2 * code + counts[length];
    end_codes_[length] = code;
    end_indexes_[length] = index;
    index += counts[length];
  }
  const std::size_t code_count = lengths.size() - counts[0];
  const bool is_complete = code == 1U << kMaxBitCount;
  if (!is_complete && code_count != 0 && !(allows_single_code && code_count == 1 && counts[1] == 1))
    return false;
  for (std::size_t index = 0; index < lengths.size(); ++index) {
    if (lengths[index] == 0) continue;
    sorted_symbols_[end_indexes_[lengths[index]]++] = {lengths[index], meanings[index].kind,
                                                       meanings[index].value};
  }
  // The table is indexed by reversed codes, so that of one more bit starts as two copies.
  table_[0] = {.bit_count = static_cast<std::uint8_t>(is_complete ? 0 : 1)};
  const Symbol* symbol = sorted_symbols_.data();
  for (unsigned length = 1; length <= table_bit_count; ++length) {
    std::copy_n(table_.begin(), 1U << (length - 1), &table_[1U << (length - 1)]);
    for (code = end_codes_[length] - counts[length]; code < end_codes_[length]; ++code)
      table_[__builtin_bitreverse16(code) >> (16 - length)] = *symbol++;
  }
  return true;
}

template <unsigned kTableBitCount>
[[gnu::always_inline]] inline DeflateDecoder::Symbol DeflateDecoder::HuffmanCode::find_symbol(
    std::uint64_t bits) const {
  static_assert(kTableBitCount <= kMaxTableBitCount);
  const Symbol symbol = table_[get_lowest_bits(bits, kTableBitCount)];
  if (symbol.bit_count != 0) [[likely]]
    return symbol;
  return find_long_symbol(bits, kTableBitCount);
}

// Requires a complete code.
[[gnu::noinline]] DeflateDecoder::Symbol DeflateDecoder::HuffmanCode::find_long_symbol(
    std::uint64_t bits, unsigned table_bit_count) const {
  const unsigned reversed = __builtin_bitreverse16(bits);
  unsigned length = table_bit_count + 1;
  while (reversed >> (16 - length) >= end_codes_[length]) ++length;
  return sorted_symbols_[end_indexes_[length] - end_codes_[length] + (reversed >> (16 - length))];
}

// RFC 1951 section 3.2.5.
bool DeflateDecoder::BlockCodes::assign_codes(std::span<const std::uint8_t> literal_lengths,
                                              std::span<const std::uint8_t> distance_lengths) {
  // Each `group_size` symbols after the first two groups have one more extra bit.
  const auto assign_ranges = [](std::span<Symbol> symbols, unsigned value, int group_size) {
    for (int index = 0; Symbol & symbol : symbols) {
      symbol.kind = std::max(index++ / group_size - 1, 0);
      symbol.value = value;
      value += 1U << symbol.kind;
    }
  };
  static constexpr auto kLiteralMeanings = [=] {
    std::array<Symbol, 288> symbols{};
    for (std::uint16_t byte = 0; byte <= UINT8_MAX; ++byte)
      symbols[byte] = {.kind = Symbol::kLiteral, .value = byte};
    symbols[kEndOfBlockSymbol].kind = Symbol::kEndOfBlock;
    assign_ranges({&symbols[kEndOfBlockSymbol + 1], &symbols[kMaxLiteralCodeCount - 1]}, 3, 4);
    symbols[kMaxLiteralCodeCount - 1] = {.kind = 0, .value = kMaxMatchBytes};
    return symbols;
  }();
  static constexpr auto kDistanceMeanings = [=] {
    std::array<Symbol, 32> symbols{};
    assign_ranges(std::span(symbols).first(kMaxDistanceCodeCount), 1, 2);
    return symbols;
  }();
  return literals.assign_codes(literal_lengths, kLiteralMeanings.data(), kLiteralTableBitCount,
                               /*allows_single_code=*/true) &&
         distances.assign_codes(distance_lengths, kDistanceMeanings.data(), kDistanceTableBitCount,
                                /*allows_single_code=*/true);
}

std::string_view DeflateDecoder::decode_bytes(std::string_view input) {
  if (!input.empty() || input_.empty()) {
    input_.resize(input_size_);
    input_.erase(0, bit_offset_ / 8);
    bit_offset_ %= 8;
    input_size_ = input_.append(input).size();
    input_.append(kInputPaddingBytes, '\0');
  }
  const std::size_t old_size = output_size_;
  output_limit_ = old_size + kInflatedBytesPerCall;
  output_.resize(std::max(output_.size(), output_limit_ + kMaxMatchBytes + kMatchCopyBytes));
  static constexpr std::array kSteps{
      &DeflateDecoder::read_wrapper_header, &DeflateDecoder::read_block_header,
      &DeflateDecoder::copy_stored_bytes, &DeflateDecoder::decode_symbols,
      &DeflateDecoder::read_wrapper_trailer};  // By State.
  while (!is_malformed()) {
    const std::size_t first_bit_offset = bit_offset_;
    const std::optional<State> next_state = (this->*kSteps[static_cast<std::size_t>(state_)])();
    if (!next_state) {
      if (state_ != State::kStoredBytes && state_ != State::kSymbols)
        bit_offset_ = first_bit_offset;
      break;
    }
    state_ = *next_state;
  }
  return std::string_view(output_).substr(old_size, output_size_ - old_size);
}

inline std::uint64_t DeflateDecoder::peek_bits() const {
  return load_deflate_bits(get_text_bytes(input_).data(), bit_offset_);
}

inline std::uint32_t DeflateDecoder::read_bits(unsigned bit_count) {
  const std::uint32_t value = get_lowest_bits(peek_bits(), bit_count);
  bit_offset_ += bit_count;
  return value;
}

std::string_view DeflateDecoder::align_input() {
  bit_offset_ += -bit_offset_ % 8;
  return std::string_view(input_.data(), input_size_).substr(bit_offset_ / 8);
}

DeflateDecoder::State DeflateDecoder::finish_block() const {
  return is_last_block_ ? State::kWrapperTrailer : State::kBlockHeader;
}

// RFC 1950 section 2.2.
std::optional<DeflateDecoder::State> DeflateDecoder::read_wrapper_header() {
  const std::string_view header = align_input();
  stream_offset_ = output_size_;
  if (!has_wrapper_) return State::kBlockHeader;
  if (header.size() < 2) return std::nullopt;
  is_gzip_ = header.starts_with("\x1f\x8b");
  if (is_gzip_) return read_gzip_header(header);
  constexpr unsigned kMaxWindowCode = 7;
  constexpr unsigned kHasDictionary = 0x20;
  const unsigned word = __builtin_bswap16(read_bits(16));
  if (word % 31 != 0 || (word >> 8U & 0xfU) != Z_DEFLATED || word >> 12U > kMaxWindowCode)
    return State::kMalformed;
  if ((word & kHasDictionary) == 0) return State::kBlockHeader;
  return header.size() < 6 ? std::nullopt : std::optional(State::kMalformed);
}

// RFC 1952 section 2.3.
std::optional<DeflateDecoder::State> DeflateDecoder::read_gzip_header(std::string_view header) {
  constexpr unsigned kHasChecksum = 0x02;
  constexpr unsigned kHasExtraField = 0x04;
  constexpr std::array<unsigned, 2> kTextFlags{0x08, 0x10};  // The name and the comment.
  constexpr unsigned kReservedFlags = 0xe0;
  const ByteView bytes = get_text_bytes(header);
  if (bytes.size() < 4) return std::nullopt;
  const unsigned flags = bytes[3];
  if (bytes[2] != Z_DEFLATED || (flags & kReservedFlags) != 0) return State::kMalformed;
  std::size_t size = 10;
  if ((flags & kHasExtraField) != 0) {
    if (bytes.size() < size + 2) return std::nullopt;
    size += 2 + load_unaligned<std::uint16_t>(&bytes[size]);
  }
  for (const unsigned flag : kTextFlags) {
    if ((flags & flag) != 0) size = std::min(header.find('\0', size), header.size()) + 1;
  }
  if (bytes.size() < size + ((flags & kHasChecksum) != 0 ? 2 : 0)) return std::nullopt;
  bit_offset_ += 8 * size;
  const bool is_valid =
      (flags & kHasChecksum) == 0 || read_bits(16) == (crc32_z(0, bytes.data(), size) & 0xffffU);
  return is_valid ? State::kBlockHeader : State::kMalformed;
}

// RFC 1951 sections 3.2.3, 3.2.4 and 3.2.6.
std::optional<DeflateDecoder::State> DeflateDecoder::read_block_header() {
  is_last_block_ = read_bits(1) != 0;
  const std::uint32_t type = read_bits(2);
  if (is_past_input()) return std::nullopt;
  if (type == 2) return read_dynamic_codes();
  if (type == 0) {
    if (align_input().size() < 4) return std::nullopt;
    stored_byte_count_ = read_bits(16);
    return (stored_byte_count_ ^ read_bits(16)) == 0xffff ? State::kStoredBytes : State::kMalformed;
  }
  static const BlockCodes fixed_codes = [] {
    std::array<std::uint8_t, 288 + 32> lengths;
    lengths.fill(8);
    std::fill(&lengths[144], &lengths[256], 9);
    std::fill(&lengths[256], &lengths[280], 7);
    std::fill(&lengths[288], lengths.end(), 5);
    BlockCodes codes{};
    codes.assign_codes(std::span(lengths).first(288), std::span(lengths).subspan(288));
    return codes;
  }();
  codes_ = &fixed_codes;
  return type == 1 ? State::kSymbols : State::kMalformed;
}

// RFC 1951 section 3.2.7.
std::optional<DeflateDecoder::State> DeflateDecoder::read_dynamic_codes() {
  static constexpr std::array<std::uint8_t, 19> kOrder{16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                                       11, 4,  12, 3, 13, 2, 14, 1, 15};
  constexpr std::uint8_t kRepeatBitCount = 2;  // The other runs are of zeros.
  static constexpr auto kMeanings = [] {
    std::array<Symbol, kOrder.size()> symbols{};
    for (std::uint16_t length = 0; length <= HuffmanCode::kMaxBitCount; ++length)
      symbols[length] = {.kind = Symbol::kLiteral, .value = length};
    symbols[16] = {.kind = kRepeatBitCount, .value = 3};
    symbols[17] = {.kind = 3, .value = 3};
    symbols[18] = {.kind = 7, .value = 11};
    return symbols;
  }();
  const std::size_t literal_count = 257 + read_bits(5);
  const std::size_t distance_count = 1 + read_bits(5);
  const std::size_t code_length_count = 4 + read_bits(4);
  if (is_past_input()) return std::nullopt;
  if (literal_count > kMaxLiteralCodeCount || distance_count > kMaxDistanceCodeCount)
    return State::kMalformed;
  std::array<std::uint8_t, kOrder.size()> code_lengths{};
  for (const std::uint8_t symbol : std::span(kOrder).first(code_length_count))
    code_lengths[symbol] = read_bits(3);
  if (is_past_input()) return std::nullopt;
  HuffmanCode& length_code = dynamic_codes_.literals;
  if (!length_code.assign_codes(code_lengths, kMeanings.data(), kLengthTableBitCount,
                                /*allows_single_code=*/false)) {
    return State::kMalformed;
  }
  std::array<std::uint8_t, kMaxLiteralCodeCount + kMaxDistanceCodeCount> storage{};
  const auto lengths = std::span(storage).first(literal_count + distance_count);
  for (std::size_t index = 0; index < lengths.size();) {
    const Symbol symbol = length_code.find_symbol<kLengthTableBitCount>(peek_bits());
    bit_offset_ += symbol.bit_count;
    // An empty code gives zeros, and then fails for the lack of an end of the block.
    const bool is_run = symbol.kind < Symbol::kInvalid;
    const std::size_t count = is_run ? symbol.value + read_bits(symbol.kind) : 1;
    if (is_past_input()) return std::nullopt;
    if (count > lengths.size() - index || (symbol.kind == kRepeatBitCount && index == 0))
      return State::kMalformed;
    if (!is_run) lengths[index] = symbol.value;
    if (symbol.kind == kRepeatBitCount) std::fill_n(&lengths[index], count, lengths[index - 1]);
    index += count;
  }
  codes_ = &dynamic_codes_;
  const bool is_valid =
      lengths[kEndOfBlockSymbol] != 0 &&
      dynamic_codes_.assign_codes(lengths.first(literal_count), lengths.subspan(literal_count));
  return is_valid ? State::kSymbols : State::kMalformed;
}

std::optional<DeflateDecoder::State> DeflateDecoder::copy_stored_bytes() {
  const std::size_t count = align_input().copy(
      &output_[output_size_],
      std::min(stored_byte_count_, output_limit_ - std::min(output_limit_, output_size_)));
  bit_offset_ += 8 * count;
  output_size_ += count;
  stored_byte_count_ -= count;
  return stored_byte_count_ == 0 ? std::optional(finish_block()) : std::nullopt;
}

// A symbol takes at most 48 bits with its distance, so it needs one load.
std::optional<DeflateDecoder::State> DeflateDecoder::decode_symbols() {
  // The stores of bytes could change any member.
  const BlockCodes& codes = *codes_;
  const std::uint8_t* const input = get_text_bytes(input_).data();
  const std::size_t end_bit_offset = 8 * input_size_;
  const char* const stream_start = &output_[stream_offset_];
  const char* const output_end = &output_[output_limit_];
  char* output = &output_[output_size_];
  std::size_t bit_offset = bit_offset_;
  std::optional<State> next_state;
  while (output < output_end) {
    std::uint64_t bits = load_deflate_bits(input, bit_offset);
    const Symbol symbol = codes.literals.find_symbol<kLiteralTableBitCount>(bits);
    std::size_t next_offset = bit_offset + symbol.bit_count;
    if (symbol.kind >= Symbol::kInvalid) {
      if (next_offset > end_bit_offset) break;
      bit_offset = next_offset;
      if (symbol.kind != Symbol::kLiteral) [[unlikely]] {
        next_state = symbol.kind == Symbol::kEndOfBlock ? finish_block() : State::kMalformed;
        break;
      }
      *output++ = static_cast<char>(symbol.value);
      continue;
    }
    bits >>= symbol.bit_count;
    const std::size_t byte_count = symbol.value + get_lowest_bits(bits, symbol.kind);
    bits >>= symbol.kind;
    const Symbol base = codes.distances.find_symbol<kDistanceTableBitCount>(bits);
    const unsigned extra_bit_count = base.kind % Symbol::kInvalid;
    next_offset += symbol.kind + base.bit_count + extra_bit_count;
    if (next_offset > end_bit_offset) break;
    bit_offset = next_offset;
    // That of an invalid symbol is 0.
    const std::size_t distance =
        base.value + get_lowest_bits(bits >> base.bit_count, extra_bit_count);
    if (distance - 1 >= static_cast<std::size_t>(output - stream_start)) [[unlikely]] {
      next_state = State::kMalformed;
      break;
    }
    copy_match(output, distance, byte_count);
    output += byte_count;
  }
  bit_offset_ = bit_offset;
  output_size_ = output - output_.data();
  return next_state;
}

std::optional<DeflateDecoder::State> DeflateDecoder::read_wrapper_trailer() {
  if (!has_wrapper_) return State::kWrapperHeader;
  const ByteView trailer = get_text_bytes(align_input());
  if (trailer.size() < 4) return std::nullopt;
  const ByteView stream = get_text_bytes(output_).first(output_size_).subspan(stream_offset_);
  const bool has_checksum =
      is_gzip_ ? load_unaligned<std::uint32_t>(trailer.data()) ==
                     crc32_z(0, stream.data(), stream.size())
               : load_big_endian32(trailer.data()) == adler32_z(1, stream.data(), stream.size());
  if (!has_checksum) return State::kMalformed;
  bit_offset_ += 32;
  if (!is_gzip_) return State::kWrapperHeader;
  if (trailer.size() < 8) return std::nullopt;
  bit_offset_ += 32;
  return load_unaligned<std::uint32_t>(&trailer[4]) == static_cast<std::uint32_t>(stream.size())
             ? State::kWrapperHeader
             : State::kMalformed;
}

}  // namespace chainkeeper::ids
