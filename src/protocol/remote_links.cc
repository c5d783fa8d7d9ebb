#include "protocol/remote_links.h"

#include <utility>

namespace chainkeeper {
namespace {

constexpr Duration kLinkQueryInterval = 15ms;
constexpr std::size_t kMaxQueriedLinkCount = 4096;

}  // namespace

LinkAnswer answer_link_query(PeerMonitor& peers, const LinkQuery& query, ProtocolVersion version,
                             MonotonicTime now) {
  if (query.links.size() > kMaxQueriedLinkCount) throw DecodeError("a query has too many links");
  LinkAnswer answer;
  for (const PeerLink& link : query.links) {
    const auto age = query.failure_ages.value.find(link);
    if (age != query.failure_ages.value.end() &&
        !peers.verify_since(link, now - std::max<Duration>(age->second, 0s))) {
      continue;
    }
    if (!peers.verify(link)) continue;
    answer.verified_links.insert(link);
    const LinkLoss loss = peers.get_loss(link);
    if (loss != LinkLoss::kUnknown && version >= answer.losses.kAddedVersion)
      answer.losses.value[link] = loss;
  }
  return answer;
}

bool RemoteLinks::verify(const NodeId& store, const PeerLink& link, MonotonicTime now,
                         std::optional<MonotonicTime> failure_time) {
  RemoteStore& remote = stores_[store];
  if (remote.requests.size() < kMaxQueriedLinkCount) remote.requests[link] = {now, failure_time};
  return remote.answer.verified_links.contains(link) && now - remote.answer_time < lifetime_;
}

LinkLoss RemoteLinks::get_loss(const NodeId& store, const PeerLink& link) const {
  const std::map<PeerLink, LinkLoss>& losses = stores_.at(store).answer.losses.value;
  const auto found = losses.find(link);
  return found == losses.end() ? LinkLoss::kUnknown : found->second;
}

void RemoteLinks::handle_answer(const NodeId& from, LinkAnswer answer, MonotonicTime now) {
  const auto found = stores_.find(from);
  if (found == stores_.end()) return;
  found->second.answer = std::move(answer);
  found->second.answer_time = now;
}

void RemoteLinks::poll(MonotonicTime now) {
  if (stores_.empty() || now < next_query_time_) return;
  next_query_time_ = now + kLinkQueryInterval;
  for (auto& [store, remote] : stores_) {
    std::erase_if(remote.requests,
                  [&](const auto& entry) { return now - entry.second.time > lifetime_; });
    LinkQuery query;
    for (const auto& [link, request] : remote.requests) {
      query.links.push_back(link);
      if (request.failure_time) query.failure_ages.value[link] = now - *request.failure_time;
    }
    if (!query.links.empty()) transport_.send_message(store, query);
  }
  std::erase_if(stores_, [](const auto& entry) { return entry.second.requests.empty(); });
}

}  // namespace chainkeeper
