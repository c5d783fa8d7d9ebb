// When a source is blocked, and when it is not.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

TEST(ScanDetectionTest, S2SweepsOfAddressesPortsAndBothAreScans) {
  for (const int host_count : {100, 1, 10}) {
    ScanChain chain;
    for (int index = 0; index < 100; ++index) {
      const Endpoint target = offset_endpoint(kServer, index % host_count, index / host_count);
      chain.send(index % 2 == 0 ? make_segment(kSubscriber, target, kTcpSyn)
                                : make_datagram(kSubscriber, target));
    }
    chain.advance_time(kReportDelay);
    EXPECT_THAT(chain.take_scan_events(), SizeIs(1)) << host_count << " hosts";
  }
}

TEST(ScanDetectionTest, S2TargetsMustExceedTheFailureRatioTimesTheAnswers) {
  for (const auto& [keys, limit] :
       {std::pair{"", 600}, {"failure_ratio = 1", 150}, {"failure_ratio = 1.5", 225}}) {
    ScanChain chain({.detector_keys = keys});
    chain.send_exchanges(kSubscriber, make_endpoint("192.0.2.0", 80), 150, kTcpSyn);
    chain.send_exchanges(kSubscriber, kServer, limit, kTcpRst);
    EXPECT_THAT(chain.take_scan_events(), IsEmpty()) << keys;
    chain.send_exchanges(kSubscriber, offset_endpoint(kServer, limit), 1, kTcpRst);
    EXPECT_THAT(chain.take_scan_events(), SizeIs(1)) << keys;
  }
}

TEST(ScanDetectionTest, S2WindowOfTargetsSlides) {
  for (const Duration age : {Duration{60s - 1ns}, Duration{60s}}) {
    ScanChain chain;
    chain.send_exchanges(kSubscriber, kServer, 1, kTcpRst);
    chain.advance_time(40s);
    chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 1), 98, kTcpRst);
    chain.advance_time(age - 40s);
    chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 99), 1, kTcpRst);
    EXPECT_EQ(chain.get_counters(kSubscriber).blocked, age < 60s);
  }
}

TEST(ScanDetectionTest, S2AnswersCountForOneWindow) {
  for (const Duration age : {60s, 61s}) {
    ScanChain chain;
    chain.send_exchanges(kSubscriber, make_endpoint("192.0.2.0", 80), 100, kTcpSyn);
    chain.advance_time(30s);
    chain.send_exchanges(kSubscriber, make_endpoint("192.0.2.0", 81), 1, kTcpSyn);
    chain.advance_time(age - 30s);
    chain.send_exchanges(kSubscriber, kServer, 100, kTcpRst);
    EXPECT_EQ(chain.get_counters(kSubscriber).blocked, age > 60s);
  }
}

TEST(ScanDetectionTest, ReloadOfTheWindowKeepsAnswersAndRestartsTargets) {
  for (const auto& [window, expected_event] :
       {std::pair<std::string, std::string>{"20s", "scan"}, {"600s", "scan_suspected"}}) {
    ScanChain chain;
    chain.send_exchanges(kSubscriber, make_endpoint("192.0.2.0", 80), 30, kTcpSyn);
    chain.send_exchanges(kSubscriber, kServer, 60, kTcpRst);
    chain.advance_time(10s);
    chain.reload(make_config({.detector_keys = "window = '" + window + "'"}));
    chain.send_exchanges(kSubscriber, make_endpoint("192.0.2.0", 81), 1, kTcpSyn);
    chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 60), 124, kTcpRst);
    EXPECT_THAT(chain.take_event_types(), testing::IsEmpty()) << window;
    EXPECT_FALSE(chain.get_counters(kSubscriber).blocked) << window;
    chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 184), 1, kTcpRst);
    EXPECT_THAT(chain.take_event_types(), testing::ElementsAre(expected_event)) << window;
    EXPECT_EQ(static_cast<bool>(chain.get_counters(kSubscriber).blocked), expected_event == "scan")
        << window;
  }
}

TEST(ScanDetectionTest, S3ThresholdIsExactAcrossPartitionsAndFailovers) {
  ScanChain chain({.detector_keys = "shards = 4"});
  for (int index = 0; index < 99; index += 11) {
    chain.send_syns(kRemoteScanner, offset_endpoint(kSubscriber, index), 11);
    chain.fail_over();
    chain.advance_time(1s);
  }
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kRemoteScanner), (SourceCounters{.attempts = 99, .failed = 99}));
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());

  chain.send_syns(kRemoteScanner, offset_endpoint(kSubscriber, 99), 1);
  chain.advance_time(kReportDelay);
  EXPECT_EQ(chain.send_syns(kRemoteScanner, offset_endpoint(kSubscriber, 100), 50), 0);
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kRemoteScanner),
            (SourceCounters{.attempts = 150, .failed = 100, .refused = 50, .blocked = true}));
}

TEST(ScanDetectionTest, S5PageLoadIsNoScan) {
  ScanChain chain;
  chain.send_exchanges(kSubscriber, kServer, 300, kTcpSyn);
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 300, .answered = 300}));
}

TEST(ScanDetectionTest, S5Failure11RetriesToOneServerAreOneTarget) {
  ScanChain chain;
  for (int retry = 0; retry < 1000; ++retry) {
    chain.send_syns(offset_endpoint(kSubscriber, 0, retry), kServer, 1);
    chain.advance_time(10ms);
  }
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1000, .failed = 1000}));
  EXPECT_EQ(chain.count_rows("scan_detector", "targets"), 1U);
}

TEST(ScanDetectionTest, S5TraceroutesAreNoScan) {
  ScanChain chain;
  for (int probe = 0; probe < 180; ++probe) {
    const PacketBytes datagram =
        make_datagram(kSubscriber, offset_endpoint(kServer, probe / 90, 33000 + probe % 90));
    chain.send(datagram);
    if (probe % 90 < 60)
      chain.send(make_icmp_message(kRemoteScanner, kSubscriber, 11, 0, datagram));
  }
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kSubscriber),
            (SourceCounters{.attempts = 180, .answered = 120, .failed = 60}));
}

TEST(ScanDetectionTest, S5PeerToPeerClientIsNoScan) {
  ScanChain chain;
  for (int peer = 0; peer < 3000; peer += 5) {
    chain.send_syns(kSubscriber, offset_endpoint(kServer, peer), 2);
    chain.send_exchanges(kSubscriber, offset_endpoint(kServer, peer + 2), 3, kTcpSyn);
    chain.advance_time(250ms);
  }
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kSubscriber),
            (SourceCounters{.attempts = 3000, .answered = 1800, .failed = 1200}));
}

TEST(ScanDetectionTest, S5FlowsThatARateLimiterDroppedAreRefused) {
  ScanChain chain(
      {.earlier_functions = "[[function]]\ntype = 'rate_limiter'\nrate = '8kbit/s'\nburst = 2000"});
  EXPECT_EQ(chain.send_syns(kSubscriber, kServer, 300), 50);
  chain.advance_time(3s);
  const SourceCounters expected{.attempts = 300, .failed = 50, .refused = 250};
  EXPECT_EQ(chain.get_counters(kSubscriber), expected);

  // A retransmission is the flow's first packet to pass, so a block applies to it.
  EXPECT_EQ(chain.send_syns(kSubscriber, offset_endpoint(kServer, 100), 1), 1);
  chain.run_command("block", "100.64.0.7");
  EXPECT_EQ(chain.send_syns(kSubscriber, offset_endpoint(kServer, 100), 2), 1);
  EXPECT_EQ(chain.get_counters(kSubscriber).attempts, expected.attempts);
}

TEST(ScanDetectionTest, S7EventHasCountsWindowAndSampleTargets) {
  ScanChain chain({.detector_keys = "threshold = 2\nfailure_ratio = 1"});
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 9), 1, kTcpSyn);
  chain.send_exchanges(kSubscriber, kServer, 2, kTcpRst);
  const Json event = chain.take_scan_events().at(0);
  EXPECT_EQ(event.at("src_ip"), "100.64.0.7");
  EXPECT_EQ(event.at("scan"), Json::parse(R"({
      "action": "blocked", "threshold": 2, "window_seconds": 60, "block_seconds": 300,
      "failed_targets_in_window": 2, "answered_in_window": 1,
      "attempts": 3, "answered": 1, "failed": 2, "refused": 0,
      "sample_targets": [{"dest_ip": "203.0.113.2", "dest_port": 443},
                         {"dest_ip": "203.0.113.1", "dest_port": 443}]})"));
}

TEST(ScanDetectionTest, RejectsInvalidKeys) {
  for (const std::string key :
       {"threshold = 0", "failure_ratio = -1", "window = '0s'", "attempt_timeout = '2h'",
        "mode = 'log'", "allowlist = ['x']", "max_targets = 100"}) {
    EXPECT_THAT([&] { ScanChain chain({.detector_keys = key}); },
                testing::ThrowsMessage<InputError>(HasSubstr(key.substr(0, key.find(' ')))));
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
