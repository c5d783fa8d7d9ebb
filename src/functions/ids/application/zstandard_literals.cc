#include "zstandard_literals.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <cstring>

#include "chainkeeper/bytes.h"
#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr int kMaxHuffmanBitCount = 12;  // RFC 8878 allows 11, and libzstd one more.
constexpr std::size_t kMaxWeightCount = 255;
constexpr std::size_t kMaxLiteralCount = 128 << 10;

int count_value_bits(unsigned value) { return static_cast<int>(std::bit_width(value)); }

// Returns at most 32 bits of the little-endian number `bytes`. Bits outside of it are zero.
unsigned peek_bits(std::string_view bytes, std::int64_t bit_offset, int bit_count) {
  if (bit_offset <= -bit_count || bit_offset >= 8 * std::ssize(bytes)) return 0;
  const std::int64_t begin = std::max<std::int64_t>(bit_offset, 0);
  const std::string_view rest = bytes.substr(begin / 8);
  std::uint64_t word = 0;
  rest.size() >= sizeof(word) ? std::memcpy(&word, rest.data(), sizeof(word))
                              : std::memcpy(&word, rest.data(), rest.size());
  return ((word >> (begin % 8)) << (begin - bit_offset)) & ((std::uint64_t{1} << bit_count) - 1);
}

// Section 4.1: a stream is read backwards, from below the highest set bit of its last byte.
std::int64_t find_stream_start(std::string_view bytes) {
  return 8 * (std::ssize(bytes) - 1) + count_value_bits(static_cast<std::uint8_t>(bytes.back())) -
         1;
}

struct FseState {
  std::uint8_t symbol = 0;
  int bit_count = 0;
  unsigned baseline = 0;
};

// Section 4.1.1. Returns an empty list on an error. A probability of -1 means "less than 1".
std::vector<int> read_fse_probabilities(std::string_view& bytes, int accuracy_log) {
  std::vector<int> probabilities;
  std::int64_t offset = 4;
  for (unsigned remaining = 1U << accuracy_log; remaining > 0;) {
    const int bit_count = count_value_bits(remaining + 1);
    const unsigned short_value_count = (1U << bit_count) - remaining - 2;
    unsigned value = peek_bits(bytes, offset, bit_count - 1);
    if (value >= short_value_count) {
      value = peek_bits(bytes, offset++, bit_count);
      if (value >= 1U << (bit_count - 1)) value -= short_value_count;
    }
    offset += bit_count - 1;
    probabilities.push_back(static_cast<int>(value) - 1);
    remaining -= std::abs(probabilities.back());
    for (unsigned repeat_count = value == 1 ? 3 : 0; repeat_count == 3; offset += 2) {
      repeat_count = peek_bits(bytes, offset, 2);
      probabilities.resize(probabilities.size() + repeat_count);
    }
    if (probabilities.size() > kMaxWeightCount || offset > 8 * std::ssize(bytes)) return {};
  }
  bytes.remove_prefix((offset + 7) / 8);
  return probabilities;
}

std::vector<FseState> build_fse_table(const std::vector<int>& probabilities, int accuracy_log) {
  std::vector<FseState> states(std::size_t{1} << accuracy_log);
  std::size_t spread_count = states.size();
  std::vector<unsigned> next_numbers;
  for (std::size_t symbol = 0; symbol < probabilities.size(); ++symbol) {
    if (probabilities[symbol] < 0) states[--spread_count].symbol = symbol;
    next_numbers.push_back(std::abs(probabilities[symbol]));
  }
  for (std::size_t symbol = 0, index = 0; symbol < probabilities.size(); ++symbol) {
    for (int count = 0; count < probabilities[symbol]; ++count) {
      states[index].symbol = symbol;
      do {
        index = (index + states.size() / 2 + states.size() / 8 + 3) % states.size();
      } while (index >= spread_count);
    }
  }
  for (FseState& state : states) {
    const unsigned number = next_numbers[state.symbol]++;
    state.bit_count = accuracy_log + 1 - count_value_bits(number);
    state.baseline = (number << state.bit_count) - states.size();
  }
  return states;
}

// Section 4.2.1.2. Returns an empty list on an error.
std::vector<std::uint8_t> decode_fse_weights(std::string_view bytes) {
  constexpr int kMaxAccuracyLog = 6;
  const int accuracy_log = static_cast<int>(peek_bits(bytes, 0, 4)) + 5;
  if (accuracy_log > kMaxAccuracyLog) return {};
  const std::vector<int> probabilities = read_fse_probabilities(bytes, accuracy_log);
  if (probabilities.empty() || bytes.empty() || bytes.back() == 0) return {};
  const std::vector<FseState> states = build_fse_table(probabilities, accuracy_log);
  std::int64_t offset = find_stream_start(bytes);
  const auto read_bits = [&](int count) { return peek_bits(bytes, offset -= count, count); };
  std::array<unsigned, 2> indexes{read_bits(accuracy_log), read_bits(accuracy_log)};
  if (offset < 0) return {};
  std::vector<std::uint8_t> weights;
  for (; offset >= 0 && weights.size() < kMaxWeightCount; std::swap(indexes[0], indexes[1])) {
    const FseState& state = states[indexes[0]];
    weights.push_back(state.symbol);
    indexes[0] = state.baseline + read_bits(state.bit_count);
  }
  weights.push_back(states[indexes[0]].symbol);
  if (weights.size() > kMaxWeightCount) return {};
  return weights;
}

// Section 4.2.1.1. Returns an empty list on an error.
std::vector<std::uint8_t> read_huffman_weights(std::string_view& bytes) {
  const unsigned header = peek_bits(take_bytes(bytes, 1), 0, 8);
  if (header < 128) return decode_fse_weights(take_bytes(bytes, header));
  std::vector<std::uint8_t> weights(header - 127);
  const std::string_view nibbles = take_bytes(bytes, (weights.size() + 1) / 2);
  for (std::size_t index = 0; index < weights.size(); ++index) {
    weights[index] = peek_bits(nibbles, static_cast<std::int64_t>(4 * (index ^ 1U)), 4);
  }
  return weights;
}

}  // namespace

std::optional<std::string_view> ZstandardLiterals::canonicalize_block(std::string_view block) {
  constexpr unsigned kCompressedType = 2;  // A greater one repeats the previous tree.
  const unsigned type = peek_bits(block, 0, 2);
  if (type < kCompressedType) return block;
  const unsigned format = peek_bits(block, 2, 2);
  const int size_bit_count = format < 2 ? 10 : 2 + 4 * static_cast<int>(format + 1);
  const std::size_t header_size = (4 + 2 * size_bit_count) / 8;
  const std::size_t literal_count = peek_bits(block, 4, size_bit_count);
  const std::size_t coded_size = peek_bits(block, 4 + size_bit_count, size_bit_count);
  if (header_size + coded_size > block.size() || literal_count > kMaxLiteralCount) {
    return std::nullopt;
  }
  const std::size_t raw_header = literal_count << 4U | 0xcU;
  raw_block_ = get_text(get_bytes(raw_header)).substr(0, 3);
  std::string_view coded = block.substr(header_size, coded_size);
  if ((type == kCompressedType && !read_tree(coded)) || codes_.empty() ||
      !decode_streams(coded, format == 0 ? 1 : 4, literal_count)) {
    return std::nullopt;
  }
  if (!has_damaged_stream_) return block;
  return raw_block_.append(block.substr(header_size + coded_size));
}

// Section 4.2.1: the last weight completes the sum to a power of two.
bool ZstandardLiterals::read_tree(std::string_view& bytes) {
  std::vector<std::uint8_t> weights = read_huffman_weights(bytes);
  unsigned sum = 0;
  for (const std::uint8_t weight : weights) {
    if (weight > kMaxHuffmanBitCount) return false;
    sum += (1U << weight) / 2;
  }
  max_bit_count_ = count_value_bits(sum);
  const unsigned rest = (1U << max_bit_count_) - sum;
  if (sum == 0 || max_bit_count_ > kMaxHuffmanBitCount || !std::has_single_bit(rest)) return false;
  weights.push_back(count_value_bits(rest));
  codes_.clear();
  for (int weight = 1; weight <= max_bit_count_; ++weight) {
    for (std::size_t symbol = 0; symbol < weights.size(); ++symbol) {
      if (weights[symbol] != weight) continue;
      codes_.insert(
          codes_.end(), (1U << weight) / 2,
          {static_cast<char>(symbol), static_cast<std::uint8_t>(max_bit_count_ + 1 - weight)});
    }
  }
  return true;
}

// Section 4.2.2. As in libzstd's lenient decoder, a stream that is too short continues in the bytes
// before it.
bool ZstandardLiterals::decode_streams(std::string_view bytes, std::size_t stream_count,
                                       std::size_t literal_count) {
  const std::size_t max_stream_literal_count = (literal_count + stream_count - 1) / stream_count;
  std::size_t begin = 2 * (stream_count - 1);  // After the jump table.
  for (std::size_t index = 0; index < stream_count; ++index) {
    const std::size_t end =
        index + 1 == stream_count
            ? bytes.size()
            : begin + peek_bits(bytes, static_cast<std::int64_t>(16 * index), 16);
    if (end <= begin || end > bytes.size()) return false;
    const bool has_start_bit = bytes[end - 1] != 0;
    std::int64_t offset = has_start_bit ? find_stream_start(bytes.substr(0, end))
                                        : static_cast<std::int64_t>(8 * end);
    const std::size_t count = std::min(max_stream_literal_count, literal_count);
    for (std::size_t decoded_count = 0; decoded_count < count; ++decoded_count) {
      const HuffmanCode code = codes_[peek_bits(bytes, offset - max_bit_count_, max_bit_count_)];
      raw_block_ += code.symbol;
      offset -= code.bit_count;
    }
    has_damaged_stream_ |=
        !has_start_bit || count == 0 || offset != static_cast<std::int64_t>(8 * begin);
    literal_count -= count;
    begin = end;
  }
  return true;
}

}  // namespace chainkeeper::ids
