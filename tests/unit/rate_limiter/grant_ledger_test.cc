// Requests whose times are out of order, as the partitions of a replay make them.
#include "functions/rate_limiter/grant_ledger.h"

#include <algorithm>
#include <memory>
#include <tuple>

#include <gtest/gtest.h>

#include "delivery_model.h"

namespace chainkeeper::rate_limiter {
namespace {

// Asks its ledger for each packet of `packets`, and sets their drop reasons.
class LedgerClient final : public Function {
 public:
  LedgerClient(TableSetup& setup, const ModelLimit& limit, std::vector<ModelPacket>& packets)
      : ledger_(setup), limit_(limit), packets_(packets) {}

  void process_packet(const Packet& /*packet*/, Context& context) override {
    const RateLimit limit{static_cast<std::uint64_t>(limit_.bytes_per_ms * 8000),
                          static_cast<std::uint64_t>(limit_.burst)};
    for (ModelPacket& packet : packets_) {
      const Time time = context.get_time() + packet.arrival_ms * 1ms;
      const auto account = ledger_.open_account({}, limit, time, kNever);
      const auto count = static_cast<std::uint64_t>(packet.byte_count);
      if (ledger_.count_tokens(account, time, count) == count) {
        ledger_.take_tokens(account, time, count, kNever);
      } else {
        packet.drop_reason = "refused";
      }
    }
  }

 private:
  GrantLedger ledger_;
  ModelLimit limit_;
  std::vector<ModelPacket>& packets_;
};

// Afterwards `packets` is in the order of its times, and each departs when it arrives.
void request_in_order_of_departure(const ModelLimit& limit, std::vector<ModelPacket>& packets) {
  const FunctionType type{.name = "client", .load = [&](ConfigReader&, const AddressPlan&) {
                            return [&](TableSetup& setup, std::uint32_t) {
                              return std::make_unique<LedgerClient>(setup, limit, packets);
                            };
                          }};
  Harness harness({type},
                  "network.subscriber_prefixes = ['100.64.0.0/10']\n[[function]]\ntype = 'client'");
  ASSERT_TRUE(harness.send_batch({make_input(kSubscriber, 100)}).at(0).is_forwarded);
  for (ModelPacket& packet : packets) packet.departure_ms = packet.arrival_ms;
  std::ranges::stable_sort(packets, {}, &ModelPacket::arrival_ms);
}

class GrantLedgerTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void request_with_lags() {
    delay_packets(random, packets, static_cast<int>(random.draw_between(2, 16)),
                  std::int64_t{10} << random.draw_between(0, 16));
    request_in_order_of_departure(limit, packets);
  }

  ModelRandom random{GetParam()};
  std::int64_t burst = 2000 << random.draw_between(0, 6);
  ModelLimit limit{std::max<std::int64_t>(10, burst / random.draw_between(10, 2000)), burst};
  std::vector<ModelPacket> packets = draw_arrivals(random, limit, 4000, 1);
};

INSTANTIATE_TEST_SUITE_P(Seeds, GrantLedgerTest, testing::Range(1U, 21U));

TEST_P(GrantLedgerTest, R6GrantsKeepTheBoundInTheTimesOfTheRequests) {
  request_with_lags();
  const std::int64_t passed_burst = measure_passed_burst(packets, limit.bytes_per_ms);
  EXPECT_LE(passed_burst, limit.burst);
  EXPECT_GT(passed_burst, limit.burst / 2);
}

TEST_P(GrantLedgerTest, ConformingRequestsAreGrantedInAnyOrder) {
  packets = select_conforming(packets, {limit.bytes_per_ms * 9 / 10, limit.burst * 15 / 16});
  request_with_lags();
  EXPECT_EQ(count_drops(packets), 0U);
}

TEST(GrantLedgerEvictionTest, RequestBeforeTheRememberedSlotsIsRefused) {
  const ModelLimit limit{.bytes_per_ms = 100, .burst = 2000};
  std::vector<ModelPacket> packets;
  for (std::int64_t index = 0; index < 140'000; ++index) packets.push_back({100 * index, 2000});
  packets.push_back({1, 2000});
  packets.push_back({100 * 130'000 + 50, 2000});
  request_in_order_of_departure(limit, packets);
  EXPECT_EQ(count_drops(packets), 1U);
  EXPECT_EQ(packets[1].drop_reason, "refused");
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
