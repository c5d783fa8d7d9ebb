#include "protocol/remote_links.h"

#include <utility>

namespace chainkeeper {
namespace {

constexpr Duration kLinkQueryInterval = 15ms;
constexpr std::size_t kMaxQueriedLinkCount = 4096;

}  // namespace

LinkAnswer answer_link_query(PeerMonitor& peers, const LinkQuery& query, ProtocolVersion version) {
  if (query.links.size() > kMaxQueriedLinkCount) throw DecodeError("a query has too many links");
  LinkAnswer answer;
  for (const PeerLink& link : query.links) {
    if (!peers.verify(link)) continue;
    answer.verified_links.insert(link);
    const LinkLoss loss = peers.get_loss(link);
    if (loss != LinkLoss::kUnknown && version >= answer.losses.kAddedVersion)
      answer.losses.value[link] = loss;
  }
  return answer;
}

bool RemoteLinks::verify(const NodeId& store, const PeerLink& link, MonotonicTime now) {
  RemoteStore& remote = stores_[store];
  if (remote.request_times.size() < kMaxQueriedLinkCount) remote.request_times[link] = now;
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
    std::erase_if(remote.request_times,
                  [&](const auto& entry) { return now - entry.second > lifetime_; });
    LinkQuery query;
    for (const auto& [link, time] : remote.request_times) query.links.push_back(link);
    if (!query.links.empty()) transport_.send_message(store, query);
  }
  std::erase_if(stores_, [](const auto& entry) { return entry.second.request_times.empty(); });
}

}  // namespace chainkeeper
