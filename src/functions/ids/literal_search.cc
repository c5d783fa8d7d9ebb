#include "literal_search.h"

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

namespace chainkeeper::ids {
namespace {

using ByteVector [[gnu::vector_size(16)]] = char;

// Returns all ones for each of the 16 bytes at `text` that may equal `literal.bytes[index]`.
ByteVector compare_bytes(const char* text, const Literal& literal, std::size_t index) {
  const char case_bit = literal.ignores_case ? 0x20 : 0;
  ByteVector bytes;
  std::memcpy(&bytes, text + index, sizeof(bytes));
  return (bytes | case_bit) == static_cast<char>(literal.bytes[index] | case_bit);
}

}  // namespace

// In text the first byte alone is frequent, so three bytes are tested at 16 offsets at once.
std::size_t find_literal(std::string_view text, const Literal& literal) {
  const std::size_t last = literal.bytes.size() - 1;
  std::size_t offset = 0;
  for (; offset + last + sizeof(ByteVector) <= text.size(); offset += sizeof(ByteVector)) {
    const char* block = text.data() + offset;
    const ByteVector candidates = compare_bytes(block, literal, 0) &
                                  compare_bytes(block, literal, last / 2) &
                                  compare_bytes(block, literal, last);
    const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(candidates);
    if ((halves[0] | halves[1]) == 0) continue;
    for (std::size_t half = 0; half < halves.size(); ++half) {
      for (std::uint64_t mask = halves[half] & 0x0101010101010101U; mask != 0; mask &= mask - 1) {
        const std::size_t start = offset + 8 * half + std::countr_zero(mask) / 8;
        if (starts_with_literal(text.substr(start), literal)) return start;
      }
    }
  }
  for (; offset + last < text.size(); ++offset) {
    if (starts_with_literal(text.substr(offset), literal)) return offset;
  }
  return std::string_view::npos;
}

}  // namespace chainkeeper::ids
