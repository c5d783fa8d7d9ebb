#include "verify/order_stream.h"

#include <gtest/gtest.h>

#include <random>

namespace chainkeeper {
namespace {

TEST(OrderStreamTest, ReadsAnyEntriesBack) {
  std::mt19937_64 random(1);
  const auto draw_value = [&] { return random() >> random() % 64; };
  const auto draw_time = [&] { return Time(Duration(static_cast<std::int64_t>(draw_value()))); };
  std::vector<SharedOrder> entries(10'000);
  for (SharedOrder& entry : entries) {
    entry = {3,
             Phase::kComplete,
             700,
             static_cast<std::uint32_t>(draw_value()),
             draw_value(),
             random() % 3 == 0 ? std::nullopt : std::optional(draw_time()),
             draw_value(),
             draw_time()};
  }
  OrderStream stream = make_order_stream(entries.front());
  for (const SharedOrder& entry : entries) stream.append_entry(entry);
  EXPECT_GT(stream.chunks.size(), 1);

  OrderReader reader(stream);
  for (const SharedOrder& entry : entries) {
    ASSERT_TRUE(reader.read_next());
    ASSERT_EQ(get_text(encode_to_bytes(reader.get_entry()).get_view()),
              get_text(encode_to_bytes(entry).get_view()));
  }
  EXPECT_FALSE(reader.read_next());
}

TEST(OrderStreamTest, StoresAnEntryOfABenchmarkInFourBytes) {
  OrderStream stream;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    stream.append_entry({.operation_count = 10,
                         .first_position = 240 * index,
                         .batch_next_sequence = 100 * index,
                         .batch_end_time = Time(std::chrono::milliseconds(index))});
  }
  EXPECT_LE(stream.chunks.at(0).size(), 4000);
}

TEST(OrderStreamTest, RejectsANumberThatDoesNotEnd) {
  for (const std::size_t byte_count : {2, 20}) {
    const OrderStream stream{.chunks = {std::string(byte_count, '\xff')}};
    EXPECT_THROW(OrderReader(stream).read_next(), DecodeError);
  }
}

}  // namespace
}  // namespace chainkeeper
