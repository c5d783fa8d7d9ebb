// Nodes with the program's older protocol, and nodes with both, in one simulated cluster under
// random faults. It is built for this release and for the next one.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "instance/instance_node.h"
#include "simulation/fault_injector.h"
#include "simulation/require.h"
#include "store/store_node.h"
#include "support/seed_count.h"

namespace chainkeeper::simulation {
namespace {

const ProtocolRange kNewProtocols = get_program_protocols();
const ProtocolRange kOldProtocols{kNewProtocols.oldest, kNewProtocols.oldest};

template <typename NodeType>
ProtocolVersion get_newest_version(const Process& process) {
  return process.get_node<NodeType>().make_report().version.protocols.newest;
}

class MixedVersionTest : public testing::TestWithParam<int> {
 protected:
  MixedVersionTest() {
    spdlog::set_level(spdlog::level::off);
    cluster.get_network().add_delivery_observer(
        [this](const Envelope& envelope) { check_delivery(envelope); });
    cluster.start();
  }

  // Requires that a node gets only what its version can read.
  void check_delivery(const Envelope& envelope) {
    envelope.visit<ProcessBatch>([&](const ProcessBatch& batch) {
      if (get_needed_version(batch) < kNewProtocols.newest) return;
      ++new_message_count;
      require(get_newest_version<InstanceNode>(*envelope.to) == kNewProtocols.newest,
              "an old instance got the field");
    });
    envelope.visit<RaftEnvelope>([&](const RaftEnvelope& raft) {
      const auto* append = std::get_if<AppendRequest>(&raft.message);
      if (append == nullptr || !raft.group.is_partition()) return;
      for (const RaftEntry& entry : append->entries) {
        if (entry.kind != RaftEntryKind::kCommand ||
            get_needed_version(decode_from_bytes<PartitionEntry>(entry.data)) <
                kNewProtocols.newest) {
          continue;
        }
        ++new_entry_count;
        require(get_newest_version<StoreNode>(*envelope.to) == kNewProtocols.newest,
                "an old store got the entry");
      }
    });
  }

  // Replaces `count` store nodes, and as many instances, under faults.
  void replace_nodes(const ProtocolRange& protocols, std::size_t count) {
    cluster.set_installed_protocols(protocols);
    for (std::size_t index = 0; index < count; ++index) {
      injector.inject_faults(100ms);
      cluster.heal();
      cluster.wait_until("redundancy",
                         [&] { return cluster.can_lose_store(*cluster.get_stores()[index]); });
      cluster.start_store(index);
      cluster.start_instance(index);
    }
  }

  ControlReply request_finalization() {
    const ClusterStatus status = settle_cluster();
    const ConfigVersion version = status.config.version;
    return cluster.call_controller(
        FinalizeRequest{{.protocols = kNewProtocols}, {version, status.config}});
  }

  ClusterStatus settle_cluster() {
    cluster.require_progress();
    cluster.set_sending(true);
    ClusterStatus settled;
    cluster.wait_for_status("the end of the reloads", [&](const ClusterStatus& status) {
      return (settled = status).is_converged && status.is_config_settled;
    });
    cluster.run_for(500ms);
    return settled;
  }

  Cluster cluster{{.seed = static_cast<std::uint64_t>(GetParam()),
                   .function_types = {"digest", "digest"},
                   .store_count = 4,
                   .controller_count = 2,
                   .clock_mode = GetParam() % 2 == 0 ? ClockMode::kLive : ClockMode::kCapture,
                   .has_disks = GetParam() % 3 == 0,
                   .protocols = kOldProtocols}};
  FaultInjector injector{cluster, static_cast<std::uint64_t>(GetParam()), /*time_scale=*/1};
  int new_message_count = 0;
  int new_entry_count = 0;
};

TEST_P(MixedVersionTest, UpgradesAfterARollbackAndLosesNothing) {
  replace_nodes(kNewProtocols, 2 + GetParam() % 3);
  replace_nodes(kOldProtocols, 1 + GetParam() % 2);
  EXPECT_THAT(request_finalization().reason, testing::HasSubstr("upgrade it first"));
  replace_nodes(kNewProtocols, 4);
  EXPECT_EQ(new_message_count + new_entry_count, 0);

  ASSERT_EQ(request_finalization().reason, "");
  // An etcd that lost the request before any store node had it needs it again, as from the command.
  injector.inject_faults(300ms);
  ASSERT_EQ(request_finalization().reason, "");
  replace_nodes(kNewProtocols, 2);  // They load snapshots with the added field.
  const ClusterStatus status = settle_cluster();
  for (const GroupStatus& group : status.groups) {
    EXPECT_EQ(group.protocol_version, kNewProtocols.newest);
  }
#ifdef CHAINKEEPER_NEXT_RELEASE
  EXPECT_GT(new_message_count, 0);
  EXPECT_GT(new_entry_count, 0);
#endif
  cluster.finish();

  cluster.set_installed_protocols(kOldProtocols);
  GetParam() % 2 == 0 ? cluster.start_store(0) : cluster.start_instance(0);
  EXPECT_THROW(cluster.run_for(5s), ProtocolVersionError);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedVersionTest, testing::Range(1, 1 + get_seed_count(24)));

}  // namespace
}  // namespace chainkeeper::simulation
