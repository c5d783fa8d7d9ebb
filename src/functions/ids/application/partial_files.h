// The bytes of files that HTTP responses have delivered in part, by subscriber and URL.
#pragma once

#include <cstdint>

#include "../flow.h"

namespace chainkeeper::ids {

// The held bytes of the file's owner have their file offsets as positions. Its retained bytes are
// the head of the response that has delivered offset 0.
struct PartialFile {
  Allocation allocation;
  IpAddress local_address;  // The quotas of these two hosts are charged.
  IpAddress remote_address;
  Position inspected_size = 0;  // The bytes that the owner's parser state has consumed.
  std::uint64_t etag_hash = 0;  // 0 until a response has an ETag.
  Range dropped_range;          // Encloses the parts in which a drop rule has matched.

  FlowKey make_quota_key() const {
    return {.local_address = local_address, .remote_address = remote_address};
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

  // Restarts the file's timeout. Returns no row if the quota has no room.
  Row find_or_create_file(const Inspection& inspection, std::uint64_t url_hash);

  // Erases other files, the longest idle first, until the quotas have room for
  // `byte_count` more bytes of `row`. Returns false if they never do.
  bool reclaim_bytes(const Row& row, std::int64_t byte_count);

  void erase_file(const Row& row);
  void release_subscriber(const IpAddress& subscriber);

 private:
  void reclaim_shared_account(const Row& row, QuotaTable::Scope scope);

  QuotaTable& quotas_;
  BufferStore& buffers_;
  Table<Key, PartialFile> files_;
};

}  // namespace chainkeeper::ids
