#include "edge/load_shedder.h"

#include <deque>
#include <map>
#include <random>
#include <string>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"
#include "edge/costly_flow_queue.h"
#include "packet/rewrite.h"

namespace chainkeeper {
namespace {

constexpr Duration kTick = 500us;
constexpr Duration kPacketCost = 5us;
constexpr double kCapacity = 1s / kPacketCost;
constexpr std::uint32_t kFirstSubscriberAddress = 0x6440'0000;
constexpr std::uint32_t kFirstPublicAddress = 0xc612'0000;
constexpr std::uint32_t kPublicAddressCount = 100;

// Subscribers that behave alike.
struct Group {
  std::uint32_t first_subscriber = 0;
  std::uint32_t subscriber_count = 0;
  double packets_per_second = 0;
  double outbound_share = 0.3;
  Duration reported_cost{};
  bool gets_replies = false;  // One for each outbound packet.
  bool has_mappings = true;
  double attempt_share = 0;   // Of its packets are replies to attempts that passed another edge.
  bool sweeps_ports = false;  // The packets of `attempt_share` cycle through all even local ports.
  std::uint16_t port_count = 1;  // Of each subscriber, without `gets_replies`.

  struct Counters {
    std::uint64_t offered_count = 0;
    std::uint64_t shed_count = 0;
    std::uint64_t reply_count = 0;
    std::uint64_t shed_reply_count = 0;
    std::uint64_t late_count = 0;  // Over 25 ms.
    Duration max_delay{};
  } counters;

  double get_shed_share() const { return 1.0 * counters.shed_count / counters.offered_count; }
  double get_late_share() const { return 1.0 * counters.late_count / counters.offered_count; }
};

// Models a partition as a FIFO queue in front of a NAT. Each public address has subscribers of
// every group.
class GatewayLoadShedderTest : public testing::Test {
 protected:
  // Starts at 70% of the capacity. Each of `downloaders` has more load than each of `causers` will.
  explicit GatewayLoadShedderTest(bool holds_costly_flows = true)
      : holds_costly_flows_(holds_costly_flows) {
    run_for(2s);
    reset_counters();
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kTick) {
      for (Group* group : {&browsers, &downloaders, &causers}) offer_packets(*group);
      for (; !replies_.empty() && replies_.front().time <= now_; replies_.pop_front()) {
        Group::Counters& counters = replies_.front().group->counters;
        ++counters.reply_count;
        counters.shed_reply_count += offer_packet(replies_.front()) ? 0 : 1;
      }
      // At the start of a tick, they would always find the shedder's reserve refilled.
      offer_packets(receivers_);
      const bool is_queue_full = queue_.size() >= queue_capacity;
      process_packets();
      shedder_.get_controller(0).poll(queue_.empty() ? 0s : now_ - queue_.front().time,
                                      is_queue_full, is_catching_up, now_);
      if (holds_costly_flows_) costly_flows_.update_activation(shedder_.is_congested(0), now_);
      release_held_packets();
    }
  }

  // Four subscribers offer 20 times the capacity to a nearly idle partition.
  void run_costly_flood() {
    max_batch_count = 1000;
    browsers.packets_per_second = 3000;
    downloaders.packets_per_second = 0;
    run_for(10s);
    reset_counters();
    causers = {causers.first_subscriber, 4, 20'000, /*outbound_share=*/1, /*reported_cost=*/1ms};
    run_for(3s);
  }

  // The flows' subscriber shares the public address of the first of `causers`.
  void run_inbound_flows(Duration duration) {
    receivers_ = {causers.first_subscriber + kPublicAddressCount, 1, 500, /*outbound_share=*/0};
    receivers_.port_count = 20;
    run_for(duration);
    receivers_.packets_per_second = 0;
  }

  // Counts the packets of run_inbound_flows, which start 150 ms after a sweep of their address.
  std::uint64_t count_shed_packets_during_sweep() {
    causers = {causers.first_subscriber, 1, 1.3 * kCapacity};
    causers.attempt_share = 1;
    causers.has_mappings = false;
    causers.sweeps_ports = true;
    run_for(150ms);
    run_inbound_flows(300ms);
    EXPECT_GT(causers.get_shed_share(), 0.5);
    return receivers_.counters.shed_count;
  }

  void reset_counters() { browsers.counters = downloaders.counters = causers.counters = {}; }

  void expect_protected_bystanders() {
    for (const Group* group : {&browsers, &downloaders}) {
      EXPECT_LT(group->get_shed_share(), 0.001);
      EXPECT_LT(group->get_late_share(), 0.03);  // The first 150 ms of 5 s.
    }
  }

  void expect_no_shedding() {
    for (const Group* group : {&browsers, &downloaders, &causers}) {
      EXPECT_EQ(group->counters.shed_count, 0);
    }
  }

  Group browsers{0, 10'000, 0.5 * kCapacity};
  Group downloaders{10'000, 4, 0.2 * kCapacity};
  Group causers{10'004, 100};
  double speed = 1;
  bool is_catching_up = false;
  std::size_t max_queued_count = SIZE_MAX;
  // Beyond this, packets are lost, whereas the senders wait at `max_queued_count`.
  std::size_t queue_capacity = SIZE_MAX;
  std::uint64_t overflow_count = 0;
  Duration path_delay = 1ms;
  // Above 1, the partition takes up to this many packets at once, and releases their outcomes
  // together.
  std::size_t max_batch_count = 1;

 private:
  struct QueuedPacket {
    Group* group = nullptr;
    std::uint32_t subscriber = 0;
    std::uint16_t port_offset = 0;
    Direction direction = Direction::kOutbound;
    MonotonicTime time;
    std::uint16_t remote_port = 443;
    PacketBytes bytes;
    Duration hold_duration{};  // Before `time`.

    // The replies of `attempt_share` have other remote ports, and report no cost.
    Duration get_reported_cost() const { return remote_port == 443 ? group->reported_cost : 0s; }

    Endpoint get_endpoint(bool is_public) const {
      if (!is_public)
        return {IpAddress::from_ipv4(kFirstSubscriberAddress + subscriber), port_offset};
      return {
          IpAddress::from_ipv4(kFirstPublicAddress + subscriber % kPublicAddressCount),
          static_cast<std::uint16_t>(1024 + subscriber / kPublicAddressCount * 512 + port_offset)};
    }
  };

  void offer_packets(Group& group) {
    if (group.packets_per_second == 0) return;
    std::poisson_distribution<int> packet_counts(group.packets_per_second * to_seconds(kTick));
    for (int count = packet_counts(random_); count > 0 && queue_.size() < max_queued_count;
         --count) {
      if (group.attempt_share > 0 && std::bernoulli_distribution(group.attempt_share)(random_)) {
        const auto port_offset =
            static_cast<std::uint16_t>(group.sweeps_ports ? 2 * last_remote_port_ : 1);
        replies_.push_back({&group, group.first_subscriber, port_offset, Direction::kInbound, now_,
                            /*remote_port=*/++last_remote_port_});
        continue;
      }
      const bool is_outbound = std::bernoulli_distribution(group.outbound_share)(random_);
      const auto port_offset = 1 + group.counters.offered_count % group.port_count;
      offer_packet(
          {&group,
           static_cast<std::uint32_t>(group.first_subscriber + random_() % group.subscriber_count),
           static_cast<std::uint16_t>(is_outbound && group.gets_replies ? 2 + random_() % 510
                                                                        : port_offset),
           is_outbound ? Direction::kOutbound : Direction::kInbound, now_});
    }
  }

  bool offer_packet(QueuedPacket packet) {
    const bool is_inbound = packet.direction == Direction::kInbound;
    PacketSpec spec{packet.get_endpoint(is_inbound),
                    {IpAddress::from_ipv4(0xcb00'7101), packet.remote_port}};
    if (is_inbound) std::swap(spec.source, spec.destination);
    packet.bytes = build_packet(spec);
    ++packet.group->counters.offered_count;
    if (shedder_.is_congested(0) &&
        !shedder_.admit_packet(0, {get_record_kind(packet.direction), {}, packet.bytes}, now_)) {
      ++packet.group->counters.shed_count;
      return false;
    }
    if (queue_.size() >= queue_capacity) {
      ++overflow_count;
      return false;
    }
    // The arrival time of a held packet is its key in `held_packets_`.
    const bool is_held =
        costly_flows_.is_enabled() &&
        costly_flows_.hold_packet({get_record_kind(packet.direction), {}, packet.bytes},
                                  {MonotonicTime{Duration{++last_held_key_}}});
    if (is_held) held_packets_[last_held_key_] = packet;
    release_held_packets();
    if (!is_held) queue_.push_back(std::move(packet));
    return true;
  }

  void release_held_packets() {
    const auto take_packet = [&](const CostlyFlowQueue::HeldPacket& held) {
      return std::move(
          held_packets_.extract(held.origin.arrival_time.time_since_epoch().count()).mapped());
    };
    costly_flows_.release_packets(
        [&](const CostlyFlowQueue::HeldPacket& held) {
          QueuedPacket& packet = queue_.emplace_back(take_packet(held));
          packet.hold_duration = now_ - std::exchange(packet.time, now_);
          return outcome_count_ + queue_.size() - 1;
        },
        [&](const CostlyFlowQueue::HeldPacket& held) {
          ++take_packet(held).group->counters.shed_count;
        });
  }

  void process_packets() {
    cpu_time_ =
        std::min(cpu_time_, Duration{}) + std::chrono::duration_cast<Duration>(speed * kTick);
    while (cpu_time_ > 0s) {
      for (; batch_count_ > 0; --batch_count_, queue_.pop_front()) finish_packet(queue_.front());
      for (; batch_count_ < std::min(max_batch_count, queue_.size()) &&
             now_ - queue_[batch_count_].time >= path_delay;
           ++batch_count_) {
        cpu_time_ -= kPacketCost + queue_[batch_count_].get_reported_cost();
      }
      if (batch_count_ == 0) return;
      if (max_batch_count > 1) continue;
      finish_packet(queue_.front());
      queue_.pop_front();
      batch_count_ = 0;
    }
  }

  void finish_packet(QueuedPacket& packet) {
    Group& group = *packet.group;
    const Record record{get_record_kind(packet.direction), {}, packet.bytes};
    Outcome outcome{.kind = record.kind,
                    .verdict = Verdict::kDrop,
                    .reported_cost = packet.get_reported_cost()};
    costly_flows_.record_outcome(costly_flows_.identify_flow(record), outcome.reported_cost);
    ++outcome_count_;
    const bool is_sampled = shedder_.sample_record(0, record);
    const bool is_outbound = packet.direction == Direction::kOutbound;
    if (group.has_mappings) {
      const Endpoint endpoint = packet.get_endpoint(is_outbound);
      rewrite_local_endpoint(packet.bytes, packet.direction, endpoint.address.to_ipv4(),
                             endpoint.port);
      outcome.verdict = Verdict::kForward;
      outcome.packet = packet.bytes;
    }
    shedder_.record_outcome(0, record, outcome, is_sampled, now_);
    shedder_.get_controller(0).record_frame_delay(now_ - packet.time);
    const Duration delay = now_ - packet.time + packet.hold_duration;
    group.counters.max_delay = std::max(group.counters.max_delay, delay);
    group.counters.late_count += delay > 25ms ? 1 : 0;
    if (is_outbound && group.gets_replies) {
      replies_.push_back(
          {&group, packet.subscriber, packet.port_offset, Direction::kInbound, now_ + 30ms});
    }
  }

  LoadShedder shedder_{/*partition_count=*/1, /*seed=*/7};
  Group receivers_;
  bool holds_costly_flows_;
  CostlyFlowQueue costly_flows_;
  std::map<std::uint32_t, QueuedPacket> held_packets_;
  std::uint32_t last_held_key_ = 0;
  EdgeSequence outcome_count_ = 0;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc*)
  MonotonicTime now_{1000s};
  std::uint16_t last_remote_port_ = 1024;
  Duration cpu_time_{};  // What the current tick has left.
  std::deque<QueuedPacket> queue_;
  std::size_t batch_count_ = 0;  // The packets at the front of `queue_` that are being processed.
  std::deque<QueuedPacket> replies_;
};

// The parameter is `holds_costly_flows`: `bench` uses the shedder without a CostlyFlowQueue.
class LoadShedderTest : public testing::WithParamInterface<bool>, public GatewayLoadShedderTest {
 protected:
  LoadShedderTest() : GatewayLoadShedderTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(, LoadShedderTest, testing::Bool());

using LoadShedderKnownIssueTest = GatewayLoadShedderTest;

TEST_P(LoadShedderTest, ShedsAPacketFloodFromItsSubscribersAndThenRecovers) {
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(5s);

  expect_protected_bystanders();
  EXPECT_NEAR(causers.get_shed_share(), 1 / 1.3, 0.03);  // They get the spare capacity.

  causers.packets_per_second = 0.01 * kCapacity;
  run_for(1s);
  reset_counters();
  run_for(500ms);

  expect_no_shedding();
  EXPECT_LE(browsers.counters.max_delay, 2ms);
}

// The change keeps the delay low for so long that shedding ends, although the congestion does not.
TEST_F(GatewayLoadShedderTest, ShedsAFloodThatMovesToOtherSubscribers) {
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(1s);
  causers.first_subscriber += 196;
  run_for(3s);

  expect_protected_bystanders();
  EXPECT_LT(browsers.counters.max_delay, 100ms);
}

TEST_P(LoadShedderTest, ShedsCostlyPacketsOfASubscriberWhoSendsFew) {
  causers = {causers.first_subscriber, 1, 260, /*outbound_share=*/0, /*reported_cost=*/5ms};
  browsers.packets_per_second *= 1.1;
  run_for(5s);

  EXPECT_GT(causers.get_shed_share(), 0.7);
  EXPECT_LT(browsers.get_shed_share(), 0.001);
  EXPECT_LT(downloaders.get_shed_share(), 0.001);
  EXPECT_LT(browsers.counters.max_delay, 100ms);
}

TEST_P(LoadShedderTest, ShedsASuddenFloodOfVeryCostlyPacketsAfterItsFirstBatch) {
  run_costly_flood();

  EXPECT_LT(browsers.counters.max_delay, 1s);
  EXPECT_LT(browsers.get_shed_share(), 0.001);
  reset_counters();
  run_for(500ms);
  EXPECT_LT(browsers.counters.max_delay, 100ms);
}

TEST_F(GatewayLoadShedderTest, SuddenFloodOfVeryCostlyPacketsKeepsTheDelayBelowTheHighestTarget) {
  run_costly_flood();

  EXPECT_LT(browsers.counters.max_delay, 250ms);
}

// Each subscriber's cost is unknown until its own first outcome.
TEST_F(GatewayLoadShedderTest, CostlyFloodOfManySubscribersDelaysOthersByUnderTwoSeconds) {
  max_batch_count = 1000;
  browsers.packets_per_second = 3000;
  downloaders.packets_per_second = 0;
  run_for(10s);
  reset_counters();
  causers = {causers.first_subscriber, 200, 2000, /*outbound_share=*/1, /*reported_cost=*/5ms};
  run_for(20s);

  EXPECT_LT(browsers.counters.max_delay, 2s);
}

TEST_P(LoadShedderTest, AdmitsRepliesWhileThePartitionIsStarvedOfCpuTime) {
  causers = {causers.first_subscriber, 1, 1.3 * kCapacity, /*outbound_share=*/0};
  causers.attempt_share = 0.001;
  speed = 0.01;
  run_for(15s);

  EXPECT_GT(causers.counters.reply_count, 200);
  EXPECT_EQ(causers.counters.shed_reply_count, 0);
}

// An edge learns the NAT's mappings only from outcomes.
TEST_P(LoadShedderTest, FloodOfNewFlowsToUnmappedPortsSparesTheFlowsOfThatAddress) {
  causers = {causers.first_subscriber, 1, 1.3 * kCapacity};
  causers.attempt_share = 1;
  causers.has_mappings = false;
  run_for(1s);

  EXPECT_GT(causers.get_shed_share(), 0.7);
  EXPECT_LT(browsers.get_shed_share(), 0.01);
  EXPECT_EQ(browsers.counters.shed_count, 0);
}

TEST_P(LoadShedderTest, SweepOfUnmappedPortsShedsNoPacketsOfMappedPorts) {
  causers = {causers.first_subscriber, 1, 1.3 * kCapacity};
  causers.attempt_share = 1;
  causers.has_mappings = false;
  causers.sweeps_ports = true;
  run_for(1s);

  EXPECT_GT(causers.get_shed_share(), 0.5);
  EXPECT_EQ(browsers.counters.shed_count, 0);
}

TEST_F(GatewayLoadShedderTest, SweepOfExpiredMappingsShedsNoPacketsOfTheirFormerSubscriber) {
  browsers.packets_per_second = 0;
  causers = {downloaders.first_subscriber, 1, 1.3 * kCapacity};
  causers.attempt_share = 1;
  causers.sweeps_ports = true;
  run_for(500ms);
  causers.packets_per_second = 0;
  downloaders.packets_per_second = 0.02 * kCapacity;
  run_for(21s);
  downloaders.packets_per_second = 0.2 * kCapacity;
  run_for(2s);
  reset_counters();
  causers.packets_per_second = 1.3 * kCapacity;
  causers.has_mappings = false;
  run_for(1s);

  EXPECT_GT(causers.get_shed_share(), 0.1);
  EXPECT_EQ(downloaders.counters.shed_count, 0);
}

// The limiter drops the flood, so only a sample of the earlier outcomes has shown the ports' owner.
TEST_F(GatewayLoadShedderTest, PolicedFloodOfManyPortsRanksAboveALighterStream) {
  downloaders.packets_per_second = 0;
  run_for(2s);
  causers = {causers.first_subscriber, 1, 5000, /*outbound_share=*/1};
  causers.port_count = 500;
  run_for(1s);
  causers.outbound_share = 0;
  causers.has_mappings = false;
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(300ms);
  downloaders = {10'100, 1, 0.02 * kCapacity};
  run_for(1s);

  EXPECT_GT(causers.get_shed_share(), 0.5);
  EXPECT_LT(downloaders.get_shed_share(), 0.001);
}

TEST_F(LoadShedderKnownIssueTest, DownloadsThatStartDuringAFloodAreKept) {
  downloaders.packets_per_second = 0;
  run_for(20s);
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(1s);
  downloaders.packets_per_second = 0.2 * kCapacity;
  reset_counters();
  run_for(1s);

  EXPECT_GT(causers.get_shed_share(), 0.5);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(downloaders.get_shed_share(), 0.001), "get_shed_share");
}

TEST_F(GatewayLoadShedderTest, RecentInboundFlowsOfASweptAddressAreKept) {
  run_inbound_flows(1s);

  EXPECT_EQ(count_shed_packets_during_sweep(), 0);
}

TEST_F(LoadShedderKnownIssueTest, NewInboundFlowsOfASweptAddressAreKept) {
  const bool has_shed_packets = count_shed_packets_during_sweep() > 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_shed_packets), "Actual: true");
}

TEST_F(LoadShedderKnownIssueTest, IdleInboundFlowsOfASweptAddressAreKept) {
  run_inbound_flows(1s);
  browsers.packets_per_second = downloaders.packets_per_second = 100;
  run_for(19s);
  browsers.packets_per_second = 0.5 * kCapacity;
  downloaders.packets_per_second = 0.2 * kCapacity;
  run_for(1s);

  const bool has_shed_packets = count_shed_packets_during_sweep() > 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_shed_packets), "Actual: true");
}

// The edge's queue overflows at a delay of 4 ms, which is below the target delay.
TEST_F(LoadShedderKnownIssueTest, FloodThatFillsTheQueueBelowTheTargetDelayIsShed) {
  queue_capacity = 4ms / kPacketCost;
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(2s);

  ASSERT_GT(overflow_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(causers.counters.shed_count, 0), "actual: 0 vs 0");
}

TEST_P(LoadShedderTest, ShedsCostlyPayloadFromItsSubscribers) {
  causers.reported_cost = 9 * kPacketCost;
  causers.packets_per_second = 0.13 * kCapacity;
  run_for(5s);

  expect_protected_bystanders();
  EXPECT_NEAR(causers.get_shed_share(), 1 / 1.3, 0.03);
}

TEST_P(LoadShedderTest, KeepsDownloadsThatThePartitionCarriedShortlyBeforeAFlood) {
  downloaders.packets_per_second = 0;
  run_for(8s);
  downloaders.packets_per_second = 0.2 * kCapacity;
  run_for(2s);
  reset_counters();
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(2s);

  EXPECT_GT(causers.get_shed_share(), 0.7);
  EXPECT_LT(downloaders.get_shed_share(), 0.001);
  EXPECT_LT(browsers.get_shed_share(), 0.001);
}

TEST_P(LoadShedderTest, DrainsTheBacklogAlthoughTheBystandersCostsAreUnderestimated) {
  // A subscriber's estimate has whole microseconds, so it never includes this.
  browsers.reported_cost = downloaders.reported_cost = std::chrono::nanoseconds(400);
  run_for(2s);
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(2s);
  reset_counters();
  run_for(500ms);

  expect_protected_bystanders();
}

TEST_P(LoadShedderTest, ShedsAFloodOfUnmappedPortsWithoutTheSubscribersOfThatAddress) {
  causers = {causers.first_subscriber, 4, 1.3 * kCapacity, /*outbound_share=*/0};
  causers.has_mappings = false;
  run_for(5s);

  expect_protected_bystanders();
}

TEST_P(LoadShedderTest, AdmitsTheRepliesToAdmittedAttempts) {
  causers.packets_per_second = 1.3 * kCapacity;
  causers.gets_replies = true;
  run_for(2s);

  EXPECT_GT(causers.get_shed_share(), 0.7);
  EXPECT_GT(causers.counters.reply_count, 10'000);
  EXPECT_LT(causers.counters.shed_reply_count, causers.counters.reply_count / 100);
}

TEST_P(LoadShedderTest, AdmitsRepliesThatShareThePortOfAShedDownloadAndPassedAnotherEdge) {
  causers = {causers.first_subscriber, 1, 1.3 * kCapacity, /*outbound_share=*/0};
  causers.attempt_share = 0.001;
  run_for(2s);

  EXPECT_GT(causers.get_shed_share(), 0.7);
  EXPECT_GT(causers.counters.reply_count, 400);
  EXPECT_EQ(causers.counters.shed_reply_count, 0);
}

TEST_P(LoadShedderTest, AdmitsRepliesBesideAFloodOfFewCostlyPackets) {
  causers = {causers.first_subscriber, 1, 400, /*outbound_share=*/0, /*reported_cost=*/5ms};
  causers.attempt_share = 0.3;
  run_for(2s);

  EXPECT_GT(causers.get_shed_share(), 0.4);
  EXPECT_GT(causers.counters.reply_count, 200);
  EXPECT_EQ(causers.counters.shed_reply_count, 0);
}

TEST_P(LoadShedderTest, ShedsCostlyPacketsOfSparseFlows) {
  causers = {causers.first_subscriber, 4, 1300, /*outbound_share=*/1, /*reported_cost=*/500us};
  causers.gets_replies = true;  // Each packet has one of 510 ports.
  run_for(2s);
  reset_counters();
  run_for(1s);

  EXPECT_GT(causers.get_shed_share(), 0.5);
  expect_protected_bystanders();
}

TEST_P(LoadShedderTest, ShedsNothingOfABurstWhileARepairSlowsThePartition) {
  speed = 0.5;
  run_for(300ms);
  causers.packets_per_second = 0.7 * kCapacity;
  run_for(40ms);
  causers.packets_per_second = 0;
  run_for(300ms);
  speed = 1;
  run_for(1s);

  expect_no_shedding();
}

TEST_P(LoadShedderTest, ShedsNothingOfTheRepliesToTheBacklogOfAnotherEdge) {
  browsers.packets_per_second = downloaders.packets_per_second = 0;
  run_for(3s);
  is_catching_up = true;
  browsers.packets_per_second = 2 * kCapacity;
  run_for(1s);
  browsers.packets_per_second = 0.7 * kCapacity;
  run_for(4s);

  expect_no_shedding();
}

TEST_P(LoadShedderTest, ShedsNothingOfNewTrafficWhileAnIdlePartitionIsBrieflySlow) {
  browsers.packets_per_second = downloaders.packets_per_second = 100;
  run_for(10s);
  causers.packets_per_second = 0.7 * kCapacity;
  speed = 0.2;
  run_for(200ms);
  speed = 1;
  run_for(1s);

  expect_no_shedding();
}

TEST_P(LoadShedderTest, ShedsNothingInFailovers) {
  for (const Duration stall : {15ms, 70ms, 300ms, 300ms, 4000ms}) {
    speed = 0;
    run_for(stall);
    speed = 1;
    run_for(100ms);
  }
  run_for(11s);

  expect_no_shedding();
  EXPECT_GT(browsers.counters.max_delay, 4s);
}

TEST_P(LoadShedderTest, ShedsNothingIfTheLoadRisesWithinTheCapacityDuringAFailover) {
  causers.packets_per_second = 0.7 * kCapacity;
  speed = 0;
  run_for(300ms);
  speed = 2;
  run_for(1s);

  expect_no_shedding();
}

TEST_P(LoadShedderTest, ShedsNothingWhileASlowNodeIsReplaced) {
  speed = 0.1;
  run_for(2s);
  speed = 1;
  run_for(7s);

  expect_no_shedding();
}

TEST_P(LoadShedderTest, ShedsNothingOnASlowPath) {
  path_delay = 150ms;
  run_for(8s);

  expect_no_shedding();
}

TEST_P(LoadShedderTest, ShedsNothingFromSendersThatWaitForTheirWindow) {
  max_queued_count = 1000;
  browsers.packets_per_second = downloaders.packets_per_second = 0;
  run_for(3s);
  causers.packets_per_second = kCapacity;
  for (const double next_speed : {0.5, 0.3, 0.2, 0.1, 0.04, 0.02}) {
    speed = next_speed;
    run_for(next_speed < 0.1 ? 2s : 50ms);
  }

  expect_no_shedding();
  EXPECT_GT(causers.counters.max_delay, 200ms);
}

TEST_P(LoadShedderTest, ShedsNothingWhenTheLoadRaisesTheJitterOfASlowPath) {
  path_delay = 8ms;
  browsers.packets_per_second = downloaders.packets_per_second = 100;
  run_for(10s);
  speed = 10;
  for (const double share : {0.3, 0.5, 0.8}) {
    browsers.packets_per_second = share * kCapacity;
    for (int index = 0; index < 12; ++index) {
      path_delay = 20ms + index % 4 * 30ms;
      run_for(90ms);
    }
  }

  expect_no_shedding();
}

TEST_P(LoadShedderTest, ShedsNothingWhileAPausedEdgeCatchesUp) {
  const auto run_at_share = [&](double share, Duration duration) {
    browsers.packets_per_second = share * 0.5 * kCapacity;
    downloaders.packets_per_second = share * 0.2 * kCapacity;
    run_for(duration);
  };
  for (const Duration pause : {40ms, 100ms, 300ms}) {
    run_at_share(0, pause);
    run_at_share(3, pause / 2);
    run_at_share(1, 1s);
  }

  expect_no_shedding();
}

TEST_P(LoadShedderTest, KeepsBystandersThroughAFailoverDuringAnOverload) {
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(1s);
  reset_counters();
  speed = 0;
  run_for(300ms);
  speed = 1;
  run_for(2s);

  EXPECT_LT(browsers.get_shed_share(), 0.001);
  EXPECT_LT(downloaders.get_shed_share(), 0.001);
}

TEST_P(LoadShedderTest, ShedsFromTheHeaviestAfterALastingLossOfCapacity) {
  speed = 0.6;
  run_for(11s);
  EXPECT_LT(browsers.counters.max_delay, 700ms);
  reset_counters();
  run_for(2s);

  EXPECT_NEAR(downloaders.get_shed_share(), 0.5, 0.1);
  EXPECT_LT(browsers.get_shed_share(), 0.02);
  EXPECT_LT(browsers.counters.max_delay, 100ms);
}

}  // namespace
}  // namespace chainkeeper
