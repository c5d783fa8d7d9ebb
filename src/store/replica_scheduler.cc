#include "store/replica_scheduler.h"

#include <algorithm>
#include <utility>

namespace chainkeeper {
namespace {

constexpr Duration kActiveDuration = 1s;
// Applies while the logs cannot shrink to the budget.
constexpr Duration kLogLimitInterval = 10ms;

}  // namespace

Replica* ReplicaScheduler::wake_replica(const GroupId& group) {
  Entry* entry = wake_entry(group);
  return entry == nullptr ? nullptr : entry->replica.get();
}

Replica* ReplicaScheduler::activate_replica(const GroupId& group) {
  Entry* entry = wake_entry(group);
  if (entry == nullptr) return nullptr;
  entry->active_end = store_.now + kActiveDuration;
  return entry->replica.get();
}

void ReplicaScheduler::activate_all() {
  for (Entry& entry : entries_) {
    entry.deadline = MonotonicTime::min();
    entry.active_end = store_.now + kActiveDuration;
  }
}

Replica& ReplicaScheduler::create_replica(const GroupId& group, Generation generation) {
  const auto [found, is_new] = indexes_.try_emplace(group, entries_.size());
  if (is_new) entries_.emplace_back();
  entries_[found->second].replica = std::make_unique<Replica>(store_, group, generation);
  return *activate_replica(group);
}

void ReplicaScheduler::erase_replicas(absl::FunctionRef<bool(const GroupId&)> predicate) {
  std::erase_if(entries_,
                [&](const Entry& entry) { return predicate(entry.replica->get_group()); });
  indexes_.clear();
  retained_byte_count_ = 0;
  for (const Entry& entry : entries_) {
    indexes_.emplace(entry.replica->get_group(), indexes_.size());
    retained_byte_count_ += entry.retained_byte_count;
  }
}

MonotonicTime ReplicaScheduler::poll() {
  const MonotonicTime now = store_.now;
  if (have_links_changed()) activate_all();
  const bool is_heartbeat = std::exchange(heartbeat_count_, store_.peers.get_heartbeat_count()) !=
                            store_.peers.get_heartbeat_count();
  store_.is_standby_update_due = now >= next_standby_update_time_;
  if (store_.is_standby_update_due) {
    next_standby_update_time_ = now + store_.deferral_interval;
    store_.snapshots.expire_offers(now);
  }
  MonotonicTime deadline = MonotonicTime::max();
  for (Entry& entry : entries_) {
    if (now >= entry.deadline || (is_heartbeat && now < entry.active_end)) {
      store_.has_standby_backlog = false;
      entry.deadline = entry.replica->poll();
      count_retained_bytes(entry);
      if (store_.has_standby_backlog)
        entry.deadline = std::min(entry.deadline, next_standby_update_time_);
    }
    deadline = std::min(deadline, entry.deadline);
  }
  const std::uint64_t budget = store_.options.max_retained_log_byte_count;
  store_.retained_log_share = static_cast<double>(retained_byte_count_) / budget;
  if (retained_byte_count_ > budget && now >= next_limit_time_) limit_retained_logs();
  return deadline;
}

ReplicaScheduler::Entry* ReplicaScheduler::wake_entry(const GroupId& group) {
  const auto found = indexes_.find(group);
  if (found == indexes_.end()) return nullptr;
  entries_[found->second].deadline = MonotonicTime::min();
  return &entries_[found->second];
}

void ReplicaScheduler::count_retained_bytes(Entry& entry) {
  retained_byte_count_ -= entry.retained_byte_count;
  entry.retained_byte_count = entry.replica->get_raft().get_retained_byte_count();
  retained_byte_count_ += entry.retained_byte_count;
}

// Each log may take an equal part of what the shorter ones leave of the budget.
void ReplicaScheduler::limit_retained_logs() {
  std::vector<Entry*> logs;
  logs.reserve(entries_.size());
  for (Entry& entry : entries_) logs.push_back(&entry);
  std::ranges::stable_sort(logs, {}, &Entry::retained_byte_count);
  std::uint64_t budget = store_.options.max_retained_log_byte_count;
  for (std::size_t index = 0; index < logs.size(); ++index) {
    logs[index]->replica->get_raft().limit_retained_entries(budget / (logs.size() - index));
    count_retained_bytes(*logs[index]);
    budget -= std::min(budget, logs[index]->retained_byte_count);
  }
  if (retained_byte_count_ > store_.options.max_retained_log_byte_count) {
    next_limit_time_ = store_.now + kLogLimitInterval;
  }
}

bool ReplicaScheduler::have_links_changed() {
  const std::vector<FailedLink> previous =
      std::exchange(failed_links_, store_.peers.list_failed_links());
  return !std::ranges::equal(previous, failed_links_,
                             [](const FailedLink& first, const FailedLink& second) {
                               return first.peer == second.peer && first.fault == second.fault;
                             });
}

}  // namespace chainkeeper
