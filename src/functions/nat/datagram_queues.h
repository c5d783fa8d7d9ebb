// The fragmented datagrams of each subscriber and direction, in the order of their displacement.
#pragma once

#include <cstdint>
#include <optional>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"

namespace chainkeeper::nat {

struct DatagramKey {
  std::uint32_t local_address = 0;  // As the packet arrives.
  std::uint32_t remote_address = 0;
  std::uint16_t ip_id = 0;
  std::uint8_t protocol = 0;
  Direction direction = Direction::kOutbound;

  friend bool operator==(const DatagramKey&, const DatagramKey&) = default;
};

// Complete and incomplete datagrams have separate queues: circular lists with a sentinel node.
class DatagramQueues {
 public:
  explicit DatagramQueues(TableSetup& setup) : nodes_(setup, "fragment_queues") {}

  // Requires that `key` is in no queue.
  void append_datagram(std::uint32_t subscriber_address, const DatagramKey& key, bool is_complete);

  // Does nothing if `key` is in no queue.
  void remove_datagram(const DatagramKey& key);

  bool is_complete(const DatagramKey& key) const;

  // Returns the oldest complete datagram, or else the oldest incomplete one.
  std::optional<DatagramKey> find_victim(std::uint32_t subscriber_address,
                                         Direction direction) const;

 private:
  enum class NodeKind : std::uint32_t { kDatagram, kIncompleteSentinel, kCompleteSentinel };

  struct NodeKey {
    DatagramKey datagram;  // A sentinel has only the subscriber's address and the direction.
    NodeKind kind = NodeKind::kDatagram;

    friend bool operator==(const NodeKey&, const NodeKey&) = default;
  };

  struct Node {
    NodeKey previous;
    NodeKey next;
    NodeKind sentinel_kind = NodeKind::kIncompleteSentinel;
  };

  Table<NodeKey, Node> nodes_;  // An empty queue has no sentinel.
};

}  // namespace chainkeeper::nat
