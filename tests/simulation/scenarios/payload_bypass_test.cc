// The verifier executes each accepted header-only record with its payload, so every run here also
// shows that the omissions changed no verdict, event or row.
#include "simulation/fault_injector.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class PayloadBypass : public Scenario {
 protected:
  PayloadBypass() {
    settings.function_types = {"ids"};
    settings.partition_count = 1;
    settings.mean_burst_interval = 1ms;
    settings.max_payload_byte_count = 200;
    settings.max_flow_packet_count = 60;
    settings.stream_depth = 1000;
  }

  // Starts a cluster whose only traffic is one connection with a waiver, 1,500 bytes from its
  // start.
  Cluster& start_waived_connection() {
    Cluster& cluster = start_cluster();
    cluster.set_sending(false);
    cluster.run_for(100ms);
    cluster.get_edge(0).set_outcome_observer([this](std::uint32_t, const Outcome& outcome) {
      last_drop_reason_ = outcome.drop_reason;
      has_refusal_ |= outcome.is_omission_refused;
      overtaking_count_ += has_refusal_ && outcome.verdict == Verdict::kForward ? 1 : 0;
    });
    send_packet(cluster, Direction::kOutbound, {kClient, kServer, kTcp, "", kTcpSyn});
    send_packet(cluster, Direction::kInbound,
                {kServer, kClient, kTcp, "", kTcpSyn | kTcpAck, 0, 1});
    EXPECT_EQ(send_segments(cluster, 15), "WWWWWWWWWWWhhhh");
    return cluster;
  }

  std::string send_segments(Cluster& cluster, int count) {
    const std::string payload(100, '.');
    std::string trace;
    for (; count > 0; --count, next_sequence_ += payload.size()) {
      trace += send_packet(cluster, Direction::kOutbound,
                           {kClient, kServer, kTcp, payload, kTcpAck, next_sequence_, 1});
    }
    return trace;
  }

  // Sends a frame with a segment of `byte_count` bytes, and does not wait for its outcome.
  void submit_segment(Cluster& cluster, std::size_t byte_count) {
    const std::string payload(byte_count, '.');
    cluster.get_edge(0).submit_record(
        0, RecordKind::kOutboundPacket,
        build_packet({kClient, kServer, kTcp, payload, kTcpAck, next_sequence_, 1}));
    next_sequence_ += byte_count;
    cluster.get_edges()[0]->wake();
    cluster.run_for(1ms);
  }

  void submit_fragmented_segment(Cluster& cluster) const {
    const std::string payload(100, '.');
    const PacketBytes segment =
        build_packet({kClient, kServer, kTcp, payload, kTcpAck, next_sequence_, 1});
    for (const PacketBytes& fragment : fragment_packet(segment, 64, 1))
      cluster.get_edge(0).submit_record(0, RecordKind::kOutboundPacket, fragment);
    cluster.get_edges()[0]->wake();
    cluster.run_for(1ms);
  }

  // Cuts the edge off with five frames in flight, of which two lack their payload.
  Cluster& cut_edge_with_frames() {
    Cluster& cluster = start_waived_connection();
    const OmissionCounters& omissions = cluster.get_edge(0).get_client().get_counters().omissions;
    const std::uint64_t omitted_count = omissions.record_count;
    cluster.get_network().isolate(*cluster.get_edges()[0], 1500ms);
    for (const std::size_t byte_count : {10, 100, 10, 100, 10}) submit_segment(cluster, byte_count);
    EXPECT_EQ(omissions.record_count, omitted_count + 2);
    return cluster;
  }

  static void release_subscriber(Cluster& cluster) {
    cluster.get_edge(1).submit_record(0, RecordKind::kRelease, get_bytes(kClient.address));
    cluster.get_edges()[1]->wake();
    cluster.run_for(100ms);
  }

  bool has_refusal() const { return has_refusal_; }

  void raise_stream_depth(Cluster& cluster) {
    const ConfigVersion version = start_reload();
    cluster.wait_until("the reload",
                       [&] { return get_partition_report(0).config_version == version; });
  }

  // Waits for the frames of cut_edge_with_frames. Returns the number of segments that pass the
  // chain after a refused one, and so before its second stamp.
  int count_overtaking_segments(Cluster& cluster, std::uint64_t pending_count = 5) const {
    const EdgeClient& client = cluster.get_edge(0).get_client();
    EXPECT_EQ(client.get_pending_count(), pending_count);
    cluster.wait_until("the outcomes", [&] { return client.get_pending_count() == 0; });
    return overtaking_count_;
  }

  static inline const Endpoint kClient = make_endpoint("100.64.1.1", 5000);
  static inline const Endpoint kServer = make_endpoint("203.0.113.200", 443);

 private:
  // Returns 'W' if the packet travelled whole, 'h' if only its headers did, and 'd' if it was
  // dropped for that reason.
  char send_packet(Cluster& cluster, Direction direction, const PacketSpec& spec) const {
    const EdgeClient& client = cluster.get_edge(0).get_client();
    const std::uint64_t omitted_count = client.get_counters().omissions.record_count;
    cluster.get_edge(0).submit_record(0, get_record_kind(direction), build_packet(spec));
    cluster.get_edges()[0]->wake();
    cluster.wait_until("the outcome", [&] { return client.get_pending_count() == 0; });
    if (last_drop_reason_ == kPayloadOmittedReason) return 'd';
    return client.get_counters().omissions.record_count > omitted_count ? 'h' : 'W';
  }

  std::uint32_t next_sequence_ = 1;
  std::uint8_t last_drop_reason_ = 0;
  bool has_refusal_ = false;
  int overtaking_count_ = 0;
};

TEST_F(PayloadBypass, WaiverSurvivesFailoversAndExpires) {
  Cluster& cluster = start_waived_connection();
  cluster.get_network().kill(get_active_instance(0));
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  EXPECT_EQ(send_segments(cluster, 2), "hh");
  cluster.run_for(5s);
  EXPECT_EQ(send_segments(cluster, 2), "Wh");
  cluster.finish();
}

TEST_F(PayloadBypass, ReloadByTheControllerWithdrawsTheWaiversOfABusyEdge) {
  Cluster& cluster = start_waived_connection();
  cluster.set_sending(true);
  start_reload();
  cluster.run_for(1s);
  cluster.set_sending(false);
  cluster.run_for(100ms);
  EXPECT_EQ(send_segments(cluster, 8), "WWWWWWhh");
  cluster.finish();
}

TEST_F(PayloadBypass, FramesInFlightDuringAReloadKeepTheirOrder) {
  Cluster& cluster = cut_edge_with_frames();
  raise_stream_depth(cluster);
  EXPECT_EQ(count_overtaking_segments(cluster), 0);
  EXPECT_EQ(send_segments(cluster, 6), "WWWWhh");
  cluster.finish();
}

TEST_F(PayloadBypass, NewLeaderStampsNoOmissionFromBeforeAReload) {
  Cluster& cluster = cut_edge_with_frames();
  raise_stream_depth(cluster);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  EXPECT_EQ(count_overtaking_segments(cluster), 0);
  EXPECT_EQ(send_segments(cluster, 6), "WWWWhh");
  cluster.finish();
}

TEST_F(PayloadBypass, FramesInFlightDuringAReleaseKeepTheirOrder) {
  settings.edge_count = 2;
  Cluster& cluster = cut_edge_with_frames();
  release_subscriber(cluster);
  EXPECT_EQ(count_overtaking_segments(cluster), 0);
  EXPECT_EQ(send_segments(cluster, 2), "WW");
  cluster.finish();
}

TEST_F(PayloadBypass, EmptySegmentFollowsTheRefusedOnes) {
  settings.edge_count = 2;
  Cluster& cluster = cut_edge_with_frames();
  submit_segment(cluster, 0);
  release_subscriber(cluster);
  EXPECT_EQ(count_overtaking_segments(cluster, /*pending_count=*/6), 0);
  cluster.finish();
}

TEST_F(PayloadBypass, WholeSegmentsBehindAcceptedOmissionsAreNotRefused) {
  Cluster& cluster = cut_edge_with_frames();
  count_overtaking_segments(cluster);
  EXPECT_FALSE(has_refusal());
  cluster.finish();
}

TEST_F(PayloadBypass, FragmentedSegmentFollowsTheRefusedOnes) {
  settings.edge_count = 2;
  Cluster& cluster = cut_edge_with_frames();
  submit_fragmented_segment(cluster);
  release_subscriber(cluster);
  EXPECT_EQ(count_overtaking_segments(cluster, /*pending_count=*/7), 0);
  EXPECT_TRUE(has_refusal());
  cluster.finish();
}

TEST_F(PayloadBypass, FragmentsBehindAcceptedOmissionsAreNotRefused) {
  Cluster& cluster = cut_edge_with_frames();
  submit_fragmented_segment(cluster);
  count_overtaking_segments(cluster, /*pending_count=*/7);
  EXPECT_FALSE(has_refusal());
  cluster.finish();
}

TEST_F(PayloadBypass, FramesThatAReloadSendsAgainFollowAnEarlierRefusal) {
  settings.edge_count = 2;
  settings.replica_count = settings.store_count = 1;
  Cluster& cluster = start_waived_connection();
  release_subscriber(cluster);
  cluster.get_network().cut(*cluster.get_stores()[0], *cluster.get_edges()[0], 1500ms);
  submit_segment(cluster, 100);
  raise_stream_depth(cluster);
  for (const std::size_t byte_count : {100, 10}) submit_segment(cluster, byte_count);
  EXPECT_EQ(count_overtaking_segments(cluster, /*pending_count=*/3), 0);
  EXPECT_TRUE(has_refusal());
  cluster.finish();
}

TEST_F(PayloadBypass, ReleaseByAnotherEdgeDropsOnePacketAndIsVerified) {
  settings.edge_count = 2;
  Cluster& cluster = start_waived_connection();
  cluster.get_edge(1).submit_record(0, RecordKind::kRelease, get_bytes(kClient.address));
  cluster.get_edges()[1]->wake();
  cluster.run_for(100ms);
  EXPECT_EQ(send_segments(cluster, 3), "dWW");
  cluster.finish();
}

TEST_F(PayloadBypass, IsVerifiedUnderRandomFaults) {
  settings.function_types = {"nat", "ids"};
  settings.partition_count = 2;
  std::uint64_t omitted_count = 0;
  for (settings.seed = 1; settings.seed <= 12; ++settings.seed) {
    SCOPED_TRACE(settings.seed);
    settings.edge_count = settings.seed % 3 + 1;
    settings.clock_mode = settings.seed % 2 == 0 ? ClockMode::kLive : ClockMode::kCapture;
    Cluster cluster(settings);
    FaultInjector injector(cluster, settings.seed, /*time_scale=*/1);
    cluster.start();
    injector.inject_faults(800ms);
    cluster.finish();
    omitted_count += cluster.get_edge(0).get_client().get_counters().omissions.record_count;
  }
  EXPECT_GT(omitted_count, 1000);
}

}  // namespace
}  // namespace chainkeeper::simulation
