#include "thresholds.h"

#include <algorithm>
#include <chrono>
#include <span>

namespace chainkeeper::ids {
namespace {

using std::chrono::seconds;

constexpr std::uint32_t kMaxRowCount = 1'000'000;
constexpr std::uint32_t kMaxReleasedHostCount = 1 << 22;  // The shared address space of RFC 6598.

// A row outlives its window by this much, for the matches of a partition that lags.
constexpr seconds kWindowGrace{60};

struct TrackedKey {
  std::uint64_t name = 0;              // A signature's key, or the hash of a bit's name.
  std::array<IpAddress, 2> addresses;  // Zero where the rule does not track them.
  std::uint64_t owner_id = 0;          // The flow's ID, or the generation of the addresses.
};

struct MatchWindow {
  std::int64_t start_nanoseconds = 0;
  std::uint64_t match_count = 0;
};

Time add_seconds(Time time, std::uint32_t second_count) {
  return std::min(time, kNever - kWindowGrace) +
         std::min<Duration>(seconds(second_count), kNever.time_since_epoch());
}

Time get_match_time(const CountMatches& operation) {
  return std::clamp(Time{Duration{operation.time_nanoseconds}}, Time{}, kNever);
}

std::array<IpAddress, 2> sort_addresses(const CountMatches& operation) {
  const auto [first, second] = std::minmax(operation.source_address, operation.destination_address);
  return {first, second};
}

TrackedKey make_window_key(const CountMatches& operation) {
  using enum Threshold::Track;
  const Threshold::Track track = operation.threshold.track;
  TrackedKey key{.name = operation.signature_key};
  if (track == kBySource) key.addresses[0] = operation.source_address;
  if (track == kByDestination) key.addresses[1] = operation.destination_address;
  if (track == kByBoth) key.addresses = sort_addresses(operation);
  if (track == kByFlow) key.owner_id = operation.flow_id;
  return key;
}

// A bit belongs to its host, whether that is the source or the destination of a packet.
TrackedKey make_bit_key(const CountMatches& operation, const HostBit& bit) {
  if (bit.track == HostBit::Track::kByBoth) return {bit.name_hash, sort_addresses(operation)};
  const bool is_source = bit.track == HostBit::Track::kBySource;
  return {bit.name_hash, {is_source ? operation.source_address : operation.destination_address}};
}

CountMatches::Result count_in_window(const Threshold& threshold, std::uint32_t match_count,
                                     MatchWindow& window) {
  const std::uint64_t count = threshold.count;
  const std::uint64_t before = window.match_count;
  const std::uint64_t after = window.match_count += match_count;
  const auto make_result = [&](std::uint64_t alert_count, bool applies_action) {
    return CountMatches::Result{
        static_cast<std::uint32_t>(std::min<std::uint64_t>(alert_count, match_count)),
        applies_action};
  };
  switch (threshold.type) {
    case Threshold::Type::kLimit:
      return make_result(std::min(after, count) - std::min(before, count), true);
    case Threshold::Type::kThreshold:
      window.match_count %= count;
      return make_result(after / count, after >= count);
    case Threshold::Type::kBoth:
      return make_result(before < count && after >= count ? 1 : 0, after >= count);
    case Threshold::Type::kBackoff: {
      std::uint64_t alert_count = 0;
      for (__uint128_t next = count; next <= after; next *= std::max(threshold.multiplier, 2U)) {
        alert_count += next > before ? 1 : 0;
      }
      return make_result(alert_count, after >= count);
    }
    case Threshold::Type::kDetectionFilter:
      return make_result(std::max(after, count) - std::max(before, count), after > count);
  }
  return {};
}

class ThresholdState : public SharedState {
 public:
  explicit ThresholdState(SharedSetup& setup)
      : windows_(setup, "thresholds", {.max_row_count = kMaxRowCount}),
        blocked_flows_(setup, "blocked_flows", {.max_row_count = kMaxRowCount}),
        bit_expiries_(setup, "host_bits", {.max_row_count = kMaxRowCount}),
        generations_(setup, "released_hosts", {.max_row_count = kMaxReleasedHostCount}),
        hairpin_surpluses_(setup, "hairpin_matches", {.max_row_count = kMaxRowCount}),
        range_generations_(setup, "released_ranges", {.max_row_count = kMaxReleasedHostCount}) {
    setup.add_operation<CountHairpinMatches>(
        [this](const CountHairpinMatches& operation, Time now) {
          return count_hairpin_matches(operation, now);
        });
    setup.add_operation<CountMatches>(
        [this](const CountMatches& operation, Time now) { return apply_matches(operation, now); });
    setup.add_operation<TestFlowBlock>(
        [this](const TestFlowBlock& operation, Time now) -> std::uint8_t {
          const auto row = blocked_flows_.find(operation.flow_id);
          if (!row) return 0;
          row.set_deadline(add_seconds(now, operation.flow_seconds));
          *row = 1;
          return 1;
        });
    setup.add_operation<ReleaseHost>(
        [this](const ReleaseHost& operation, Time now) -> std::uint8_t {
          start_generation(generations_.find_or_insert(operation.host, now), now,
                           operation.state_seconds);
          return 0;
        });
    setup.add_operation<ReleaseHostRange>(
        [this](const ReleaseHostRange& operation, Time now) -> std::uint8_t {
          start_generation(range_generations_.find_or_insert(operation.hosts, now), now,
                           operation.state_seconds);
          return 0;
        });
  }

 private:
  static void start_generation(const auto& row, Time now, std::uint32_t state_seconds) {
    if (!row) return;
    ++*row;
    extend_deadline(row, add_seconds(now, state_seconds) + kWindowGrace);
  }

  // Calls `void(const HostRange&)` for each range of which a release can cover `address`.
  void visit_enclosing_ranges(const IpAddress& address, const auto& visit) const {
    if (range_generations_.get_row_count() == 0 || address.is_ipv4()) return;
    const auto host = static_cast<std::uint64_t>(get_host_id(address));
    for (unsigned length = kMinSubscriberPrefixLength; length < 64; ++length) {
      const std::uint64_t mask = UINT64_MAX >> length;
      visit(HostRange{HostId{host & ~mask}, HostId{host | mask}});
    }
  }

  static void extend_deadline(const RowHandle& row, Time deadline) {
    row.set_deadline(std::max(row.get_deadline(), deadline));
  }

  CountMatches::Result apply_matches(const CountMatches& operation, Time now) {
    // The matches of a blocked flow do not count, apart from those of the packet that blocked it.
    const std::uint8_t* has_later_packet = blocked_flows_.peek(operation.flow_id);
    if (has_later_packet != nullptr && *has_later_packet != 0) return {};
    const std::span bits(operation.host_bits.data(),
                         std::min<std::size_t>(operation.host_bit_count, kMaxHostBitCount));
    for (const HostBit& bit : bits) {
      if (bit.is_test() && is_set(operation, bit) != (bit.operation == BitOperation::kIsSet)) {
        return {};
      }
    }
    for (const HostBit& bit : bits) {
      if (!bit.is_test()) change_bit(operation, bit, now);
    }
    const CountMatches::Result result = operation.threshold.count == 0
                                            ? CountMatches::Result{operation.match_count, 1}
                                            : count_matches(operation, now);
    if (result.applies_action != 0 && operation.blocks_flow != 0) {
      blocked_flows_.find_or_insert(operation.flow_id, add_seconds(now, operation.flow_seconds));
    }
    return result;
  }

  CountMatches::Result count_matches(const CountMatches& operation, Time now) {
    const Threshold& threshold = operation.threshold;
    const Time time = get_match_time(operation);
    const TrackedKey key = add_generation(make_window_key(operation));
    const bool is_new = windows_.peek(key) == nullptr;
    const auto row = windows_.find_or_insert(key);
    // In a full table, each match is the first of its window.
    MatchWindow untracked;
    MatchWindow& window = row ? *row : untracked;
    if (threshold.seconds == 0) {
      set_lifetime(row, key, std::max(now, time), operation.flow_seconds);
    } else if (is_new ||
               time > add_seconds(Time{Duration{window.start_nanoseconds}}, threshold.seconds)) {
      window = {.start_nanoseconds = time.time_since_epoch().count()};
      set_lifetime(row, key, std::max(now, time), threshold.seconds);
    }
    return count_in_window(threshold, operation.match_count, window);
  }

  std::uint32_t count_hairpin_matches(const CountHairpinMatches& operation, Time now) {
    const auto row = hairpin_surpluses_.find_or_insert(operation.key);
    if (!row) return operation.match_count;
    const std::int64_t sign = operation.is_outbound != 0 ? 1 : -1;
    *row += sign * operation.match_count;
    const std::int64_t surplus = sign * *row;
    surplus == 0 ? row.erase() : row.set_deadline(add_seconds(now, operation.flow_seconds));
    return std::clamp<std::int64_t>(surplus, 0, operation.match_count);
  }

  bool is_set(const CountMatches& operation, const HostBit& bit) const {
    const std::int64_t* expiry = bit_expiries_.peek(add_generation(make_bit_key(operation, bit)));
    return expiry != nullptr && operation.time_nanoseconds <= *expiry;
  }

  // As in Suricata, setting a bit that is set does not extend its lifetime.
  void change_bit(const CountMatches& operation, const HostBit& bit, Time now) {
    const TrackedKey key = add_generation(make_bit_key(operation, bit));
    if (is_set(operation, bit)) {
      if (bit.operation != BitOperation::kSet) bit_expiries_.find(key).erase();
    } else if (bit.operation != BitOperation::kUnset) {
      const Time time = get_match_time(operation);
      const auto row = bit_expiries_.find_or_insert(key);
      if (row) *row = add_seconds(time, bit.lifetime_seconds).time_since_epoch().count();
      set_lifetime(row, key, std::max(now, time), bit.lifetime_seconds);
    }
  }

  // A release changes the keys of a host, so the previous holder's rows expire unread.
  TrackedKey add_generation(TrackedKey key) const {
    for (std::size_t index = 0; index < key.addresses.size(); ++index) {
      const auto add = [&](const std::uint32_t* generation) {
        if (generation != nullptr) key.owner_id += std::uint64_t{*generation} << (32 * index);
      };
      add(generations_.peek(get_host_id(key.addresses[index])));
      visit_enclosing_ranges(key.addresses[index],
                             [&](const HostRange& hosts) { add(range_generations_.peek(hosts)); });
    }
    return key;
  }

  // A generation lasts as long as the rows whose keys contain it.
  void set_lifetime(const RowHandle& row, const TrackedKey& key, Time start,
                    std::uint32_t second_count) {
    if (!row) return;
    row.set_deadline(add_seconds(start, second_count) + kWindowGrace);
    for (const IpAddress& address : key.addresses) {
      const auto extend = [&](const RowHandle& generation) {
        if (generation) extend_deadline(generation, row.get_deadline());
      };
      extend(generations_.find(get_host_id(address)));
      visit_enclosing_ranges(
          address, [&](const HostRange& hosts) { extend(range_generations_.find(hosts)); });
    }
  }

  Table<TrackedKey, MatchWindow> windows_;
  Table<std::uint64_t, std::uint8_t> blocked_flows_;      // 1 once a later packet has tested it.
  Table<TrackedKey, std::int64_t> bit_expiries_;          // In nanoseconds of packet time.
  Table<HostId, std::uint32_t> generations_;              // The number of releases.
  Table<std::uint64_t, std::int64_t> hairpin_surpluses_;  // Outbound minus inbound matches.
  Table<HostRange, std::uint32_t> range_generations_;     // Adds to that of each of its hosts.
};

}  // namespace

std::uint64_t CountMatches::get_shard_key() const {
  return decides_verdict != 0 || host_bit_count != 0 ? kCommonShardKey
                                                     : hash_value(make_window_key(*this));
}

std::unique_ptr<SharedState> create_threshold_state(SharedSetup& setup) {
  return std::make_unique<ThresholdState>(setup);
}

}  // namespace chainkeeper::ids
