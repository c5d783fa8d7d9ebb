// Compares each kind of look-up with the true holders, while the archive lacks each file and each
// range of a partition in turn, and while stamp time differs from the wall clocks.
#include <algorithm>
#include <array>
#include <random>
#include <sstream>

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "runtime/event.h"
#include "support/seed_count.h"
#include "unit/radius/access_model.h"

namespace chainkeeper {
namespace {

constexpr std::uint32_t kModelPartitionCount = 3;
constexpr std::size_t kRangeCount = 8;  // Of each partition.
constexpr double kMaxDepartureDelay = 0.04;

// No request is lost, so only the archive or a clock can make a name wrong.
constexpr ClientProfile kReturningClient{.mean_duration = 120,
                                         .mean_gap = 5,
                                         .interim_interval = 25,
                                         .loss = 0,
                                         .move_share = 0.4,
                                         .allows_returns = true};

struct DepartedPacket {
  Time time;  // On the wall clock.
  TrueHolding holding;
  PublicEndpoint endpoint;
};

// The events and the packets of one history.
class RecordedHistory {
 public:
  // Stamp time is `clock_offset` seconds ahead of the wall clocks.
  RecordedHistory(const ClientProfile& profile, int seed, double clock_offset = 0,
                  double max_delay = 0)
      : clock_offset_(clock_offset) {
    const AccessHistory history = generate_access_history(profile, seed);
    std::mt19937 random(seed);
    duration_ = history.duration + 1 + std::max(clock_offset, 0.0);
    for (const auto& [time, input] : history.inputs) {
      advance_to(time + clock_offset);
      if (const auto* request = std::get_if<RequestArrival>(&input)) {
        cluster_.send_request(request->fields, -clock_offset);
      } else if (const auto* packet = std::get_if<PacketArrival>(&input)) {
        const TrueHolding& holding = history.holdings[packet->holding];
        const double delay = max_delay * static_cast<double>(random() % 5) / 4;
        packets.push_back({AccountingCluster::to_time(time + delay), holding,
                           cluster_.send_packet(holding.address)});
      }
    }
    advance_to(duration_);
    std::istringstream lines(cluster_.take_lines());
    for (std::string line; std::getline(lines, line);) add_line(line);
  }

  // Each of `range_counts` is one commit and one file. It omits one partition's ranges of one.
  void write_archive(const std::filesystem::path& directory,
                     const std::vector<std::size_t>& range_counts,
                     std::pair<std::size_t, std::uint32_t> omitted = {SIZE_MAX, 0}) const {
    EventArchive archive(directory, {.cluster_id = 1, .partition_count = kModelPartitionCount}, {},
                         /*max_file_byte_count=*/1);
    std::size_t first = 0;
    for (std::size_t commit = 0; commit < range_counts.size(); ++commit) {
      const std::size_t end = first + range_counts[commit];
      for (std::uint32_t partition = 0; partition < kModelPartitionCount; ++partition) {
        if (first == end || omitted == std::pair(commit, partition)) continue;
        std::string lines;
        for (std::size_t index = first; index < end; ++index) lines += lines_[index][partition];
        archive.add_events(partition, {get_position(first), get_position(end)}, lines, {});
      }
      archive.commit_events({});
      first = end;
    }
  }

  TimeInterval get_range() const {
    return {AccountingCluster::to_time(0), AccountingCluster::to_time(duration_)};
  }

  std::vector<DepartedPacket> packets;

 private:
  // It reports an offset as the store does.
  void advance_to(double stamp_seconds) {
    const Duration offset =
        AccountingCluster::to_time(clock_offset_) - AccountingCluster::to_time(0);
    for (; next_report_seconds_ <= stamp_seconds &&
           (offset > kMaxClockOffset || offset < -kMaxClockLag);
         next_report_seconds_ += to_seconds(kClockOffsetInterval)) {
      cluster_.advance_to(next_report_seconds_);
      cluster_.add_store_event(kClockOffsetEvent, {{"offset_seconds", clock_offset_}});
    }
    cluster_.advance_to(stamp_seconds);
  }

  EventPosition get_position(std::size_t index) const {
    return {0, static_cast<BatchIndex>(index), index == 0 ? 0 : end_sequences_[index - 1],
            AccountingCluster::to_time(duration_ * static_cast<double>(index) / kRangeCount)};
  }

  // The NAT has one partition, so this spreads the requests over more, as their addresses would.
  void add_line(const std::string& line) {
    Json event = Json::parse(line);
    const Time time = parse_time_field(event, "timestamp");
    const std::string type = event["event_type"];
    const std::uint64_t sequence = event["sequence"];
    for (const char* key : {"timestamp", "event_type", "partition", "sequence"}) event.erase(key);
    std::size_t index = 0;
    while (time > get_position(index + 1).time) ++index;
    for (std::size_t later = index; later < kRangeCount; ++later)
      end_sequences_[later] = sequence + 1;
    const std::uint32_t own_partition =
        type == "accounting" || type == "session"
            ? hash_bytes(get_text_bytes(event.value("subscriber_ip", ""))) % kModelPartitionCount
            : 0;
    for (std::uint32_t partition = 0; partition < kModelPartitionCount; ++partition) {
      if (partition == own_partition || type == kClockOffsetEvent)
        lines_[index][partition] += format_event(time, type, partition, sequence, event) + '\n';
    }
  }

  AccountingCluster cluster_{R"(block_reuse_delay = "0s")"};
  double clock_offset_;
  double duration_ = 0;
  double next_report_seconds_ = 0;
  std::array<std::array<std::string, kModelPartitionCount>, kRangeCount> lines_;
  std::array<std::uint64_t, kRangeCount> end_sequences_{};
};

bool is_unknown_at(const LookupAnswer& answer, Time time) {
  return std::ranges::any_of(answer.unknown_intervals,
                             [&](const TimeInterval& unknown) { return unknown.contains(time); });
}

bool has_packet(const Holding& holding, const DepartedPacket& packet) {
  return holding.contains(packet.time) && holding.lease &&
         holding.lease->first_port <= packet.endpoint.port &&
         packet.endpoint.port <= holding.lease->last_port;
}

struct AnswerCounts {
  std::size_t packet_count = 0;
  std::size_t lease_count = 0;
  std::size_t proven_count = 0;
};

// A name with at least `min_evidence` must be right.
void check_name(const Holding& holding, const DepartedPacket& packet, Evidence min_evidence) {
  if (holding.evidence < min_evidence) return;
  EXPECT_EQ(holding.identity.at("imsi"), packet.holding.user) << format_time(packet.time);
}

void check_port_answer(const LookupAnswer& answer, const DepartedPacket& packet,
                       Evidence min_evidence, AnswerCounts& counts) {
  ++counts.packet_count;
  const auto holding = std::ranges::find_if(
      answer.holdings, [&](const Holding& found) { return has_packet(found, packet); });
  if (holding == answer.holdings.end()) {
    EXPECT_TRUE(is_unknown_at(answer, packet.time) || !answer.holdings.empty())
        << "nobody at " << format_time(packet.time);
    return;
  }
  EXPECT_EQ(holding->subscriber,
            to_string(AccountingCluster::get_ipv4_address(packet.holding.address)));
  check_name(*holding, packet, min_evidence);
  ++counts.lease_count;
  counts.proven_count += holding->evidence == Evidence::kProven ? 1 : 0;
}

// Returns the answers of the look-ups of each person.
std::map<std::string, LookupAnswer> check_lookups(const RecordedHistory& history,
                                                  const std::filesystem::path& directory,
                                                  Evidence min_evidence, AnswerCounts& counts) {
  const TimeInterval range = history.get_range();
  const LookupAnswer ports = look_up_port(
      {directory}, {.public_address = history.packets.at(0).endpoint.address, .range = range});
  std::map<IpAddress, LookupAnswer> sessions;
  std::map<std::string, LookupAnswer> persons;
  for (const DepartedPacket& packet : history.packets) {
    const TrueHolding& truth = packet.holding;
    const auto is_lease = [&](const Holding& holding) { return has_packet(holding, packet); };
    if (min_evidence < Evidence::kProven) {
      EXPECT_TRUE(is_unknown_at(ports, packet.time) ||
                  std::ranges::any_of(ports.holdings, is_lease))
          << "nobody at " << format_time(packet.time);
      check_port_answer(ports, packet, min_evidence, counts);
    }
    const IpAddress address = truth.is_dual_stack
                                  ? AccountingCluster::get_ipv6_address(truth.address)
                                  : AccountingCluster::get_ipv4_address(truth.address);
    if (!sessions.contains(address))
      sessions[address] = look_up_subscriber({directory}, address, range);
    for (const Holding& session : sessions[address].holdings) {
      if (session.contains(packet.time)) check_name(session, packet, min_evidence);
    }
    if (!persons.contains(truth.user))
      persons[truth.user] = look_up_imsi({directory}, truth.user, range);
  }
  for (const auto& [user, answer] : persons) {
    for (const Holding& holding : answer.holdings) {
      for (const DepartedPacket& packet : history.packets) {
        if (has_packet(holding, packet)) check_name(holding, packet, min_evidence);
      }
    }
  }
  return persons;
}

class IncompleteArchiveTest : public testing::TestWithParam<bool> {};

TEST_P(IncompleteArchiveTest, EachLookupIsRightOrUndetermined) {
  ClientProfile profile = kReturningClient;
  profile.has_timestamp = GetParam();
  AnswerCounts complete_counts;
  AnswerCounts counts;
  for (int seed = 1; seed <= get_seed_count(1) && !HasFailure(); ++seed) {
    const RecordedHistory history(profile, seed);
    const TemporaryDirectory root;
    const std::filesystem::path complete = root.get_path() / "complete";
    history.write_archive(complete, std::vector<std::size_t>(kRangeCount, 1));
    const auto expected = check_lookups(history, complete, Evidence::kUnconfirmed, complete_counts);
    const auto check_archive = [&](const std::filesystem::path& directory) {
      SCOPED_TRACE(fmt::format("seed {}, {}", seed, directory.filename().string()));
      const auto persons = check_lookups(history, directory, Evidence::kUnconfirmed, counts);
      for (const DepartedPacket& packet : history.packets) {
        const auto is_lease = [&](const Holding& holding) { return has_packet(holding, packet); };
        const LookupAnswer& answer = persons.at(packet.holding.user);
        EXPECT_TRUE(std::ranges::none_of(expected.at(packet.holding.user).holdings, is_lease) ||
                    std::ranges::any_of(answer.holdings, is_lease) ||
                    is_unknown_at(answer, packet.time))
            << "--imsi omits the lease at " << format_time(packet.time);
      }
    };
    for (const std::filesystem::path& file : list_event_files(complete)) {
      const auto directory = root.get_path() / ("without " + file.filename().string());
      std::filesystem::copy(complete, directory);
      std::filesystem::remove(directory / file.filename());
      check_archive(directory);
    }
    for (std::size_t index = 0; index < kRangeCount; ++index) {
      for (std::uint32_t partition = 0; partition < kModelPartitionCount; ++partition) {
        const auto directory =
            root.get_path() / fmt::format("without range {} of partition {}", index, partition);
        history.write_archive(directory, {index, 1, kRangeCount - index - 1}, {1, partition});
        check_archive(directory);
      }
    }
  }
  EXPECT_EQ(complete_counts.lease_count, complete_counts.packet_count);
  // A gap withholds only the answers near it.
  EXPECT_GT(counts.lease_count, counts.packet_count * 3 / 4);
  EXPECT_GT(counts.proven_count * complete_counts.packet_count,
            complete_counts.proven_count * counts.packet_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Clients, IncompleteArchiveTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Dated" : "Undated"; });

TEST(ClockOffsetLookupTest, EachLookupIsRightOrUndetermined) {
  for (const double offset : {0.0, 0.001, 0.009, 0.02, 0.045, 0.05, 0.051, 0.1, 1.0, 7.0, 300.0,
                              -0.001, -0.005, -0.011, -0.045, -0.051, -0.1, -1.0, -7.0}) {
    AnswerCounts counts;
    for (int seed = 1; seed <= get_seed_count(1) && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}, offset {}", seed, offset));
      const RecordedHistory history(kReturningClient, seed, offset, kMaxDepartureDelay);
      const TemporaryDirectory root;
      history.write_archive(root.get_path(), {kRangeCount});
      check_lookups(history, root.get_path(), Evidence::kProven, counts);
      // The first and the last packet of a lease are the nearest to another holder's.
      std::map<std::uint16_t, std::pair<const DepartedPacket*, const DepartedPacket*>> extremes;
      for (const DepartedPacket& packet : history.packets)
        extremes.try_emplace(packet.endpoint.port, &packet, &packet).first->second.second = &packet;
      for (const auto& [port, packets] : extremes) {
        for (const DepartedPacket* packet : {packets.first, packets.second}) {
          const LookupAnswer answer =
              look_up_port({root.get_path()}, {packet->endpoint.address, port, packet->time});
          check_port_answer(answer, *packet, Evidence::kProven, counts);
        }
      }
    }
    if (offset == 0) EXPECT_GT(counts.lease_count, counts.packet_count * 9 / 10);
  }
}

}  // namespace
}  // namespace chainkeeper
