#include "bench/lease_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "bench/packet_stream.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Optional;

class LeaseCheckerTest : public testing::Test {
 protected:
  void add_allocation(Duration offset, std::uint16_t first_port, const char* subscriber) {
    const Json fields{{"action", "allocate"},
                      {"subscriber_ip", subscriber},
                      {"public_ip", "198.18.0.1"},
                      {"first_port", first_port}};
    const FunctionEvent event{.json = format_event(kStartTime + offset, "nat_block", 0, 0, fields),
                              .kind = EventKind::kRecord};
    checker.add_events({&event, 1});
  }

  void add_packet(Duration offset, std::uint16_t port) {
    const PacketBytes packet = build_packet({.source = make_endpoint("198.18.0.1", port),
                                             .destination = make_endpoint("203.0.113.1", 53)});
    checker.add_outcome({.kind = get_record_kind(Direction::kOutbound),
                         .time = kStartTime + offset,
                         .packet = packet});
  }

  LeaseChecker checker;
};

TEST_F(LeaseCheckerTest, AcceptsTheSameHolderAtOnceAndAnotherAfterTheRest) {
  add_allocation(1s, 1024, "100.64.0.1");
  add_packet(1s, 1535);
  add_allocation(9s, 1024, "100.64.0.1");
  add_packet(9s, 1024);
  add_allocation(9s + kBlockReuseDelay, 1024, "100.64.0.2");
  add_packet(9s + kBlockReuseDelay, 1100);

  EXPECT_EQ(checker.find_violation(), std::nullopt);
  EXPECT_EQ(checker.get_used_block_count(), 1);
}

TEST_F(LeaseCheckerTest, RefusesAPacketWhoseRecordWasLost) {
  add_packet(1s, 1536);
  add_allocation(1s, 1024, "100.64.0.1");
  add_allocation(9s, 1536, "100.64.0.1");

  EXPECT_THAT(checker.find_violation(), Optional(HasSubstr("198.18.0.1:1536")));
}

TEST_F(LeaseCheckerTest, RefusesAnotherHolderBeforeTheRestEnds) {
  add_allocation(1s, 1024, "100.64.0.1");
  add_packet(1s, 1024);
  add_allocation(kBlockReuseDelay, 1024, "100.64.0.2");
  add_packet(kBlockReuseDelay, 1025);

  EXPECT_THAT(checker.find_violation(), Optional(HasSubstr("from 100.64.0.1 to 100.64.0.2")));
}

}  // namespace
}  // namespace chainkeeper::bench
