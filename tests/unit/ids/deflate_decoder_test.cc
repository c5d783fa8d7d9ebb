#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>
#include <vector>

#include "zlib_comparison.h"

namespace chainkeeper::ids {
namespace {

// Has rare bytes, whose codes are long, and repeats at all distances.
std::string draw_compressible_text(std::mt19937& random) {
  const std::size_t size = random() % (random() % 16 == 0 ? 80'000 : 900);
  const unsigned repeat_percent = random() % 40;
  std::string text;
  while (text.size() < size) {
    if (text.empty() || random() % 100 >= repeat_percent) {
      text += static_cast<char>(std::countr_zero(random()) * 8 + random() % 8);
      continue;
    }
    const std::size_t distance = 1 + (random() % text.size() >> random() % 12);
    for (std::size_t count = random() % 300 >> random() % 7; count > 0; --count)
      text += text[text.size() - distance];
  }
  return text;
}

std::string compress_randomly(std::mt19937& random, std::string text, bool has_wrapper) {
  constexpr int kGzip = 16;
  const int window_bits = !has_wrapper ? -MAX_WBITS : MAX_WBITS + (random() % 3 != 0 ? kGzip : 0);
  z_stream stream{};
  deflateInit2(&stream, random() % 10, Z_DEFLATED, window_bits, 1 + random() % 9,
               random() % (Z_FIXED + 1));
  std::array<Bytef, 6> field{"field"};
  const auto draw_field = [&] { return random() % 2 == 0 ? field.data() : nullptr; };
  gz_header header{.extra = draw_field(),
                   .extra_len = field.size(),
                   .name = draw_field(),
                   .comment = draw_field(),
                   .hcrc = static_cast<int>(random() % 2)};
  deflateSetHeader(&stream, &header);
  std::string output(2 * text.size() + 100, '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = output.size();
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

std::vector<std::string> cut_into_parts(std::mt19937& random, std::string_view bytes) {
  const std::size_t max_size = bytes.size() < 2000 && random() % 2 == 0 ? 1 : 1 + random() % 3000;
  std::vector<std::string> parts;
  for (; !bytes.empty(); bytes.remove_prefix(parts.back().size()))
    parts.emplace_back(bytes.substr(0, 1 + random() % max_size));
  return parts;
}

TEST(DeflateDecoderTest, ReturnsEachByteAndErrorWhenZlibDoes) {
  constexpr unsigned kSeedCount = 400;
  constexpr unsigned kCorruptionCount = 12;
  unsigned malformed_count = 0;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const bool has_wrapper = seed % 3 != 0;
    std::string bytes;
    std::size_t text_size = 0;
    do {
      const std::string text = draw_compressible_text(random);
      text_size += text.size();
      bytes += compress_randomly(random, text, has_wrapper);
    } while (random() % 4 == 0);
    const InflateComparison intact = compare_with_zlib(cut_into_parts(random, bytes), has_wrapper);
    ASSERT_TRUE(intact.is_equal);
    ASSERT_FALSE(intact.is_malformed);
    ASSERT_EQ(intact.output_size, text_size);
    for (unsigned index = 0; index < kCorruptionCount; ++index) {
      // The headers have most kinds of errors.
      std::string corrupt = bytes;
      corrupt[random() % bytes.size() >> random() % 6] ^= static_cast<char>(1U << random() % 8);
      const auto result = compare_with_zlib(cut_into_parts(random, corrupt), has_wrapper);
      ASSERT_TRUE(result.is_equal) << "corruption " << index;
      malformed_count += result.is_malformed ? 1 : 0;
    }
  }
  EXPECT_GT(malformed_count, kSeedCount * kCorruptionCount / 2);
}

}  // namespace
}  // namespace chainkeeper::ids
