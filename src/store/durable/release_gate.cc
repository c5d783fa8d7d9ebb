#include "store/durable/release_gate.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// Of one barrier. An instance repeats a request whose reply is lost.
constexpr std::size_t kMaxReplyCount = 65'536;
// Beyond this many barriers or changes, all packets wait. That bounds the leader's changes to
// 24 MB, and the tables of each edge to about 60 MB.
constexpr std::size_t kMaxUnflushedCount = 1'000'000;

}  // namespace

void ReleaseGate::begin_term(Term term, LogIndex change_index, MonotonicTime now) {
  if (term == term_) return;
  *this = {};
  term_ = term;
  add_barrier(change_index, {}, std::nullopt, now);
}

void ReleaseGate::add_barrier(LogIndex index, const EventPosition& limit,
                              const std::optional<std::vector<HostRange>>& dependent_hosts,
                              MonotonicTime now) {
  barriers_.push_back({index, limit, now});
  if (!dependent_hosts ||
      std::max(barriers_.size(), changes_.size() + dependent_hosts->size()) > kMaxUnflushedCount) {
    return packet_barriers_.push_back({index, limit.batch});
  }
  barriers_.back().change_count = dependent_hosts->size();
  for (const HostRange& hosts : *dependent_hosts) changes_.push_back({limit.batch + 1, hosts});
}

void ReleaseGate::add_shard_barrier(LogIndex index, std::uint16_t partition, MonotonicTime now) {
  barriers_.push_back({index, {}, now});
  last_shard_barriers_[partition] = index;
}

void ReleaseGate::send_reply(Transport& transport, const NodeId& to, ShardReply reply) {
  if (barriers_.empty()) return transport.send_message(to, reply);
  const LogIndex index = std::max(last_shard_barriers_[reply.id.partition],
                                  packet_barriers_.empty() ? 0 : packet_barriers_.back().index);
  if (index < barriers_.front().index) return transport.send_message(to, reply);
  std::vector<std::pair<NodeId, ShardReply>>& replies =
      std::ranges::lower_bound(barriers_, index, {}, &Barrier::index)->replies;
  if (replies.size() < kMaxReplyCount) replies.emplace_back(to, std::move(reply));
}

void ReleaseGate::remove_barriers(Transport& transport, LogIndex durable_index) {
  flushed_index_ = durable_index == kMaxLogIndex ? 0 : durable_index;
  while (!packet_barriers_.empty() && packet_barriers_.front().index <= durable_index)
    packet_barriers_.pop_front();
  for (; !barriers_.empty() && barriers_.front().index <= durable_index; barriers_.pop_front()) {
    const Barrier& barrier = barriers_.front();
    changes_.erase(changes_.begin(),
                   changes_.begin() + static_cast<std::ptrdiff_t>(barrier.change_count));
    for (const auto& [to, reply] : barrier.replies) transport.send_message(to, reply);
  }
}

}  // namespace chainkeeper
