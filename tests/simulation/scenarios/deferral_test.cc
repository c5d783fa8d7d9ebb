// A partition's deferred follower receives stamp entries without their records.
#include <utility>

#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

class DeferralTest : public Scenario {
 protected:
  DeferralTest() {
    settings.partition_count = 1;
    settings.store_count = 3;
  }

  // Returns a follower whose latest request had such an entry without the batch's commit entry.
  const Process& wait_for_incomplete_follower(Cluster& cluster) {
    cluster.get_network().add_delivery_observer([this](const Envelope& envelope) {
      envelope.visit<RaftEnvelope>([&](const RaftEnvelope& raft) {
        const auto* request = std::get_if<AppendRequest>(&raft.message);
        if (request == nullptr || request->entries.empty() || raft.group != kFirstPartition ||
            request->entries.back().kind != RaftEntryKind::kCommand) {
          return;
        }
        const auto entry = decode_from_bytes<PartitionEntry>(request->entries.back().data);
        const auto* stamp = std::get_if<StampEntry>(&entry);
        if (stamp != nullptr && stamp->has_lost_records()) follower_ = envelope.to;
      });
    });
    cluster.wait_until("a stamp entry without records", [&] { return follower_ != nullptr; });
    // The follower stays at that entry.
    drop_if<RaftEnvelope>(
        [this](const Envelope& envelope, const RaftEnvelope&) { return envelope.to == follower_; });
    return *follower_;
  }

 private:
  const Process* follower_ = nullptr;
};

TEST_F(DeferralTest, NextLeaderNeedsNoRecordsThatWereRemoved) {
  Cluster& cluster = start_cluster();
  const Process& follower = wait_for_incomplete_follower(cluster);
  cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  cluster.get_network().heal();
  ASSERT_NE(wait_for_leader(kFirstPartition).process, &follower);
  cluster.run_for(2s);

  cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
  wait_for_commits(0);
  cluster.finish();
}

TEST_F(DeferralTest, RecoveryFromTheDeferredFollowerDiscardsBatchesWithoutRecords) {
  Cluster& cluster = start_cluster();
  const std::size_t survivor_index = get_store_index(wait_for_incomplete_follower(cluster));
  cluster.record_data_loss();
  for (std::size_t index = 0; std::cmp_less(index, settings.store_count); ++index) {
    if (index != survivor_index) cluster.start_store(index);
  }
  cluster.get_network().heal();
  cluster.run_for(1s);
  ASSERT_FALSE(cluster.find_leader(kFirstPartition));

  bool is_reported = false;
  const auto inspect_event = [&](const LoggedEvent& event) {
    const std::string* json = find_event_json(event);
    is_reported |= json != nullptr && json->find("partition_recovered") != std::string::npos;
  };
  observe<EventReply>([&](const Envelope&, const EventReply& reply) {
    for (const EventChunk& chunk : reply.chunks) {
      for (const EventBatch& batch : chunk.batches)
        visit_logged_events(batch.events.get_view(), inspect_event);
    }
  });
  cluster.recover_lost_groups();
  ASSERT_GT(wait_for_leader(kFirstPartition).report.generation, 0);
  ASSERT_EQ(count_recoveries(kFirstPartition), 1U);
  cluster.require_progress();
  cluster.wait_until("the event of the recovery", [&] { return is_reported; });
}

}  // namespace
}  // namespace chainkeeper::simulation
