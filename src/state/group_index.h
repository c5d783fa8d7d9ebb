#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "state/chunked_vector.h"

namespace chainkeeper {

// Maps a hash to any number of slots: each bucket is a doubly linked list, so that insertion and
// erasure take constant time however many slots share a hash.
class GroupIndex {
 public:
  explicit GroupIndex(std::size_t slot_count) : heads_(std::bit_ceil(slot_count / 2 + 1), kEnd) {}

  // Returns whether `slot_count` slots need an index with more buckets.
  bool is_overloaded(std::size_t slot_count) const { return slot_count > 16 * heads_.size(); }

  void insert(std::uint32_t hash, std::uint32_t slot) {
    while (links_.size() <= slot) links_.push_back({});
    const std::uint32_t next = std::exchange(heads_[get_bucket(hash)], slot);
    links_[slot] = {kEnd, next};
    if (next != kEnd) links_[next].previous = slot;
  }

  // Requires that `slot` was inserted with `hash`.
  void erase(std::uint32_t hash, std::uint32_t slot) {
    const auto [previous, next] = links_[slot];
    (previous == kEnd ? heads_[get_bucket(hash)] : links_[previous].next) = next;
    if (next != kEnd) links_[next].previous = previous;
  }

  // Returns the slots of `hash`, and those of other hashes in its bucket.
  std::vector<std::uint32_t> find_slots(std::uint32_t hash) const {
    std::vector<std::uint32_t> slots;
    for (std::uint32_t slot = heads_[get_bucket(hash)]; slot != kEnd; slot = links_[slot].next) {
      slots.push_back(slot);
    }
    return slots;
  }

 private:
  static constexpr std::uint32_t kEnd = ~std::uint32_t{0};

  struct Link {
    std::uint32_t previous = kEnd;
    std::uint32_t next = kEnd;
  };

  std::size_t get_bucket(std::uint32_t hash) const { return hash & (heads_.size() - 1); }

  std::vector<std::uint32_t> heads_;
  ChunkedVector<Link> links_;  // By slot.
};

}  // namespace chainkeeper
