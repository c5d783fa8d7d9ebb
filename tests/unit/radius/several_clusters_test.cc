// Identities in the files of an upgraded cluster, and of two sites.
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "collector/event_archive.h"
#include "collector/identity_lookup.h"
#include "launcher/interrupt.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

class SeveralClustersTest : public testing::Test {
 protected:
  void add_event(int second, std::string_view type, Json fields) {
    fields["subscriber_ip"] = "100.64.0.7";
    lines_ += format_event(Time(second * 1s), type, 0, next_sequence_++, fields) + '\n';
  }

  void add_block(int second, const char* action, Json fields = Json::object()) {
    fields.update({{"action", action},
                   {"public_ip", "198.18.0.1"},
                   {"first_port", 1024},
                   {"last_port", 1535}});
    add_event(second, "nat_block", fields);
  }

  // Its session began at `start_second`.
  void add_request(int second, const char* status, const char* user, int start_second) {
    add_event(second, "accounting",
              {{"status", status},
               {"session_id", user},
               {"request_identity", {{"user_name", user}}},
               {"event_timestamp", second},
               {"session_time", second - start_second}});
  }

  void collect_events(const char* directory, int first_second, int last_second) {
    directories_.push_back(root_.get_path() / directory);
    directories_.erase(std::unique(directories_.begin(), directories_.end()), directories_.end());
    EventArchive archive(directories_.back(), layout, {});
    archive.add_events(0,
                       {{.time = Time(first_second * 1s)},
                        {0, BatchIndex{1}, next_sequence_, Time(last_second * 1s)}},
                       std::exchange(lines_, {}), {});
    archive.commit_events({});
  }

  // Alice has a lease in a cluster that archives no requests, and that is saved at second 100.
  void restore_old_cluster(bool is_outdated) {
    add_block(10, "allocate", {{"identity", {{"user_name", "alice"}}}});
    collect_events("events", 1, 100);
    layout.restored_cluster_id = layout.cluster_id++;
    layout.restore_point = {Time(110s), is_outdated, {{0, next_sequence_, Time(100s)}}};
  }

  std::pair<Evidence, std::string> find_identity(int second) const {
    const LookupAnswer answer =
        look_up_port(directories_, {*parse_address("198.18.0.1"), 1024, Time(second * 1s)});
    const Holding& holding = answer.holdings.at(0);
    return {holding.evidence, holding.identity.empty() ? "" : holding.identity.at("user_name")};
  }

  ClusterLayout layout{.cluster_id = 1, .partition_count = 1};

 private:
  TemporaryDirectory root_;
  std::vector<std::filesystem::path> directories_;
  std::string lines_;
  std::uint64_t next_sequence_ = 0;
};

using Identity = std::pair<Evidence, std::string>;

TEST_F(SeveralClustersTest, ReportedIdentityLastsUntilRequestsReplaceIt) {
  restore_old_cluster(/*is_outdated=*/false);
  add_request(200, "interim", "bob", 150);
  add_request(300, "interim", "bob", 150);
  add_block(400, "release", {{"reported_identity", {{"user_name", "bob"}}}});
  collect_events("events", 110, 500);
  EXPECT_EQ(find_identity(50), Identity(Evidence::kReported, "alice"));
  EXPECT_EQ(find_identity(120), Identity(Evidence::kReported, "alice"));
  EXPECT_EQ(find_identity(170), Identity(Evidence::kNone, ""));
  EXPECT_EQ(find_identity(250), Identity(Evidence::kProven, "bob"));
}

TEST_F(SeveralClustersTest, OutdatedRestoreEndsAReportedIdentity) {
  restore_old_cluster(/*is_outdated=*/true);
  collect_events("events", 110, 500);
  EXPECT_EQ(find_identity(50), Identity(Evidence::kReported, "alice"));
  EXPECT_EQ(find_identity(120), Identity(Evidence::kNone, ""));
}

TEST_F(SeveralClustersTest, RequestsOfAnotherSiteNameNobody) {
  add_block(10, "allocate", {{"reported_identity", {{"user_name", "alice"}}}});
  collect_events("first site", 1, 100);
  ++layout.cluster_id;
  add_request(5, "start", "bob", 5);
  add_request(90, "stop", "bob", 5);
  collect_events("second site", 1, 100);
  EXPECT_EQ(find_identity(50), Identity(Evidence::kNone, ""));
}

}  // namespace
}  // namespace chainkeeper
