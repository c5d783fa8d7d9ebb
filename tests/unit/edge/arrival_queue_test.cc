#include "edge/arrival_queue.h"

#include <random>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// Packet `tag` arrives at `tag` ms, is filled with its tag, and every tenth has another partition.
TEST(ArrivalQueueTest, KeepsOrderAndBytesAndBoundsTheArrivalTimes) {
  const auto get_time = [](std::uint64_t tag) { return MonotonicTime{tag * 1ms}; };
  const auto build_bytes = [](std::uint64_t tag) {
    return std::vector<std::uint8_t>(20 + tag * 997 % 9000, static_cast<std::uint8_t>(tag));
  };
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  ArrivalQueue queue;
  std::uint64_t first_tag = 0;
  for (std::uint64_t end_tag = 0; end_tag < 2000;) {
    if (first_tag == end_tag || random() % 2 == 0) {
      PacketOrigin origin{get_time(end_tag)};
      if (end_tag % 10 == 0) origin.other_partition = 1;
      queue.push_entry({{RecordKind::kOutboundPacket, build_bytes(end_tag), origin, end_tag}});
      ++end_tag;
    } else {
      ASSERT_TRUE(std::ranges::equal(queue.get_first_entry().packet.bytes, build_bytes(first_tag)));
      ASSERT_EQ(queue.get_first_entry().packet.tag, first_tag++);
      queue.pop_entry();
    }
    MonotonicTime earliest_time = MonotonicTime::max();
    MonotonicTime hairpin_time = MonotonicTime::max();
    queue.visit_origins([&](const PacketOrigin& origin) {
      earliest_time = std::min(earliest_time, origin.arrival_time);
      if (origin.other_partition) hairpin_time = std::min(hairpin_time, origin.arrival_time);
    });
    ASSERT_EQ(queue.get_packet_count(), end_tag - first_tag);
    if (first_tag == end_tag) {
      ASSERT_EQ(earliest_time, MonotonicTime::max());
      ASSERT_EQ(queue.get_byte_count(), 0);
      continue;
    }
    ASSERT_LE(earliest_time, get_time(first_tag));
    ASSERT_GE(earliest_time, get_time(first_tag) - 50ms);
    const std::uint64_t hairpin_tag = (first_tag + 9) / 10 * 10;
    if (hairpin_tag < end_tag) ASSERT_LE(hairpin_time, get_time(hairpin_tag));
  }
}

}  // namespace
}  // namespace chainkeeper
