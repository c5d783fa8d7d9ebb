#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "state/chunked_vector.h"
#include "state/slot_allocator.h"

namespace chainkeeper {

// Maps the hash of a group to any number of slots.
//
// Until the first query, an insertion only stores the hash by slot. Each query scans those hashes,
// and moves one chunk of slots into doubly linked lists, one per hash, which later queries follow
// instead. So no query reads the whole table, and a table without queries maintains no lists.
class GroupIndex {
 public:
  using Hash = std::uint16_t;

  void insert(Hash hash, std::uint32_t slot);
  void erase(std::uint32_t slot) {
    if (slot < links_.size()) unlink_slot(slot);
  }

  // Returns the slots of `hash` in any order. The used `slots` must be the inserted ones.
  std::vector<std::uint32_t> find_slots(Hash hash, const SlotAllocator& slots);

 private:
  static constexpr std::uint32_t kEnd = ~std::uint32_t{0};
  static constexpr std::uint32_t kChunkSlotCount = 2048;

  using Chunk = std::array<Hash, kChunkSlotCount>;

  struct Link {
    std::uint32_t previous = kEnd;
    std::uint32_t next = kEnd;
  };

  struct Insertion {
    std::uint32_t slot = 0;
    Hash hash = 0;
  };

  Hash& get_hash(std::uint32_t slot) {
    return (*chunks_[slot / kChunkSlotCount])[slot % kChunkSlotCount];
  }
  void store_pending_hashes();
  void link_next_chunk(const SlotAllocator& slots);
  void link_slot(std::uint32_t slot);
  void unlink_slot(std::uint32_t slot);

  std::vector<std::unique_ptr<Chunk>> chunks_;  // A free slot has any hash.
  std::vector<std::uint32_t> heads_;            // By hash.
  ChunkedVector<Link> links_;                   // By slot, for the linked chunks, which come first.
  std::vector<Insertion>
      pending_;  // Into unlinked chunks; stored together, so their misses overlap.
};

}  // namespace chainkeeper
