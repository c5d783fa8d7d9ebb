#include "simulation/control_traffic.h"

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "simulation/require.h"

namespace chainkeeper::simulation {
namespace {

constexpr Duration kMaxRecoveryDuration = 3s;
constexpr Duration kMeasurementDuration = 1s;
constexpr Duration kWaitSampleInterval = 20ms;
constexpr Duration kMaxRecoveredWait = 500ms;
// The controller may still be moving leaders back. Each move verifies the links to the clients,
// within their budgets.
constexpr int kMaxRateFactor = 2;
constexpr int kMaxExtraRatePerProcess = 100;
constexpr int kMaxExtraRatePerRole = 400;

using TrafficClass = std::tuple<std::string, InputKind, int>;  // The receiver's role, and the type.
using TrafficCounts = std::map<TrafficClass, int>;

std::string get_role(const Process& process) {
  return process.get_name().substr(0, process.get_name().find(':'));
}

// Returns the longest wait of a record.
Duration measure_traffic(Cluster& cluster, TrafficCounts& counts) {
  counts.clear();
  Duration longest_wait{};
  for (Duration elapsed{}; elapsed < kMeasurementDuration; elapsed += kWaitSampleInterval) {
    cluster.run_for(kWaitSampleInterval);
    for (std::size_t index = 0; index < cluster.get_edges().size(); ++index)
      longest_wait = std::max(longest_wait, cluster.get_edge(index).get_longest_wait());
  }
  return longest_wait;
}

}  // namespace

void check_traffic_after_fault(Cluster& cluster, const std::function<void()>& run_fault) {
  const auto counts = std::make_shared<TrafficCounts>();
  cluster.get_network().add_observer([weak = std::weak_ptr(counts)](const Envelope& envelope) {
    const std::shared_ptr<TrafficCounts> current = weak.lock();
    if (!current || envelope.to == nullptr || envelope.bytes.empty()) return;
    ++(*current)[{get_role(*envelope.to), envelope.kind, envelope.bytes.get_view()[0]}];
  });
  const Duration normal_wait = measure_traffic(cluster, *counts);
  require(normal_wait <= kMaxRecoveredWait, "a record waited for {} ms before the fault",
          normal_wait / 1ms);
  TrafficCounts normal_counts = *counts;
  run_fault();
  cluster.run_for(kMaxRecoveryDuration);
  const Duration wait = measure_traffic(cluster, *counts);

  std::string excess;
  for (const auto& [traffic_class, count] : *counts) {
    const auto& [role, kind, type] = traffic_class;
    const auto process_count =
        std::ranges::count(cluster.get_network().get_processes(), role,
                           [](const Process* process) { return get_role(*process); });
    const int normal_count = normal_counts[traffic_class];
    const std::string line = fmt::format(
        "\nrole {} is sent {} {} of type {} per second, and {} before the fault", role, count,
        kind == InputKind::kDatagram ? "datagrams" : "messages", type, normal_count);
    if (count > kMaxRateFactor * normal_count + kMaxExtraRatePerRole +
                    kMaxExtraRatePerProcess * process_count)
      excess += line;
  }
  require(excess.empty() && wait <= kMaxRecoveredWait, "{} s after the heal, records wait {} ms{}",
          kMaxRecoveryDuration / 1s, wait / 1ms, excess);
}

}  // namespace chainkeeper::simulation
