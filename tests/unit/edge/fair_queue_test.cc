#include "edge/fair_queue.h"

#include <map>
#include <random>

#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

class FairQueueTest : public testing::Test {
 protected:
  // Each packet's tag is its account, which has one flow.
  void push_packets(AccountId account, std::uint32_t count) {
    for (; count > 0; --count) {
      ASSERT_TRUE(queue.push_packet({RecordKind::kOutboundPacket, bytes, {now}, account.key},
                                    {account, account.key}, {}, {}));
    }
  }

  QueuedPacket pop_packet() {
    QueuedPacket result;
    queue.pop_packet(
        {}, [](const QueuedPacket&) { return false; },
        [&](const QueuedPacket& packet, const FairQueue::Charge&) { result = packet; },
        [](const QueuedPacket&) { FAIL() << "a packet was dropped"; });
    return result;
  }

  // Returns how many of the next `count` packets have a tag below `end_tag`.
  int count_popped_packets(int count, std::uint64_t end_tag) {
    int result = 0;
    for (; count > 0; --count) result += pop_packet().tag < end_tag ? 1 : 0;
    return result;
  }

  EarlierRates rates;
  PacketPool pool;
  FairQueue queue{rates, pool};
  std::array<std::uint8_t, 500> bytes{};
  MonotonicTime now{100s};
};

// Ten downloads always have a backlog. Each step serves kCapacity packets, and brings a new account
// with as many.
TEST_F(FairQueueTest, DownloadsAreServedAmongManyShortTransfers) {
  constexpr std::uint32_t kCapacity = 100;
  constexpr AccountKey kDownloadCount = 10;
  constexpr std::uint32_t kStepCount = 1000;
  absl::flat_hash_map<AccountKey, std::uint32_t> queued_counts;
  double download_count = 0;
  double fluid_download_count = 0;

  for (std::uint32_t step = 0; step < kStepCount; ++step) {
    if (step == kStepCount / 2) download_count = fluid_download_count = 0;
    for (AccountKey account = 0; account < kDownloadCount; ++account) {
      push_packets({account}, kCapacity / kDownloadCount);
      queued_counts[account] += kCapacity / kDownloadCount;
    }
    push_packets({kDownloadCount + step}, kCapacity);
    queued_counts[kDownloadCount + step] = kCapacity;
    for (std::uint32_t count = 0; count < kCapacity; ++count) {
      const std::uint64_t tag = pop_packet().tag;
      download_count += tag < kDownloadCount ? 1 : 0;
      fluid_download_count += kDownloadCount / static_cast<double>(queued_counts.size());
      if (--queued_counts[tag] == 0) queued_counts.erase(tag);
    }
  }

  EXPECT_GE(download_count, fluid_download_count / 2);
}

TEST_F(FairQueueTest, AccountsWithoutAnOwnerShareTheServiceOfOne) {
  for (AccountKey key = 100; key < 10'000; ++key) push_packets({key, /*is_unowned=*/true}, 1);
  push_packets({1}, 1000);

  EXPECT_NEAR(count_popped_packets(1000, /*end_tag=*/2), 500, 10);
}

TEST_F(FairQueueTest, EarlierAccountsHavePriorityButLeaveASixteenthOfTheService) {
  for (int count = 0; count < 2000; ++count) {
    rates.add_sample(1, /*packet_count=*/1000, get_base_cost(bytes.size()), {});
    rates.advance_time(1ms);
  }
  push_packets({1}, 10'000);
  for (AccountKey key = 100; key < 10'000; ++key) push_packets({key}, 1);

  EXPECT_NEAR(count_popped_packets(8000, /*end_tag=*/2), 7500, 10);
}

TEST_F(FairQueueTest, KeepsEachFlowsBytesAndOrderAndBoundsTheArrivalTimes) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  const auto build_bytes = [](std::uint64_t tag) {
    std::vector<std::uint8_t> result(tag * 997 % 3000);
    for (std::size_t index = 0; index < result.size(); ++index) result[index] = tag + index * 7;
    return result;
  };
  std::map<std::uint64_t, OrderKey> flows_by_tag;
  for (std::uint64_t end_tag = 0; end_tag < 3000 || !flows_by_tag.empty();) {
    if (end_tag < 3000 && (flows_by_tag.empty() || random() % 5 < 3)) {
      // The flow's account changes at random.
      const FairQueue::Position position{{static_cast<AccountKey>(random() % 7), random() % 2 == 0},
                                         flows_by_tag[end_tag] = random() % 20};
      ASSERT_TRUE(queue.push_packet(
          {RecordKind::kInboundPacket, build_bytes(end_tag), {now + end_tag * 100us}, end_tag},
          position, {}, {}));
      ++end_tag;
      continue;
    }
    MonotonicTime bound = MonotonicTime::max();
    queue.visit_origins(
        [&](const PacketOrigin& origin) { bound = std::min(bound, origin.arrival_time); });
    const MonotonicTime earliest_time = now + flows_by_tag.begin()->first * 100us;
    ASSERT_LE(bound, earliest_time);
    ASSERT_GE(bound, earliest_time - 1ms);
    const QueuedPacket packet = pop_packet();
    ASSERT_TRUE(std::ranges::equal(packet.bytes, build_bytes(packet.tag)));
    const OrderKey flow = flows_by_tag.at(packet.tag);
    const auto first = std::ranges::find(flows_by_tag, flow, [](auto item) { return item.second; });
    ASSERT_EQ(first->first, packet.tag);
    flows_by_tag.erase(first);
  }
  EXPECT_EQ(queue.get_byte_count(), 0);
}

TEST(PacketClassifierTest, DelegatedPrefixIsOneAccountInEachDirection) {
  PacketClassifier classifier(/*hash_seed=*/1);
  AddressPlan plan;
  plan.subscriber_ranges = {{*parse_prefix("2001:db8::/32"), /*subscriber_prefix_length=*/48}};
  classifier.set_address_plan(plan);
  const auto classify_packet = [&](std::string_view local, Direction direction) {
    Endpoint source{*parse_address(local), 1000};
    Endpoint destination{*parse_address("2a00::1"), 443};
    if (direction == Direction::kInbound) std::swap(source, destination);
    const PacketBytes packet_bytes = build_packet({source, destination});
    Packet packet;
    EXPECT_EQ(parse_packet(packet_bytes, direction, packet), ParseError::kNone);
    return classifier.classify_packet(packet).account;
  };
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    const AccountId account = classify_packet("2001:db8:1:1::1", direction);
    EXPECT_EQ(account.is_unowned, direction == Direction::kInbound);
    EXPECT_EQ(classify_packet("2001:db8:1:ffff::1", direction), account);
    EXPECT_NE(classify_packet("2001:db8:2:1::1", direction), account);
  }
}

}  // namespace
}  // namespace chainkeeper
