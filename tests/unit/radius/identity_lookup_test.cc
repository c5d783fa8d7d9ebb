// Whom a look-up names for given requests.
#include "collector/identity_lookup.h"

#include <sstream>

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "unit/radius/accounting_cluster.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;
using enum StatusType;

class IdentityLookupTest : public testing::Test {
 protected:
  explicit IdentityLookupTest(const std::string& settings = "")
      : cluster("udp_timeout = \"200h\"\n" + settings) {}

  void send_at(double seconds, const RequestFields& fields) {
    cluster.advance_to(seconds);
    cluster.send_request(fields);
  }

  // Alice has the address from second 10, and a lease from second 11.
  void start_alice() {
    send_at(10, {kStart, "alice", 10});
    cluster.advance_to(11);
    endpoint = cluster.send_packet();
  }

  // A question mark follows an unconfirmed name.
  static std::string describe_answer(const LookupAnswer& answer) {
    std::string text = answer.unknown_intervals.empty() ? "" : "unknown";
    for (const Holding& holding : answer.holdings) {
      text += holding.evidence == Evidence::kNone ? "-" : holding.identity.at("imsi");
      text += holding.evidence == Evidence::kUnconfirmed ? "?" : "";
    }
    return text;
  }

  LookupAnswer look_up(double seconds) {
    cluster.advance_to(seconds + 1);
    return look_up_port(cluster.collect_events(),
                        {endpoint.address, endpoint.port, AccountingCluster::to_time(seconds)});
  }

  std::string find_name(double seconds) { return describe_answer(look_up(seconds)); }

  std::string find_session(const IpAddress& address, double seconds) {
    const Time time = AccountingCluster::to_time(seconds);
    return describe_answer(
        look_up_subscriber(cluster.collect_events(), address, {time, time + 1ns}));
  }

  void add_delay(double since, double until, bool is_before_stamp) {
    cluster.add_store_event("packets_delayed",
                            {{"since", format_time(AccountingCluster::to_time(since))},
                             {"until", format_time(AccountingCluster::to_time(until))},
                             {"before_stamp", is_before_stamp},
                             {"second_pass", false}});
  }

  AccountingCluster cluster;
  PublicEndpoint endpoint;
};

TEST_F(IdentityLookupTest, NameIsUnconfirmedUntilTheNextRequest) {
  start_alice();
  EXPECT_EQ(find_name(50), "alice?");
  EXPECT_EQ(look_up(50).holdings.at(0).confirmed_until, AccountingCluster::to_time(10));
  send_at(100, {kInterim, "alice", 100, 90});
  EXPECT_EQ(find_name(50), "alice");
  EXPECT_EQ(find_name(150), "alice?");
  EXPECT_EQ(look_up(150).holdings.at(0).confirmed_until, AccountingCluster::to_time(99.5));
}

TEST_F(IdentityLookupTest, OneLeaseSpansTwoPeopleAfterAnOutage) {
  start_alice();
  send_at(100, {kInterim, "alice", 100, 90});
  send_at(500, {kInterim, "bob", 500, 300});
  send_at(800, {kInterim, "bob", 800, 600});
  cluster.advance_to(900);
  EXPECT_EQ(describe_answer(look_up_port(
                cluster.collect_events(),
                {.public_address = endpoint.address,
                 .port = endpoint.port,
                 .range = {AccountingCluster::to_time(20), AccountingCluster::to_time(850)}})),
            "alicealice?-bob?bobbob?");
  EXPECT_EQ(find_name(250), "-");
}

TEST_F(IdentityLookupTest, LateStopWithdrawsTheNameFromItsTimestampOn) {
  start_alice();
  EXPECT_EQ(find_name(150), "alice?");
  send_at(3000, {kStop, "alice", 100, 90, /*delay=*/2900});
  EXPECT_EQ(find_name(99), "alice");
  EXPECT_EQ(find_name(100), "-");
}

TEST_F(IdentityLookupTest, StartOfTheNextHolderEndsASessionWhoseStopIsLost) {
  send_at(100.2, {kStart, "alice", 95});
  send_at(100.3, {kStart, "bob", 100});
  endpoint = cluster.send_packet();
  EXPECT_EQ(find_name(101), "bob?");
  // The client's clock is set back.
  send_at(110, {kStart, "carol", 50});
  endpoint = cluster.send_packet();
  EXPECT_EQ(find_name(111), "-");
}

TEST_F(IdentityLookupTest, SessionTimeShowsThatAnUndatedStopWasLate) {
  start_alice();
  send_at(125, {.status = kStop, .user = "alice", .session_time = 90});
  EXPECT_EQ(find_name(102), "-");
}

TEST_F(IdentityLookupTest, InterimUpdateAfterTheStopNamesNobody) {
  start_alice();
  send_at(100, {kStop, "alice", 100, 90});
  endpoint = cluster.send_packet();
  send_at(101, {kInterim, "alice", 101, 91});
  for (const double seconds : {100.2, 102.0, 500.0}) EXPECT_EQ(find_name(seconds), "-") << seconds;
}

TEST_F(IdentityLookupTest, EveryKindOfEndWithdrawsAnUnconfirmedName) {
  const std::vector<RequestFields> ends{
      {.status = kStop, .user = "alice", .timestamp = 100, .address = std::nullopt},
      {.status = kStop, .timestamp = 100, .session_id = "alice", .address = {}, .prefix = 1},
      {.status = kInterim, .user = "alice", .timestamp = 100, .address = 8},
      {.status = kInterim, .user = "alice", .timestamp = 100, .address = 1000},
      {.status = kAccountingOn, .timestamp = 100, .address = std::nullopt},
      {kStop, "bob", 200, 99},
      {kStop, "alice", 100, 50, {}, "other bearer", "", 7, {}, /*is_last_bearer=*/true}};
  for (std::size_t index = 0; index < ends.size(); ++index) {
    AccountingCluster ended;
    ended.advance_to(10);
    ended.send_request({kStart, "alice", 10});
    ended.advance_to(200);
    ended.send_request(ends[index]);
    const auto find_holder = [&](double seconds) {
      const Time time = AccountingCluster::to_time(seconds);
      return describe_answer(look_up_subscriber(
          ended.collect_events(), AccountingCluster::get_ipv4_address(7), {time, time + 1ns}));
    };
    EXPECT_EQ(find_holder(99), "alice?") << index;
    EXPECT_EQ(find_holder(100), "unknown") << index;
  }
}

TEST_F(IdentityLookupTest, SessionThatLeavesAndReturnsIsNotProvenInBetween) {
  const std::string id = R"(a "quoted" \ ID)";
  send_at(10, {kStart, "alice", 10, {}, {}, id});
  endpoint = cluster.send_packet();
  send_at(100, {kInterim, "alice", 100, 90, {}, id, "", 8});
  send_at(200, {kInterim, "alice", 200, 190, {}, id});
  send_at(300, {kInterim, "alice", 300, 290, {}, id});
  EXPECT_EQ(find_name(150), "-");
  EXPECT_EQ(find_name(250), "alice");
}

TEST_F(IdentityLookupTest, ReleaseCommandSeparatesTwoRequests) {
  start_alice();
  cluster.advance_to(50);
  cluster.release_address();
  endpoint = cluster.send_packet();
  send_at(100, {kInterim, "alice", 100, 90});
  EXPECT_EQ(find_name(70), "-");
}

TEST_F(IdentityLookupTest, ReusedIdDoesNotJoinTwoSessions) {
  start_alice();
  send_at(300, {kInterim, "alice", 300, 100});
  EXPECT_NE(find_name(150), "alice");
  EXPECT_NE(find_name(250), "alice");
}

TEST_F(IdentityLookupTest, DedicatedBearersStopLeavesTheName) {
  start_alice();
  send_at(20, {kStart, "alice", 20, {}, {}, "dedicated"});
  send_at(30, {kStop, "alice", 30, 10, {}, "dedicated"});
  EXPECT_EQ(find_name(25), "alice");
  EXPECT_EQ(find_name(40), "alice?");
}

TEST_F(IdentityLookupTest, FindsRequestsThatAreDaysApart) {
  start_alice();
  send_at(500'000, {kStop, "alice", 500'000, 499'990});
  EXPECT_EQ(find_name(250'000), "alice");
}

// The files then have only the Stop, which does not show when the session got this address.
TEST_F(IdentityLookupTest, SessionWhoseStartTheRetentionRemovedIsNotProven) {
  send_at(10, {kStart, "alice", 10});
  cluster.advance_to(100);
  cluster.discard_uncollected_events();
  endpoint = cluster.send_packet();
  send_at(500'000, {kStop, "alice", 500'000, 499'990});
  EXPECT_EQ(find_name(250'000), "-");
}

TEST_F(IdentityLookupTest, WaitInAnEdgeDefersTheName) {
  send_at(1, {kStart, "bob", 1});
  send_at(8, {kStop, "bob", 8, 7});
  add_delay(5, 30, /*is_before_stamp=*/true);
  start_alice();
  send_at(100, {kInterim, "alice", 100, 90});
  EXPECT_EQ(find_name(29), "-");
  EXPECT_EQ(find_name(31), "alice");
}

TEST_F(IdentityLookupTest, DelayLeavesTheOnlyKnownHolderUnconfirmed) {
  endpoint = cluster.send_packet();
  send_at(10, {kInterim, "alice", 10, 5});
  add_delay(5, 60, /*is_before_stamp=*/false);
  send_at(100, {kInterim, "alice", 100, 95});
  EXPECT_EQ(find_name(30), "alice?");
  EXPECT_EQ(find_name(61), "alice");
}

// Bob's last packet can have waited for its stamp without a report, and then in a paused gateway.
TEST_F(IdentityLookupTest, DelayCastsDoubtOnALeaseThatFollowsAHandoverAtOnce) {
  send_at(1, {kStart, "bob", 1});
  send_at(10, {kStop, "bob", 10, 9});
  send_at(10.01, {kStart, "alice", 10});
  cluster.advance_to(10.02);
  endpoint = cluster.send_packet();
  add_delay(5, 60, /*is_before_stamp=*/false);
  send_at(100, {kInterim, "alice", 100, 90});
  EXPECT_EQ(find_name(30), "alice?");
}

TEST_F(IdentityLookupTest, DelayCastsDoubtOnlyIfTheBlockCanHaveHadAnotherHolder) {
  start_alice();
  send_at(100, {kInterim, "alice", 100, 90});
  send_at(200, {kInterim, "bob", 200, 50});
  add_delay(20, 230, /*is_before_stamp=*/false);
  send_at(300, {kInterim, "bob", 300, 150});
  EXPECT_EQ(find_name(50), "alice");
  EXPECT_EQ(find_name(220), "-");
  EXPECT_EQ(find_name(231), "bob");
}

TEST_F(IdentityLookupTest, DelayCastsNoDoubtOnALeaseThatBeganWithinIt) {
  send_at(1, {kStart, "bob", 1});
  send_at(8, {kStop, "bob", 8, 7});
  send_at(10, {kStart, "alice", 10});
  cluster.advance_to(10.01);
  endpoint = cluster.send_packet();
  add_delay(5, 60, /*is_before_stamp=*/false);
  send_at(100, {kInterim, "alice", 100, 90});
  EXPECT_EQ(find_name(30), "alice");
}

TEST_F(IdentityLookupTest, ClockOffsetShortensTheProof) {
  start_alice();
  cluster.advance_to(95);
  cluster.add_store_event("clock_offset", {{"offset_seconds", 5.0}});
  send_at(100, {kInterim, "alice", 100, 90});
  cluster.advance_to(200);
  EXPECT_EQ(find_name(90), "alice");
  EXPECT_EQ(find_name(97), "alice?");
}

TEST_F(IdentityLookupTest, OutdatedRestoreDoesNotReviveTheBackupsHolder) {
  start_alice();
  cluster.save_state();
  send_at(100, {kStop, "alice", 100, 90});
  send_at(110, {kStart, "bob", 110});
  cluster.collect_events();
  cluster.restore_backup(200);
  endpoint = cluster.send_packet();
  EXPECT_EQ(find_name(150), "unknown");
  // The files do not show for how long the backup's cluster has run on.
  EXPECT_EQ(find_name(210), "-");
  send_at(300, {kInterim, "bob", 300, 190});
  EXPECT_EQ(find_name(250), "-");
  EXPECT_EQ(find_name(310), "bob?");
}

TEST_F(IdentityLookupTest, NamesTheHolderOfAnIpv6PrefixOnlyWithinTheFiles) {
  send_at(10, {.user = "alice", .timestamp = 10, .address = std::nullopt, .prefix = 1});
  send_at(100, {kInterim, "alice", 100, 90, {}, "", "", std::nullopt, 1});
  cluster.advance_to(200);
  const auto find_holder = [&](int prefix, double seconds) {
    const Time time = AccountingCluster::to_time(seconds);
    return describe_answer(look_up_subscriber(
        cluster.collect_events(), AccountingCluster::get_ipv6_address(prefix), {time, time + 1ns}));
  };
  EXPECT_EQ(find_holder(1, 50), "alice");
  EXPECT_EQ(find_holder(1, 150), "alice?");
  EXPECT_EQ(find_holder(1, 5), "unknown");
  EXPECT_EQ(find_holder(1, 250), "unknown");
  EXPECT_EQ(find_holder(2, 50), "unknown");
}

TEST_F(IdentityLookupTest, ImsiLookupListsOnlyThatPersonsPartOfALease) {
  start_alice();
  send_at(100, {kInterim, "bob", 100, 50});
  send_at(200, {kStop, "bob", 200, 150});
  const TimeInterval range{AccountingCluster::to_time(120), AccountingCluster::to_time(130)};
  const LookupAnswer answer = look_up_imsi(cluster.collect_events(), "bob", range);
  ASSERT_EQ(describe_answer(answer), "bobbob");
  ASSERT_TRUE(answer.holdings[0].lease && !answer.holdings[1].lease);
  EXPECT_EQ(answer.holdings[0].lease->first_port, endpoint.port / 512 * 512);
  EXPECT_GE(answer.holdings[0].start, AccountingCluster::to_time(100));
  EXPECT_EQ(describe_answer(look_up_imsi(cluster.collect_events(), "alice", range)), "");
}

TEST_F(IdentityLookupTest, ImsiLookupFindsALeaseWhoseReleaseWasUndone) {
  for (const bool is_restore : {true, false}) {
    AccountingCluster undone;
    undone.advance_to(10);
    undone.send_packet();
    undone.save_state();
    undone.advance_to(20);
    undone.send_request({kStart, "bob", 20});
    undone.advance_to(25);
    undone.collect_events();
    is_restore ? undone.restore_backup(30) : undone.recover_partition(30);
    undone.advance_to(40);
    if (is_restore) undone.send_request({kInterim, "bob", 40, 20});  // A recovery is no gap.
    undone.advance_to(100);
    undone.send_request({kInterim, "bob", 100, 80});
    const TimeInterval range{AccountingCluster::to_time(50), AccountingCluster::to_time(60)};
    // A lease that began in the undone time need not have a record yet.
    EXPECT_EQ(describe_answer(look_up_imsi(undone.collect_events(), "bob", range)),
              is_restore ? "unknownbobbob" : "bobbob");
  }
}

TEST_F(IdentityLookupTest, GapEndsEveryClaim) {
  const IpAddress address = AccountingCluster::get_ipv4_address(7);
  start_alice();
  cluster.advance_to(50);
  cluster.collect_events();
  send_at(100, {kInterim, "alice", 100, 90, {}, "", "", 8});
  cluster.advance_to(150);
  cluster.skip_uncollected_events();
  send_at(200, {kInterim, "alice", 200, 190});
  send_at(300, {kInterim, "alice", 300, 290});
  EXPECT_EQ(find_session(address, 40), "alice?");
  EXPECT_EQ(find_session(address, 120), "unknown");
  EXPECT_EQ(find_session(address, 170), "unknown");
  EXPECT_EQ(find_session(address, 250), "alice");
}

TEST_F(IdentityLookupTest, RequestThatIsDatedInAGapNamesNobody) {
  cluster.collect_events();
  send_at(110, {kStop, "alice", 110, 10});
  cluster.advance_to(120);
  cluster.skip_uncollected_events();
  send_at(125, {kStart, "alice", 100});
  cluster.advance_to(200);
  EXPECT_EQ(find_session(AccountingCluster::get_ipv4_address(7), 150), "unknown");
}

TEST_F(IdentityLookupTest, ProofSpansAPlannedStopAndARecovery) {
  start_alice();
  cluster.advance_to(50);
  cluster.save_state();
  cluster.restore_saved_state(60);
  cluster.advance_to(70);
  cluster.save_state();
  cluster.recover_partition(80);
  send_at(100, {kInterim, "alice", 100, 90});
  for (const double seconds : {30, 65, 90}) EXPECT_EQ(find_name(seconds), "alice") << seconds;
}

TEST_F(IdentityLookupTest, ImsiLookupReportsAGapThatHidesAWholeSession) {
  cluster.collect_events();
  start_alice();
  send_at(20, {kStop, "alice", 20, 10});
  cluster.advance_to(30);
  cluster.skip_uncollected_events();
  send_at(100, {kStart, "alice", 100, {}, {}, "second"});
  cluster.advance_to(200);
  const auto find_sessions = [&](double since) {
    return describe_answer(
        look_up_imsi(cluster.collect_events(), "alice",
                     {AccountingCluster::to_time(since), AccountingCluster::to_time(150)}));
  };
  EXPECT_EQ(find_sessions(5), "unknownalice?");
  EXPECT_EQ(find_sessions(50), "alice?");
}

TEST_F(IdentityLookupTest, StopOfAnotherPersonSeparatesTwoRequests) {
  start_alice();
  send_at(60, {kStop, "bob", 60, 55});
  endpoint = cluster.send_packet();
  send_at(100, {kInterim, "alice", 100, 90});
  EXPECT_EQ(find_session(AccountingCluster::get_ipv4_address(7), 50), "unknown");
}

TEST_F(IdentityLookupTest, InterimUpdateWithoutAnAddressSeparatesTwoRequests) {
  start_alice();
  send_at(50, {kInterim, "alice", 50, 40, {}, "", "", std::nullopt});
  send_at(100, {kInterim, "alice", 100, 90});
  EXPECT_EQ(find_name(70), "-");
}

TEST_F(IdentityLookupTest, SessionTimeOrdersUndatedRequests) {
  const auto make_update = [](int session_time, int address) {
    return RequestFields{
        .status = kInterim, .user = "alice", .session_time = session_time, .address = address};
  };
  // The move overtakes the last request before it.
  send_at(10, {kStart, "alice"});
  send_at(50.2, make_update(40, 8));
  send_at(50.3, make_update(39, 7));
  send_at(200, make_update(190, 7));
  // The next holder's Start does.
  send_at(211, {kStart, "bob"});
  send_at(215, make_update(195, 7));
  send_at(400, make_update(390, 7));
  // The return overtakes the only request with the other address.
  send_at(600, make_update(590, 7));
  send_at(610, make_update(580, 8));
  for (const double seconds : {100, 300, 500})
    EXPECT_NE(find_session(AccountingCluster::get_ipv4_address(7), seconds), "alice") << seconds;
}

class SharedLinkLookupTest : public IdentityLookupTest {
 protected:
  SharedLinkLookupTest() {
    send_for_host(10, kStart, "bob", 0xb, 0);
    send_for_host(20, kStart, "alice", 0xa, 0);
    send_for_host(60, kStop, "alice", 0xa, 40);
    send_for_host(100, kInterim, "bob", 0xb, 90);
  }

  void send_for_host(int seconds, StatusType status, const char* user, int host, int age) {
    send_at(seconds, {.status = status,
                      .user = user,
                      .timestamp = seconds,
                      .session_time = age,
                      .address = std::nullopt,
                      .prefix = 1,
                      .host = host});
  }

  std::string find_host(int host) {
    return find_session(AccountingCluster::get_ipv6_address(1, host), 40);
  }
};

TEST_F(SharedLinkLookupTest, NamesAPersonOnlyForTheReportedAddress) {
  EXPECT_EQ(find_host(0xa), "alice");
  EXPECT_EQ(find_host(0xb), "bob");
  EXPECT_EQ(find_host(0xc), "unknown");
  const LookupAnswer answer = look_up_imsi(cluster.collect_events(), "alice", {});
  EXPECT_EQ(to_string(answer.holdings.at(0).reported_prefix.value()), "fd00:0:0:1::a/128");
}

TEST_F(SharedLinkLookupTest, RecordsWithoutThePrefixesNameNobodyWhileTwoSessionsOverlap) {
  std::istringstream lines(cluster.take_lines());
  for (std::string line; std::getline(lines, line);) {
    const std::size_t start = line.find(R"("reported_prefixes")");
    if (start != std::string::npos) line.erase(start, line.find(']', start) + 2 - start);
    cluster.add_line(line);
  }
  EXPECT_EQ(find_host(0xb), "unknown");
}

TEST_F(IdentityLookupTest, UntranslatedAddressHasItsSessionsAndIsNeverProvenFree) {
  start_alice();
  send_at(100, {kInterim, "alice", 100, 90});
  endpoint.address = AccountingCluster::get_ipv4_address(7);
  EXPECT_EQ(find_name(50), "alice");
  EXPECT_EQ(find_name(5), "unknown");
  endpoint.address = AccountingCluster::get_ipv4_address(8);
  EXPECT_EQ(find_name(50), "unknown");
}

// A replay of version 0.2.0 reported that its first packet had waited since the host's boot.
TEST_F(IdentityLookupTest, WaitInAnEdgeWithholdsNoNameBeforeItsReport) {
  start_alice();
  send_at(100, {kInterim, "alice", 100, 90});
  cluster.advance_to(150);
  add_delay(-5000, 150.1, /*is_before_stamp=*/true);
  send_at(200, {kInterim, "alice", 200, 190});
  EXPECT_EQ(find_name(50), "alice");
  EXPECT_EQ(find_name(150.05), "alice?");
  EXPECT_EQ(find_name(160), "alice");
}

// Version 0.2.0 let any function emit these types.
TEST_F(IdentityLookupTest, IgnoresEventsOfOtherFunctionsWithReservedTypes) {
  start_alice();
  cluster.advance_to(20);
  const std::string subscriber = to_string(AccountingCluster::get_ipv4_address(7));
  cluster.add_store_event("session", {{"subscriber_ip", subscriber}});
  cluster.add_store_event("session", {{"subscriber_ip", subscriber}, {"identity", 5}});
  cluster.add_store_event("accounting", {{"subscriber_ip", subscriber}, {"status", "stop"}});
  cluster.add_store_event("accounting", {{"subscriber_ip", subscriber}, {"status", 1}});
  cluster.add_store_event(
      "nat_block", {{"subscriber_ip", subscriber}, {"public_ip", to_string(endpoint.address)}});
  send_at(100, {kInterim, "alice", 100, 90});
  EXPECT_EQ(find_name(50), "alice");
  const Time time = AccountingCluster::to_time(50);
  EXPECT_EQ(describe_answer(look_up_imsi(cluster.collect_events(), "alice", {time, time + 1s})),
            "alicealice");
}

class UniqueIdLookupTest : public IdentityLookupTest {
 protected:
  UniqueIdLookupTest() : IdentityLookupTest("unique_session_ids = true") {}
};

TEST_F(UniqueIdLookupTest, StopNeedsNeitherTheSessionTimeNorTheIdentity) {
  start_alice();
  send_at(100, {.status = kStop, .timestamp = 100, .session_id = "alice"});
  EXPECT_EQ(find_name(50), "alice");
}

TEST_F(IdentityLookupTest, StopWithoutTheSessionTimeOrTheIdentityProvesNothing) {
  start_alice();
  send_at(100, {.status = kInterim, .user = "alice", .timestamp = 100});
  send_at(200, {.status = kStop, .timestamp = 200, .session_time = 190, .session_id = "alice"});
  EXPECT_EQ(find_name(50), "alice?");
}

}  // namespace
}  // namespace chainkeeper
