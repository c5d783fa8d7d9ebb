// Closed-loop traffic through two gateways under random faults, compared with the scan oracle.
#include <cstdlib>
#include <map>

#include <gmock/gmock.h>

#include "chainkeeper/program.h"
#include "packet/parser.h"
#include "runtime/loss_ledger.h"
#include "simulation/scenarios/scenario.h"
#include "support/seed_count.h"
#include "unit/scan_detector/scan_oracle.h"

namespace chainkeeper::simulation {
namespace {

using scan_oracle::Attempt;

// The parameters are the seed, and whether the faults lose packets.
class ScanPropertyTest : public Scenario,
                         public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  static constexpr scan_oracle::Parameters kParameters{20, 20s, 1200ms, 12};

  void start_gateways() {
    settings.seed = std::get<int>(GetParam());
    settings.registry = get_builtin_functions();
    settings.function_types = {"scan_detector"};
    settings.scan_detector_keys = kParameters.format_keys();
    settings.edge_role = EdgeRole::kGateway;
    settings.edge_count = 2;
    settings.sends_commands = false;
    cluster_ = &start_cluster();
    cluster_->set_sending(false);
    cluster_->run_for(1s);
    for (const std::size_t index : {0, 1}) observe_departures(index);
  }

  void run_traffic(const std::vector<Attempt>& attempts, std::mt19937& random) {
    for (const Attempt& attempt : attempts) {
      attempts_[attempt.source] = &attempt;
      packets_.emplace(attempt.arrival_time, std::pair(&attempt, false));
    }
    Duration fault_time = random() % 5000 * 1ms;
    for (; now_ < kParameters.get_traffic_duration() + 10s; now_ += kStepDuration) {
      if (now_ >= fault_end_time_ && end_fault_) std::exchange(end_fault_, nullptr)();
      if (now_ >= fault_time && now_ < kParameters.get_traffic_duration()) {
        fault_end_time_ = now_ + (1 + random() % 4000) * 1ms;
        const std::size_t kind = random() % (std::get<bool>(GetParam()) ? 9 : 6);
        start_fault(names_shed_packets && kind >= 3 ? kSheddingKind : kind, random() % 2);
        fault_time = fault_end_time_ + 1s + random() % 8000 * 1ms;
      }
      while (!packets_.empty() && packets_.begin()->first <= now_) {
        const auto [attempt, is_reply] = packets_.extract(packets_.begin()).mapped();
        submit_scan_packet(*attempt, is_reply);
      }
      cluster_->run_for(kStepDuration);
    }
  }

  // The events of one remote source can be in several partitions.
  scan_oracle::Verdicts read_verdicts(const std::vector<Attempt>& attempts) {
    std::multimap<std::string, Json> events;
    const StoreHistory history = cluster_->get_history();
    for (const PartitionEvents& partition : history.partitions) {
      for (const FunctionEvent& event : partition.events) {
        const Json fields = Json::parse(event.json);
        const auto has_source = [&](const Attempt& attempt) {
          return to_string(attempt.source.address) == fields.value("src_ip", "");
        };
        if (std::ranges::any_of(attempts, has_source))
          events.emplace(fields.at("timestamp"), fields);
      }
    }
    scan_oracle::Verdicts verdicts;
    for (const auto& [timestamp, event] : events) verdicts.add_event(event);
    return verdicts;
  }

  Cluster& get_cluster() { return *cluster_; }

  bool names_shed_packets = false;  // Then no gateway crashes.

 private:
  static constexpr Duration kStepDuration = 10ms;
  static constexpr std::size_t kSheddingKind = 6;

  void observe_departures(std::size_t edge_index) {
    cluster_->get_edge(edge_index).set_outcome_observer([this](auto, const Outcome& outcome) {
      Packet packet;
      if (outcome.verdict != Verdict::kForward ||
          parse_packet(outcome.packet, Direction::kOutbound, packet) != ParseError::kNone) {
        return;
      }
      const auto entry = attempts_.find({packet.flow.local_address, packet.flow.local_port});
      if (packet.tcp_flags != kTcpSyn || entry == attempts_.end() ||
          entry->second->reply == scan_oracle::Reply::kNone) {
        return;
      }
      packets_.emplace(now_ + entry->second->round_trip, std::pair(entry->second, true));
    });
  }

  // Only replies are lost, so the oracle knows the attempts that the detector sees.
  void submit_scan_packet(const Attempt& attempt, bool is_reply) {
    const IpAddress& subscriber = (attempt.is_outbound ? attempt.source : attempt.target).address;
    const std::uint32_t partition =
        AddressPlan{.partition_count = static_cast<std::uint32_t>(settings.partition_count)}
            .get_partition(subscriber);
    std::size_t index = is_reply ? attempt.reply_gateway : attempt.gateway;
    if (!cluster_->get_edges()[index]->is_alive()) {
      if (is_reply) return;
      index = 1 - index;
    }
    TrafficEdge& edge = cluster_->get_edge(index);
    if (is_reply && shedding_edge_index_ == index && names_shed_packets) {
      const PacketBytes reply = attempt.build_reply();
      LossLedger ledger;
      ledger.add_packet(
          {}, partition,
          {attempt.is_outbound ? RecordKind::kInboundPacket : RecordKind::kOutboundPacket,
           {},
           reply},
          {});
      ledger.submit_reports([&](std::uint32_t, ByteView body, MonotonicTime) {
        edge.submit_record(partition, RecordKind::kLoss, body);
        return true;
      });
    } else if (is_reply && shedding_edge_index_ == index) {
      edge.get_client().advance_time(cluster_->get_edges()[index]->get_time());
      edge.get_client().record_loss(partition);
    } else {
      edge.submit_record(partition,
                         attempt.is_outbound != is_reply ? RecordKind::kOutboundPacket
                                                         : RecordKind::kInboundPacket,
                         is_reply ? attempt.build_reply() : attempt.build_request());
    }
    cluster_->get_edges()[index]->wake();
  }

  void start_fault(std::size_t kind, std::size_t edge_index) {
    const Duration duration = fault_end_time_ - now_;
    Network& network = cluster_->get_network();
    Process& edge = *cluster_->get_edges()[edge_index];
    switch (kind) {
      case 0:
        return edge.pause(duration);
      case 1:
        return network.isolate(edge, duration);
      case 2:
        for (Process* store : cluster_->get_stores()) store->pause(duration);
        return;
      case 3:
        for (Process* instance : cluster_->get_instances()) network.isolate(*instance, duration);
        return;
      case 4:
        return cluster_->withhold_commits(duration);
      case 5:
        if (const auto leader = cluster_->find_leader(kFirstPartition))
          network.isolate(*leader->process, duration);
        return;
      case kSheddingKind:
        shedding_edge_index_ = edge_index;
        end_fault_ = [this] { shedding_edge_index_.reset(); };
        return;
      default:
        network.kill(edge);
        end_fault_ = [this, edge_index] {
          cluster_->start_edge(edge_index);
          cluster_->set_sending(false);
          observe_departures(edge_index);
        };
    }
  }

  Cluster* cluster_ = nullptr;
  Duration now_{};
  Duration fault_end_time_{};
  std::function<void()> end_fault_;
  std::optional<std::size_t> shedding_edge_index_;
  std::map<Endpoint, const Attempt*> attempts_;                       // By source.
  std::multimap<Duration, std::pair<const Attempt*, bool>> packets_;  // True for a reply.
};

INSTANTIATE_TEST_SUITE_P(Seeds, ScanPropertyTest,
                         testing::Combine(testing::Range(1, 1 + get_seed_count(3)),
                                          testing::Bool()));

TEST_P(ScanPropertyTest, FaultsAddNoBlockAndHideNoScanner) {
  std::mt19937 random(std::get<int>(GetParam()));
  const std::vector<Attempt> attempts = generate_attempts(kParameters, random);
  const scan_oracle::Scanners scanners = find_scanners(kParameters, attempts);
  start_gateways();
  run_traffic(attempts, random);
  const scan_oracle::Verdicts verdicts = read_verdicts(attempts);
  EXPECT_THAT(list_violations(scanners, verdicts, std::get<bool>(GetParam())), testing::IsEmpty());
  fmt::print("{} certain and {} possible scanners; {} blocked and {} suspected\n",
             scanners.certain.size(), scanners.possible.size(), verdicts.blocked.size(),
             verdicts.suspected.size());
  get_cluster().finish();
}

TEST_P(ScanPropertyTest, NamedSheddingAddsNoBlockAndLeavesScannersBlocked) {
  names_shed_packets = true;
  std::mt19937 random(std::get<int>(GetParam()));
  const std::vector<Attempt> attempts = generate_attempts(kParameters, random);
  const scan_oracle::Scanners scanners = find_scanners(kParameters, attempts);
  start_gateways();
  run_traffic(attempts, random);
  const scan_oracle::Verdicts verdicts = read_verdicts(attempts);
  EXPECT_THAT(list_violations(scanners, verdicts, /*has_loss=*/true), testing::IsEmpty());
  EXPECT_GE(2 * verdicts.blocked.size(), scanners.certain.size());
  get_cluster().finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
