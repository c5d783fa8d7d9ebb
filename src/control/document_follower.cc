#include "control/document_follower.h"

#include <algorithm>
#include <functional>

namespace chainkeeper {
namespace {

constexpr Duration kRevisionQueryInterval = 200ms;
constexpr Duration kUnconfirmedQueryInterval = 50ms;
constexpr std::size_t kSeedsPerQuery = 4;
// A document holds the rule files. etcd, which is read every second, delivers the plan alone.
constexpr Duration kDocumentFetchDelay = 1200ms;
constexpr Duration kNextVoterDelay = 1s;
constexpr Duration kDocumentTimeout = 30s;
constexpr Duration kLeaseMargin = 100ms;  // For the hosts' clock rates, and the users' clock reads.

}  // namespace

void DocumentFollower::set_known_description(std::uint64_t revision,
                                             const std::vector<SocketAddress>& seeds) {
  if (std::exchange(known_revision_, revision) != revision) fetch_time_.reset();
  seeds_ = seeds;
}

void DocumentFollower::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  dispatch(message, [&](ClusterDocument document) {
    handle_disconnect(from, now);
    if (document.cluster_id == cluster_id_ && document.revision > known_revision_) {
      document_ = std::move(document);
    }
  });
}

void DocumentFollower::handle_datagram(const SocketAddress& /*from*/, ByteView datagram,
                                       MonotonicTime now) {
  dispatch(datagram, [&](const DocumentRevision& reply) { handle_revision(reply, now); });
}

void DocumentFollower::handle_disconnect(const NodeId& peer, MonotonicTime /*now*/) {
  if (const auto answer = answers_.find(peer); answer != answers_.end()) {
    answer->second.request_time = MonotonicTime::min();
  }
}

void DocumentFollower::handle_revision(const DocumentRevision& reply, MonotonicTime now) {
  const MonotonicTime query_time{Duration{reply.query.query_nanoseconds}};
  if (reply.query.cluster_id != cluster_id_ || query_time > now) return;
  has_reply_ = true;
  // Only the answers to a round's own queries cause further ones, so hints cannot form a loop.
  for (const NodeId& voter : reply.voters) {
    if (query_time == query_time_ && std::ranges::count(voters_, voter) == 0) {
      send_query(voter.address, query_time - Duration{1});
    }
  }
  if (!reply.has_replica || std::ranges::count(reply.voters, reply.sender) == 0) return;
  voters_ = reply.voters;
  std::erase_if(answers_,
                [&](const auto& entry) { return std::ranges::count(voters_, entry.first) == 0; });
  Answer& answer = answers_[reply.sender];
  answer.query_time = std::max(answer.query_time, query_time);
  answer.revision = std::max(answer.revision, reply.revision);
  plan_expiry_ = get_plan_expiry();
  if (answer.revision <= known_revision_) return;
  if (!fetch_time_) fetch_time_ = now + kDocumentFetchDelay;
  if ((now >= *fetch_time_ || (now >= plan_expiry_ && *fetch_time_ > now + kNextVoterDelay)) &&
      answer.request_time < now - kDocumentTimeout) {
    transport_.send_message(reply.sender, RequestDocument{});
    answer.request_time = now;
    fetch_time_ = now + kNextVoterDelay;
  }
}

MonotonicTime DocumentFollower::get_plan_expiry() const {
  std::vector<MonotonicTime> times;
  for (const auto& [voter, answer] : answers_) {
    if (answer.revision <= known_revision_) times.push_back(answer.query_time);
  }
  if (times.size() <= voters_.size() / 2) return plan_expiry_;
  std::ranges::sort(times, std::greater());
  return std::max(plan_expiry_, times[voters_.size() / 2] + kPlanLeaseDuration - kLeaseMargin);
}

MonotonicTime DocumentFollower::poll(MonotonicTime now) {
  const bool is_confirmed = get_plan_expiry() > now + kPlanLeaseDuration / 2;
  const Duration interval = is_confirmed ? kRevisionQueryInterval : kUnconfirmedQueryInterval;
  if (now < query_time_ + interval) return query_time_ + interval;
  query_time_ = now;
  for (const NodeId& voter : voters_) send_query(voter.address, now);
  for (std::size_t count = 0; !is_confirmed && count < std::min(kSeedsPerQuery, seeds_.size());
       ++count) {
    send_query(seeds_[next_seed_++ % seeds_.size()], now);
  }
  return now + interval;
}

void DocumentFollower::send_query(const SocketAddress& address, MonotonicTime now) {
  transport_.send_datagram(address,
                           QueryDocumentRevision{cluster_id_, now.time_since_epoch().count()});
}

}  // namespace chainkeeper
