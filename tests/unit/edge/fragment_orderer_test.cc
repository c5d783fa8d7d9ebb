#include "edge/fragment_orderer.h"

#include <algorithm>
#include <random>

#include <gmock/gmock.h>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kFloodTag = 1000;

std::vector<PacketBytes> make_fragments(const IpAddress& subscriber, std::uint32_t ip_id,
                                        std::size_t fragment_count = 3) {
  const std::string payload(fragment_count * 64 - 8, 'x');
  const Endpoint server = make_endpoint(subscriber.is_ipv4() ? "192.0.2.1" : "2001:db8:f::1", 53);
  return fragment_packet(build_packet({{subscriber, 4000}, server, kUdp, payload}), 64, ip_id);
}

class FragmentOrdererTest : public testing::Test {
 protected:
  void submit(const PacketBytes& bytes, std::uint64_t tag, Duration now = 0s) {
    orderer_.submit_packet(bytes, Direction::kOutbound, tag, now);
  }

  const IpAddress subscriber_ = IpAddress::from_ipv4(0x64400001);
  const FragmentLimits limits_{.max_subscriber_byte_count = 20000, .max_total_byte_count = 200000};
  std::vector<std::uint64_t> tags_;
  std::vector<PacketBytes> packets_;
  std::size_t flood_count_ = 0;
  FragmentOrderer orderer_{[this](ByteView bytes, Direction, std::uint64_t tag) {
                             if (tag == kFloodTag) {
                               ++flood_count_;
                               return;
                             }
                             tags_.push_back(tag);
                             packets_.emplace_back(bytes.begin(), bytes.end());
                           },
                           limits_};
};

TEST_F(FragmentOrdererTest, N9PutsFirstFragmentAheadInEveryOrder) {
  std::uint32_t ip_id = 0;
  for (const IpAddress& subscriber : {subscriber_, *parse_address("2001:db8::1")}) {
    std::vector<std::uint64_t> order{0, 1, 2};
    do {
      tags_.clear();
      packets_.clear();
      const auto fragments = make_fragments(subscriber, ++ip_id);
      for (const std::uint64_t index : order) submit(fragments[index], index);
      std::vector<std::uint64_t> expected_tags = order;
      std::ranges::stable_partition(expected_tags, [](std::uint64_t tag) { return tag == 0; });
      ASSERT_EQ(tags_, expected_tags);
      for (std::size_t index = 0; index < 3; ++index) {
        EXPECT_EQ(packets_[index], fragments[tags_[index]]);
      }
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST_F(FragmentOrdererTest, PassesWholeAndMalformedPacketsWithoutState) {
  submit(build_packet({{subscriber_, 1}, make_endpoint("192.0.2.1", 2)}), 1);
  submit({0x45, 0}, 2);
  EXPECT_THAT(tags_, ElementsAre(1, 2));
  EXPECT_EQ(orderer_.get_byte_count(), 0);
}

TEST_F(FragmentOrdererTest, ReleasesOrphanAtTimeoutAndIgnoresOtherDatagrams) {
  submit(make_fragments(subscriber_, 1)[1], 1, 10s);
  submit(make_fragments(subscriber_, 2)[0], 2, 9s);
  orderer_.advance_time(12s - Duration(1));
  EXPECT_THAT(tags_, ElementsAre(2));
  orderer_.advance_time(12s);
  EXPECT_THAT(tags_, ElementsAre(2, 1));
  EXPECT_EQ(orderer_.get_counters().timeout_count, 1);
  EXPECT_EQ(orderer_.get_byte_count(), 0);
}

TEST_F(FragmentOrdererTest, TimeoutRestartsWithEachFragmentOnlyAfterTheFirstFragment) {
  const auto fragments = make_fragments(subscriber_, 1);
  const auto orphans = make_fragments(subscriber_, 2);
  submit(fragments[0], 0, 0ms);
  submit(orphans[1], 11, 100ms);
  submit(fragments[1], 1, 1200ms);
  submit(orphans[2], 12, 1300ms);
  orderer_.advance_time(2100ms);
  EXPECT_THAT(tags_, ElementsAre(0, 1, 11, 12));
  submit(fragments[2], 2, 2400ms);
  EXPECT_THAT(tags_, ElementsAre(0, 1, 11, 12, 2));
  orderer_.advance_time(4400ms);
  EXPECT_EQ(orderer_.get_byte_count(), 0);
}

TEST_F(FragmentOrdererTest, HoldsAtMost64FragmentsOfOneDatagram) {
  const auto fragments = make_fragments(subscriber_, 1, 66);
  for (std::size_t index = 1; index <= 64; ++index) submit(fragments[index], index);
  EXPECT_THAT(tags_, IsEmpty());
  submit(fragments[65], 65);
  EXPECT_THAT(tags_, ElementsAre(65));
  EXPECT_EQ(orderer_.get_counters().datagram_limit_count, 1);
}

TEST_F(FragmentOrdererTest, FloodFromOneSubscriberSparesAnother) {
  const auto fragments = make_fragments(subscriber_, 1);
  submit(fragments[2], 2);
  for (std::uint32_t ip_id = 0; ip_id < 10000; ++ip_id) {
    submit(make_fragments(IpAddress::from_ipv4(0x64400002), ip_id)[1], kFloodTag);
    ASSERT_LE(orderer_.get_byte_count(), limits_.max_subscriber_byte_count + 1000);
  }
  submit(fragments[0], 0);
  EXPECT_THAT(tags_, ElementsAre(0, 2));
  EXPECT_GT(orderer_.get_counters().subscriber_limit_count, 9000);
}

TEST_F(FragmentOrdererTest, FloodFromForgedSourcesStaysBoundedAndRefusesNobody) {
  std::mt19937 random(7);
  for (std::uint32_t round = 0; round < 200; ++round) {
    tags_.clear();
    const auto fragments = make_fragments(subscriber_, round);
    submit(fragments[1], 1);
    for (int index = 0; index < 100; ++index) {
      submit(make_fragments(IpAddress::from_ipv4(random()), random())[1], kFloodTag);
      ASSERT_LE(orderer_.get_byte_count(), limits_.max_total_byte_count);
    }
    submit(fragments[0], 0);
    ASSERT_THAT(tags_, ElementsAre(0, 1));
  }
  EXPECT_GT(orderer_.get_counters().total_limit_count, 19000);
  orderer_.advance_time(Duration::max());
  EXPECT_EQ(flood_count_, 20000);
  EXPECT_EQ(orderer_.get_byte_count(), 0);
}

}  // namespace
}  // namespace chainkeeper
