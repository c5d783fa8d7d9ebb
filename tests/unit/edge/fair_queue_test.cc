#include "edge/fair_queue.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// Ten downloads always have a backlog. Each step serves kCapacity packets, and brings a new account
// with as many, which cost less than the burst credit.
TEST(FairQueueTest, DownloadsAreServedAmongManyShortTransfers) {
  constexpr std::uint32_t kCapacity = 100;
  constexpr AccountKey kDownloadCount = 10;
  constexpr std::uint32_t kStepCount = 1000;
  const AccountWeights weights;
  FairQueue queue(weights);
  queue.set_overloaded(true);
  const std::array<std::uint8_t, 500> bytes{};
  const auto fail_on_drop = [](const QueuedPacket&) { FAIL() << "a packet was dropped"; };
  absl::flat_hash_map<AccountKey, std::uint32_t> queued_counts;
  const auto push_packets = [&](AccountKey account, std::uint32_t count) {
    for (queued_counts[account] += count; count > 0; --count) {
      queue.push_packet({RecordKind::kOutboundPacket, bytes, {}, account}, {account, account}, {},
                        SIZE_MAX / 2, fail_on_drop);
    }
  };
  double download_count = 0;
  double fluid_download_count = 0;
  const auto count_packet = [&](const QueuedPacket& packet, Duration) {
    download_count += packet.tag < kDownloadCount ? 1 : 0;
    fluid_download_count += kDownloadCount / static_cast<double>(queued_counts.size());
    if (--queued_counts[packet.tag] == 0) queued_counts.erase(packet.tag);
  };

  for (std::uint32_t step = 0; step < kStepCount; ++step) {
    if (step == kStepCount / 2) download_count = fluid_download_count = 0;
    for (AccountKey account = 0; account < kDownloadCount; ++account)
      push_packets(account, kCapacity / kDownloadCount);
    push_packets(kDownloadCount + step, kCapacity);
    for (std::uint32_t count = 0; count < kCapacity; ++count) {
      queue.pop_packet(
          {}, [](const QueuedPacket&) { return false; }, count_packet, fail_on_drop);
    }
  }

  // The rule gives half, and the train credit of each new account takes a part of that.
  EXPECT_GE(download_count, fluid_download_count / 4);
}

}  // namespace
}  // namespace chainkeeper
