// The bytes of files that HTTP responses have delivered in part, by subscriber and file.
#pragma once

#include <array>
#include <cstdint>

#include "../eviction_queues.h"
#include "../flow.h"

namespace chainkeeper::ids {

struct FileId {
  std::uint64_t hash = 0;
  std::uint64_t unsized_hash = 0;  // The hash of a response that announces no length.
  Position size = 0;
};

// The held bytes of the file's owner have their file offsets as positions.
struct PartialFile {
  Allocation allocation;
  IpAddress local_address;  // The quotas of these two hosts are charged.
  IpAddress remote_address;
  std::uint64_t dropping_rule_hash =
      0;  // If set, the file has no bytes and its ranges are dropped.
  // If not 0, it has only bytes of 200 responses, which are rarely resumed. Invariant: such a file
  // is evicted first, and evicts no other kind.
  std::uint32_t is_interrupted_download = 0;
  // If not 0, the client has only a prefix, so the mark need not drop a 200 response.
  std::uint32_t is_marked_without_ranges = 0;
  std::uint64_t unsized_hash = 0;  // Set once the file is indexed by it.

  bool has_ranges() const { return is_interrupted_download == 0 && is_marked_without_ranges == 0; }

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
  // Returns the quota that a file needs to add `byte_count` bytes.
  static std::int64_t count_quota_bytes(std::int64_t byte_count);

  struct Key {
    HostId subscriber{};
    std::uint64_t file_hash = 0;
  };
  using Row = Table<Key, PartialFile>::Row;

  PartialFiles(TableSetup& setup, QuotaTable& quotas, BufferStore& buffers);

  Row find_file(const Inspection& inspection, std::uint64_t file_hash) {
    return files_.find({get_host_id(inspection.packet.flow.local_address), file_hash});
  }

  // Returns the latest file of ranges with this FileId::unsized_hash, or null.
  const FileId* find_sized_file(const Inspection& inspection, std::uint64_t unsized_hash) const {
    return sized_files_.peek({get_host_id(inspection.packet.flow.local_address), unsized_hash});
  }

  // Restarts the file's timeout. Returns no row if the quota has no room.
  Row find_or_create_file(const Inspection& inspection, const FileId& id,
                          bool is_interrupted_download = false);

  // Erases other files, the longest idle first, until the quotas have room for
  // `byte_count` more bytes of `row`. Returns false if they never do.
  bool reclaim_bytes(const Row& row, std::int64_t byte_count);

  void restart_timeout(const Inspection& inspection, const Row& row);
  void erase_bytes(const Row& row);
  void erase_file(const Row& row);
  void release_subscriber(const HostRange& hosts);

 private:
  void index_file(const Row& row, const FileId& id);
  void requeue_file(const Row& row);
  void reclaim_shared_account(const Row& row, QuotaTable::Scope scope);

  QuotaTable& quotas_;
  BufferStore& buffers_;
  Table<Key, PartialFile> files_;
  EvictionQueues<Key> queues_;
  Table<Key, FileId> sized_files_;   // Each row names one of files_.
  bool has_previous_state_version_;  // Its programs would erase a file without that row.
};

}  // namespace chainkeeper::ids
