#include "gateway/arrival_merger.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <random>

#include <gtest/gtest.h>

#include "gateway/input_watermarks.h"
#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

using TimedPacket = std::pair<Duration, int>;  // The arrival time, and a number as the body.

void write_timed_packet(ByteWriter& records, const TimedPacket& packet,
                        RecordKind kind = RecordKind::kOutboundPacket) {
  write_record(records, {kind, Time{packet.first}, get_bytes(packet.second)});
}

void release_timed_packets(ArrivalMerger& merger, Duration watermark,
                           std::vector<TimedPacket>& packets) {
  merger.release_records(MonotonicTime{watermark}, [&](const Record& record) {
    packets.emplace_back(record.time.time_since_epoch(), load_unaligned<int>(record.body.data()));
  });
}

TEST(ArrivalMergerTest, ReleasesThePacketsOfAllQueuesInTheirOrderOfArrival) {
  std::mt19937 random(1);
  std::array<std::deque<TimedPacket>, 4> queues;
  std::vector<TimedPacket> expected_packets;
  for (Duration time = 1us; expected_packets.size() < 20'000; time += 1us) {
    // The segments of a joined datagram have one time.
    auto& queue = queues[random() % queues.size()];
    for (unsigned count = 1 + random() % 3; count > 0; --count)
      queue.push_back(expected_packets.emplace_back(time, expected_packets.size()));
  }
  ArrivalMerger merger;
  ByteWriter records;
  std::vector<TimedPacket> packets;
  while (packets.size() < expected_packets.size()) {
    auto& queue = queues[random() % queues.size()];
    for (unsigned count = random() % 40; count > 0 && !queue.empty(); --count, queue.pop_front())
      write_timed_packet(records, queue.front());
    merger.add_records(records, MonotonicTime::max());
    Duration watermark = 1s;
    for (const auto& unread : queues)
      watermark = std::min(watermark, unread.empty() ? watermark : unread.front().first - 1us);
    release_timed_packets(merger, watermark, packets);
    ASSERT_GT(merger.get_first_time(), MonotonicTime{watermark});
  }
  EXPECT_EQ(packets, expected_packets);
  EXPECT_FALSE(merger.has_records());
}

TEST(ArrivalMergerTest, SecondPassWaitsForNoWatermark) {
  ArrivalMerger merger;
  ByteWriter records;
  write_timed_packet(records, {5us, 0});
  write_timed_packet(records, {7us, 1}, RecordKind::kHairpinPacket);
  merger.add_records(records, MonotonicTime{3us});
  std::vector<TimedPacket> packets;
  release_timed_packets(merger, 0us, packets);
  EXPECT_EQ(packets, (std::vector<TimedPacket>{{7us, 1}}));
  EXPECT_EQ(merger.get_first_time(), MonotonicTime{3us});
}

TEST(ArrivalMergerTest, FullMergerReleasesItsEarliestPackets) {
  ArrivalMerger merger(/*max_byte_count=*/4000);
  std::vector<TimedPacket> packets;
  for (int index = 0; index < 1000; ++index) {
    ByteWriter records(/*capacity=*/1000);
    write_timed_packet(records, {(index + 1) * 1us, index});
    merger.add_records(records, MonotonicTime::max());
    release_timed_packets(merger, 0us, packets);
    EXPECT_TRUE(index > 20 || packets.empty());
  }
  EXPECT_GT(packets.size(), 500);
  release_timed_packets(merger, 1s, packets);
  EXPECT_EQ(packets.size(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(packets));
}

TEST(InputWatermarksTest, FollowsTheClockOnlyWhileAThreadWaitsWithoutInput) {
  const FileDescriptor input(eventfd(0, EFD_CLOEXEC));
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  InputWatermarks watermarks(2);
  watermarks.set_watermark(0, MonotonicTime::max());
  watermarks.set_descriptors(1, {input.get()});
  watermarks.set_watermark(1, start_time - 1s);
  EXPECT_EQ(watermarks.find_watermark(), start_time - 1s);
  watermarks.set_waiting(1, true);
  EXPECT_GE(watermarks.find_watermark(), start_time);
  eventfd_write(input.get(), 1);
  EXPECT_EQ(watermarks.find_watermark(), start_time - 1s);
}

}  // namespace
}  // namespace chainkeeper
