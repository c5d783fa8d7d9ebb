// The variable-size state of flows and fragmented datagrams. Most flows have none.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "chainkeeper/blob_table.h"
#include "interval_set.h"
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

// One direction of a flow, or a datagram.
struct BufferOwner {
  const FlowKey& key;
  Allocation& allocation;
  Direction direction;
  Resource resource = Resource::kBufferBytes;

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

  // A few blobs stay in the CPU cache, so prefetch_stream would cost more than it saves.
  bool has_many_blobs() const { return blobs_.get_chunk_count() >= kMinPrefetchedChunkCount; }

  // Prefetches the rows that an in-order segment may need.
  void prefetch_stream(const BufferOwner& owner);

  template <PlainData Element>
  void load(const BufferOwner& owner, BlobKind kind, std::vector<Element>& elements) const {
    elements.clear();
    if (owner.has_blob(kind)) blobs_.read(make_key(owner, kind), elements);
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

  void erase(const BufferOwner& owner, BlobKind kind) { store_bytes(owner, kind, {}); }
  void erase(const BufferOwner& owner, RareBlobKind kind) { store_bytes(owner, kind, {}); }

  // Frees everything in the owner's direction, up to the blob of `last_kind`.
  void erase_all(const BufferOwner& owner, bool has_rare_blobs = false,
                 BlobKind last_kind = BlobKind::kFlowbits);

  bool append_log(const BufferOwner& owner, Log& log, std::string_view bytes);
  void erase_log(const BufferOwner& owner, Log& log) {
    if (log.size == 0) return;
    prefetch_log(owner, log, {0, log.size});
    erase_log_pages(owner, log.index);
    log.size = 0;
  }

  // Overlaps the cache misses of the pages in `range` of `log`, which need not exist.
  void prefetch_log(const BufferOwner& owner, const Log& log, Range range) const {
    prefetch_pages(get_log_page(owner, log.index), range);
  }

  // Appends the bytes in `range` of `log` to `output`.
  void read_log(const BufferOwner& owner, const Log& log, Range range, std::string& output) const;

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
  static constexpr Position kPageBytes = 232;
  static constexpr std::size_t kMinPrefetchedChunkCount = 2048;

  struct PageKey {
    std::uint64_t owner_key = 0;
    Position index = 0;
  };
  using Page = std::array<char, kPageBytes>;
  static constexpr Position kPageRowBytes = sizeof(std::uint64_t) + sizeof(PageKey) + sizeof(Page);
  using Blobs = BlobTable<std::uint64_t>;

  static std::uint64_t make_key(const BufferOwner& owner, BlobKind kind) {
    return (std::uint64_t{owner.allocation.id} << 4U) | owner.get_slot(kind);
  }
  static PageKey get_held_page(const BufferOwner& owner) {
    return {make_key(owner, BlobKind::kHeldRanges)};
  }
  static PageKey get_log_page(const BufferOwner& owner, std::uint32_t log_index) {
    return {make_key(owner, BlobKind::kParserState), Position{log_index} << 32U};
  }
  static std::uint64_t make_key(const BufferOwner& owner, RareBlobKind kind) {
    return make_key(owner, static_cast<BlobKind>(kind)) | std::uint64_t{1} << 63U;
  }
  static std::int64_t count_page_bytes(const RangeSet& ranges);

  // Calls `visit(PageKey, offset_in_page, part)` for each page that `range` touches.
  template <typename Visit>
  static void visit_pages(PageKey first_page, Range range, Visit visit);

  void prefetch_pages(PageKey first_page, Range range) const;
  void write_pages(PageKey first_page, Position begin, std::string_view bytes);
  void erase_log_pages(const BufferOwner& owner, std::uint32_t log_index);
  bool charge(const BufferOwner& owner, std::int64_t byte_count);
  bool store_bytes(const BufferOwner& owner, BlobKind kind, ByteView bytes);
  bool store_bytes(const BufferOwner& owner, RareBlobKind kind, ByteView bytes);
  bool write_blob(const BufferOwner& owner, std::uint64_t key, std::size_t old_byte_count,
                  ByteView bytes);

  QuotaTable& quotas_;
  Blobs blobs_;
  Table<PageKey, Page> pages_;
  Table<std::uint64_t, std::uint64_t> created_id_counts_;  // Has only the key 0.
  RangeSet scratch_ranges_;
  std::string scratch_bytes_;
};

}  // namespace chainkeeper::ids
