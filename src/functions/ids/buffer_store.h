// The variable-size state of flows and fragmented datagrams. Most flows have none.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "chainkeeper/blob_table.h"
#include "interned_blobs.h"
#include "interval_set.h"
#include "page_store.h"
#include "quota_table.h"

namespace chainkeeper::ids {

enum class BlobKind : std::uint8_t {
  kRetainedBytes,    // The final stream bytes, if an undecided match needs more than the tail.
  kPartialMatches,   // The stages that rules have reached.
  kHeldRanges,       // The out-of-order bytes, or fragments, that are in pages.
  kSkippedRanges,    // Gaps that reassembly has passed.
  kReportedMatches,  // Matches in held bytes.
  kAcknowledgement,  // The receiver's highest acknowledgement, while bytes are held.
  kParserState,      // The state of a protocol parser. Its owner may have logs.
  kFlowbits,         // Stored under the outbound direction.
  // For an alert at expiry. Stored under the inbound direction, which kFlowbits leaves free.
  kPublicEndpoint = kFlowbits,
};

// Blobs that have no bit in Allocation::blob_mask, so that each load is a lookup.
enum class RareBlobKind : std::uint8_t {
  kUrgentPosition = 3,  // The values are part of the saved state.
  kInlineEnds,          // These three are the matcher's state for a stream with its urgent bytes.
  kInlineBytes,
  kInlinePartialMatches,
};

// Returns the index of a blob's bit in Allocation::blob_mask.
constexpr std::uint8_t get_blob_slot(BlobKind kind, Direction direction) {
  return static_cast<int>(kind) * 2 + static_cast<int>(direction);
}

// The part of an owner's row that describes its buffers.
struct Allocation {
  static constexpr int kIdBitCount = 47;
  // The counters never reach this bit, so it gives an owner a second ID.
  static constexpr std::uint64_t kSecondIdBit = std::uint64_t{1} << (kIdBitCount - 1);
  // Nor this one, which marks the IDs of BufferStore::create_allocation.
  static constexpr std::uint64_t kCreatedIdBit = kSecondIdBit >> 1U;

  std::uint64_t id : kIdBitCount = 0;  // Unique in the partition. 0 if the owner has no row.
  std::uint64_t is_inbound_pool : 1 = 0;
  std::uint64_t blob_mask : 16 =
      0;  // Says which blobs exist, which saves the lookup of the others.

  Direction get_pool() const {
    return is_inbound_pool ? Direction::kInbound : Direction::kOutbound;
  }
};

// The blobs that are in InternedBlobs: kPartialMatches by Direction, and then kFlowbits.
using InternedIndexes = std::array<InternedBlobs::Index, 3>;

// One direction of a flow, or a datagram.
struct BufferOwner {
  const FlowKey& key;
  Allocation& allocation;
  Direction direction;
  Resource resource = Resource::kBufferBytes;
  InternedIndexes* interned_indexes = nullptr;  // Null if the owner's row has none.

  // Returns null if the blob cannot be interned.
  InternedBlobs::Index* find_interned_index(BlobKind kind) const {
    if (interned_indexes == nullptr) return nullptr;
    if (kind == BlobKind::kPartialMatches) return &(*interned_indexes)[static_cast<int>(direction)];
    return kind == BlobKind::kFlowbits && direction == Direction::kOutbound
               ? &interned_indexes->back()
               : nullptr;
  }

  InternedBlobs::Index get_interned_index(BlobKind kind) const {
    const InternedBlobs::Index* index = find_interned_index(kind);
    return index != nullptr ? *index : InternedBlobs::kNoIndex;
  }

  std::uint8_t get_slot(BlobKind kind) const { return get_blob_slot(kind, direction); }
  bool has_blob(BlobKind kind) const {
    return ((allocation.blob_mask >> get_slot(kind)) & 1U) != 0;
  }
};

// An append-only byte string in pages. An owner has logs only while it has a kParserState blob.
struct Log {
  static constexpr std::uint32_t kIndexCount = 35;

  std::uint32_t index : 8 = 0;
  std::uint32_t size : 24 = 0;

  friend bool operator==(const Log&, const Log&) = default;
};

// A method that returns false has changed nothing, because a quota has no room.
class BufferStore {
 public:
  BufferStore(TableSetup& setup, QuotaTable& quotas);

  // For an owner that is neither a flow nor a datagram.
  Allocation create_allocation(Direction pool) {
    return {.id = ++*created_id_counts_.find_or_insert(0) | Allocation::kCreatedIdBit,
            .is_inbound_pool = pool == Direction::kInbound};
  }

  // Prefetches the blobs that an in-order segment may need.
  void prefetch_stream(const BufferOwner& owner);

  // Prefetches the rows that `hold` needs for a byte at `position`, which need not exist.
  void prefetch_held(const BufferOwner& owner, Position position) const {
    single_ranges_.prefetch(get_held_id(owner));
    pages_.prefetch_extent(get_held_id(owner), position);
  }

  template <PlainData Element>
  void load(const BufferOwner& owner, BlobKind kind, std::vector<Element>& elements) const {
    elements.clear();
    if (!owner.has_blob(kind)) return;
    if constexpr (std::is_same_v<Element, Range>) {
      const Range* range =
          kind == BlobKind::kHeldRanges ? single_ranges_.peek(get_held_id(owner)) : nullptr;
      if (range != nullptr) return elements.push_back(*range);
    }
    const InternedBlobs::Index index = owner.get_interned_index(kind);
    if (index == InternedBlobs::kNoIndex) return blobs_.read(make_key(owner, kind), elements);
    const ByteView bytes = interned_blobs_.get_value(index);
    elements.resize(bytes.size() / sizeof(Element));
    std::memcpy(static_cast<void*>(elements.data()), bytes.data(), bytes.size());
  }

  template <PlainData Element>
  void load(const BufferOwner& owner, RareBlobKind kind, std::vector<Element>& elements) const {
    blobs_.read(make_key(owner, kind), elements);
  }

  template <typename Kind, typename Container>
  bool store(const BufferOwner& owner, Kind kind, const Container& elements) {
    static_assert(PlainData<typename Container::value_type>);
    return store_bytes(owner, kind,
                       {reinterpret_cast<const std::uint8_t*>(elements.data()),
                        elements.size() * sizeof(typename Container::value_type)});
  }

  void erase(const BufferOwner& owner, BlobKind kind) {
    if (owner.has_blob(kind)) store_bytes(owner, kind, {});
  }
  void erase(const BufferOwner& owner, RareBlobKind kind) { store_bytes(owner, kind, {}); }

  // Frees everything in the owner's direction, up to the blob of `last_kind`.
  void erase_all(const BufferOwner& owner, bool has_rare_blobs = false,
                 BlobKind last_kind = BlobKind::kFlowbits);

  bool append_log(const BufferOwner& owner, Log& log, std::string_view bytes);
  void erase_log(const BufferOwner& owner, Log& log) {
    if (log.size == 0) return;
    refund_pages(owner, pages_.erase_run(get_log_id(owner), get_log_begin(log.index)));
    log.size = 0;
  }

  // Appends the bytes in `range` of `log` to `output`.
  void read_log(const BufferOwner& owner, const Log& log, Range range, std::string& output) const;

  // Requires that the owner has a kHeldRanges blob.
  std::size_t count_held_ranges(const BufferOwner& owner) const {
    return std::max<std::size_t>(blobs_.get_byte_count(get_held_id(owner)) / sizeof(Range), 1);
  }

  // The next methods take `held`, the owner's kHeldRanges, and keep it equal to the stored one.

  // Stores the bytes at the positions that are not held yet: the first bytes win.
  bool hold(const BufferOwner& owner, RangeSet& held, Position begin, std::string_view bytes);

  // Copies the held bytes within `range` to `destination`, which stands for all of `range`.
  void copy_held(const BufferOwner& owner, const RangeSet& held, Range range,
                 char* destination) const;

  // Returns whether `bytes` differs from the held bytes at the same positions.
  bool conflicts_with_held(const BufferOwner& owner, const RangeSet& held, Position begin,
                           std::string_view bytes);

  // Frees the bytes before `position`.
  void release_held(const BufferOwner& owner, RangeSet& held, Position position);

 private:
  using Blobs = BlobTable<std::uint64_t>;

  static std::uint64_t make_key(const BufferOwner& owner, BlobKind kind) {
    return (std::uint64_t{owner.allocation.id} << 4U) | owner.get_slot(kind);
  }
  static std::uint64_t get_held_id(const BufferOwner& owner) {
    return make_key(owner, BlobKind::kHeldRanges);
  }
  // All logs of an owner are in one array.
  static std::uint64_t get_log_id(const BufferOwner& owner) {
    return make_key(owner, BlobKind::kParserState);
  }
  static Position get_log_begin(std::uint32_t log_index) {
    return (Position{log_index} << 32U) * PageStore::kPageBytes;
  }
  static std::uint64_t make_key(const BufferOwner& owner, RareBlobKind kind) {
    return make_key(owner, static_cast<BlobKind>(kind)) | std::uint64_t{1} << 63U;
  }

  static std::int64_t count_added_bytes(std::size_t old_blob_size, std::size_t blob_size) {
    return static_cast<std::int64_t>(Blobs::count_storage_bytes(blob_size) -
                                     Blobs::count_storage_bytes(old_blob_size));
  }

  bool charge_pages(const BufferOwner& owner, std::int64_t page_count) {
    return charge(owner, page_count * PageStore::kChargedPageBytes);
  }
  void refund_pages(const BufferOwner& owner, std::int64_t page_count) {
    charge_pages(owner, -page_count);
  }
  bool charge(const BufferOwner& owner, std::int64_t byte_count);
  bool store_bytes(const BufferOwner& owner, BlobKind kind, ByteView bytes);
  bool store_bytes(const BufferOwner& owner, RareBlobKind kind, ByteView bytes);
  bool replace_held_ranges(const BufferOwner& owner, RangeSet& held, RangeSet& next_held,
                           std::int64_t page_count);
  bool write_blob(const BufferOwner& owner, std::uint64_t key, std::size_t old_byte_count,
                  ByteView bytes);

  QuotaTable& quotas_;
  Blobs blobs_;
  // Replaces a kHeldRanges blob of one range, which is the usual case. It has the same charge.
  Table<std::uint64_t, Range> single_ranges_;
  InternedBlobs interned_blobs_;
  PageStore pages_;
  Table<std::uint64_t, std::uint64_t> created_id_counts_;  // Has only the key 0.
  RangeSet scratch_ranges_;
  std::string scratch_bytes_;
};

}  // namespace chainkeeper::ids
