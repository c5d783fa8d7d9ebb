// Random traffic through two gateways that stall, crash and shed, compared with the oracle.
#include <cstdlib>

#include <gmock/gmock.h>

#include "scan_chain.h"
#include "scan_oracle.h"
#include "support/seed_count.h"

namespace chainkeeper::scan_detector {
namespace {

using scan_oracle::Attempt;

enum class FaultKind : std::uint8_t {
  kIngressStall,   // Packets wait for their stamps.
  kEgressStall,    // Stamped packets wait.
  kShedding,       // Packets are lost, and reported at once, without their addresses.
  kCrash,          // Arriving and stamped packets are lost, and reported at the end.
  kNamedShedding,  // Packets are lost, and reported with their addresses.
};

struct GatewayFault {
  FaultKind kind = FaultKind::kIngressStall;
  std::size_t gateway = 0;
  Duration start{};
  Duration end{};
};

// Delays add up to less than the default edge timeout.
std::vector<GatewayFault> generate_faults(std::mt19937& random, bool has_loss) {
  std::vector<GatewayFault> faults;
  for (Duration time = random() % 20'000 * 1ms; time < 120s; time += 5s + random() % 40'000 * 1ms) {
    const auto kind = static_cast<FaultKind>(random() % (has_loss ? 4 : 2));
    const Duration end = time + (random() % 2 == 0 ? random() % 2000 : random() % 28'000) * 1ms;
    const std::size_t gateway = random() % 2;
    faults.push_back({kind, gateway, time, end});
    if (random() % 2 == 0) faults.push_back({kind, 1 - gateway, time, end});
    time = end;
  }
  return faults;
}

class FaultyRun {
 public:
  FaultyRun(const scan_oracle::Parameters& parameters, const std::vector<Attempt>& attempts,
            std::vector<GatewayFault> faults, bool loses_attempts = false)
      : chain_({.detector_keys = parameters.format_keys() + "shards = 2", .partition_count = 2}),
        faults_(std::move(faults)),
        loses_attempts_(loses_attempts) {
    chain_.use_live_clock();
    for (const Attempt& attempt : attempts) {
      add_packet({&attempt, /*is_reply=*/false, attempt.arrival_time});
      (last_attempts_[attempt.source.address] = attempt).source.port = 1;
    }
  }

  // FaultKind::kNamedShedding then affects only these sources.
  void select_shed_sources(scan_oracle::Sources sources) { shed_sources_ = std::move(sources); }
  // Returns the attempts that the run has not shed by name.
  const std::vector<Attempt>& get_sent_attempts() const { return sent_attempts_; }

  scan_oracle::Verdicts run_traffic() {
    constexpr Duration kStepDuration = 50ms;
    for (Duration now{}; now < 190s; now += kStepDuration) {
      while (!packets_.empty() && packets_.begin()->first <= now)
        stamp_packet(packets_.extract(packets_.begin()).mapped(), now);
      chain_.shed_packets(std::exchange(shed_packets_, {}));
      report_progress(now, kStepDuration);
      chain_.advance_time(kStepDuration);
    }
    // A source's next attempt emits the event of a block that a loss has ended.
    for (const auto& [address, attempt] : last_attempts_)
      chain_.send_batch({make_input(attempt.build_request())});
    scan_oracle::Verdicts verdicts;
    for (const Json& event : chain_.take_events()) verdicts.add_event(event);
    for (const std::string& source : verdicts.blocked)
      EXPECT_TRUE(chain_.get_sources().at(source).blocked) << source;
    return verdicts;
  }

 private:
  struct WaitingPacket {
    const Attempt* attempt = nullptr;
    bool is_reply = false;
    Duration arrival_time{};

    std::size_t get_gateway() const { return is_reply ? attempt->reply_gateway : attempt->gateway; }
  };

  // Returns `time` if the gateway has no such fault then.
  Duration find_fault_end(FaultKind kind, std::size_t gateway, Duration time) const {
    for (const GatewayFault& fault : faults_) {
      if (fault.kind == kind && fault.gateway == gateway && fault.start <= time && time < fault.end)
        return fault.end;
    }
    return time;
  }

  bool has_fault(FaultKind kind, std::size_t gateway, Duration time) const {
    return find_fault_end(kind, gateway, time) != time;
  }

  void add_packet(const WaitingPacket& packet) {
    const std::size_t gateway = packet.get_gateway();
    if ((packet.is_reply || loses_attempts_) &&
        (has_fault(FaultKind::kShedding, gateway, packet.arrival_time) ||
         has_fault(FaultKind::kCrash, gateway, packet.arrival_time))) {
      return;
    }
    packets_.emplace(find_fault_end(FaultKind::kIngressStall, gateway, packet.arrival_time),
                     packet);
  }

  void stamp_packet(const WaitingPacket& packet, Duration now) {
    const Attempt& attempt = *packet.attempt;
    HarnessInput input =
        make_input(packet.is_reply ? attempt.build_reply() : attempt.build_request());
    if (has_fault(FaultKind::kNamedShedding, packet.get_gateway(), packet.arrival_time) &&
        (!shed_sources_ || shed_sources_->contains(to_string(attempt.source.address)))) {
      return shed_packets_.push_back(input);
    }
    if (!packet.is_reply) sent_attempts_.push_back(attempt);
    input.wait = now - packet.arrival_time;
    const bool is_forwarded = chain_.send_batch({input}).front().is_forwarded;
    if (packet.is_reply || !is_forwarded || attempt.reply == scan_oracle::Reply::kNone ||
        has_fault(FaultKind::kCrash, attempt.gateway, now)) {
      return;
    }
    const Duration departure_time = find_fault_end(FaultKind::kEgressStall, attempt.gateway, now);
    add_packet({&attempt, /*is_reply=*/true, departure_time + attempt.round_trip});
  }

  // Sets the record that follows one step later. Each packet until `now` has been stamped.
  void report_progress(Duration now, Duration step) {
    Duration complete_until = now;
    for (const GatewayFault& fault : faults_) {
      if (now < fault.start || now >= fault.end + step || fault.kind == FaultKind::kNamedShedding)
        continue;
      if (fault.kind == FaultKind::kShedding ||
          (fault.kind == FaultKind::kCrash && now >= fault.end))
        chain_.report_loss();
      if (fault.kind != FaultKind::kShedding)
        complete_until = std::min(complete_until, fault.start);
    }
    chain_.hold_progress(chain_.get_time() - (now - complete_until));
  }

  ScanChain chain_;
  std::vector<GatewayFault> faults_;
  std::map<IpAddress, Attempt> last_attempts_;
  std::optional<scan_oracle::Sources> shed_sources_;
  std::vector<HarnessInput> shed_packets_;  // In the current step.
  std::vector<Attempt> sent_attempts_;
  bool loses_attempts_;                             // Also before their stamps.
  std::multimap<Duration, WaitingPacket> packets_;  // By the time of their stamps.
};

std::size_t count_missing(const scan_oracle::Sources& sources, const scan_oracle::Sources& others) {
  return std::ranges::count_if(sources,
                               [&](const auto& source) { return !others.contains(source); });
}

const std::uint32_t kFaultSeedCount = get_seed_count(20);

TEST(ScanFaultPropertyTest, FaultsAddNoBlockAndHideNoScanner) {
  const scan_oracle::Parameters parameters;
  std::map<std::string, std::size_t> counts;
  for (std::uint32_t seed = 1; seed <= kFaultSeedCount; ++seed) {
    std::mt19937 random(seed);
    const std::vector<Attempt> attempts = generate_attempts(parameters, random);
    const scan_oracle::Scanners scanners = find_scanners(parameters, attempts);
    const auto run_traffic = [&](const char* name, std::vector<GatewayFault> faults,
                                 bool has_loss) {
      auto verdicts = FaultyRun(parameters, attempts, std::move(faults)).run_traffic();
      EXPECT_THAT(list_violations(scanners, verdicts, has_loss), testing::IsEmpty())
          << name << ", seed " << seed;
      return verdicts;
    };
    const auto without_faults = run_traffic("no faults", {}, false);
    const auto with_delays = run_traffic("delays", generate_faults(random, false), false);
    const auto with_losses = run_traffic("losses", generate_faults(random, true), true);
    counts["sources"] += parameters.source_count;
    counts["certain scanners"] += scanners.certain.size();
    counts["marginal sources"] += scanners.possible.size() - scanners.certain.size();
    counts["blocked without faults"] += without_faults.blocked.size();
    counts["blocked only with delays"] +=
        count_missing(with_delays.blocked, without_faults.blocked);
    counts["spared only with delays"] += count_missing(without_faults.blocked, with_delays.blocked);
    counts["blocked only with losses"] +=
        count_missing(with_losses.blocked, without_faults.blocked);
    counts["scanners blocked with losses"] +=
        scanners.certain.size() - count_missing(scanners.certain, with_losses.blocked);
    counts["scanners only suspected"] += count_missing(scanners.certain, with_losses.blocked);
  }
  for (const auto& [name, count] : counts) fmt::print("{}: {}\n", name, count);
  EXPECT_EQ(counts["blocked only with delays"], 0U);
  EXPECT_EQ(counts["blocked only with losses"], 0U);
  EXPECT_LT(counts["marginal sources"], counts["sources"] / 4);
  EXPECT_GT(counts["scanners blocked with losses"], 0U);
  EXPECT_GT(counts["scanners only suspected"], 0U);
}

// A scanner whose attempts were lost is none, so this checks only the blocks.
TEST(ScanFaultPropertyTest, LostAttemptsAddNoBlock) {
  const scan_oracle::Parameters parameters;
  for (std::uint32_t seed = 1; seed <= kFaultSeedCount; ++seed) {
    std::mt19937 random(seed);
    const std::vector<Attempt> attempts = generate_attempts(parameters, random);
    const scan_oracle::Verdicts verdicts =
        FaultyRun(parameters, attempts, generate_faults(random, true), /*loses_attempts=*/true)
            .run_traffic();
    EXPECT_THAT(verdicts.blocked, testing::IsSubsetOf(find_scanners(parameters, attempts).possible))
        << "seed " << seed;
  }
}

std::vector<GatewayFault> generate_named_shedding(std::mt19937& random) {
  std::vector<GatewayFault> faults = generate_faults(random, /*has_loss=*/true);
  for (GatewayFault& fault : faults) {
    if (fault.kind >= FaultKind::kShedding) fault.kind = FaultKind::kNamedShedding;
  }
  return faults;
}

TEST(ScanFaultPropertyTest, NamedSheddingAddsNoBlockAndHidesNoScannerAmongTheSentAttempts) {
  const scan_oracle::Parameters parameters;
  std::size_t scanner_count = 0;
  std::size_t spared_count = 0;
  for (std::uint32_t seed = 1; seed <= kFaultSeedCount; ++seed) {
    std::mt19937 random(seed);
    const std::vector<Attempt> attempts = generate_attempts(parameters, random);
    FaultyRun run(parameters, attempts, generate_named_shedding(random));
    const scan_oracle::Verdicts verdicts = run.run_traffic();
    const scan_oracle::Scanners scanners = find_scanners(parameters, run.get_sent_attempts());
    EXPECT_THAT(list_violations(scanners, verdicts, /*has_loss=*/true), testing::IsEmpty())
        << "seed " << seed;
    EXPECT_THAT(verdicts.blocked,
                testing::IsSubsetOf(
                    FaultyRun(parameters, run.get_sent_attempts(), {}).run_traffic().blocked))
        << "seed " << seed;
    scanner_count += scanners.certain.size();
    spared_count += count_missing(scanners.certain, verdicts.blocked);
  }
  fmt::print("{} of {} scanners were only suspected\n", spared_count, scanner_count);
  EXPECT_LT(spared_count, scanner_count / 4);
}

TEST(ScanFaultPropertyTest, SheddingOnlyOtherSourcesPacketsChangesNoBlock) {
  const scan_oracle::Parameters parameters;
  std::size_t block_count = 0;
  for (std::uint32_t seed = 1; seed <= kFaultSeedCount; ++seed) {
    std::mt19937 random(seed);
    const std::vector<Attempt> attempts = generate_attempts(parameters, random);
    // The subscriber with the port 443 shows that the upstream works.
    scan_oracle::Sources shed_sources;
    for (const Attempt& attempt : attempts) {
      if ((attempt.source.address.to_ipv4() + seed) % 4 < 2 &&
          to_string(attempt.source.address) != "100.64.0.1")
        shed_sources.insert(to_string(attempt.source.address));
    }
    const auto list_other_blocks = [&](std::vector<GatewayFault> faults) {
      FaultyRun run(parameters, attempts, std::move(faults));
      run.select_shed_sources(shed_sources);
      scan_oracle::Sources blocked = run.run_traffic().blocked;
      std::erase_if(blocked,
                    [&](const std::string& source) { return shed_sources.contains(source); });
      return blocked;
    };
    const scan_oracle::Sources expected = list_other_blocks({});
    EXPECT_EQ(list_other_blocks({{FaultKind::kNamedShedding, seed % 2, 0s, 190s},
                                 {FaultKind::kNamedShedding, 1 - seed % 2, 30s, 70s}}),
              expected)
        << "seed " << seed;
    block_count += expected.size();
  }
  EXPECT_GT(block_count, 0U);
}

// In this traffic, a target fails again before a delayed window is judged.
TEST(ScanFaultPropertyTest, DelaysHideNoScanWhoseTargetFailsAgain) {
  const scan_oracle::Parameters parameters;
  std::mt19937 random(678);
  const std::vector<Attempt> attempts = generate_attempts(parameters, random);
  const auto verdicts =
      FaultyRun(parameters, attempts, generate_faults(random, false)).run_traffic();
  EXPECT_THAT(list_violations(find_scanners(parameters, attempts), verdicts, /*has_loss=*/false),
              testing::IsEmpty());
}

}  // namespace
}  // namespace chainkeeper::scan_detector
