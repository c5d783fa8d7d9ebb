#include "state/group_index.h"

#include <limits>
#include <span>
#include <utility>

#include "base/append.h"

namespace chainkeeper {

void GroupIndex::insert(Hash hash, std::uint32_t slot) {
  constexpr std::size_t kMaxPendingInsertionCount = 64;
  if (slot < links_.size()) {
    get_hash(slot) = hash;
    return link_slot(slot);
  }
  append_fields(pending_, slot, hash);
  if (pending_.size() == kMaxPendingInsertionCount) store_pending_hashes();
}

std::vector<std::uint32_t> GroupIndex::find_slots(Hash hash, const SlotAllocator& slots) {
  store_pending_hashes();
  // The last chunk is always scanned, so that a small table needs no list heads.
  if (links_.size() / kChunkSlotCount + 1 < chunks_.size()) link_next_chunk(slots);
  std::vector<std::uint32_t> found;
  for (auto slot = heads_.empty() ? kEnd : heads_[hash]; slot != kEnd; slot = links_[slot].next) {
    found.push_back(slot);
  }
  constexpr std::uint32_t kBlockSlotCount = 128;
  for (std::uint32_t first_slot = links_.size(); first_slot < chunks_.size() * kChunkSlotCount;
       first_slot += kBlockSlotCount) {
    const std::span block(&get_hash(first_slot), kBlockSlotCount);
    Hash match_count = 0;  // As wide as the elements, so that the loop is vectorized fully.
    for (const Hash element : block) match_count += element == hash ? 1 : 0;
    if (match_count == 0) continue;
    for (std::uint32_t slot = first_slot; slot < first_slot + kBlockSlotCount; ++slot) {
      if (block[slot - first_slot] == hash && slots.is_used(slot)) found.push_back(slot);
    }
  }
  return found;
}

void GroupIndex::store_pending_hashes() {
  for (const auto [slot, hash] : pending_) {
    while (chunks_.size() <= slot / kChunkSlotCount) chunks_.push_back(std::make_unique<Chunk>());
    __builtin_prefetch(&get_hash(slot));
  }
  for (const auto [slot, hash] : pending_) get_hash(slot) = hash;
  pending_.clear();
}

void GroupIndex::link_next_chunk(const SlotAllocator& slots) {
  heads_.resize(std::numeric_limits<Hash>::max() + 1, kEnd);
  for (std::uint32_t count = 0; count < kChunkSlotCount; ++count) {
    const std::uint32_t slot = links_.size();
    links_.push_back({});
    if (slots.is_used(slot)) link_slot(slot);
  }
}

void GroupIndex::link_slot(std::uint32_t slot) {
  const std::uint32_t next = std::exchange(heads_[get_hash(slot)], slot);
  links_[slot] = {kEnd, next};
  if (next != kEnd) links_[next].previous = slot;
}

void GroupIndex::unlink_slot(std::uint32_t slot) {
  const auto [previous, next] = links_[slot];
  (previous == kEnd ? heads_[get_hash(slot)] : links_[previous].next) = next;
  if (next != kEnd) links_[next].previous = previous;
}

}  // namespace chainkeeper
