#include "export/export_election.h"

#include <gmock/gmock.h>

#include <set>

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class ExportElectionTest : public testing::Test {
 protected:
  void start_collector(std::uint64_t id) { elections_.try_emplace(id, NodeId{id}); }

  // Returns every collector that was a sender meanwhile. Votes take one step.
  std::set<std::uint64_t> run_for(Duration duration) {
    std::set<std::uint64_t> senders;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 200ms) {
      for (auto& [id, election] : elections_) {
        std::vector<NodeId> peers;
        for (const auto& entry : elections_) {
          if (entry.first != id) peers.push_back({entry.first});
        }
        election.update_state(peers, failing_ids_.contains(id), now_);
        if (election.is_sender()) senders.insert(id);
      }
      exchange_votes();
    }
    return senders;
  }

  void exchange_votes() {
    if (are_votes_lost_) return;
    for (const auto& [sender_id, sender] : std::map(elections_)) {
      for (auto& [id, election] : elections_) {
        if (id != sender_id) election.handle_vote({sender_id}, sender.get_vote());
      }
    }
  }

  std::map<std::uint64_t, ExportElection> elections_;
  std::set<std::uint64_t> failing_ids_;
  bool are_votes_lost_ = false;
  MonotonicTime now_;
};

TEST_F(ExportElectionTest, CollectorsThatStartTogetherHaveOneSender) {
  for (const std::uint64_t id : {1, 2, 3}) start_collector(id);
  EXPECT_THAT(run_for(60s), SizeIs(1));
}

TEST_F(ExportElectionTest, SenderStaysUntilItIsGone) {
  start_collector(1);
  EXPECT_THAT(run_for(200ms), ElementsAre(1));
  start_collector(2);
  EXPECT_THAT(run_for(60s), ElementsAre(1));
  elections_.erase(1);
  EXPECT_THAT(run_for(200ms), ElementsAre(2));
}

TEST_F(ExportElectionTest, CollectorThatReachesTheDestinationReplacesOneThatDoesNot) {
  start_collector(1);
  run_for(1s);
  start_collector(2);
  failing_ids_ = {1};
  run_for(ExportElection::kFailureTimeout + 1s);
  EXPECT_THAT(run_for(120s), ElementsAre(2));
}

TEST_F(ExportElectionTest, CollectorsThatCannotExchangeVotesBothSendUntilTheyCan) {
  are_votes_lost_ = true;
  for (const std::uint64_t id : {1, 2}) start_collector(id);
  EXPECT_THAT(run_for(3 * ExportElection::kVoteTimeout), ElementsAre(1, 2));
  are_votes_lost_ = false;
  run_for(1s);
  EXPECT_THAT(run_for(60s), SizeIs(1));
}

TEST_F(ExportElectionTest, CollectorReplacesAnOwnerWhoseVotesHaveStopped) {
  start_collector(1);
  run_for(1s);
  start_collector(2);
  run_for(1s);
  are_votes_lost_ = true;
  EXPECT_THAT(run_for(ExportElection::kVoteLifetime), ElementsAre(1));
  EXPECT_THAT(run_for(2 * ExportElection::kVoteTimeout), ElementsAre(1, 2));
}

TEST_F(ExportElectionTest, CollectorThatReachesNoPartitionDoesNotClaim) {
  ExportElection election(NodeId{1});
  election.update_state(std::nullopt, /*is_failing=*/false, now_ + 60s);
  EXPECT_FALSE(election.is_sender());
}

}  // namespace
}  // namespace chainkeeper
