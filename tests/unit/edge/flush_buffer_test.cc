#include "edge/flush_buffer.h"

#include <map>
#include <random>

#include <gmock/gmock.h>

namespace chainkeeper {
namespace {

IpAddress make_host(std::uint32_t index) { return IpAddress::from_ipv4(0x6440'0000 + index); }

TEST(FlushBufferTest, RangeCoversAllNetworksOfASubscriber) {
  FlushBuffer buffer;
  buffer.apply_notice({0, {{7, get_host_range(*parse_prefix("2001:db8:0:100::/56"))}}},
                      [](const FlushBuffer::Source&, const Outcome&) {});
  EXPECT_EQ(buffer.find_awaited_batch(*parse_address("2001:db8:0:1ff::9")), 7);
  EXPECT_EQ(buffer.find_awaited_batch(*parse_address("2001:db8:0:200::9")), 0);
  EXPECT_EQ(buffer.find_awaited_batch(make_host(1)), 0);
}

// The model is a list of all changes and packets.
TEST(FlushBufferTest, RandomHistoriesKeepTheInvariants) {
  struct SentPacket {
    std::uint32_t host = 0;
    BatchIndex needed_batch = 0;
    bool is_resumed = false;
    std::vector<std::uint8_t> bytes;
  };
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    FlushBuffer buffer;
    std::map<std::uint32_t, BatchIndex> last_changes;
    std::map<EdgeSequence, SentPacket> pending;
    BatchIndex flushed_batch = 0;
    const auto check_departure = [&](const FlushBuffer::Source& source, const Outcome& outcome) {
      const auto found = pending.find(source.sequence);
      ASSERT_NE(found, pending.end());
      const SentPacket& packet = found->second;
      EXPECT_LE(packet.needed_batch, flushed_batch);
      EXPECT_THAT(outcome.packet, testing::ElementsAreArray(packet.bytes));
      for (auto earlier = pending.begin(); earlier != found; ++earlier) {
        EXPECT_NE(earlier->second.host, packet.host);
        EXPECT_FALSE(earlier->second.is_resumed || packet.is_resumed);
      }
      pending.erase(found);
    };
    EdgeSequence sequence = 0;
    const bool has_resumed_packets = seed % 2 == 0;
    for (BatchIndex batch = 1; batch <= 100; ++batch) {
      flushed_batch =
          std::min<BatchIndex>(flushed_batch + random() % 2 * (random() % 4), batch - 1);
      FlushNotice notice{flushed_batch};
      for (std::uint32_t count = random() % 3; count > 0; --count) {
        const std::uint32_t host = random() % 20;
        last_changes[host] = batch;
        notice.changes.push_back(
            {batch, {get_host_id(make_host(host)), get_host_id(make_host(host))}});
      }
      buffer.apply_notice(notice, check_departure);
      for (int count = 0; count < 8; ++count, ++sequence) {
        const std::uint32_t host = random() % 20;
        const SentPacket packet{host, last_changes[host], has_resumed_packets && random() % 50 == 0,
                                std::vector<std::uint8_t>(random() % 9, sequence)};
        pending[sequence] = packet;
        const Outcome outcome{.packet = packet.bytes, .is_resumed = packet.is_resumed};
        if (buffer.is_idle() ||
            !buffer.try_hold({sequence}, outcome, buffer.find_awaited_batch(make_host(host)))) {
          check_departure({sequence}, outcome);
        }
      }
      for (const auto& [index, packet] : pending)
        EXPECT_TRUE(has_resumed_packets || packet.needed_batch > flushed_batch);
      EXPECT_EQ(buffer.get_first_sequence(sequence),
                pending.empty() ? sequence : pending.begin()->first);
    }
    buffer.apply_notice({flushed_batch = 100}, check_departure);
    EXPECT_TRUE(pending.empty() && buffer.is_idle() && buffer.get_byte_count() == 0);
  }
}

TEST(FlushBufferTest, DiscardedRefusalStillReachesAFlowOrderBuffer) {
  FlushBuffer buffer;
  const PayloadWaiver waiver{.translated_remote_address = make_host(9)};
  const RefusedPacket refused;
  const std::array<std::uint8_t, 4> generated{1, 0, 0, 0};
  ASSERT_TRUE(buffer.try_hold(
      {},
      {.verdict = Verdict::kDrop, .generated = generated, .waiver = &waiver, .refused = &refused},
      /*awaited_batch=*/1));
  int call_count = 0;
  buffer.discard_packets([&](const FlushBuffer::Source&, const Outcome& outcome) {
    ++call_count;
    EXPECT_EQ(outcome.verdict, Verdict::kLost);
    EXPECT_TRUE(outcome.generated.empty());
    ASSERT_NE(outcome.refused, nullptr);
    EXPECT_EQ(outcome.waiver->translated_remote_address, make_host(9));
  });
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace chainkeeper
