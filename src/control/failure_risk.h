// The one rule that judges where the replicas of a group are.
#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "control/balance.h"

namespace chainkeeper {

// What the failure of one host or one domain would cost. Lower is better, and earlier fields take
// precedence. Each is convex in the counts per host and domain, which complete_replicas requires.
struct FailureRisk {
  // The replicas beyond those that a majority can spare, summed over the hosts and the domains.
  std::uint32_t host_excess_count = 0;
  std::uint32_t domain_excess_count = 0;
  // The pairs of replicas that share one.
  std::uint32_t domain_pair_count = 0;
  std::uint32_t host_pair_count = 0;

  friend auto operator<=>(const FailureRisk&, const FailureRisk&) = default;
};

// `replicas` are some or all of a group's `replica_count`.
FailureRisk compute_risk(std::span<const Candidate> replicas, std::uint32_t replica_count);

// Returns the risk of `replicas` and `added`.
FailureRisk compute_risk(std::span<const Candidate> replicas, const Candidate& added,
                         std::uint32_t replica_count);

// Returns `replicas` without the one at `index`.
std::vector<Candidate> remove_replica(std::vector<Candidate> replicas, std::size_t index);

// Appends those of `stores` that give the least risk, until there are `replica_count` replicas or
// no store is left. Earlier stores are preferred.
std::vector<Candidate> complete_replicas(std::vector<Candidate> replicas,
                                         std::span<const Candidate> stores,
                                         std::uint32_t replica_count);

}  // namespace chainkeeper
