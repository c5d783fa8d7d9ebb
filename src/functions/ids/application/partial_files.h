// The bytes of files that HTTP responses have delivered in part, by subscriber and file.
#pragma once

#include <array>
#include <cstdint>

#include "../eviction_queues.h"
#include "../flow.h"

namespace chainkeeper::ids {

// The held bytes of the file's owner have their file offsets as positions.
struct PartialFile {
  Allocation allocation;
  IpAddress local_address;  // The quotas of these two hosts are charged.
  IpAddress remote_address;
  std::uint64_t dropping_rule_hash =
      0;  // If set, the file has no bytes and its ranges are dropped.
  // If not 0, it has only bytes of 200 responses, which are rarely resumed. Invariant: such a file
  // is evicted first, and evicts no other kind.
  std::uint64_t is_interrupted_download = 0;
  std::uint64_t reserved = 0;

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

  // Restarts the file's timeout. Returns no row if the quota has no room.
  Row find_or_create_file(const Inspection& inspection, std::uint64_t file_hash,
                          bool is_interrupted_download = false);

  // Erases other files, the longest idle first, until the quotas have room for
  // `byte_count` more bytes of `row`. Returns false if they never do.
  bool reclaim_bytes(const Row& row, std::int64_t byte_count);

  void restart_timeout(const Inspection& inspection, const Row& row);
  void erase_bytes(const Row& row);
  void erase_file(const Row& row);
  void release_subscriber(const HostRange& hosts);

 private:
  void requeue_file(const Row& row);
  void reclaim_shared_account(const Row& row, QuotaTable::Scope scope);

  QuotaTable& quotas_;
  BufferStore& buffers_;
  Table<Key, PartialFile> files_;
  EvictionQueues<Key> queues_;
};

}  // namespace chainkeeper::ids
