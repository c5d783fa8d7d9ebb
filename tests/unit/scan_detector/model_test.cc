// Seeded random traffic, compared with a sequential model of the documented semantics.
#include <optional>
#include <random>
#include <set>
#include <utility>

#include <gtest/gtest.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

constexpr int kThreshold = 6;
constexpr int kFailureRatio = 4;
constexpr int kWindowSeconds = 12;
constexpr int kTimeoutSeconds = 3;

enum class Step : std::uint8_t { kSyn, kSynAck, kRst, kAck };

struct Connection {
  Endpoint source;
  Endpoint target;

  friend auto operator<=>(const Connection&, const Connection&) = default;
};

HarnessInput make_step_input(const Connection& connection, Step step) {
  if (step == Step::kSyn || step == Step::kAck) {
    return make_input(
        make_segment(connection.source, connection.target, step == Step::kSyn ? kTcpSyn : kTcpAck));
  }
  return make_input(make_segment(connection.target, connection.source,
                                 kTcpAck | (step == Step::kSynAck ? kTcpSyn : kTcpRst)));
}

// The answers that a subscriber misses from its only service.
class ServiceModel {
 public:
  void record_answer(int now) {
    if (usual_count_ == 0) period_start_ = now;
    advance_period(now);
    first_timeout_.reset();
    if (++answer_count_ <= usual_count_) return;
    usual_count_ = answer_count_;
    usual_seconds_ = now - period_start_;
  }

  void record_timeout(int now) {
    if (usual_count_ == 0) return;
    advance_period(now);
    first_timeout_ = first_timeout_.value_or(now);
    const int seconds = std::min(now - *first_timeout_, kWindowSeconds);
    const int extrapolated_count =
        usual_seconds_ < kTimeoutSeconds ? 0 : usual_count_ * seconds / usual_seconds_;
    missing_count_ = std::min(std::max(usual_count_, extrapolated_count),
                              ++timeout_count_ + previous_timeout_count_);
    last_timeout_ = now;
  }

  int get_missing_count(int now) const {
    return now < last_timeout_ + kWindowSeconds ? missing_count_ : 0;
  }

 private:
  void advance_period(int now) {
    if (now < period_start_ + kWindowSeconds) return;
    if (answer_count_ > timeout_count_) {
      usual_count_ = std::max(answer_count_, usual_count_ - usual_count_ / 8);
    }
    previous_timeout_count_ = now < period_start_ + 2 * kWindowSeconds ? timeout_count_ : 0;
    answer_count_ = timeout_count_ = 0;
    period_start_ = now;
  }

  int period_start_ = 0;
  int answer_count_ = 0;
  int timeout_count_ = 0;
  int previous_timeout_count_ = 0;
  int usual_count_ = 0;
  int usual_seconds_ = 0;
  std::optional<int> first_timeout_;
  int last_timeout_ = 0;
  int missing_count_ = 0;
};

// Keeps the whole history. Time is in whole seconds, and no connection is closed or forgotten.
class ScanModel {
 public:
  explicit ScanModel(int block_seconds) : block_seconds_(block_seconds) {}

  // Returns whether the packet is forwarded.
  bool send_packet(const Connection& connection, Step step) {
    const auto [entry, is_new] = attempts_.try_emplace(connection, Attempt{.start = now_});
    Attempt& attempt = entry->second;
    Source& source = sources_[connection.source.address];
    if ((step == Step::kSynAck || step == Step::kRst) &&
        !std::exchange(attempt.has_outcome, true) && step == Step::kSynAck &&
        connection.source.address != kRemoteScanner.address) {
      services_[connection.source.address].record_answer(now_);
    }
    if (is_new) {
      ++source.counters.attempts;
      source.last_activity = now_;
      attempt.refusal_end = source.get_enforcement_end();
      attempt.is_pending = now_ >= attempt.refusal_end;
      if (!attempt.is_pending) ++source.counters.refused;
    } else if (attempt.is_pending && (step == Step::kSynAck || step == Step::kRst)) {
      record_outcome(connection, attempt, step == Step::kSynAck);
    } else if (step == Step::kSynAck && !attempt.is_answered) {
      if (now_ >= attempt.start + kTimeoutSeconds) withdraw_target(source, connection.target);
    } else if (step == Step::kSyn && !attempt.is_answered && now_ < attempt.refusal_end) {
      attempt.refusal_end = source.get_enforcement_end();
    }
    if (step == Step::kSynAck) attempt.is_answered = true;
    if (step == Step::kSyn || step == Step::kSynAck) return now_ >= attempt.refusal_end;
    // These may belong to an older connection on the same ports.
    return step == Step::kRst || connection.source.address == kRemoteScanner.address ||
           now_ >= attempt.refusal_end;
  }

  void advance_one_second() {
    for (auto& [address, source] : sources_) {
      // The block starts within this second, so it covers one more.
      if (source.has_unreported_block) {
        ++source.block_end;
        ++source.withdrawal_end;
      }
      report_block(source);
    }
    ++now_;
    std::erase_if(sources_, [&](const auto& entry) {
      const Source& source = entry.second;
      return now_ >= std::max(source.last_activity, source.block_end) + kWindowSeconds;
    });
    for (auto& [connection, attempt] : attempts_) {
      if (attempt.has_outcome || now_ != attempt.start + kTimeoutSeconds) continue;
      attempt.has_outcome = true;
      services_[connection.source.address].record_timeout(now_);
      if (attempt.is_pending) record_outcome(connection, attempt, false);
    }
  }

  std::map<std::string, SourceCounters> get_sources() const {
    std::map<std::string, SourceCounters> sources;
    for (const auto& [address, source] : sources_) {
      if (source.counters.attempts == 0) continue;
      (sources[to_string(address)] = source.counters).blocked = now_ < source.get_enforcement_end();
    }
    return sources;
  }

  std::size_t get_event_count() const { return event_count_; }

 private:
  struct Attempt {
    int start = 0;
    int refusal_end = 0;
    bool is_pending = false;
    bool is_answered = false;
    bool has_outcome = false;
  };

  struct Source {
    SourceCounters counters;
    std::map<Endpoint, int> failure_times;
    std::vector<int> answer_times;
    int last_activity = 0;
    int block_end = 0;
    // The evidence for the latest block, which late answers can withdraw until withdrawal_end.
    int withdrawal_end = 0;
    std::int64_t block_target_count = 0;
    std::int64_t block_answer_count = 0;
    bool has_unreported_block = false;

    int get_enforcement_end() const { return has_unreported_block ? 0 : block_end; }
  };

  bool has_target(const Source& source, const Endpoint& target) const {
    const auto found = source.failure_times.find(target);
    return found != source.failure_times.end() && now_ < found->second + kWindowSeconds;
  }

  void report_block(Source& source) {
    if (std::exchange(source.has_unreported_block, false)) ++event_count_;
  }

  void withdraw_target(Source& source, const Endpoint& target) {
    if (!has_target(source, target)) return;
    source.failure_times.erase(target);
    if (now_ >= std::min(source.withdrawal_end, source.block_end)) return;
    if (--source.block_target_count > kFailureRatio * ++source.block_answer_count &&
        (!source.has_unreported_block || source.block_target_count >= kThreshold)) {
      return;
    }
    source.block_end = now_;
    if (!std::exchange(source.has_unreported_block, false)) source.failure_times.clear();
  }

  void record_outcome(const Connection& connection, Attempt& attempt, bool is_answer) {
    Source& source = sources_[connection.source.address];
    attempt.is_pending = false;
    source.last_activity = now_;
    ++(is_answer ? source.counters.answered : source.counters.failed);
    if (is_answer) {
      source.answer_times.push_back(now_);
      return;
    }
    if (!has_target(source, connection.target)) ++source.block_target_count;
    source.failure_times[connection.target] = now_;
    const auto target_count = std::ranges::count_if(source.failure_times, [&](const auto& entry) {
      return now_ < entry.second + kWindowSeconds;
    });
    const auto answer_count = std::ranges::count_if(
        source.answer_times, [&](int time) { return now_ <= time + kWindowSeconds; });
    if (now_ >= source.block_end && target_count >= kThreshold &&
        target_count >
            kFailureRatio *
                std::max<std::int64_t>(
                    answer_count, services_[connection.source.address].get_missing_count(now_))) {
      source.block_end = now_ + block_seconds_;
      source.withdrawal_end = now_ + kWindowSeconds;
      source.block_target_count = target_count;
      source.block_answer_count = answer_count;
      source.has_unreported_block = true;
      if (now_ < attempt.start + kTimeoutSeconds) report_block(source);
    }
  }

  int block_seconds_;
  int now_ = 0;
  std::size_t event_count_ = 0;
  std::map<Connection, Attempt> attempts_;
  std::map<IpAddress, Source> sources_;
  std::map<IpAddress, ServiceModel> services_;  // These also see the outcomes of refused attempts.
};

// Generates packets of new and recent connections.
class TrafficGenerator {
 public:
  // The order of a remote source's attempts is defined only if they all use one partition.
  TrafficGenerator(std::uint32_t seed, bool spreads_remote_source)
      : random_(seed), spreads_remote_source_(spreads_remote_source) {}

  std::uint32_t draw_below(std::size_t limit) { return random_() % limit; }

  std::pair<Connection, Step> generate_packet() {
    if (recent_.empty() || draw_below(2) == 0) {
      if (recent_.size() == 12) recent_.erase(recent_.begin());
      return {recent_.emplace_back(generate_connection()), Step::kSyn};
    }
    const auto position = recent_.begin() + draw_below(recent_.size());
    const std::pair packet{*position, static_cast<Step>(draw_below(4))};
    // After a RST, a SYN may be a new connection.
    if (packet.second == Step::kRst) recent_.erase(position);
    return packet;
  }

 private:
  Connection generate_connection() {
    const int port_offset = ++connection_count_;
    const auto target_index = static_cast<int>(draw_below(20));
    if (draw_below(4) != 0) {
      return {offset_endpoint(kSubscriber, draw_below(3), port_offset),
              offset_endpoint(kServer, target_index)};
    }
    return {offset_endpoint(kRemoteScanner, 0, port_offset),
            offset_endpoint(kSubscriber, spreads_remote_source_ ? target_index : 0, target_index)};
  }

  std::mt19937 random_;
  bool spreads_remote_source_;
  int connection_count_ = 0;
  std::vector<Connection> recent_;
};

std::string make_detector_keys(int window_seconds, int block_seconds) {
  return "threshold = " + std::to_string(kThreshold) + "\nwindow = '" +
         std::to_string(window_seconds) + "s'\nblock_duration = '" + std::to_string(block_seconds) +
         "s'\n";
}

TEST(ScanModelTest, VerdictsAndCountersMatchTheModelForAnyBatchingAndFailover) {
  for (std::uint32_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    const int block_seconds = seed % 2 == 0 ? 2 : 20;
    ScanChain chain(
        {.detector_keys = make_detector_keys(kWindowSeconds, block_seconds), .partition_count = 4});
    ScanModel model(block_seconds);
    TrafficGenerator generator(seed, false);
    for (int round = 0; round < 200; ++round) {
      std::vector<HarnessInput> batch;
      std::vector<bool> expected_verdicts;
      for (std::uint32_t count = generator.draw_below(round % 50 < 35 ? 16 : 2); count > 0;
           --count) {
        const auto [connection, step] = generator.generate_packet();
        batch.push_back(make_step_input(connection, step));
        expected_verdicts.push_back(model.send_packet(connection, step));
      }
      const std::vector<HarnessResult> results = chain.send_batch(batch);
      for (std::size_t index = 0; index < results.size(); ++index) {
        ASSERT_EQ(results[index].is_forwarded, expected_verdicts[index]) << "round " << round;
      }
      if (generator.draw_below(10) == 0) chain.fail_over();
      if (generator.draw_below(2) == 0) {
        chain.advance_time(1s);
        model.advance_one_second();
      }
      ASSERT_EQ(chain.get_sources(), model.get_sources()) << "round " << round;
    }
    EXPECT_EQ(chain.take_scan_events().size(), model.get_event_count());
    EXPECT_GT(model.get_event_count(), 0U);
  }
}

// Returns the sum over all sources.
int count_pending_attempts(ScanChain& chain) {
  int total = 0;
  for (const auto& [address, counters] : chain.get_sources()) {
    const int pending = counters.attempts - counters.answered - counters.failed - counters.refused;
    EXPECT_GE(pending, 0) << address;
    total += pending;
  }
  return total;
}

TEST(ScanModelTest, S3CountersBalanceWithFullTablesCommandsAndExpiringSources) {
  for (std::uint32_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    ScanChain chain({.detector_keys = make_detector_keys(seed % 2 == 0 ? 1 : 8, 2) +
                                      "max_sources = 3\nmax_targets = 16\n"
                                      "max_subscriber_flows = 12\nmax_remote_flows = 4",
                     .partition_count = 4});
    TrafficGenerator generator(seed, true);
    for (int round = 0; round < 200; ++round) {
      std::vector<HarnessInput> batch;
      for (std::uint32_t count = generator.draw_below(8); count > 0; --count) {
        const auto [connection, step] = generator.generate_packet();
        batch.push_back(make_step_input(connection, step));
      }
      chain.send_batch(batch);
      if (generator.draw_below(5) == 0) {
        chain.run_command(generator.draw_below(2) == 0 ? "block" : "unblock", "100.64.0.7");
      }
      chain.advance_time(generator.draw_below(1500) * 1ms);
      count_pending_attempts(chain);
    }
    chain.advance_time(kTimeoutSeconds * 1s);
    EXPECT_EQ(count_pending_attempts(chain), 0);
    EXPECT_EQ(chain.count_rows("scan_detector", "refused_attempts"), 0U);
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
