#include "edge/fair_queue.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// Each step serves kCapacity packets. Ten downloads have had half of that, and then one new account
// per step brings a burst that alone fills it, as after the restart of a packet gateway.
TEST(FairQueueTest, EarlierDownloadsKeepTheirRateAmongManyShortTransfers) {
  constexpr std::uint32_t kCapacity = 100;
  constexpr AccountKey kDownloadCount = 10;
  constexpr std::uint32_t kPacketsPerDownload = kCapacity / 2 / kDownloadCount;
  AccountWeights weights;
  for (AccountKey account = 0; account < kDownloadCount; ++account)
    weights.add_sample(account, 100us);
  weights.advance_time(1s);
  FairQueue queue(weights);
  queue.set_overloaded(true);
  const std::array<std::uint8_t, 500> bytes{};
  const auto fail_on_drop = [](const QueuedPacket&) { FAIL() << "a packet was dropped"; };
  constexpr std::uint64_t kTransferTag = UINT64_MAX;
  std::uint64_t download_count = 0;
  std::uint64_t transfer_count = 0;
  std::uint64_t max_wait = 0;
  constexpr std::uint32_t kStepCount = 1000;
  for (std::uint32_t step = 0; step < kStepCount; ++step) {
    const auto push_packets = [&](AccountKey account, std::uint32_t count, std::uint64_t tag) {
      for (; count > 0; --count) {
        queue.push_packet({RecordKind::kOutboundPacket, bytes, {}, tag}, {account, account}, {},
                          SIZE_MAX / 2, fail_on_drop);
      }
    };
    for (AccountKey account = 0; account < kDownloadCount; ++account)
      push_packets(account, kPacketsPerDownload, step);
    push_packets(kDownloadCount + step, kCapacity, kTransferTag);
    const auto count_packet = [&](const QueuedPacket& packet, Duration) {
      ++(packet.tag == kTransferTag ? transfer_count : download_count);
      if (packet.tag != kTransferTag) max_wait = std::max(max_wait, step - packet.tag);
    };
    for (std::uint32_t count = 0; count < kCapacity; ++count) {
      queue.pop_packet(
          {}, [](const QueuedPacket&) { return false; }, count_packet, fail_on_drop);
    }
  }

  EXPECT_LE(max_wait, 5);
  EXPECT_NEAR(download_count, kStepCount * kCapacity / 2.0, 5 * kCapacity);
  EXPECT_NEAR(transfer_count, kStepCount * kCapacity / 2.0, 5 * kCapacity);
}

}  // namespace
}  // namespace chainkeeper
