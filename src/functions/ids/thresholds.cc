#include "thresholds.h"

#include <algorithm>
#include <chrono>

namespace chainkeeper::ids {
namespace {

using std::chrono::seconds;

constexpr std::uint32_t kMaxRowCount = 1'000'000;

// A row outlives its window by this much, for the matches of a partition that lags.
constexpr seconds kWindowGrace{60};

struct MatchWindow {
  std::int64_t start_nanoseconds = 0;
  std::uint64_t match_count = 0;
};

Time add_seconds(Time time, std::uint32_t second_count) {
  return std::min(time, kNever - kWindowGrace) +
         std::min<Duration>(seconds(second_count), kNever.time_since_epoch());
}

// Counts one match, and returns whether the rule acts on it.
bool count_in_window(const CountMatch& operation, MatchWindow& window) {
  ++window.match_count;
  switch (operation.type) {
    case Threshold::Type::kLimit:
      return window.match_count <= operation.count;
    case Threshold::Type::kBoth:
      return window.match_count == operation.count;
    case Threshold::Type::kDetectionFilter:
      return window.match_count > operation.count;
    case Threshold::Type::kThreshold:
      if (window.match_count < operation.count) return false;
      window.match_count = 0;
      return true;
  }
  return false;
}

class ThresholdState : public SharedState {
 public:
  explicit ThresholdState(SharedSetup& setup)
      : windows_(setup, "thresholds", {.max_row_count = kMaxRowCount}),
        blocked_flows_(setup, "blocked_flows", {.max_row_count = kMaxRowCount}) {
    setup.add_operation<CountMatch>([this](const CountMatch& operation, Time now) -> std::uint8_t {
      if (!count_match(operation, now)) return 0;
      if (operation.block_seconds != 0) {
        blocked_flows_.find_or_insert(operation.subject.flow_id,
                                      add_seconds(now, operation.block_seconds));
      }
      return 1;
    });
    setup.add_operation<TestFlowBlock>(
        [this](const TestFlowBlock& operation, Time now) -> std::uint8_t {
          const auto row = blocked_flows_.find(operation.flow_id);
          if (row) row.set_deadline(add_seconds(now, operation.block_seconds));
          return row ? 1 : 0;
        });
  }

 private:
  bool count_match(const CountMatch& operation, Time now) {
    const Time time = std::clamp(Time{Duration{operation.time_nanoseconds}}, Time{}, kNever);
    const auto row = windows_.find_or_insert(operation.key);
    // In a full table, each match is the first of its window.
    MatchWindow untracked;
    MatchWindow& window = row ? *row : untracked;
    if (window.match_count == 0 ||
        time >= add_seconds(Time{Duration{window.start_nanoseconds}}, operation.window_seconds)) {
      window = {.start_nanoseconds = time.time_since_epoch().count()};
      if (row)
        row.set_deadline(add_seconds(std::max(now, time), operation.window_seconds) + kWindowGrace);
    }
    return count_in_window(operation, window);
  }

  Table<ThresholdKey, MatchWindow> windows_;
  Table<std::uint64_t, std::uint8_t> blocked_flows_;
};

ThresholdKey make_threshold_key(const Rule& rule, const EventSubject& subject) {
  ThresholdKey key{.signature_key = rule.signature.get_key()};
  switch (rule.threshold->track) {
    case Threshold::Track::kBySource:
      key.addresses[0] = subject.source_address;
      break;
    case Threshold::Track::kByDestination:
      key.addresses[1] = subject.destination_address;
      break;
    case Threshold::Track::kByBoth:
      key.addresses = {std::min(subject.source_address, subject.destination_address),
                       std::max(subject.source_address, subject.destination_address)};
      break;
    case Threshold::Track::kByFlow:
      key.flow_id = subject.flow_id;
      break;
    case Threshold::Track::kByRule:
      break;
  }
  return key;
}

}  // namespace

CountMatch make_count_match(const Rule& rule, const EventSubject& subject, Time time) {
  return {.key = make_threshold_key(rule, subject),
          .subject = subject,
          .time_nanoseconds = time.time_since_epoch().count(),
          .count = rule.threshold->count,
          .window_seconds = rule.threshold->seconds,
          .type = rule.threshold->type,
          .is_drop_rule = rule.action == Action::kDrop,
          .is_silent = rule.is_silent};
}

std::unique_ptr<SharedState> create_threshold_state(SharedSetup& setup) {
  return std::make_unique<ThresholdState>(setup);
}

}  // namespace chainkeeper::ids
