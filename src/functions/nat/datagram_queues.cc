#include "datagram_queues.h"

#include <utility>

namespace chainkeeper::nat {

void DatagramQueues::append_datagram(std::uint32_t subscriber_address, const DatagramKey& key,
                                     bool is_complete) {
  const NodeKey sentinel_key{
      {.local_address = subscriber_address, .direction = key.direction},
      is_complete ? NodeKind::kCompleteSentinel : NodeKind::kIncompleteSentinel};
  auto sentinel = nodes_.find(sentinel_key);
  if (!sentinel) {
    sentinel = nodes_.insert(sentinel_key);
    *sentinel = {sentinel_key, sentinel_key, sentinel_key.kind};
  }
  const NodeKey last_key = std::exchange(sentinel->previous, {key});
  nodes_.find(last_key)->next = {key};
  *nodes_.insert({key}) = {last_key, sentinel_key, sentinel_key.kind};
}

void DatagramQueues::remove_datagram(const DatagramKey& key) {
  const auto row = nodes_.find({key});
  if (!row) return;
  const Node node = *row;
  row.erase();
  if (node.previous == node.next) return nodes_.find(node.next).erase();
  nodes_.find(node.previous)->next = node.next;
  nodes_.find(node.next)->previous = node.previous;
}

bool DatagramQueues::is_complete(const DatagramKey& key) const {
  const Node* node = nodes_.peek({key});
  return node != nullptr && node->sentinel_kind == NodeKind::kCompleteSentinel;
}

std::optional<DatagramKey> DatagramQueues::find_victim(std::uint32_t subscriber_address,
                                                       Direction direction) const {
  const DatagramKey owner{.local_address = subscriber_address, .direction = direction};
  for (const NodeKind kind : {NodeKind::kCompleteSentinel, NodeKind::kIncompleteSentinel}) {
    if (const Node* sentinel = nodes_.peek({owner, kind})) return sentinel->next.datagram;
  }
  return std::nullopt;
}

}  // namespace chainkeeper::nat
