#include "partial_files.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace chainkeeper::ids {
namespace {

constexpr Duration kPartialFileTimeout = std::chrono::minutes(20);
constexpr std::int64_t kFileRowBytes = 104;
// Allows for a file's row, its list of ranges and its matches.
constexpr std::int64_t kFileOverheadBytes = 4096;
constexpr std::uint32_t kHighFileUsageEighths = 7;
// A subscriber's quota is a share of what its partition has left, so these files leave more.
constexpr std::uint32_t kHighInterruptedUsageEighths = 4;

bool may_evict_file(const PartialFiles::Row& row, const PartialFiles::Row& other) {
  return other->allocation.id != row->allocation.id &&
         (row->is_interrupted_download == 0 || other->is_interrupted_download != 0);
}

void sort_by_deadline(std::vector<PartialFiles::Row>& rows) {
  std::ranges::sort(rows, {}, [](const PartialFiles::Row& row) {
    return std::pair<Time, std::uint64_t>(row.get_deadline(), +row->allocation.id);
  });
}

}  // namespace

std::int64_t PartialFiles::count_quota_bytes(std::int64_t byte_count) {
  // The keys of the pages add less than an eighth.
  return byte_count + byte_count / 8 + kFileOverheadBytes;
}

PartialFiles::PartialFiles(TableSetup& setup, QuotaTable& quotas, BufferStore& buffers)
    : quotas_(quotas),
      buffers_(buffers),
      files_(setup, "partial_files"),
      queues_(setup, "partial_file_queues"),
      sized_files_(setup, "sized_files"),
      has_previous_state_version_(setup.has_previous_state_version()) {
  files_.set_group_function([](const Key& key) { return key.subscriber; });
  files_.set_expiry_handler([this](Row row, Context& /*context*/) { erase_file(row); });
}

PartialFiles::Row PartialFiles::find_or_create_file(const Inspection& inspection, const FileId& id,
                                                    bool is_interrupted_download) {
  const FlowKey& flow = inspection.packet.flow;
  const Key key{get_host_id(flow.local_address), id.hash};
  if (const Row row = files_.find(key)) {
    if (!is_interrupted_download) row->is_interrupted_download = 0;
    index_file(row, id);
    restart_timeout(inspection, row);
    return row;
  }
  const Direction pool = inspection.flow.allocation.get_pool();
  const Row row = files_.insert(key, inspection.packet.time + kPartialFileTimeout);
  *row = {buffers_.create_allocation(pool), flow.local_address, flow.remote_address};
  row->is_interrupted_download = is_interrupted_download ? 1 : 0;
  if (reclaim_bytes(row, 0) && quotas_.charge(flow, pool, Resource::kFileBytes, kFileRowBytes)) {
    index_file(row, id);
    requeue_file(row);
    return row;
  }
  queues_.remove_owner(row->make_accounts(), row->allocation.id);
  row.erase();
  return {};
}

void PartialFiles::index_file(const Row& row, const FileId& id) {
  if (row->is_interrupted_download != 0 || row->unsized_hash != 0 || id.size == kUnbounded ||
      has_previous_state_version_) {
    return;
  }
  row->unsized_hash = id.unsized_hash;
  *sized_files_.find_or_insert({row.get_key().subscriber, id.unsized_hash}) = id;
}

void PartialFiles::restart_timeout(const Inspection& inspection, const Row& row) {
  row.set_deadline(inspection.packet.time + kPartialFileTimeout);
  requeue_file(row);
}

void PartialFiles::requeue_file(const Row& row) {
  const auto accounts = row->make_accounts();
  queues_.remove_owner(accounts, row->allocation.id);
  queues_.append_owner(accounts, row->allocation.id, row.get_key(),
                       /*is_evicted_first=*/row->is_interrupted_download != 0);
}

void PartialFiles::reclaim_shared_account(const Row& row, QuotaTable::Scope scope) {
  const QuotaTable::AccountKey account = row->make_accounts()[static_cast<std::size_t>(scope)];
  const std::uint32_t eighth_count =
      row->is_interrupted_download != 0 && scope == QuotaTable::Scope::kPartition
          ? kHighInterruptedUsageEighths
          : kHighFileUsageEighths;
  for (int count = 0; count < kMaxEvictedOwnerCount &&
                      quotas_.exceeds_eighths(account, Resource::kFileBytes, eighth_count);
       ++count) {
    if (count == 0) requeue_file(row);
    const Row other = files_.find(queues_.find_first_owner(account).value_or(row.get_key()));
    if (!may_evict_file(row, other)) return;
    erase_file(other);
  }
}

bool PartialFiles::reclaim_bytes(const Row& row, std::int64_t byte_count) {
  reclaim_shared_account(row, QuotaTable::Scope::kRemote);
  reclaim_shared_account(row, QuotaTable::Scope::kPartition);
  const FlowKey quota_key = row->make_quota_key();
  const Direction pool = row->allocation.get_pool();
  const std::int64_t amount = count_quota_bytes(byte_count);
  const auto has_room = [&] {
    return quotas_.charge(quota_key, pool, Resource::kFileBytes, amount) &&
           quotas_.charge(quota_key, pool, Resource::kFileBytes, -amount);
  };
  if (has_room()) return true;
  std::vector<Row> others;
  files_.visit_group(row.get_key().subscriber, [&](const Row& other) {
    if (may_evict_file(row, other) && other->allocation.get_pool() == pool) {
      others.push_back(other);
    }
  });
  sort_by_deadline(others);
  const auto range_files = std::ranges::stable_partition(
      others, [](const Row& other) { return other->is_interrupted_download != 0; });
  const auto erase = std::bind_front(&PartialFiles::erase_file, this);
  return evict_halves(std::span(others.begin(), range_files.begin()), erase, has_room) ||
         evict_halves(std::span(range_files), erase, has_room);
}

void PartialFiles::erase_bytes(const Row& row) {
  const FlowKey quota_key = row->make_quota_key();
  buffers_.erase_all(row->get_owner(quota_key));
}

void PartialFiles::erase_file(const Row& row) {
  const Key key = row.get_key();
  if (const auto sized_file = sized_files_.find({key.subscriber, row->unsized_hash});
      sized_file && sized_file->hash == key.file_hash) {
    sized_file.erase();
  }
  queues_.remove_owner(row->make_accounts(), row->allocation.id);
  erase_bytes(row);
  quotas_.charge(row->make_quota_key(), row->allocation.get_pool(), Resource::kFileBytes,
                 -kFileRowBytes);
  row.erase();
}

void PartialFiles::release_subscriber(const HostRange& hosts) {
  files_.visit_groups(hosts.first, hosts.last, [this](const Row& row) { erase_file(row); });
}

}  // namespace chainkeeper::ids
