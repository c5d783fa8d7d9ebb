#include "control/failure_risk.h"

#include <algorithm>

namespace chainkeeper {
namespace {

void add_replica_risk(std::span<const Candidate> others, const Candidate& replica,
                      std::uint32_t replica_count, FailureRisk& risk) {
  std::uint32_t host_count = 0;
  std::uint32_t domain_count = 0;
  for (const Candidate& other : others) {
    host_count += other.id.get_host() == replica.id.get_host() ? 1 : 0;
    domain_count += other.domain == replica.domain ? 1 : 0;
  }
  const std::uint32_t minority_count = (replica_count - 1) / 2;
  risk.host_excess_count += host_count >= minority_count ? 1 : 0;
  risk.domain_excess_count += domain_count >= minority_count ? 1 : 0;
  risk.domain_pair_count += domain_count;
  risk.host_pair_count += host_count;
}

}  // namespace

FailureRisk compute_risk(std::span<const Candidate> replicas, std::uint32_t replica_count) {
  FailureRisk risk;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    add_replica_risk(replicas.first(index), replicas[index], replica_count, risk);
  }
  return risk;
}

FailureRisk compute_risk(std::span<const Candidate> replicas, const Candidate& added,
                         std::uint32_t replica_count) {
  FailureRisk risk = compute_risk(replicas, replica_count);
  add_replica_risk(replicas, added, replica_count, risk);
  return risk;
}

std::vector<Candidate> remove_replica(std::vector<Candidate> replicas, std::size_t index) {
  replicas.erase(replicas.begin() + index);
  return replicas;
}

std::vector<Candidate> complete_replicas(std::vector<Candidate> replicas,
                                         std::span<const Candidate> stores,
                                         std::uint32_t replica_count) {
  while (replicas.size() < std::min<std::size_t>(replica_count, stores.size())) {
    const Candidate& best = stores[find_cheapest(stores.size(), [&](std::uint32_t index) {
      return std::pair(std::ranges::count(replicas, stores[index]),
                       compute_risk(replicas, stores[index], replica_count));
    })];
    replicas.push_back(best);
  }
  return replicas;
}

}  // namespace chainkeeper
