#include "state/group_index.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <span>
#include <utility>

#include "base/append.h"

namespace chainkeeper {

void GroupIndex::insert(Hash hash, std::uint32_t slot) {
  constexpr std::size_t kMaxPendingInsertionCount = 64;
  if (slot < links_.size()) {
    get_tag(slot) = hash;
    return link_slot(hash, slot);
  }
  append_fields(pending_, slot, static_cast<Tag>(hash));
  if (pending_.size() == kMaxPendingInsertionCount) store_pending_tags();
}

std::vector<std::uint32_t> GroupIndex::find_slots(Hash hash, const SlotAllocator& slots,
                                                  SlotHasher hash_slot) {
  store_pending_tags();
  // The last chunk is always scanned, so that a small table needs no list heads.
  if (links_.size() / kChunkSlotCount + 1 < chunks_.size()) link_chunks(slots, hash_slot);
  std::vector<std::uint32_t> found;
  for (auto slot = heads_.empty() ? kEnd : heads_[hash & (heads_.size() - 1)]; slot != kEnd;
       slot = links_[slot].next) {
    found.push_back(slot);
  }
  constexpr std::uint32_t kBlockSlotCount = 128;
  const Tag tag = hash;
  for (std::uint32_t first_slot = links_.size(); first_slot < chunks_.size() * kChunkSlotCount;
       first_slot += kBlockSlotCount) {
    const std::span block(&get_tag(first_slot), kBlockSlotCount);
    Tag match_count = 0;  // As wide as the elements, so that the loop is vectorized fully.
    for (const Tag element : block) match_count += element == tag ? 1 : 0;
    if (match_count == 0) continue;
    for (std::uint32_t slot = first_slot; slot < first_slot + kBlockSlotCount; ++slot) {
      if (block[slot - first_slot] == tag && slots.is_used(slot)) found.push_back(slot);
    }
  }
  return found;
}

void GroupIndex::store_pending_tags() {
  for (const auto [slot, tag] : pending_) {
    while (chunks_.size() <= slot / kChunkSlotCount) chunks_.push_back(std::make_unique<Chunk>());
    __builtin_prefetch(&get_tag(slot));
  }
  for (const auto [slot, tag] : pending_) get_tag(slot) = tag;
  pending_.clear();
}

// A query links a fixed share of the chunks that it scans, so that all scans together take a time
// in proportion to the table's size, and not to its square.
void GroupIndex::link_chunks(const SlotAllocator& slots, SlotHasher hash_slot) {
  constexpr std::size_t kScannedChunksPerLinkedChunk = 64;
  constexpr std::size_t kMinListCount = std::size_t{std::numeric_limits<Tag>::max()} + 1;
  const std::size_t slot_count = chunks_.size() * kChunkSlotCount;
  if (slot_count > heads_.size() * kMaxSlotsPerList) {
    links_ = {};
    heads_.assign(std::max(kMinListCount, std::bit_ceil(slot_count) / (kMaxSlotsPerList / 2)),
                  kEnd);
  }
  const std::size_t chunk_count =
      1 + (chunks_.size() - links_.size() / kChunkSlotCount) / kScannedChunksPerLinkedChunk;
  for (std::size_t count = 0; count < chunk_count * kChunkSlotCount; ++count) {
    const std::uint32_t slot = links_.size();
    links_.push_back({});
    if (!slots.is_used(slot)) continue;
    link_slot(heads_.size() == kMinListCount ? get_tag(slot) : hash_slot(slot), slot);
  }
}

void GroupIndex::link_slot(Hash hash, std::uint32_t slot) {
  const std::uint32_t list_index = hash & (heads_.size() - 1);
  const std::uint32_t next = std::exchange(heads_[list_index], slot);
  links_[slot] = {kHeadFlag | list_index, next};
  if (next != kEnd) links_[next].previous = slot;
}

void GroupIndex::unlink_slot(std::uint32_t slot) {
  const auto [previous, next] = links_[slot];
  ((previous & kHeadFlag) != 0 ? heads_[previous & ~kHeadFlag] : links_[previous].next) = next;
  if (next != kEnd) links_[next].previous = previous;
}

}  // namespace chainkeeper
