// A gateway names the packets that it sheds, so only lost replies to a source count in its favour.
#include <gmock/gmock.h>

#include "chainkeeper/program.h"
#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

enum class SourceKind : std::uint8_t { kSubscriber, kBehindNat, kBehindNat64, kRemote };

class ScanSheddingTest : public testing::TestWithParam<SourceKind> {
 protected:
  ScanSheddingTest() {
    chain.use_live_clock();
    chain.advance_time(1s);
  }

  // Returns the replies with `reply_flags` that `count` new targets would send.
  std::vector<HarnessInput> send_attempts(int count, std::uint8_t reply_flags = kTcpSyn) {
    std::vector<HarnessInput> replies;
    for (; count > 0; --count) {
      ++attempt_count_;
      Endpoint target = offset_endpoint(first_target_, attempt_count_);
      Endpoint sender = offset_endpoint(source_, 0, attempt_count_ % 200);
      const HarnessResult result = chain.send(make_segment(sender, target, kTcpSyn));
      if (!result.is_forwarded) continue;
      if (has_nat()) sender = get_source_endpoint(result.bytes);
      if (GetParam() == SourceKind::kBehindNat64)
        target.address = extract_ipv4_address(target.address, 96);
      replies.push_back(make_input(make_segment(target, sender, reply_flags | kTcpAck)));
    }
    return replies;
  }

  void shed_packets(const std::vector<HarnessInput>& packets) {
    chain.shed_packets(packets);
    chain.advance_time(2ms);
  }

  // Sheds `flow_count` flows of each type that a flood can have, none of which is a TCP answer.
  void shed_floods(int flow_count) {
    const Endpoint receiver = has_nat() ? make_endpoint("198.18.0.0", 1024) : source_;
    std::vector<HarnessInput> packets;
    for (int index = 0; index < flow_count; ++index) {
      const Endpoint peer = offset_endpoint(first_target_, index);
      const Endpoint ipv4_peer =
          GetParam() == SourceKind::kBehindNat64 ? offset_endpoint(kServer, index) : peer;
      for (const auto& [from, to] :
           {std::pair(source_, peer), {ipv4_peer, offset_endpoint(receiver, 0, index)}}) {
        packets.push_back(make_input(make_datagram(from, to)));
        for (const std::uint8_t flags : {kTcpSyn, kTcpAck})
          packets.push_back(make_input(make_segment(from, to, flags)));
      }
      for (const int flags : {kTcpSyn | kTcpAck, int{kTcpRst}})
        packets.push_back(make_input(make_segment(source_, peer, flags)));
    }
    shed_packets(packets);
  }

  bool is_blocked_after_rejections(int count) {
    for (; count > 0; --count) chain.send_batch(send_attempts(1, kTcpRst));
    return is_blocked();
  }

  bool is_blocked() { return chain.get_counters(source_).blocked; }

  bool has_nat() const {
    return GetParam() == SourceKind::kBehindNat || GetParam() == SourceKind::kBehindNat64;
  }

  ScanChain chain{{.earlier_functions = has_nat() ? make_nat_config("198.18.0.0/32") +
                                                        "nat64_prefixes = ['64:ff9b::/96']\n"
                                                  : "",
                   .partition_count = 1}};

 private:
  Endpoint source_ = std::array{kSubscriber, kSubscriber, make_endpoint("2001:db8::1", 4000),
                                kServer}[static_cast<int>(GetParam())];
  Endpoint first_target_ = std::array{kServer, kServer, make_endpoint("64:ff9b::203.0.113.1", 443),
                                      kSubscriber}[static_cast<int>(GetParam())];
  int attempt_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Sources, ScanSheddingTest,
                         testing::Values(SourceKind::kSubscriber, SourceKind::kBehindNat,
                                         SourceKind::kBehindNat64, SourceKind::kRemote));

TEST_P(ScanSheddingTest, ScannerIsBlockedDuringFloodsAndStaysBlocked) {
  for (const int flow_count : {1, 2000}) {
    send_attempts(100);
    for (int step = 0; step < 30; ++step) {
      shed_floods(flow_count);
      chain.advance_time(200ms);
      EXPECT_TRUE(step < 21 || is_blocked()) << flow_count << " flows, step " << step;
    }
    send_attempts(1);
    EXPECT_THAT(chain.take_event_types(), ElementsAre("scan"));
    chain.advance_time(400s);
  }
}

TEST(ScanSenderLossTest, FloodOfOneSenderConcernsOnlyTheSourcesThatHaveFailedAtIt) {
  for (const bool is_remote : {false, true}) {
    // The attempts are pending, have failed, or have caused a block.
    for (const auto& [attempt_count, delay] : {std::pair(100, 1s), {99, 5s}, {100, 8s}}) {
      for (const bool is_target : {false, true}) {
        ScanChain chain({.partition_count = 1});
        chain.use_live_clock();
        chain.advance_time(1s);
        const Endpoint local = make_endpoint("100.64.0.1", 23);
        const Endpoint remote = make_endpoint("11.0.0.1", 23);
        const Endpoint source = is_remote ? remote : local;
        const Endpoint target = is_remote ? local : remote;
        chain.send_syns(source, target, attempt_count);
        chain.advance_time(delay);
        std::vector<HarnessInput> flood;
        for (int index = 1; index <= 10'000; ++index) {
          flood.push_back({is_remote ? Direction::kOutbound : Direction::kInbound,
                           make_segment(is_target ? target : offset_endpoint(target, 500),
                                        offset_endpoint(source, index), kTcpSyn | kTcpAck)});
        }
        chain.shed_packets(flood);
        chain.advance_time(5s);
        if (attempt_count < 100) chain.send_syns(source, offset_endpoint(target, 200), 1);
        chain.advance_time(5s);
        EXPECT_EQ(chain.is_forwarded(make_segment(source, offset_endpoint(target, 300), kTcpSyn)),
                  is_target)
            << "is_remote " << is_remote << ", delay " << delay.count();
      }
    }
  }
}

TEST_P(ScanSheddingTest, AnotherFlowsLostAnswerExcusesNoAttemptThatAnOverloadDelays) {
  const std::vector<HarnessInput> replies = send_attempts(1);
  chain.advance_time(10s);
  chain.hold_progress(chain.get_time());
  send_attempts(100);
  shed_packets(replies);
  chain.advance_time(10s);
  chain.hold_progress(kNever);
  chain.advance_time(5s);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan"));
}

TEST_P(ScanSheddingTest, RejectionsBlockAtOnceInAStallAndALoss) {
  chain.hold_progress(chain.get_time());
  send_attempts(24);
  chain.advance_time(2s);
  shed_floods(1);
  EXPECT_TRUE(is_blocked_after_rejections(100));
}

TEST_P(ScanSheddingTest, LossBeforeTheFirstAttemptOfASourceWithAnAnswerPreventsNoBlock) {
  shed_floods(1);
  chain.send_batch(send_attempts(1));
  EXPECT_TRUE(is_blocked_after_rejections(100));
}

TEST_P(ScanSheddingTest, LossAffectsNoLaterAttempt) {
  shed_packets(send_attempts(1));
  send_attempts(100);
  chain.advance_time(5s);
  EXPECT_THAT(chain.take_event_types(), testing::Contains("scan"));
  EXPECT_TRUE(is_blocked());
}

TEST_P(ScanSheddingTest, EachLostAnswerCountsAsOneAnswer) {
  for (int count = 0; count < 4; ++count) shed_packets(send_attempts(30));
  chain.advance_time(5s);
  EXPECT_FALSE(is_blocked_after_rejections(480));
  EXPECT_TRUE(is_blocked_after_rejections(1));
}

TEST_P(ScanSheddingTest, MomentaryLossDoesNotHideALongScan) {
  for (int index = 0; index < 1400; ++index) {
    const std::vector<HarnessInput> answers = send_attempts(1);
    if (index < 250) chain.shed_packets(answers);
    chain.advance_time(10ms);
  }
  chain.advance_time(5s);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected", "scan"));
}

// The larger counts exceed what a report can name by flow, and by receiver.
TEST_P(ScanSheddingTest, LostAnswersStartNoBlockAndLostLateAnswersEndIt) {
  for (const int count : {120, 5000}) {
    for (const Duration delay : {1s, 5s}) {
      const std::vector<HarnessInput> answers = send_attempts(count);
      chain.advance_time(delay);
      ASSERT_EQ(is_blocked(), delay == 5s);
      for (auto first = answers.begin(); first != answers.end();) {
        const auto last = count == 120 ? first + 20 : answers.end();
        shed_packets({std::exchange(first, last), last});
      }
      chain.advance_time(5s);
      EXPECT_FALSE(is_blocked()) << count << " answers after " << delay.count() << " ns";
      chain.advance_time(25h);
    }
  }
}

TEST_P(ScanSheddingTest, LostRejectionsAreNeitherEvidenceNorAnswers) {
  const std::vector<HarnessInput> rejections = send_attempts(500, kTcpRst);
  shed_packets(rejections);
  chain.advance_time(5s);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
  EXPECT_FALSE(is_blocked_after_rejections(99));
  EXPECT_TRUE(is_blocked_after_rejections(1));
  shed_packets(rejections);
  EXPECT_TRUE(is_blocked());
}

TEST_P(ScanSheddingTest, RejectionAfterALostAnswerIsNoEvidence) {
  for (int count = 0; count < 120; ++count) {
    std::vector<HarnessInput> replies = send_attempts(1);
    shed_packets(replies);
    replies.front().bytes[33] = kTcpRst | kTcpAck;
    chain.send_batch(replies);
  }
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
}

TEST(ScanShedPortTest, LostAnswersExcuseEveryOwnerOfTheirPortRangeAndNoOther) {
  for (const int block_size : {512, 32, 4}) {
    ScanChain chain({.earlier_functions = make_nat_config("198.18.0.0/32") +
                                          "port_block_size = " + std::to_string(block_size),
                     .partition_count = 1});
    chain.use_live_clock();
    constexpr int kSubscriberCount = 100;
    std::vector<std::vector<HarnessInput>> answers(kSubscriberCount);
    for (int index = 0; index < kSubscriberCount * 100; ++index) {
      const Endpoint target = offset_endpoint(kServer, index / kSubscriberCount, -420);
      const HarnessResult request = chain.send(
          make_segment(offset_endpoint(kSubscriber, index % kSubscriberCount), target, kTcpSyn));
      answers[index % kSubscriberCount].push_back(
          make_input(make_segment(target, get_source_endpoint(request.bytes), kTcpSyn | kTcpAck)));
    }
    for (int index = 0; index < kSubscriberCount; index += 2) chain.shed_packets(answers[index]);
    chain.advance_time(5s);
    for (int index = 0; index < kSubscriberCount; ++index) {
      const bool is_blocked = chain.get_counters(offset_endpoint(kSubscriber, index)).blocked;
      if (index % 2 == 0 || block_size == 512)
        EXPECT_EQ(is_blocked, index % 2 == 1) << block_size << " " << index;
    }
  }
}

TEST(ScanPreviousVersionTest, LostAnswersAreAnOrdinaryLossUntilTheUpgradeIsFinal) {
  FunctionRegistry registry = get_builtin_functions();
  auto& load = std::ranges::find(registry, "scan_detector", &FunctionType::name)->load;
  load = [load_current = load](ConfigReader& config, const AddressPlan& plan) -> FunctionFactory {
    return [create = load_current(config, plan)](TableSetup& setup, std::uint32_t partition) {
      setup.set_previous_state_version(true);
      return create(setup, partition);
    };
  };
  Harness harness(registry, make_config({.partition_count = 1}));
  harness.use_live_clock();
  std::vector<HarnessInput> answers;
  for (int index = 0; index < 120; ++index) {
    const Endpoint target = offset_endpoint(kSubscriber, index);
    harness.send_packet(Direction::kInbound, make_segment(kServer, target, kTcpSyn));
    answers.push_back(make_input(make_segment(target, kServer, kTcpSyn | kTcpAck)));
  }
  harness.advance_time(3400ms);
  harness.shed_packets(answers);
  harness.advance_time(5s);
  EXPECT_EQ(harness.count_rows("scan_detector", "blocks"), 0U);
  EXPECT_EQ(harness.count_rows("scan_detector", "lost_answers"), 0U);
  EXPECT_EQ(harness.count_rows("scan_detector", "loss_history"), 1U);
}

class ScanHairpinSheddingTest : public testing::Test {
 protected:
  ScanHairpinSheddingTest() {
    chain.use_live_clock();
    chain.advance_time(1s);
  }

  // Returns a packet between the scanner and each of its 100 targets.
  static std::vector<HarnessInput> make_packets(std::uint8_t flags, bool is_second_pass) {
    std::vector<HarnessInput> packets;
    for (int index = 0; index < 100; ++index) {
      const Endpoint target = offset_endpoint(make_endpoint("100.64.9.1", 443), index);
      packets.push_back({is_second_pass ? Direction::kInbound : Direction::kOutbound,
                         flags == kTcpSyn ? make_segment(kSubscriber, target, flags)
                                          : make_segment(target, kSubscriber, flags),
                         is_second_pass});
    }
    return packets;
  }

  bool is_blocked_after(Duration duration) {
    chain.advance_time(duration);
    return chain.get_counters(kSubscriber).blocked;
  }

  ScanChain chain;
};

TEST_F(ScanHairpinSheddingTest, AnswersThatAreLostInEitherPassStartNoBlock) {
  for (const bool is_second_pass : {false, true}) {
    chain.send_batch(make_packets(kTcpSyn, false));
    chain.shed_packets(make_packets(kTcpSyn | kTcpAck, is_second_pass));
    EXPECT_FALSE(is_blocked_after(5s)) << is_second_pass;
    chain.advance_time(400s);
  }
}

TEST_F(ScanHairpinSheddingTest, OwnPacketsThatAreLostInEitherPassCountAsNeverSent) {
  chain.send_batch(make_packets(kTcpSyn, false));
  chain.shed_packets(make_packets(kTcpSyn, true));
  EXPECT_FALSE(is_blocked_after(400s));
  chain.send_batch(make_packets(kTcpSyn, false));
  ASSERT_TRUE(is_blocked_after(5s));
  for (const bool is_second_pass : {false, true})
    chain.shed_packets(make_packets(kTcpSyn, is_second_pass));
  chain.shed_packets({make_input(make_datagram(kSubscriber, offset_endpoint(kSubscriber, 0, 1)))});
  EXPECT_TRUE(is_blocked_after(5s));
}

}  // namespace
}  // namespace chainkeeper::scan_detector
