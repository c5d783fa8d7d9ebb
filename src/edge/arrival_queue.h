#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "edge/cost.h"
#include "edge/packet_classifier.h"
#include "edge/queued_packet.h"

namespace chainkeeper {

// Packets in the order of arrival, in consecutive memory. It costs a copy, where a FairQueue also
// misses the cache several times, and that would take the spare capacity that a stall's backlog
// needs to drain.
class ArrivalQueue {
 public:
  struct Entry {
    QueuedPacket packet;
    std::optional<OrderKey> order_key;
    Duration time{};
  };

  std::size_t get_packet_count() const { return entries_.size(); }
  std::size_t get_byte_count() const { return entries_.size() * sizeof(Entry) + byte_count_; }
  Duration get_base_cost_sum() const { return base_cost_sum_; }

  // Copies the packet's bytes.
  void push_entry(Entry entry) {
    const ByteView bytes = entry.packet.bytes;
    if (blocks_.empty() || blocks_.back().bytes.size() + bytes.size() > kBlockBytes ||
        blocks_.back().is_read)
      blocks_.emplace_back().bytes.reserve(kBlockBytes);
    Block& block = blocks_.back();
    block.bytes.insert(block.bytes.end(), bytes.begin(), bytes.end());
    ++block.entry_count;
    block.earliest_time = std::min(block.earliest_time, entry.packet.origin.get_earliest_time());
    if (entry.packet.origin.other_partition) block.hairpin_origins.push_back(entry.packet.origin);
    entry.packet.bytes = ByteView(block.bytes).last(bytes.size());
    entries_.push_back(entry);
    byte_count_ += bytes.size();
    base_cost_sum_ += get_base_cost(bytes.size());
  }

  // Both require an entry.
  const Entry& get_first_entry() const { return entries_.front(); }
  void pop_entry() {
    byte_count_ -= entries_.front().packet.bytes.size();
    base_cost_sum_ -= get_base_cost(entries_.front().packet.bytes.size());
    entries_.pop_front();
    blocks_.front().is_read = true;
    if (--blocks_.front().entry_count == 0) blocks_.pop_front();
  }

  // As in FairQueue.
  template <typename Visitor>
  void visit_origins(Visitor visit) const {
    for (const Block& block : blocks_) {
      visit(PacketOrigin{block.earliest_time});
      for (const PacketOrigin& origin : block.hairpin_origins)
        visit(PacketOrigin{origin.get_earliest_time(), origin.other_partition});
    }
  }

 private:
  static constexpr std::size_t kBlockBytes = std::size_t{64} << 10U;
  static_assert(kBlockBytes >= kMaxPacketBytes);

  struct Block {
    std::vector<std::uint8_t> bytes;
    std::size_t entry_count = 0;
    bool is_read = false;  // It then gets no more, so that its times soon end with it.
    MonotonicTime earliest_time = MonotonicTime::max();
    std::vector<PacketOrigin> hairpin_origins;
  };

  std::deque<Block> blocks_;
  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
  Duration base_cost_sum_{};
};

}  // namespace chainkeeper
