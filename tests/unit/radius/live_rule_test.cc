// What requests do to the flows, the plan and the reported owner of an address.
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "unit/radius/accounting_cluster.h"

namespace chainkeeper {
namespace {

using enum SessionEffect;
using enum StatusType;

class LiveRuleTest : public testing::Test {
 protected:
  SessionEffect send_at(double seconds, const RequestFields& fields) {
    cluster.advance_to(seconds);
    return cluster.send_request(fields);
  }

  std::string describe_owner() { return cluster.get_owner() + " " + cluster.get_plan(); }

  AccountingCluster cluster;
  const RequestFields alice_start{.user = "alice", .timestamp = 10, .plan = "premium"};
  const RequestFields alice_stop{kStop, "alice", 20, 10};
  const RequestFields bob_start{.user = "bob", .timestamp = 20, .plan = "basic"};
};

TEST_F(LiveRuleTest, StartAndStopEndTheFlowsAndThePlan) {
  const PublicEndpoint unowned = cluster.send_packet();
  EXPECT_EQ(send_at(10, alice_start), kHandover);
  const PublicEndpoint first = cluster.send_packet();
  EXPECT_NE(first, unowned);
  EXPECT_EQ(describe_owner(), "alice premium");
  cluster.get_harness().fail_over();
  EXPECT_EQ(send_at(20, alice_stop), kHandover);
  EXPECT_EQ(describe_owner(), " ");
  EXPECT_NE(cluster.send_packet(), first);
}

TEST_F(LiveRuleTest, NewestSessionKeepsItsStateInEveryOrder) {
  std::vector<RequestFields> requests{
      alice_start, {kInterim, "alice", 15, 5, {}, "", "premium"}, alice_stop, bob_start};
  std::array order{0, 1, 2, 3};
  do {
    AccountingCluster permuted;
    permuted.advance_to(60);
    for (const int index : order) permuted.send_request(requests[index]);
    const PublicEndpoint endpoint = permuted.send_packet();
    for (const int index : order) EXPECT_EQ(permuted.send_request(requests[index]), kNone);
    EXPECT_EQ(permuted.send_packet(), endpoint);
    EXPECT_EQ(permuted.get_owner() + permuted.get_plan(), "bobbasic");
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(LiveRuleTest, UndatedRepetitionsChangeNothing) {
  const std::vector<RequestFields> requests{{.user = "alice", .session_id = "1", .plan = "premium"},
                                            {.status = kStop, .user = "alice", .session_id = "1"},
                                            {.user = "bob", .session_id = "1", .plan = "basic"}};
  for (const RequestFields& request : requests) EXPECT_EQ(send_at(10, request), kHandover);
  for (const RequestFields& request : requests) EXPECT_EQ(send_at(19, request), kNone);
  EXPECT_EQ(describe_owner(), "bob basic");
}

TEST_F(LiveRuleTest, InterimUpdateTakesOverWithoutEndingAFlow) {
  send_at(10, alice_start);
  const PublicEndpoint endpoint = cluster.send_packet();
  EXPECT_EQ(send_at(30, {kInterim, "bob", 30, 10, {}, "", "basic"}), kTakeover);
  EXPECT_EQ(describe_owner(), "bob basic");
  EXPECT_EQ(cluster.send_packet(), endpoint);
  // A wrong decision lasts until the holder's next update.
  EXPECT_EQ(send_at(31, {kInterim, "alice", 31, 21, {}, "", "premium"}), kTakeover);
  EXPECT_EQ(describe_owner(), "alice premium");
  // Only a new owner loses a plan that its update does not name.
  send_at(32, {kInterim, "alice", 32, 22});
  EXPECT_EQ(describe_owner(), "alice premium");
  send_at(40, {kInterim, "carol", 40, 5});
  EXPECT_EQ(describe_owner(), "carol ");
}

TEST_F(LiveRuleTest, InterimUpdateThatIsDatedAfterItsStopRestoresNothing) {
  const RequestFields update{kInterim, "alice", 21, 11, {}, "", "premium"};
  for (const bool is_stop_first : {true, false}) {
    AccountingCluster ordered;
    ordered.advance_to(21);
    ordered.send_request(alice_start);
    ordered.send_request(is_stop_first ? alice_stop : update);
    ordered.send_request(is_stop_first ? update : alice_stop);
    EXPECT_EQ(ordered.get_owner() + ordered.get_plan(), "") << is_stop_first;
  }
}

TEST_F(LiveRuleTest, DedicatedBearersEndNoFlow) {
  send_at(10, alice_start);
  const PublicEndpoint endpoint = cluster.send_packet();
  // The row has no room for all of them.
  for (int second = 11; second < 20; ++second) {
    send_at(second, {.user = "alice", .timestamp = second, .session_id = std::to_string(second)});
  }
  for (int second = 11; second < 20; ++second)
    EXPECT_EQ(send_at(21, {kStop, "alice", 21, 21 - second, {}, std::to_string(second)}), kNone);
  EXPECT_EQ(cluster.send_packet(), endpoint);
  EXPECT_EQ(describe_owner(), "alice premium");
  EXPECT_EQ(send_at(22, {kStop, "alice", 22, 12}), kHandover);
}

TEST_F(LiveRuleTest, StopIndicatorEndsBearersWhoseStopsAreLost) {
  send_at(10, alice_start);
  send_at(11, {.user = "alice", .timestamp = 11, .session_id = "dedicated"});
  RequestFields stop = alice_stop;
  stop.is_last_bearer = true;
  EXPECT_EQ(send_at(20, stop), kHandover);
  EXPECT_EQ(describe_owner(), " ");
}

TEST_F(LiveRuleTest, BearerThatOvertakesTheDefaultBearerEndsNoFlow) {
  send_at(11, {.user = "alice", .timestamp = 11, .session_id = "dedicated"});
  send_at(13, alice_start);
  EXPECT_EQ(send_at(15, {kStop, "alice", 15, 4, {}, "dedicated"}), kNone);
  EXPECT_EQ(cluster.get_owner(), "alice");
}

TEST_F(LiveRuleTest, ClockThatIsDaysWrongDoesNotFreezeTheAddress) {
  send_at(10, {.user = "alice", .timestamp = 900'000});
  EXPECT_EQ(send_at(20, bob_start), kHandover);
  EXPECT_EQ(send_at(30, {.user = "carol", .timestamp = -900'000}), kHandover);
}

TEST_F(LiveRuleTest, TimestampsOfASlowClockOrderTheUpdates) {
  send_at(1000, alice_start);
  send_at(1001, {kInterim, "alice", 130, 120, {}, "", "basic"});
  EXPECT_EQ(send_at(1002, {kInterim, "alice", 70, {}, {}, "", "premium"}), kNone);
  cluster.release_address();
  EXPECT_EQ(send_at(1300, {kInterim, "alice", 430, 420, {}, "", "basic"}), kTakeover);
}

TEST_F(LiveRuleTest, OwnerAndBearersSurviveAPowerCut) {
  send_at(10, alice_start);
  send_at(11, {.user = "alice", .timestamp = 11, .session_id = "dedicated"});
  cluster.get_harness().cut_power();
  EXPECT_EQ(send_at(12, alice_start), kNone);
  EXPECT_EQ(send_at(13, {kStop, "alice", 13, 2, {}, "dedicated"}), kNone);
  EXPECT_EQ(cluster.get_owner(), "alice");
}

TEST_F(LiveRuleTest, ReleaseCommandOutlastsRepeatedRequestsButNotTheNextUpdate) {
  const RequestFields update{kInterim, "alice", 15, 5, {}, "", "premium"};
  send_at(10, alice_start);
  send_at(15, update);
  cluster.release_address();
  EXPECT_EQ(send_at(16, alice_start), kNone);
  EXPECT_EQ(send_at(17, update), kNone);
  EXPECT_EQ(send_at(310, {kInterim, "alice", 310, 300, {}, "", "premium"}), kTakeover);
  EXPECT_EQ(describe_owner(), "alice premium");
}

TEST_F(LiveRuleTest, RequestsWithoutASubscriberAddressChangeNothing) {
  send_at(10, alice_start);
  for (const StatusType status : {kStart, kInterim, kStop, kAccountingOn})
    EXPECT_EQ(send_at(20, {.status = status, .user = "alice", .address = std::nullopt}), kNone);
  EXPECT_EQ(send_at(20, {.user = "alice", .address = 1000}), kNone);
  EXPECT_EQ(describe_owner(), "alice premium");
  EXPECT_EQ(cluster.get_harness().count_rows("nat", "sessions"), 1);
}

TEST_F(LiveRuleTest, OwnerOmitsAnAttributeThatDoesNotFitTheRow) {
  send_at(10, {.user = "alice", .user_name = std::string(253, '\xff')});
  EXPECT_EQ(cluster.get_harness().get_state().at(0)["value"]["identity"],
            Json({{"imsi", "alice"}}));
}

TEST(LiveRuleLimitTest, FullTableRefusesAnAddressUntilAnEndedSessionExpires) {
  AccountingCluster cluster("max_sessions_per_partition = 1");
  cluster.send_request({kStop, "alice"});
  const RequestFields start{.user = "bob", .plan = "basic", .address = 8};
  EXPECT_EQ(cluster.send_request(start), kNone);
  EXPECT_EQ(cluster.get_plan(8), "");
  cluster.advance_to(600);
  EXPECT_EQ(cluster.send_request(start), kHandover);
}

// A listener that was cut off submits its copies of requests that another one has answered.
TEST_F(LiveRuleTest, CopiesThatWaitedInAListenerChangeNothing) {
  for (const int client_clock_error : {0, -3600}) {
    for (const int wait_seconds : {10, 400, 700, 80'000}) {
      for (const bool is_stopped : {false, true}) {
        const int base = 5000 + client_clock_error;
        std::vector<std::pair<int, RequestFields>> requests{
            {5000, {.user = "alice", .timestamp = base, .plan = "premium"}},
            {5010, {kStop, "alice", base + 10, 9}},
            {5020, {.user = "bob", .timestamp = base + 20, .plan = "premium"}},
            {5030, {kInterim, "bob", base + 30, 10, {}, "", "premium"}},
            {5400, {kInterim, "bob", base + 400, 380, {}, "", "basic"}}};
        if (is_stopped) requests.push_back({5401, {kStop, "bob", base + 401, 381}});
        AccountingCluster cut;
        for (const auto& [seconds, request] : requests) {
          cut.advance_to(seconds + 1);
          ASSERT_NE(cut.send_request(request), kNone);
        }
        const int now = 5402 + wait_seconds;
        cut.advance_to(now);
        for (const auto& [seconds, request] : requests) {
          EXPECT_EQ(cut.send_request(request, /*clock_error=*/seconds - now), kNone)
              << seconds << " after " << wait_seconds;
        }
        EXPECT_EQ(cut.get_owner() + cut.get_plan(), is_stopped ? "" : "bobbasic");
      }
    }
  }
}

TEST_F(LiveRuleTest, RepeatedInterimUpdateUndoesNoCommand) {
  for (const bool is_dated : {true, false}) {
    AccountingCluster repeated;
    const auto send_interim = [&](const std::string& bearer, int seconds) {
      return repeated.send_request({.status = kInterim,
                                    .user = "alice",
                                    .timestamp = is_dated ? std::optional(seconds) : std::nullopt,
                                    .session_id = bearer,
                                    .plan = "premium"});
    };
    repeated.advance_to(10);
    for (const char* bearer : {"1", "2"}) ASSERT_NE(send_interim(bearer, 10), kNone);
    repeated.get_harness().send_command(
        "rate_limiter", {{"action", "set_plan"}, {"address", "100.64.0.7"}, {"plan", "basic"}});
    repeated.advance_to(15);
    for (const char* bearer : {"1", "2"}) EXPECT_EQ(send_interim(bearer, 10), kNone);
    EXPECT_EQ(repeated.get_plan(), "basic");

    repeated.advance_to(70);
    EXPECT_EQ(send_interim("1", 70), kUpdate);
    EXPECT_EQ(repeated.get_plan(), "premium");
  }
}

TEST_F(LiveRuleTest, RequestsThatWaitedInTheClientChangeNothing) {
  send_at(20, bob_start);
  for (RequestFields request : {alice_start, RequestFields{kStop, "alice", 15, 5}}) {
    send_at(400, {kInterim, "bob", 400, 380, {}, "", "basic"});
    request.delay = 400 - *request.timestamp;
    EXPECT_EQ(cluster.send_request(request), kNone);
  }
  EXPECT_EQ(describe_owner(), "bob basic");
}

TEST_F(LiveRuleTest, LateStopOfTheLastBearerSparesTheNextAttachment) {
  send_at(10, alice_start);
  send_at(23, {.user = "alice", .timestamp = 23, .session_id = "next", .plan = "basic"});
  const PublicEndpoint endpoint = cluster.send_packet();
  RequestFields stop = alice_stop;
  stop.is_last_bearer = true;
  EXPECT_EQ(send_at(25, stop), kNone);
  EXPECT_EQ(describe_owner(), "alice basic");
  EXPECT_EQ(cluster.send_packet(), endpoint);
  EXPECT_EQ(send_at(30, {kStop, "alice", 30, 7, {}, "next"}), kHandover);
}

TEST_F(LiveRuleTest, StopOutlastsAPowerCut) {
  send_at(10, alice_start);
  send_at(20, alice_stop);
  cluster.get_harness().cut_power();
  EXPECT_EQ(send_at(30, alice_start), kNone);
  EXPECT_EQ(send_at(30, {kInterim, "alice", 15, 5, {}, "", "premium"}), kNone);
  EXPECT_EQ(describe_owner(), " ");
}

}  // namespace
}  // namespace chainkeeper
