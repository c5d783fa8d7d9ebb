#include "control/failure_risk.h"

#include <algorithm>
#include <optional>
#include <utility>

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

// Extends a choice with the least risk by one replica. Stores are the edges between domains and
// hosts, so this is one augmentation of a minimum-cost flow: a store may displace a replica of its
// host in another domain, which then gets another store. The first `fixed_count` replicas stay.
class AugmentingPathSearch {
 public:
  AugmentingPathSearch(std::vector<Candidate> replicas, std::size_t fixed_count,
                       std::span<const Candidate> stores, std::uint32_t replica_count)
      : replicas_(std::move(replicas)),
        is_visited_(replicas_.size()),
        stores_(stores),
        replica_count_(replica_count) {
    std::fill_n(is_visited_.begin(), fixed_count, true);
  }

  // Returns nullopt if every store is a replica already.
  std::optional<std::vector<Candidate>> find_extension() {
    // A replica is displaced only once, so the paths from the least used domains come first.
    for (std::ptrdiff_t count = 0; count <= std::ssize(replicas_); ++count) {
      for (const Candidate& store : stores_) {
        if (std::ranges::count(replicas_, store.domain, &Candidate::domain) == count) {
          visit_store(store, /*path_length=*/0);
        }
      }
    }
    return best_replicas_;
  }

 private:
  void visit_store(const Candidate& store, std::size_t path_length) {
    if (std::ranges::count(replicas_, store) > 0) return;
    const Cost cost{compute_risk(replicas_, store, replica_count_), path_length};
    if (!best_replicas_ || cost < best_cost_) {
      best_cost_ = cost;
      best_replicas_.emplace(replicas_).push_back(store);
    }
    for (std::size_t index = 0; index < replicas_.size(); ++index) {
      const Candidate displaced = replicas_[index];
      if (is_visited_[index] || displaced.id.get_host() != store.id.get_host() ||
          displaced.domain == store.domain) {
        continue;
      }
      is_visited_[index] = true;
      replicas_[index] = store;
      for (const Candidate& next : stores_) {
        if (next.domain == displaced.domain) visit_store(next, path_length + 1);
      }
      replicas_[index] = displaced;
    }
  }

  using Cost = std::pair<FailureRisk, std::size_t>;

  std::vector<Candidate> replicas_;
  std::vector<bool> is_visited_;  // By replica.
  std::span<const Candidate> stores_;
  std::uint32_t replica_count_;
  std::optional<std::vector<Candidate>> best_replicas_;
  Cost best_cost_;
};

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
  const std::size_t fixed_count = replicas.size();
  while (replicas.size() < replica_count) {
    auto extension =
        AugmentingPathSearch(replicas, fixed_count, stores, replica_count).find_extension();
    if (!extension) break;
    replicas = std::move(*extension);
  }
  return replicas;
}

}  // namespace chainkeeper
