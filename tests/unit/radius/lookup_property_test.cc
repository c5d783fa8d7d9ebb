// Compares look-ups with a generated record of who had each address.
// CHAINKEEPER_HISTORY_COUNT and CHAINKEEPER_SEED set the number of histories and the first seed.
#include <algorithm>
#include <cstdlib>
#include <random>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/radius/access_model.h"

namespace chainkeeper {
namespace {

std::uint64_t read_count_variable(const char* name, std::uint64_t fallback) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? fallback : std::stoull(text);
}

struct LookupCounts {
  std::uint64_t total = 0;  // Of the packets, after every request has arrived.
  std::uint64_t proven = 0;
  std::uint64_t unconfirmed = 0;
  std::uint64_t wrongly_unconfirmed = 0;
  std::uint64_t checked = 0;  // Includes the early look-ups, and the other kinds.
};

class HistoryRun {
 public:
  HistoryRun(const ClientProfile& profile, std::uint64_t seed, LookupCounts& counts)
      : profile_(profile),
        history_(generate_access_history(profile, seed)),
        cluster_(profile.has_unique_ids ? "unique_session_ids = true" : ""),
        random_(seed),
        counts_(counts) {}

  void run_history() {
    cluster_.save_state();
    const std::size_t input_count = history_.inputs.size();
    for (const auto& [time, input] : history_.inputs) {
      if (time < restart_time_) continue;
      cluster_.advance_to(time);
      std::visit([&, now = time](const auto& value) { apply_input(value, now); }, input);
      if (random_() % input_count == 0) check_ports(/*is_final=*/false);
      if (profile_.loses_state && random_() % input_count < 2) cluster_.save_state();
      if (profile_.loses_state && random_() % input_count < 2) lose_state(time);
    }
    cluster_.advance_to(std::max(history_.duration, restart_time_) + 1);
    check_ports(/*is_final=*/true);
    check_other_lookups();
  }

 private:
  struct SentPacket {
    double time = 0;
    std::size_t holding = 0;
    PublicEndpoint endpoint;
  };

  void apply_input(const RequestArrival& request, double /*time*/) {
    cluster_.send_request(request.fields, profile_.listener_clock_offset);
    if (request.stopped_holding) uncollected_stops_.push_back(*request.stopped_holding);
  }

  void apply_input(const ReleaseCommand& command, double /*time*/) {
    cluster_.release_address(command.address);
  }

  void apply_input(const PacketArrival& packet, double time) {
    const TrueHolding& holding = history_.holdings[packet.holding];
    const PublicEndpoint endpoint = cluster_.send_packet(holding.address);
    // With every request on time, the live row is right and no request ends a holder's flow.
    if (profile_.loss == 0) {
      EXPECT_EQ(cluster_.get_owner(holding.address), holding.user) << "at " << time;
      const auto previous = std::ranges::find(packets_.rbegin(), packets_.rend(), packet.holding,
                                              &SentPacket::holding);
      if (previous != packets_.rend() && time - previous->time < 300)
        EXPECT_TRUE(previous->endpoint == endpoint) << "at " << time;
    }
    packets_.push_back({time, packet.holding, endpoint});
  }

  std::vector<std::filesystem::path> collect_events() {
    archived_stops_.insert(uncollected_stops_.begin(), uncollected_stops_.end());
    return cluster_.collect_events();
  }

  void lose_state(double time) {
    if (random_() % 2 == 0) collect_events();
    uncollected_stops_.clear();
    restart_time_ = time + 1 + static_cast<double>(random_() % 10);
    random_() % 2 == 0 ? cluster_.restore_backup(restart_time_)
                       : cluster_.recover_partition(restart_time_);
    cluster_.save_state();
  }

  // Returns whether the archive has the Stop of the last holding of `user` before `time`.
  bool has_archived_stop(const std::string& user, int address, double time) const {
    std::optional<std::size_t> last;
    for (std::size_t index = 0; index < history_.holdings.size(); ++index) {
      const TrueHolding& holding = history_.holdings[index];
      if (holding.user == user && holding.address == address && holding.start <= time) last = index;
    }
    return last && archived_stops_.contains(*last);
  }

  // `holding` is what the look-up says about a packet that `truth` sent at `time`.
  void check_holding(const Holding& holding, const TrueHolding& truth, double time) {
    ++counts_.checked;
    if (holding.lease)
      EXPECT_EQ(holding.subscriber, to_string(AccountingCluster::get_ipv4_address(truth.address)));
    if (holding.evidence == Evidence::kNone || holding.identity.at("imsi") == truth.user) return;
    const std::string& user = holding.identity.at("imsi");
    const std::string context =
        fmt::format("{} at {:.3f} on address {}, not {}", user, time, truth.address, truth.user);
    EXPECT_EQ(holding.evidence, Evidence::kUnconfirmed) << context;
    EXPECT_GT(profile_.loss, 0) << context;
    // Only a right clock dates a Stop.
    if (profile_.has_timestamp && profile_.clock_offset == 0 && profile_.clock_step == 0 &&
        profile_.listener_clock_offset == 0) {
      EXPECT_FALSE(has_archived_stop(user, truth.address, time)) << context;
    }
  }

  void check_packet(const LookupAnswer& answer, const SentPacket& packet, bool is_counted) {
    const Time time = AccountingCluster::to_time(packet.time);
    const TrueHolding& truth = history_.holdings[packet.holding];
    bool is_answered = std::ranges::any_of(answer.unknown_intervals,
                                           [&](const auto& gap) { return gap.contains(time); });
    counts_.total += is_counted ? 1 : 0;
    for (const Holding& holding : answer.holdings) {
      if (!holding.contains(time) || packet.endpoint.port < holding.lease->first_port ||
          packet.endpoint.port > holding.lease->last_port) {
        continue;
      }
      is_answered = true;
      check_holding(holding, truth, packet.time);
      if (!is_counted) continue;
      counts_.proven += holding.evidence == Evidence::kProven ? 1 : 0;
      if (holding.evidence != Evidence::kUnconfirmed) continue;
      ++(holding.identity.at("imsi") == truth.user ? counts_.unconfirmed
                                                   : counts_.wrongly_unconfirmed);
    }
    // A release at the packet's own stamp leaves a lease that contains no time.
    EXPECT_TRUE(is_answered || time == cluster_.get_harness().get_time())
        << "nobody at " << packet.time;
  }

  void check_ports(bool is_final) {
    if (packets_.empty()) return;
    const auto directories = collect_events();
    const IpAddress address = packets_.front().endpoint.address;
    const LookupAnswer answer = look_up_port(directories, {address});
    for (const SentPacket& packet : packets_) check_packet(answer, packet, is_final);
    for (const SentPacket& packet : {packets_.back(), packets_[random_() % packets_.size()]}) {
      check_packet(look_up_port(directories, {address, packet.endpoint.port,
                                              AccountingCluster::to_time(packet.time)}),
                   packet, /*is_counted=*/false);
    }
  }

  void check_other_lookups() {
    if (packets_.empty()) return;
    const auto directories = collect_events();
    const TrueHolding& sample = history_.holdings[packets_[random_() % packets_.size()].holding];
    const LookupAnswer sessions =
        look_up_subscriber(directories, AccountingCluster::get_ipv6_address(sample.address), {});
    const LookupAnswer leases = look_up_imsi(directories, sample.user, {});
    const LookupAnswer ports = look_up_port(directories, {packets_.front().endpoint.address});
    for (const SentPacket& packet : packets_) {
      const TrueHolding& truth = history_.holdings[packet.holding];
      const Time time = AccountingCluster::to_time(packet.time);
      for (const Holding& session : sessions.holdings) {
        if (truth.is_dual_stack && truth.address == sample.address && session.contains(time))
          check_holding(session, truth, packet.time);
      }
      const auto has_packet = [&](const Holding& holding) {
        return holding.lease && holding.contains(time) &&
               holding.lease->first_port <= packet.endpoint.port &&
               packet.endpoint.port <= holding.lease->last_port;
      };
      const auto lease = std::ranges::find_if(leases.holdings, has_packet);
      if (lease != leases.holdings.end()) check_holding(*lease, truth, packet.time);
      // The look-up of a person omits no lease that the look-up of its port proves. With a clock
      // that is an hour slow, the proof can be outside the records that a shorter range reads.
      const auto port = std::ranges::find_if(ports.holdings, has_packet);
      if (profile_.clock_step == 0 && truth.user == sample.user && port != ports.holdings.end() &&
          port->evidence == Evidence::kProven) {
        EXPECT_TRUE(lease != leases.holdings.end()) << "at " << packet.time;
      }
    }
  }

  const ClientProfile& profile_;
  AccessHistory history_;
  AccountingCluster cluster_;
  std::mt19937_64 random_;
  LookupCounts& counts_;
  std::vector<SentPacket> packets_;
  std::vector<std::size_t> uncollected_stops_;  // By holding, as is the next one.
  std::set<std::size_t> archived_stops_;
  double restart_time_ = 0;
};

struct PropertyCase {
  ClientProfile profile;
  double min_proven_share = 0;  // So that a look-up that names nobody fails.
};

// Sessions of 20 s follow each other within a second, and a third of the datagrams are lost.
ClientProfile add_stress(ClientProfile profile) {
  profile.mean_duration = 20;
  profile.mean_gap = 1;
  profile.interim_interval = 10;
  profile.loss = 0.3;
  profile.outage_share = 0.1;
  profile.move_share = 0.2;
  profile.bearer_share = 0.3;
  profile.has_anomalies = true;
  return profile;
}

std::vector<PropertyCase> list_property_cases() {
  return {
      {{.name = "Normal", .move_share = 0}, 0.995},
      {{.name = "NormalWithoutUpdates", .interim_interval = 0}, 0.995},
      {{.name = "Lossless", .loss = 0, .move_share = 0.1}, 0.85},
      {{.name = "Undated", .has_timestamp = false}, 0.9},
      {{.name = "Outages", .outage_share = 0.05, .has_anomalies = true}, 0.85},
      {{.name = "ClockSetBack", .clock_step = -3600}, 0.25},
      {{.name = "LostState", .loses_state = true}, 0.5},
      {add_stress({.name = "Stress"}), 0.3},
      {add_stress({.name = "StressReusedIds", .reuses_ids = true}), 0.3},
      {add_stress({.name = "StressUndatedReusedIds", .has_timestamp = false, .reuses_ids = true}),
       0.01},
      {add_stress({.name = "StressDelayOnly", .has_timestamp = false, .updates_delay = true}),
       0.01},
      {add_stress({.name = "StressUniqueIds", .has_session_time = false, .has_unique_ids = true}),
       0.3},
      {add_stress({.name = "StressNoSessionTime", .has_session_time = false, .reuses_ids = true})},
      {add_stress({.name = "StressClockAhead", .clock_offset = 10}), 0.01},
      {add_stress({.name = "StressClockSlow", .clock_offset = -5, .reuses_ids = true}), 0.1},
      {add_stress({.name = "StressListenerClockBehind", .listener_clock_offset = -20})},
      {add_stress({.name = "StressListenerClockAhead", .listener_clock_offset = 20}), 0.3},
      {add_stress({.name = "StressLostState", .reuses_ids = true, .loses_state = true}), 0.1},
  };
}

class LookupPropertyTest : public testing::TestWithParam<PropertyCase> {};

TEST_P(LookupPropertyTest, NamesOnlyTheTrueHolder) {
  const auto& [profile, min_proven_share] = GetParam();
  const std::uint64_t first_seed = read_count_variable("CHAINKEEPER_SEED", 1);
  const std::uint64_t history_count = read_count_variable("CHAINKEEPER_HISTORY_COUNT", 20);
  LookupCounts counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + history_count && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    HistoryRun(profile, seed, counts).run_history();
  }
  const auto get_share = [&](std::uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(counts.total);
  };
  fmt::print(
      "{}: {} answers checked; of {} packets {:.2f}% proven, {:.2f}% unconfirmed and right, "
      "{:.2f}% unconfirmed and wrong\n",
      profile.name, counts.checked, counts.total, 100 * get_share(counts.proven),
      100 * get_share(counts.unconfirmed), 100 * get_share(counts.wrongly_unconfirmed));
  EXPECT_GE(get_share(counts.proven), min_proven_share);
}

INSTANTIATE_TEST_SUITE_P(Clients, LookupPropertyTest, testing::ValuesIn(list_property_cases()),
                         [](const auto& info) { return info.param.profile.name; });

// The counts are those of version 0.2.0, which checked no completeness.
TEST(LookupAvailabilityTest, NamesAsManyPacketsWithoutFaultsAsVersion020) {
  const ClientProfile profile{.loss = 0, .move_share = 0.1};
  LookupCounts counts;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) HistoryRun(profile, seed, counts).run_history();
  ASSERT_EQ(counts.total, 8301);
  EXPECT_GE(counts.proven, 7667);
  EXPECT_GE(counts.proven + counts.unconfirmed, 8099);
}

}  // namespace
}  // namespace chainkeeper
