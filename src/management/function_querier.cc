#include "management/function_querier.h"

#include <fmt/core.h>

#include "control/controller_client.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

constexpr Duration kMaxStatusAge = 1s;
constexpr Duration kStatusRefreshTimeout = 200ms;
constexpr Duration kStatusRetryDelay = 10s;
constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kReroutingDelay = 100ms;
// About 0.2 ms of an instance's time.
constexpr std::uint32_t kSlotsPerQuery = 8192;

using VoterAnswers = std::map<NodeId, std::optional<PartitionAnswer>>;

// If a quorum is in no later term, no later leader had committed anything when it was asked.
const PartitionAnswer* find_confirmed_leader(const VoterAnswers& answers) {
  for (const auto& [id, candidate] : answers) {
    if (!candidate || !candidate->is_leader) continue;
    const PartitionAnswer& leader = *candidate;
    const auto is_confirming = [&](const NodeId& voter) {
      const auto found = answers.find(voter);
      return found != answers.end() && found->second &&
             found->second->generation == leader.generation && found->second->term <= leader.term;
    };
    if (Membership{leader.voters, leader.outgoing_voters}.has_quorum(is_confirming)) return &leader;
  }
  return nullptr;
}

// Returns the empty ID if there is none.
NodeId find_active_instance(const ClusterLayout& layout, const PartitionAnswer& leader,
                            FunctionId function_id) {
  const FunctionConfig* function = layout.find_function(function_id);
  if (function == nullptr) return {};
  const auto found =
      leader.active_instances.find(layout.segments[get_segment_index(layout, function->name)].name);
  return found == leader.active_instances.end() ? NodeId{} : found->second;
}

}  // namespace

std::shared_ptr<const ClusterStatus> StatusCache::get_status() {
  std::shared_ptr<const ClusterStatus> status = get_controller_status();
  const std::shared_ptr<const RunningCluster> cluster = get_cluster_ ? get_cluster_() : nullptr;
  if (!cluster || cluster->access.layout.cluster_id != status->layout->cluster_id ||
      cluster->revision <= status->revision) {
    return status;
  }
  auto updated = std::make_shared<ClusterStatus>(*status);
  updated->revision = cluster->revision;
  updated->layout = cluster->access.layout;
  updated->config = {cluster->config_version, cluster->plan, cluster->chain};
  const std::lock_guard lock(mutex_);
  if (status_ == status) status_ = updated;
  return updated;
}

// Other threads use the old status during a refresh.
std::shared_ptr<const ClusterStatus> StatusCache::get_controller_status() {
  std::unique_lock lock(mutex_);
  if (status_ && get_monotonic_time() < refresh_time_) return status_;
  std::shared_ptr<const ClusterStatus> previous = status_;
  refresh_time_ = get_monotonic_time() + kStatusRetryDelay;
  lock.unlock();
  try {
    auto status = std::make_shared<const ClusterStatus>(
        ControllerClient(etcd_, previous ? kStatusRefreshTimeout : timeout_)
            .fetch_status_of_acting_controller());
    if (!status->layout) throw std::runtime_error("there is no cluster; run `init` first");
    lock.lock();
    refresh_time_ = get_monotonic_time() + kMaxStatusAge;
    return status_ = std::move(status);
  } catch (const std::runtime_error&) {
    if (!previous) throw;
    return previous;
  }
}

void StatusCache::expire_status() {
  const std::lock_guard lock(mutex_);
  refresh_time_ = {};
}

FunctionQuerier::FunctionQuerier(StatusCache& statuses, Duration timeout)
    : statuses_(statuses),
      timeout_(timeout),
      transport_(find_source_address(statuses.get_status()->nodes.at(0).id.address)) {}

void FunctionQuerier::run_queries(std::vector<FunctionQuery> queries,
                                  const AnswerHandler& handle_answer) {
  unrouted_queries_ = std::move(queries);
  routing_time_ = {};
  searches_.clear();
  queues_.clear();
  failure_ = "the instances answer too slowly";
  const MonotonicTime deadline = get_monotonic_time() + timeout_;
  while (!unrouted_queries_.empty() || !searches_.empty() || !queues_.empty()) {
    if (get_monotonic_time() >= deadline) throw std::runtime_error(failure_ + "; see `status`");
    if (!unrouted_queries_.empty() && get_monotonic_time() >= routing_time_) route_queries();
    // The transport would catch an exception of `handle_answer`.
    std::vector<std::pair<NodeId, FunctionAnswer>> answers;
    std::vector<std::pair<NodeId, PartitionAnswer>> voter_answers;
    MessageReceiver receiver([&](const NodeId& from, ByteView message) {
      dispatch(
          message, [&](FunctionAnswer answer) { answers.emplace_back(from, std::move(answer)); },
          [&](PartitionAnswer answer) { voter_answers.emplace_back(from, std::move(answer)); });
    });
    transport_.run_once(receiver, 10ms);
    for (auto& [from, answer] : answers) receive_answer(from, std::move(answer), handle_answer);
    for (const auto& [from, answer] : voter_answers) receive_answer(from, answer);
    for (auto entry = searches_.begin(); entry != searches_.end();) {
      const auto& [partition, search] = *entry++;
      if (get_monotonic_time() >= search.deadline) abandon_search(partition);
    }
    for (auto entry = queues_.begin(); entry != queues_.end();) {
      const auto& [instance, queue] = *entry++;
      if (receiver.is_disconnected(instance) || get_monotonic_time() >= queue.deadline) {
        abandon_instance(instance, "its instance does not answer");
      }
    }
  }
}

void FunctionQuerier::run_idle(Duration duration) {
  MessageReceiver receiver([](const NodeId&, ByteView) {});
  const MonotonicTime end_time = get_monotonic_time() + duration;
  do {
    transport_.run_once(receiver, std::max<Duration>(end_time - get_monotonic_time(), 0s));
  } while (get_monotonic_time() < end_time);
}

void FunctionQuerier::route_queries() {
  status_ = statuses_.get_status();
  for (FunctionQuery& query : std::exchange(unrouted_queries_, {})) {
    const GroupStatus& group = status_->groups.at(query.partition);
    if (status_->layout->clock_mode == ClockMode::kLive) {
      query.time = Time(std::chrono::system_clock::now());
    } else if (group.partition) {
      query.time = group.partition->time;
    }
    const auto [entry, is_new] = searches_.try_emplace(query.partition);
    LeaderSearch& search = entry->second;
    if (is_new) {
      search.request = {++last_request_id_, query.partition};
      search.deadline = get_monotonic_time() + kAnswerTimeout;
      query_voters(search, group.voters);
    }
    search.queries.push_back(std::move(query));
  }
}

void FunctionQuerier::query_voters(LeaderSearch& search, const std::vector<NodeId>& voters) {
  for (const NodeId& voter : voters) {
    if (search.answers.try_emplace(voter).second) transport_.send_message(voter, search.request);
  }
}

void FunctionQuerier::receive_answer(const NodeId& from, const PartitionAnswer& answer) {
  const auto found = searches_.find(answer.query.partition);
  if (found == searches_.end() || found->second.request.request_id != answer.query.request_id)
    return;
  LeaderSearch& search = found->second;
  search.answers[from] = answer;
  query_voters(search, answer.voters);
  query_voters(search, answer.outgoing_voters);
  if (const PartitionAnswer* leader = find_confirmed_leader(search.answers)) {
    queue_queries(std::move(search.queries), *leader);
    searches_.erase(found);
  } else if (std::ranges::all_of(search.answers,
                                 [](const auto& entry) { return entry.second.has_value(); })) {
    abandon_search(answer.query.partition);
  }
}

void FunctionQuerier::queue_queries(std::vector<FunctionQuery> queries,
                                    const PartitionAnswer& leader) {
  for (FunctionQuery& query : queries) {
    const NodeId instance = find_active_instance(*status_->layout, leader, query.function_id);
    if (instance.is_empty()) {
      record_failure(query, "it has no active instance");
      continue;
    }
    query.min_batch = leader.committed_batch;
    InstanceQueue& queue = queues_[instance];
    queue.queries.push_back(std::move(query));
    if (queue.queries.size() == 1) send_first_query(instance, queue);
  }
}

void FunctionQuerier::abandon_search(std::uint16_t partition) {
  const auto entry = searches_.extract(partition);
  for (const FunctionQuery& query : entry.mapped().queries)
    record_failure(query, "it has no leader");
}

void FunctionQuerier::send_first_query(const NodeId& instance, InstanceQueue& queue) {
  FunctionQuery& query = queue.queries.front();
  query.request_id = ++last_request_id_;
  if (auto* scan = std::get_if<SubscriberScan>(&query.question)) scan->slot_count = kSlotsPerQuery;
  queue.deadline = get_monotonic_time() + kAnswerTimeout;
  transport_.send_message(instance, query);
}

// A row has the same slot on every instance, so a scan continues after a failover.
void FunctionQuerier::receive_answer(const NodeId& from, FunctionAnswer answer,
                                     const AnswerHandler& handle_answer) {
  const auto found = queues_.find(from);
  if (found == queues_.end()) return;
  auto& queries = found->second.queries;
  if (queries.front().request_id != answer.request_id) return;
  if (!answer.error.empty()) return abandon_instance(from, answer.error);
  const std::uint32_t next_slot = answer.next_slot.value_or(UINT32_MAX);
  handle_answer(queries.front(), std::move(answer));
  if (next_slot == UINT32_MAX) {
    queries.pop_front();
  } else {
    std::get<SubscriberScan>(queries.front().question).first_slot = next_slot;
  }
  if (!queries.empty()) return send_first_query(from, found->second);
  queues_.erase(found);
}

void FunctionQuerier::abandon_instance(const NodeId& instance, std::string_view cause) {
  const auto entry = queues_.extract(instance);
  for (const FunctionQuery& query : entry.mapped().queries) record_failure(query, cause);
}

void FunctionQuerier::record_failure(const FunctionQuery& query, std::string_view cause) {
  failure_ = fmt::format("cannot read partition {}: {}", query.partition, cause);
  unrouted_queries_.push_back(query);
  routing_time_ = get_monotonic_time() + kReroutingDelay;
  statuses_.expire_status();
}

}  // namespace chainkeeper
