// The bytes of files that HTTP responses have delivered in part, by subscriber and URL.
#pragma once

#include <array>
#include <cstdint>

#include "../eviction_queues.h"
#include "../flow.h"

namespace chainkeeper::ids {

// A file's owner is no stream, so these kinds are free.
inline constexpr BlobKind kFileValidatorsBlob = BlobKind::kPartialMatches;
inline constexpr BlobKind kStaleRangesBlob = BlobKind::kSkippedRanges;
inline constexpr BlobKind kFileSourcesBlob = BlobKind::kAcknowledgement;

// The held bytes of the file's owner have their file offsets as positions. Its retained bytes are
// the head of the response that has delivered offset 0.
struct PartialFile {
  Allocation allocation;
  IpAddress local_address;  // The quotas of these two hosts are charged.
  IpAddress remote_address;
  Position inspected_size = 0;          // The bytes that the owner's parser state has consumed.
  Position recorded_size = 0;           // The bytes whose matches FileMatches has.
  std::uint64_t head_flow_id : 62 = 0;  // Of the response that has delivered offset 0.
  // A response for its URL has started since the last search, and has not joined.
  std::uint64_t has_open_response : 1 = 0;
  std::uint64_t has_mixed_versions : 1 = 0;  // It may have had bytes of two versions at once.

  FlowKey make_quota_key() const {
    return {.local_address = local_address, .remote_address = remote_address};
  }
  std::array<QuotaTable::AccountKey, 3> make_accounts() const {
    return QuotaTable::make_keys(make_quota_key(), allocation.get_pool(), Resource::kFileBytes);
  }
  BufferOwner get_owner(const FlowKey& quota_key) {
    return {quota_key, allocation, Direction::kOutbound, Resource::kFileBytes};
  }
};

class PartialFiles {
 public:
  struct Key {
    HostId subscriber{};
    std::uint64_t url_hash = 0;
  };
  using Row = Table<Key, PartialFile>::Row;

  PartialFiles(TableSetup& setup, QuotaTable& quotas, BufferStore& buffers);

  Row find_file(const Inspection& inspection, std::uint64_t url_hash) {
    return files_.find({get_host_id(inspection.packet.flow.local_address), url_hash});
  }

  // Restarts the file's timeout. Returns no row if the quota has no room.
  Row find_or_create_file(const Inspection& inspection, std::uint64_t url_hash);

  // Erases other files, the longest idle first, until the quotas have room for
  // `byte_count` more bytes of `row`. Returns false if they never do.
  bool reclaim_bytes(const Row& row, std::int64_t byte_count);

  void erase_file(const Row& row);
  void release_subscriber(const IpAddress& subscriber);

 private:
  void requeue_file(const Row& row);
  void reclaim_shared_account(const Row& row, QuotaTable::Scope scope);

  QuotaTable& quotas_;
  BufferStore& buffers_;
  Table<Key, PartialFile> files_;
  EvictionQueues<Key> queues_;
};

}  // namespace chainkeeper::ids
