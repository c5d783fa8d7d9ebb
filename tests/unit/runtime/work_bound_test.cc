// No batch of the built-in chain may do more work because its tables are larger. Set
// CHAINKEEPER_ROW_COUNT=1000000 to compare with a million rows, and to print the counts.
#include <cstdlib>
#include <functional>
#include <map>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

struct WorkConfig {
  std::string subscriber_prefixes = "'100.64.0.0/10', '2001:db8::/32'";
  std::string ranges;
  std::string public_prefixes = "'198.18.0.0/23', '198.18.2.0/23'";
  std::string nat_settings;
  std::string gold_pool_selector = "plans = ['gold']";
  std::string scan_window = "60s";
  std::string rate = "50Mbit/s";
  std::string signature = "evil";
};

std::string format_work_config(const WorkConfig& config) {
  return fmt::format(R"(
[cluster]
partitions = 1
[network]
subscriber_prefixes = [{}]
{}
[[function]]
type = 'nat'
public_prefixes = [{}]
port_block_size = 32
max_subscribers_per_partition = 2000000
max_sessions_per_partition = 2000000
{}
[[function.pool]]
name = 'gold'
public_prefixes = ['198.19.0.0/22']
{}
[[function]]
type = 'scan_detector'
window = '{}'
max_remote_flows = 2000000
max_sources = 2000000
[[function]]
type = 'rate_limiter'
rate = '{}'
max_buckets = 2000000
[[function.plan]]
name = 'gold'
aggregate_rate = '100Gbit/s'
[[function.plan]]
name = 'silver'
[[function]]
type = 'ids'
rules = ['test.rules']
max_flows = 4000000
)",
                     config.subscriber_prefixes, config.ranges, config.public_prefixes,
                     config.nat_settings, config.gold_pool_selector, config.scan_window,
                     config.rate);
}

Harness::Files make_work_rules(const WorkConfig& config) {
  return {{"test.rules",
           fmt::format(R"(alert ip any any -> any any (content:"{}"; sid:1;))", config.signature)}};
}

// Runs every step on a chain with `row_count` subscribers, whose rows all have equal deadlines.
class WorkMeter {
 public:
  using WorkCounts = std::map<std::string, std::uint64_t>;  // By step.

  explicit WorkMeter(std::uint32_t row_count) : row_count_(row_count) { harness_.use_live_clock(); }

  WorkCounts measure_steps() {
    add_subscribers();
    measure_records();
    measure_reloads();
    measure("all timeouts", [&] { advance_time(3h); });
    EXPECT_EQ(harness_.count_rows("nat", "flows"), 0);
    EXPECT_EQ(harness_.count_rows("ids", "flows"), 0);
    measure_drains();
    measure_prefix_changes();
    return work_counts_;
  }

 private:
  static IpAddress get_subscriber(std::uint32_t index) {
    return IpAddress::from_ipv4(0x6440'0000 + index);
  }
  static IpAddress get_remote_host(std::uint32_t index) {
    return IpAddress::from_ipv4(0x0b00'0000 + index);
  }
  static HarnessInput make_syn(std::uint32_t index) {
    return {Direction::kOutbound, build_packet({.source = {get_subscriber(index), 40'000},
                                                .destination = {get_remote_host(index), 443},
                                                .protocol = kTcp,
                                                .tcp_flags = kTcpSyn})};
  }
  static HarnessInput make_probe(std::uint32_t index) {
    return {Direction::kInbound, build_packet({.source = {get_remote_host(index), 40'000},
                                               .destination = make_endpoint("198.18.0.1", 22),
                                               .protocol = kTcp,
                                               .tcp_flags = kTcpSyn})};
  }

  void send_packets(HarnessInput (*make_packet)(std::uint32_t)) {
    constexpr std::uint32_t kBatchSize = 1000;
    for (std::uint32_t first = 0; first < row_count_; first += kBatchSize) {
      std::vector<HarnessInput> packets;
      for (std::uint32_t index = first; index < first + kBatchSize; ++index)
        packets.push_back(make_packet(index));
      harness_.send_batch(packets);
      discard_events();
    }
  }

  void discard_events() {
    for (const Json& event : harness_.take_events())
      ASSERT_NE(event["event_type"], "function_error") << event;
  }

  void advance_time(Duration duration) {
    harness_.advance_time(duration);
    discard_events();
  }

  // The harness gives all progress records of a backlog one time, and so the failed targets of all
  // attempts one exact deadline. A leader gives each record its own, so no step measures this.
  void expire_failed_targets() { advance_time(190s); }

  void start_session(std::uint32_t index, const std::string& name, const std::string& plan) {
    harness_.report_session({.subscriber = get_subscriber(index),
                             .session_id = hash_bytes(get_text_bytes(name), index),
                             .plan = plan,
                             .identity = fmt::format(R"({{"user_name":"{}{}"}})", name, index),
                             .session_name = name,
                             .arrival_time = harness_.get_time()});
    discard_events();
  }

  void send_block_command(const char* action, const IpAddress& address) {
    harness_.send_command("scan_detector", {{"action", action}, {"address", to_string(address)}});
    discard_events();
  }

  // The timers that `run` starts belong to the step.
  void measure(const std::string& step, const std::function<void()>& run) {
    harness_.take_max_work_count();
    run();
    advance_time(200ms);
    work_counts_[step] = harness_.take_max_work_count();
  }

  void measure_reload(const std::string& step, std::string WorkConfig::*field,
                      const std::string& value) {
    config_.*field = value;
    measure(step, [&] { harness_.reload(format_work_config(config_), make_work_rules(config_)); });
  }

  void add_subscribers() {
    const auto start_sessions = [&](const std::string& name) {
      for (std::uint32_t index = 0; index < row_count_; ++index)
        start_session(index, name, index % 2 == 0 ? "gold" : "silver");
    };
    measure("sessions", [&] { start_sessions("first"); });
    measure("publication of plans", [&] { advance_time(20s); });
    start_sessions("second");
    measure("packets", [&] {
      send_packets(make_syn);
      send_packets(make_probe);
    });
    EXPECT_EQ(harness_.count_rows("nat", "flows"), row_count_);
  }

  void measure_records() {
    measure("shed packets", [&] { harness_.shed_packets({make_syn(1), make_probe(1)}); });
    measure("timeouts of attempts", [&] { advance_time(4s); });
    expire_failed_targets();
    measure("loss", [&] { harness_.report_loss(); });
    measure("release", [&] { harness_.release_subscriber(get_subscriber(1)); });
    measure("handover", [&] { start_session(2, "third", "silver"); });
    measure("set_plan", [&] {
      harness_.send_command(
          "rate_limiter",
          {{"action", "set_plan"}, {"address", to_string(get_subscriber(3))}, {"plan", "gold"}});
    });
    for (const char* action : {"block", "unblock"}) {
      measure(action, [&] {
        send_block_command(action, get_subscriber(4));
        send_block_command(action, get_remote_host(4));
      });
    }
    for (std::uint32_t index = 0; index < row_count_; ++index)
      start_session(index, "second", index % 2 == 0 ? "silver" : "gold");
    measure("recovery from a survivor", [&] { harness_.recover_from_survivor(); });
  }

  void measure_reloads() {
    measure_reload("reload of the rules", &WorkConfig::signature, "other");
    measure_reload("reload of a rate", &WorkConfig::rate, "10Mbit/s");
    measure_reload("reload of the window", &WorkConfig::scan_window, "120s");
    measure_reload("reload of a timeout", &WorkConfig::nat_settings,
                   "tcp_transitory_timeout = '100s'");
  }

  void measure_drains() {
    send_packets(make_syn);
    measure_reload("reload of drain_timeout", &WorkConfig::nat_settings, "drain_timeout = '1s'");
    measure_reload("reload of a pool's plans", &WorkConfig::gold_pool_selector,
                   "plans = ['silver']");
    measure("drain of a pool", [&] { advance_time(2s); });
    EXPECT_EQ(harness_.count_rows("nat", "flows"), 1);  // The released subscriber has no plan.
    advance_time(200s);
    send_packets(make_syn);
    measure_reload("drain", &WorkConfig::nat_settings,
                   "drain_timeout = '1s'\ndrained_prefixes = ['198.18.2.0/23']");
    measure("timeout of a drain", [&] { advance_time(2s); });
    EXPECT_LT(harness_.count_rows("nat", "flows"), row_count_ * 0.8);
    config_.nat_settings = "";
    measure_reload("removal of a public prefix", &WorkConfig::public_prefixes, "'198.18.0.0/23'");
  }

  void measure_prefix_changes() {
    for (std::uint32_t index = 0; index < row_count_; ++index) {
      send_block_command("block", get_subscriber(index));
      send_block_command("block", get_remote_host(index));
      if (index % 1000 == 0) advance_time(kProgressInterval);
    }
    measure_reload("new subscriber prefix", &WorkConfig::subscriber_prefixes,
                   config_.subscriber_prefixes + ", '10.0.0.0/8'");
    send_packets(make_syn);
    config_.ranges = "[[network.range]]\nprefixes = ['3fff::/40']\nsubscriber_prefix_length = 56";
    measure_reload("new subscriber range", &WorkConfig::subscriber_prefixes,
                   config_.subscriber_prefixes + ", '3fff::/40'");
    measure_reload("removal of a subscriber prefix", &WorkConfig::subscriber_prefixes,
                   "'10.0.0.0/8', '2001:db8::/32', '3fff::/40'");
    expire_failed_targets();
    measure("timeouts of blocks", [&] {
      for (int step = 0; step < 4000; ++step) advance_time(kProgressInterval);
    });
  }

  std::uint32_t row_count_;
  WorkConfig config_;
  Harness harness_{get_builtin_functions(), format_work_config(config_), make_work_rules(config_)};
  WorkCounts work_counts_;
};

TEST(WorkBoundTest, NoBatchGrowsWithTheTables) {
  const char* row_count = std::getenv("CHAINKEEPER_ROW_COUNT");
  const WorkMeter::WorkCounts small_counts = WorkMeter(10'000).measure_steps();
  for (const auto& [step, count] :
       WorkMeter(row_count != nullptr ? std::stoul(row_count) : 30'000).measure_steps()) {
    if (row_count != nullptr) fmt::print("{}: {} and {}\n", step, small_counts.at(step), count);
    EXPECT_LE(count, small_counts.at(step) * 3 / 2) << step;
  }
}

}  // namespace
}  // namespace chainkeeper
