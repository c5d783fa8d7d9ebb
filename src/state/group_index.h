#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>

#include "state/chunked_vector.h"
#include "state/slot_allocator.h"

namespace chainkeeper {

// Maps the hash of a group to any number of slots.
//
// Until the first query, an insertion only stores the low bits of the hash by slot. Each query
// scans those tags, and moves some chunks of slots into doubly linked lists, which later queries
// follow instead. So no query reads the whole table, and a table without queries maintains no
// lists. Once the table has outgrown the lists, they are built again in the same way.
class GroupIndex {
 public:
  using Hash = std::uint32_t;
  using SlotHasher = absl::FunctionRef<Hash(std::uint32_t slot)>;

  // On average, a list has at most this many slots of other hashes.
  static constexpr std::uint32_t kMaxSlotsPerList = 16;

  void insert(Hash hash, std::uint32_t slot);
  void erase(std::uint32_t slot) {
    if (slot < links_.size()) unlink_slot(slot);
  }

  // Returns the slots of `hash`, and a few others, in any order. The used `slots` must be the
  // inserted ones, and `hash_slot` returns their hashes.
  std::vector<std::uint32_t> find_slots(Hash hash, const SlotAllocator& slots,
                                        SlotHasher hash_slot);

 private:
  static constexpr std::uint32_t kEnd = ~std::uint32_t{0};
  static constexpr std::uint32_t kChunkSlotCount = 2048;

  using Tag = std::uint16_t;
  using Chunk = std::array<Tag, kChunkSlotCount>;

  static constexpr std::uint32_t kHeadFlag = std::uint32_t{1} << 31U;

  struct Link {
    std::uint32_t previous = kEnd;  // A slot, or kHeadFlag and an index of heads_.
    std::uint32_t next = kEnd;
  };

  struct Insertion {
    std::uint32_t slot = 0;
    Tag tag = 0;
  };

  Tag& get_tag(std::uint32_t slot) {
    return (*chunks_[slot / kChunkSlotCount])[slot % kChunkSlotCount];
  }
  void store_pending_tags();
  void link_chunks(const SlotAllocator& slots, SlotHasher hash_slot);
  void link_slot(Hash hash, std::uint32_t slot);
  void unlink_slot(std::uint32_t slot);

  std::vector<std::unique_ptr<Chunk>> chunks_;  // A free slot has any tag.
  std::vector<std::uint32_t> heads_;            // By the low bits of the hash.
  ChunkedVector<Link> links_;                   // By slot, for the linked chunks, which come first.
  std::vector<Insertion>
      pending_;  // Into unlinked chunks; stored together, so their misses overlap.
};

}  // namespace chainkeeper
