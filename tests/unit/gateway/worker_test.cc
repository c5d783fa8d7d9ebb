#include "gateway/worker.h"

#include <sys/eventfd.h>

#include <thread>

#include <gtest/gtest.h>

#include "runtime/action.h"
#include "support/loopback_address.h"
#include "support/reported_wait.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

struct IdleInterfaces : Interfaces {
  std::size_t get_mtu(Side /*side*/) const override { return 1500; }
  std::vector<int> get_descriptors() const override { return {}; }
  void receive_packets(int /*descriptor*/, const PacketHandler& /*handle_packet*/) override {}
  void send_packet(Side /*side*/, ByteView /*packet*/) override {}
  void flush() override {}
};

TEST(GatewayWorkerTest, FunctionWithAReusedIdInheritsNoDrops) {
  GatewayCounters* counters = nullptr;
  const auto interfaces = make_interface_set([&](const ThreadShare&, GatewayCounters& opened) {
    counters = &opened;
    return std::make_unique<IdleInterfaces>();
  });
  // The worker never runs, so it sends nothing to this store address.
  ClusterAccess access{{.cluster_id = 1, .partition_count = 1}, {{0x7f000001, 1}}};
  std::vector<FunctionConfig>& functions = access.layout.functions;
  for (const char* name : {"kept", "replaced", "removed"}) {
    functions.emplace_back().name = name;
    functions.back().id = functions.size();
  }
  std::deque<HandoffQueue> queues;
  queues.emplace_back(1024);
  ProgressBoard board(1, get_monotonic_time());
  GatewayWorker worker(0, queues, board, *interfaces, access, {}, {});
  for (const FunctionConfig& function : functions)
    counters->chain_drop_counts[{to_stage(function.id), 0}] = 5;

  functions.pop_back();
  functions.back().name = "replacement";
  worker.update_cluster(access, {}, MonotonicTime::max());

  ASSERT_EQ(counters->chain_drop_counts.size(), 1);
  EXPECT_EQ(counters->chain_drop_counts.begin()->first.first, to_stage(functions.front().id));
}

// Has one descriptor, which is always readable, and delivers `packets` on `side`.
struct ScriptedInterfaces final : IdleInterfaces {
  explicit ScriptedInterfaces(std::vector<PacketBytes>& queued_packets) : packets(queued_packets) {}

  std::vector<int> get_descriptors() const override { return {event.get()}; }
  void receive_packets(int /*descriptor*/, const PacketHandler& handle_packet) override {
    for (const PacketBytes& packet : std::exchange(packets, {})) handle_packet(side, packet);
  }

  std::vector<PacketBytes>& packets;
  Side side = Side::kOutside;
  FileDescriptor event{eventfd(1, EFD_CLOEXEC)};
};

// Two threads have separate streams to a partition, which keep no common order.
TEST(GatewayWorkerTest, HeldPacketsUseTheThreadOfTheLaterPacketsOfTheirFlow) {
  std::array<std::vector<PacketBytes>, 2> inputs;
  const auto interfaces = make_interface_set([&](const ThreadShare& share, GatewayCounters&) {
    return std::make_unique<ScriptedInterfaces>(inputs.at(share.index));
  });
  SocketTransport silent_store({0x7f000001, 0});
  const ClusterAccess access{{.cluster_id = 1, .partition_count = 2},
                             {silent_store.get_id().address}};
  const AddressPlan plan{2, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
  AddressPlan next_plan = plan;
  next_plan.public_prefixes.push_back(*parse_prefix("198.19.0.0/24"));
  std::deque<HandoffQueue> queues;
  ProgressBoard board(inputs.size(), get_monotonic_time());
  std::deque<GatewayWorker> workers;
  while (queues.size() < inputs.size()) queues.emplace_back(1U << 20U);
  while (workers.size() < inputs.size()) {
    workers.emplace_back(workers.size(), queues, board, *interfaces, access, plan,
                         WorkerOptions{.initial_plan_expiry = MonotonicTime::min()});
  }
  const auto run_workers = [&] {
    for (GatewayWorker& worker : workers) worker.run_once(0s);
  };
  constexpr std::uint32_t kAddressCount = 32;
  const auto receive_packets = [&] {
    for (std::uint32_t index = 0; index < kAddressCount; ++index) {
      inputs[0].push_back(
          build_packet({kServer, {IpAddress::from_ipv4(0xc613'0000 + index), 2000}}));
    }
    run_workers();
  };

  receive_packets();
  for (GatewayWorker& worker : workers) {
    worker.update_cluster(access, next_plan, MonotonicTime::max());
    run_workers();
  }
  receive_packets();

  std::uint64_t received_count = 0;
  for (std::uint32_t index = 0; index < workers.size(); ++index) {
    EXPECT_EQ(workers[index].get_client().get_edge().get_pending_count(index), kAddressCount);
    received_count += workers[index].get_counters().received.outside.packet_count;
  }
  EXPECT_EQ(received_count, 2 * kAddressCount);
}

TEST(GatewayWorkerTest, PacketOfThePreviousClusterStaysOnlyWithTheNewThreadOfItsFlow) {
  std::array<std::vector<PacketBytes>, 2> inputs;
  const auto interfaces = make_interface_set([&](const ThreadShare& share, GatewayCounters&) {
    return std::make_unique<ScriptedInterfaces>(inputs.at(share.index));
  });
  SocketTransport silent_store({0x7f000001, 0});
  ClusterAccess access{{.cluster_id = 1, .partition_count = 1}, {silent_store.get_id().address}};
  AddressPlan plan{1, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
  std::deque<HandoffQueue> queues;
  ProgressBoard board(inputs.size(), get_monotonic_time());
  std::deque<GatewayWorker> workers;
  while (queues.size() < inputs.size()) queues.emplace_back(1U << 20U);
  while (workers.size() < inputs.size())
    workers.emplace_back(workers.size(), queues, board, *interfaces, access, plan, WorkerOptions{});
  constexpr std::uint32_t kAddressCount = 64;
  for (std::uint32_t index = 0; index < kAddressCount; ++index)
    inputs[0].push_back(build_packet({kServer, {IpAddress::from_ipv4(0xc612'0000 + index), 2000}}));
  workers[0].run_once(0s);

  ++access.layout.cluster_id;
  access.layout.partition_count = plan.partition_count = 2;
  for (GatewayWorker& worker : workers) worker.update_cluster(access, plan, MonotonicTime::max());
  workers[1].run_once(0s);

  const EdgeClient& edge = workers[1].get_client().get_edge();
  EXPECT_EQ(edge.get_pending_count(0), 0);  // Worker 0 sends the later packets of partition 0.
  EXPECT_GT(edge.get_pending_count(1), 0);
  std::uint64_t lost_count = 0;
  for (const GatewayWorker& worker : workers)
    lost_count += worker.get_counters().get_drop_count(GatewayDrop::kLostInCluster);
  EXPECT_EQ(lost_count + edge.get_pending_count(), kAddressCount);
}

// The store never answers, so the queue of the partition fills.
TEST(GatewayWorkerTest, EveryPacketThatIsReadAwaitsAnOutcomeOrIsReportedAsLost) {
  for (const ProtocolVersion version : {7, 8}) {
    std::vector<PacketBytes> input;
    const auto interfaces = make_interface_set([&](const ThreadShare&, GatewayCounters&) {
      return std::make_unique<ScriptedInterfaces>(input);
    });
    SocketTransport silent_store({0x7f000001, 0});
    const ClusterAccess access{
        {.cluster_id = 1, .partition_count = 256, .protocol_version = version},
        {silent_store.get_id().address}};
    const AddressPlan plan{256, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
    std::deque<HandoffQueue> queues;
    queues.emplace_back(1U << 20U);
    ProgressBoard board(1, get_monotonic_time());
    GatewayWorker worker(0, queues, board, *interfaces, access, plan, {.queues_overload = true});
    constexpr std::uint64_t kPacketCount = 1000;
    input.assign(kPacketCount, build_packet({kServer, make_endpoint("198.18.0.0", 2000), kUdp,
                                             std::string(1400, 'x')}));
    worker.run_once(0s);

    const EdgeClient& edge = worker.get_client().get_edge();
    const std::uint64_t shed_count = worker.get_counters().get_drop_count(GatewayDrop::kQueueFull);
    EXPECT_GT(shed_count, 0);
    EXPECT_EQ(edge.get_pending_count() + shed_count, kPacketCount);
    // Protocol 8 has a report, which waits for capacity. Protocol 7 has only the time of the loss.
    EXPECT_EQ(worker.count_unfinished_records() - edge.get_pending_count(), version == 8 ? 1 : 0);
    EXPECT_EQ(edge.collect_progress().get_progress(0).own.loss_time == MonotonicTime::min(),
              version == 8);
  }
}

class GatewayRepartitionTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kPartitionCount = 64;

  GatewayRepartitionTest() {
    queues.emplace_back(1U << 20U);
    worker.emplace(0, queues, board_, *interfaces_, access_, plan_, WorkerOptions{});
  }

  void replace_cluster(std::uint32_t partition_count) {
    ++access_.layout.cluster_id;
    access_.layout.partition_count = plan_.partition_count = partition_count;
    worker->update_cluster(access_, plan_, MonotonicTime::max());
  }

  std::uint64_t count_lost_packets() const {
    return worker->get_counters().get_drop_count(GatewayDrop::kLostInCluster);
  }

  const Endpoint last_partition_end{IpAddress::from_ipv4(0xc612'0000 + kPartitionCount - 1), 2000};
  std::vector<PacketBytes> input;
  std::deque<HandoffQueue> queues;

 private:
  FileDescriptor leader_ = open_shared_datagram_socket({get_process_loopback_ip(), 0});
  ClusterAccess access_{{.cluster_id = 1, .partition_count = kPartitionCount},
                        {get_local_address(leader_)}};
  AddressPlan plan_{
      kPartitionCount, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
  std::unique_ptr<InterfaceSet> interfaces_ =
      make_interface_set([this](const ThreadShare&, GatewayCounters&) {
        return std::make_unique<ScriptedInterfaces>(input);
      });
  ProgressBoard board_{1, get_monotonic_time()};

 protected:
  std::optional<GatewayWorker> worker;
};

// Most of the time passes in update_cluster, so most timeouts fall into it.
TEST_F(GatewayRepartitionTest, FragmentsThatTimeOutDuringTheChangeStayAccountedFor) {
  constexpr std::uint16_t kFragmentCount = 200;
  const std::string payload(100, 'x');
  const PacketBytes packet = build_packet({kServer, last_partition_end, kUdp, payload});
  const MonotonicTime deadline = get_monotonic_time() + 300s;
  for (std::uint32_t index = 0; worker->get_fragment_counters().timeout_count < kFragmentCount;
       ++index) {
    ASSERT_LT(get_monotonic_time(), deadline);
    if (index < kFragmentCount) input.push_back(fragment_packet(packet, 64, index).back());
    worker->run_once(0s);
    std::this_thread::sleep_for(1ms);
    replace_cluster(index % 2 == 0 ? 1 : kPartitionCount);
  }
  EXPECT_EQ(count_lost_packets() + worker->count_unfinished_records(), kFragmentCount);
}

TEST_F(GatewayRepartitionTest, SecondPassFromAThreadOfThePreviousClusterIsLost) {
  replace_cluster(1);
  const PacketBytes packet = build_packet({kServer, last_partition_end});
  ByteWriter records;
  write_record(records, {.kind = RecordKind::kHairpinPacket,
                         .body = packet,
                         .wait = kPartitionCount - 1,
                         .is_replayed = true});  // As a thread in its first session marks it.
  ASSERT_TRUE(queues.front().push_buffer(records));
  worker->run_once(0s);
  EXPECT_EQ(count_lost_packets(), 1);
  EXPECT_EQ(worker->get_client().get_edge().get_pending_count(), 0);
}

// A worker is paused while the test does not run it. Worker 0 sends to partition 0.
class GatewayPauseTest : public testing::Test {
 protected:
  static constexpr Duration kPause = 300ms;
  static constexpr Duration kHoldTimeout = 1s;  // Of a fragment.

  GatewayPauseTest() {
    while (queues_.size() < inputs_.size()) queues_.emplace_back(1U << 20U);
    while (workers.size() < inputs_.size())
      workers.emplace_back(workers.size(), queues_, board, *interfaces_, access_, plan_,
                           WorkerOptions{});
  }

  // Worker `index` reads packets for a pool that only the next plan has, and holds them for kPause.
  void hold_packets_for_plan(std::size_t index) {
    AddressPlan old_plan = plan_;
    old_plan.public_prefixes = {*parse_prefix("198.19.0.0/24")};
    workers[index].update_cluster(access_, old_plan, MonotonicTime::min());
    read_packets(index);
    for (std::size_t other = 0; other < workers.size(); ++other) empty_kernel_queue(other);
    run_workers(kPause);
    workers[index].update_cluster(access_, plan_, MonotonicTime::max());
    workers[0].run_once(0s);
  }

  void empty_kernel_queue(std::size_t index) {
    eventfd_t count = 0;
    eventfd_read(workers[index].get_interfaces().get_descriptors().front(), &count);
  }

  void read_packets(std::size_t index) {
    for (std::uint32_t host = 0; host < 4; ++host)
      inputs_[index].push_back(
          build_packet({kServer, {IpAddress::from_ipv4(0xc612'0000 + host), 2000}}));
    eventfd_write(workers[index].get_interfaces().get_descriptors().front(), 1);
    workers[index].run_once(0s);
  }

  void read_packet(const PacketBytes& packet) {
    inputs_[0].push_back(packet);
    for (GatewayWorker& worker : workers) worker.run_once(0s);
  }

  void send_records() {
    EdgeClient& edge = workers[0].get_client().get_edge();
    EXPECT_GT(edge.get_pending_count(0), 0);
    edge.flush();
    announce_leader(edge, leader_, get_monotonic_time());
    workers[0].run_once(0s);
  }

  Duration get_reported_wait() {
    send_records();
    return receive_reported_wait(leader_);
  }

  void run_workers(Duration duration) {
    for (const MonotonicTime end = get_monotonic_time() + duration; get_monotonic_time() < end;) {
      for (GatewayWorker& worker : workers) worker.run_once(1ms);
    }
  }

 private:
  FileDescriptor leader_ = open_shared_datagram_socket({get_process_loopback_ip(), 0});
  ClusterAccess access_{{.cluster_id = 1, .partition_count = 2}, {get_local_address(leader_)}};
  AddressPlan plan_{2, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
  std::array<std::vector<PacketBytes>, 2> inputs_;
  std::unique_ptr<InterfaceSet> interfaces_ =
      make_interface_set([this](const ThreadShare& share, GatewayCounters&) {
        return std::make_unique<ScriptedInterfaces>(inputs_.at(share.index));
      });
  std::deque<HandoffQueue> queues_;

 protected:
  ProgressBoard board{inputs_.size(), get_monotonic_time()};
  std::deque<GatewayWorker> workers;
};

TEST_F(GatewayPauseTest, BacklogThatOutlastsASecondPauseHasWaitedForBoth) {
  std::this_thread::sleep_for(kPause);
  workers[0].run_once(0s);
  std::this_thread::sleep_for(2 * kPause);
  read_packets(0);
  EXPECT_GE(get_reported_wait(), 3 * kPause);
}

// As when an ArrivalLog is full. An earlier time would let a burst at the end of the pause exceed a
// rate limit.
TEST_F(GatewayPauseTest, BacklogWithoutTimestampsArrivesWhenItIsRead) {
  std::this_thread::sleep_for(kPause);
  const MonotonicTime resume_time = get_monotonic_time();
  read_packets(0);
  send_records();
  EdgeClient& edge = workers[0].get_client().get_edge();
  EXPECT_LT(edge.collect_progress().get_progress(0).own.complete_until, resume_time - kPause / 2);
  MonotonicTime arrival_time;
  edge.set_outcome_handler(
      [&](std::uint32_t, const Outcome&) { arrival_time = edge.get_arrival_time(); });
  edge.handle_datagram({}, build_outcome_datagram(workers[0].get_id(), 1).get_view(), resume_time);
  EXPECT_GE(arrival_time, resume_time);
}

TEST_F(GatewayPauseTest, PacketAfterTheBacklogHasNotWaited) {
  std::this_thread::sleep_for(kPause);
  const MonotonicTime resume_time = get_monotonic_time();
  empty_kernel_queue(0);
  workers[0].run_once(0s);
  read_packets(0);
  const Duration wait = get_reported_wait();
  EXPECT_GE(wait, 0s);
  // A descheduling of this test can count twice: as a pause, and as the age of the frame.
  EXPECT_LE(wait, 2 * (get_monotonic_time() - resume_time));
}

// A held fragment would be submitted later, without the pause as its input delay.
TEST_F(GatewayPauseTest, LaterFragmentIsNotHeldAfterAPauseThatExceedsTheHoldTimeout) {
  const std::string payload(100, 'x');
  const std::vector<PacketBytes> fragments = fragment_packet(
      build_packet({kServer, {IpAddress::from_ipv4(0xc612'0000), 2000}, kUdp, payload}), 64, 7);
  read_packet(fragments.front());
  std::this_thread::sleep_for(1100ms);
  read_packet(fragments.back());
  EXPECT_EQ(workers[0].get_client().get_edge().get_pending_count(0), 2);
}

// The first fragments have passed another gateway, and the NAT must keep their datagram.
TEST_F(GatewayPauseTest, HeldFragmentReportsThePausesBeforeAndDuringItsHold) {
  const std::string payload(100, 'x');
  const std::vector<PacketBytes> fragments = fragment_packet(
      build_packet({kServer, {IpAddress::from_ipv4(0xc612'0000), 2000}, kUdp, payload}), 64, 7);
  const MonotonicTime start_time = get_monotonic_time();
  std::this_thread::sleep_for(kPause);
  read_packet(fragments.back());
  empty_kernel_queue(0);
  std::this_thread::sleep_for(kPause);
  EdgeClient& edge = workers[0].get_client().get_edge();
  const MonotonicTime deadline = get_monotonic_time() + 60s;
  while (edge.get_pending_count(0) == 0) {
    ASSERT_LT(get_monotonic_time(), deadline);
    workers[0].run_once(0s);
  }
  EXPECT_LE(edge.collect_progress().get_progress(0).own.complete_until, start_time + kHoldTimeout);
  EXPECT_GE(get_reported_wait(), 2 * kPause);
}

TEST_F(GatewayPauseTest, HeldFragmentHoldsTheProgressOnlyFromItsTimeoutOn) {
  const std::string payload(100, 'x');
  read_packet(
      fragment_packet(
          build_packet({kServer, {IpAddress::from_ipv4(0xc612'0000), 2000}, kUdp, payload}), 64, 7)
          .back());
  const MonotonicTime read_time = get_monotonic_time();
  for (std::size_t index = 0; index < workers.size(); ++index) empty_kernel_queue(index);
  std::this_thread::sleep_for(kHoldTimeout + kPause);
  const auto get_complete_until = [&] {
    return board.get_progress().get_progress(0).own.complete_until;
  };
  while (get_complete_until() <= read_time + kPause) {
    ASSERT_LT(get_monotonic_time(), read_time + 60s);
    run_workers(10ms);
  }
  run_workers(kPause);
  EXPECT_LE(get_complete_until(), read_time + kHoldTimeout);
}

TEST_F(GatewayPauseTest, PausedThreadHoldsTheProgressOfAllPartitions) {
  for (std::size_t index = 0; index < workers.size(); ++index) empty_kernel_queue(index);
  const MonotonicTime pause_time = get_monotonic_time();
  while (get_monotonic_time() < pause_time + kPause) workers[0].run_once(1ms);
  EXPECT_LE(board.get_progress().get_progress(0).own.complete_until, pause_time);
  const MonotonicTime deadline = get_monotonic_time() + 60s;
  while (board.get_progress().get_progress(0).own.complete_until < pause_time + kPause) {
    ASSERT_LT(get_monotonic_time(), deadline);
    run_workers(10ms);
  }
}

TEST_F(GatewayPauseTest, PacketThatWasHeldForAPlanReportsThatWait) {
  hold_packets_for_plan(0);
  EXPECT_GE(get_reported_wait(), kPause);
}

TEST_F(GatewayPauseTest, PacketThatAnotherThreadHeldForAPlanReportsThatWait) {
  hold_packets_for_plan(1);
  EXPECT_GE(get_reported_wait(), kPause);
}

TEST_F(GatewayPauseTest, StopSubmitsTheHeldFragments) {
  const std::string payload(100, 'x');
  read_packet(
      fragment_packet(
          build_packet({kServer, {IpAddress::from_ipv4(0xc612'0000), 2000}, kUdp, payload}), 64, 7)
          .back());
  workers[0].stop_receiving();
  EXPECT_EQ(workers[0].count_unfinished_records(), 1);
  workers[0].run_once(0s);
  EXPECT_EQ(workers[0].get_client().get_edge().get_pending_count(0), 1);
  EXPECT_EQ(workers[0].count_unfinished_records(), 1);
}

// Gateway::drain reports a lossless stop only without input.
TEST_F(GatewayPauseTest, UnreadAndRecentPacketsCountAsInput) {
  const MonotonicTime start_time = get_monotonic_time();
  EXPECT_TRUE(workers[0].has_input_since(start_time));
  empty_kernel_queue(0);
  EXPECT_FALSE(workers[0].has_input_since(start_time));
  read_packets(0);
  empty_kernel_queue(0);
  EXPECT_TRUE(workers[0].has_input_since(start_time));
  EXPECT_FALSE(workers[0].has_input_since(get_monotonic_time() + 1s));
}

TEST_F(GatewayPauseTest, OnlyThePacketsOfARefusedFlowAreDroppedAndReportedAsLost) {
  const auto build_inbound_packet = [](std::uint16_t port) {
    return build_packet({kServer, {IpAddress::from_ipv4(0xc612'0000), port}});
  };
  const MonotonicTime start_time = get_monotonic_time();
  board.get_refused_flows().add_flow(build_inbound_packet(2000), start_time + 60s);
  board.get_refused_flows().add_flow(build_inbound_packet(2001), start_time - 1s);
  board.get_refused_flows().add_flow(build_inbound_packet(2002), start_time + 60s);
  for (std::uint16_t port = 2000; port < 2004; ++port) read_packet(build_inbound_packet(port));

  EdgeClient& edge = workers[0].get_client().get_edge();
  EXPECT_EQ(edge.get_pending_count(0), 2);
  EXPECT_EQ(workers[0].get_counters().get_drop_count(GatewayDrop::kOverload), 2);
  EXPECT_EQ(workers[0].get_counters().received.outside.packet_count, 4);
  EXPECT_GE(edge.collect_progress().get_progress(0).own.loss_time, start_time);
}

TEST_F(GatewayPauseTest, EachTurnHasABudget) {
  const PacketBytes packet = build_packet({kServer, {IpAddress::from_ipv4(0xc612'0000), 2000}});
  EdgeClient& edge = workers[0].get_client().get_edge();
  read_packet(packet);
  EXPECT_LE(edge.get_turn_budget().get_share(/*queue_count=*/1),
            TurnBudget::kMaxQuantumCount * TurnBudget::kQuantum);
}

TEST_F(GatewayPauseTest, PacketOfAnotherThreadKeepsItsWait) {
  empty_kernel_queue(0);
  const MonotonicTime end_time = get_monotonic_time() + kPause;
  while (get_monotonic_time() < end_time) workers[0].run_once(1ms);
  read_packets(1);
  workers[0].run_once(0s);
  EXPECT_GE(get_reported_wait(), kPause);
}

// The packet may be the reply that a subscriber of partition 0 awaits.
TEST(GatewayWorkerTest, PacketToASubscriberHoldsTheProgressOfTheReceiversPartition) {
  const AddressPlan plan{2, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
  std::uint32_t sender = 0x6440'0001;
  while (plan.get_partition(IpAddress::from_ipv4(sender)) != 1) ++sender;
  std::vector<PacketBytes> input{
      build_packet({{IpAddress::from_ipv4(sender), 1000}, {*parse_address("198.18.0.0"), 2000}})};
  const auto interfaces = make_interface_set([&](const ThreadShare&, GatewayCounters&) {
    auto scripted = std::make_unique<ScriptedInterfaces>(input);
    scripted->side = Side::kInside;
    return scripted;
  });
  const FileDescriptor leader = open_shared_datagram_socket({get_process_loopback_ip(), 0});
  const ClusterAccess access{{.cluster_id = 1, .partition_count = 2}, {get_local_address(leader)}};
  std::deque<HandoffQueue> queues;
  queues.emplace_back(1024);
  ProgressBoard board(1, get_monotonic_time());
  GatewayWorker worker(0, queues, board, *interfaces, access, plan, {});
  EdgeClient& edge = worker.get_client().get_edge();
  worker.run_once(0s);
  ASSERT_EQ(edge.get_pending_count(1), 1);

  EXPECT_LE(edge.collect_progress().get_progress(0).hairpin.complete_until, get_monotonic_time());
}

TEST(InputBacklogTest, BacklogEndsAfterOneSecondOfReading) {
  const MonotonicTime start = get_monotonic_time();
  InputBacklog backlog;
  backlog.add_pause(start, start + 8s);
  backlog.add_pause(start + 8500ms, start + 20s);
  EXPECT_EQ(backlog.find_start_time(start + 20'400ms), start);
  EXPECT_EQ(backlog.find_start_time(start + 20'600ms), start + 8500ms);
  EXPECT_EQ(backlog.find_start_time(start + 21s), std::nullopt);
}

}  // namespace
}  // namespace chainkeeper
