// The simulator itself: it is reproducible, and its checks can fail.
#include <gmock/gmock.h>

#include "simulation/edge_segment.h"
#include "simulation/random_run.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

using SimulatorTest = Scenario;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(SimulatorTest, SeedReproducesEveryDeliveredByte) {
  std::set<std::uint64_t> digests;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const RunResult first = run_seed(seed);
    EXPECT_EQ(run_seed(seed).trace_digest, first.trace_digest) << "seed " << seed;
    digests.insert(first.trace_digest);
  }
  EXPECT_EQ(digests.size(), 20);
}

// The functions see another packet than the one that the edge forwards.
class AlteredPacketTest : public Scenario {
 protected:
  // Flips a bit of one ingress frame, at the offset that `get_offset` returns for the frame's size.
  Cluster& run_with_altered_frame(std::size_t (*get_offset)(std::size_t byte_count)) {
    Cluster& cluster = start_cluster();
    cluster.get_network().add_observer([this, get_offset](const Envelope& envelope) {
      envelope.visit<IngressHeader>([&](const IngressHeader&) {
        if (!has_only_packets(read_edge_segment<IngressHeader>(envelope).bytes) ||
            std::exchange(is_altered_, true))
          return;
        envelope.bytes.get_mutable_data()[get_offset(envelope.bytes.size())] ^= 1U;
      });
    });
    cluster.run_for(100ms);
    EXPECT_TRUE(is_altered_);
    return cluster;
  }

 private:
  // The last byte of a tick is its kind, and a changed kind causes another violation.
  static bool has_only_packets(ByteView frame) {
    if (frame.size() < kIngressFrameHeaderBytes + 50) return false;
    for (ByteReader reader(frame.subspan(kIngressFrameHeaderBytes)); !reader.is_at_end();) {
      if (!is_packet(read_record(reader).kind)) return false;
    }
    return true;
  }

  bool is_altered_ = false;
};

TEST_F(AlteredPacketTest, DetectsAlteredAddress) {
  constexpr std::size_t kAddressOffset = 15;  // In the source, for both IP versions.
  Cluster& cluster = run_with_altered_frame([](std::size_t) {
    return kIngressHeaderBytes + kIngressFrameHeaderBytes + kRecordHeaderBytes + kAddressOffset;
  });
  EXPECT_THROW(cluster.finish(), Violation);
}

TEST_F(AlteredPacketTest, DetectsAlteredLastByte) {
  Cluster& cluster = run_with_altered_frame([](std::size_t byte_count) { return byte_count - 1; });
  EXPECT_THAT([&] { cluster.finish(); },
              ThrowsMessage<Violation>(HasSubstr("differs from the submitted one")));
}

TEST_F(SimulatorTest, DetectsAlteredTranslation) {
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  bool is_altered = false;
  cluster.get_network().add_observer([&](const Envelope& envelope) {
    envelope.visit<EgressHeader>([&](const EgressHeader&) {
      if (is_altered || read_edge_segment<EgressHeader>(envelope).bytes.size() !=
                            kEgressFrameHeaderBytes + sizeof(Action))
        return;
      std::uint8_t* action =
          envelope.bytes.get_mutable_data() + kEgressHeaderBytes + kEgressFrameHeaderBytes;
      is_altered = load_unaligned<Action>(action).kind == ActionKind::kTranslate;
      if (is_altered) action[offsetof(Action, port)] ^= 1U;
    });
  });
  cluster.run_for(100ms);
  ASSERT_TRUE(is_altered);
  EXPECT_THROW(cluster.finish(), Violation);
}

TEST_F(SimulatorTest, DetectsLackOfProgress) {
  Cluster& cluster = start_cluster();
  cluster.start_store(0);
  cluster.start_store(1);
  EXPECT_THAT([&] { cluster.finish(); }, ThrowsMessage<Violation>(HasSubstr("no progress")));
}

TEST_F(SimulatorTest, TrafficAndFailoverContinueWithoutControllerAndEtcd) {
  Cluster& cluster = start_cluster();
  cluster.get_control_plane().stop_etcd(60s, EtcdDisk::kIntact);
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  cluster.get_network().kill(get_active_instance(0));
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(200ms);
  wait_for_commits(0);
  wait_for_commits(1);
  cluster.finish();
}

TEST_F(SimulatorTest, RecoveryOfIdleClusterFromOneReplicaLosesNothing) {
  settings.clock_mode = ClockMode::kCapture;
  Cluster& cluster = start_cluster();
  cluster.require_progress();
  cluster.run_for(200ms);
  cluster.start_store(0);
  cluster.start_store(1);
  cluster.run_for(1s);
  ASSERT_FALSE(cluster.find_leader(kFirstPartition));
  cluster.recover_lost_groups();
  ASSERT_GT(wait_for_leader(kFirstPartition).report.generation, 0);
  ASSERT_EQ(count_recoveries(kFirstPartition), 1U);
  cluster.get_edge(0).submit_record(0, RecordKind::kTick);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
