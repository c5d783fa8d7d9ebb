#include "migration.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <utility>

#include "chainkeeper/flow_key_table.h"
#include "connectionless_flow.h"
#include "defragmenter.h"
#include "unacknowledged_bytes.h"

namespace chainkeeper::ids {
namespace {

// The values of version 0 that have no enumerator now.
constexpr auto kFragmentHistoryBytes = static_cast<Resource>(4);
constexpr auto kEarlyBytes = static_cast<Resource>(6);
constexpr std::array kRetiredRareBlobKinds{0, 1, 2, 7};

// Has the layout of Datagram up to `block_reason`.
struct DatagramVersion0 {
  Allocation allocation;
  std::array<std::uint8_t, offsetof(Datagram, is_renumbered) - sizeof(Allocation)> fields{};
  bool uses_fragment_quota = false;
  std::uint8_t flags = 0;
};

struct PageKeyVersion0 {
  std::uint64_t array_id = 0;
  Position index = 0;
};

constexpr auto kSelectsAnyRow = [](const auto& /*value*/) { return true; };

// Each step returns the quota of the buffers that it frees.
class PartitionMigration {
 public:
  explicit PartitionMigration(SavedTables& saved)
      : saved_(saved), quotas_(saved, settings_), buffers_(saved, quotas_) {}

  void convert_counters() {
    CounterTable counters(saved_);
    saved_.visit_rows("counters", [&](ByteView /*key*/, ByteView value) {
      std::memcpy(static_cast<void*>(&counters.get_counters()), value.data(),
                  std::min(value.size(), sizeof(Counters)));
    });
  }

  // Version 0 has a row for each resource of an account. Flows and buffer bytes share the first.
  void convert_quotas() {
    Table<QuotaTable::AccountKey, std::array<std::uint32_t, 2>>(saved_, "quotas")
        .scan_slots(0, UINT32_MAX, [&](const auto& account, const auto& usage, Time /*deadline*/) {
          const auto resource = static_cast<Resource>(account.resource_index + 1);
          if (resource == kFragmentHistoryBytes) return;
          quotas_.add_saved_usage(account, Resource::kFlows, usage[0]);
          quotas_.add_saved_usage(
              account, resource == kEarlyBytes ? Resource::kBufferBytes : resource, usage[1]);
        });
  }

  void convert_pages() {
    PageStore pages(saved_);
    Table<PageKeyVersion0, std::array<char, PageStore::kPageBytes>>(saved_, "pages")
        .scan_slots(0, UINT32_MAX, [&](PageKeyVersion0 key, const auto& page, Time /*deadline*/) {
          pages.write_bytes(key.array_id, key.index * PageStore::kPageBytes,
                            {page.data(), page.size()});
        });
  }

  // Version 0 has only the first word of a ConnectionlessFlow in its row.
  void convert_connectionless_flows() {
    FlowKeyTable<ConnectionlessFlow> flows(saved_, "flows");
    const FlowKeyTable<std::array<std::uint32_t, 2>> depths(saved_, "quic_depths");
    FlowKeyTable<std::uint64_t>(saved_, "flows")
        .scan_slots(0, UINT32_MAX, [&](const FlowKey& key, std::uint64_t word, Time deadline) {
          ConnectionlessFlow& flow = *flows.insert(key, deadline);
          std::memcpy(static_cast<void*>(&flow), &word, sizeof(word));
          if (const auto* byte_counts = depths.peek(key)) flow.quic_byte_counts = *byte_counts;
        });
  }

  void convert_tcp_flows() {
    FlowKeyTable<Flow>(saved_, "flows").visit_rows_if(kSelectsAnyRow, [&](const auto& row) {
      Flow& flow = *row;
      erase_retired_blobs(row.get_key(), flow);
      // Version 0 has a byte for each of these flags.
      const InternedIndexes flags = std::exchange(flow.interned_indexes, {});
      flow.is_blocked = flags[0] != 0;
      flow.is_passed = flags[1] != 0;
      flow.may_be_blocked = flags[2] != 0;
      flow.is_normalized = flow.has_left_invariant = flow.has_handshake_row = false;
      flow.is_one_directional = flow.has_ambiguous_roles = 0;
      for (Stream& stream : flow.streams) stream.has_undecided_role = stream.reserved_bits = 0;
    });
  }

  void free_displaced_flows() {
    FlowKeyTable<Flow>(saved_, "displaced_flows")
        .visit_rows_if(kSelectsAnyRow, [&](const auto& row) {
          const FlowKey key = row.get_key();
          erase_retired_blobs(key, *row);
          for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
            buffers_.erase_all({key, row->allocation, direction}, row->has_rare_blobs);
            UnacknowledgedBytes(buffers_).erase_stream(key, *row, direction);
          }
          quotas_.charge(key, row->allocation.get_pool(), Resource::kFlows, -1);
        });
  }

  void free_early_segments() {
    FlowKeyTable<Allocation>(saved_, "early_segments")
        .visit_rows_if(kSelectsAnyRow, [&](const auto& row) {
          const FlowKey key = row.get_key();
          for (const Direction direction : {Direction::kOutbound, Direction::kInbound})
            buffers_.erase_all({key, *row, direction});
        });
  }

  // A key's first reserved byte numbered the alternative reassemblies, of which only 0 continues.
  void convert_datagrams() {
    constexpr std::uint8_t kLastBytesVersion = 2;
    Table<DatagramKey, Datagram> datagrams(saved_, "datagrams");
    Table<DatagramKey, DatagramVersion0>(saved_, "datagrams")
        .visit_rows_if(kSelectsAnyRow, [&](const auto& row) {
          const DatagramKey key = row.get_key();
          if (key.reserved[0] == 0 && row->uses_fragment_quota) {
            std::memcpy(static_cast<void*>(&*datagrams.insert(key, row.get_deadline())), &*row,
                        offsetof(Datagram, is_renumbered));
            return;
          }
          const BufferOwner owner{
              key.flow, row->allocation,
              key.reserved[0] == kLastBytesVersion ? reverse_direction(key.direction)
                                                   : key.direction,
              row->uses_fragment_quota ? Resource::kFragmentBytes : Resource::kBufferBytes};
          buffers_.erase_all(owner);
          quotas_.charge(key.flow, row->allocation.get_pool(), owner.resource, -kDatagramRowBytes);
        });
  }

 private:
  void erase_retired_blobs(const FlowKey& key, Flow& flow) {
    if (!flow.has_rare_blobs) return;
    for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
      for (const int kind : kRetiredRareBlobKinds)
        buffers_.erase({key, flow.allocation, direction}, static_cast<RareBlobKind>(kind));
    }
  }

  SavedTables& saved_;
  const Settings settings_;  // No limit applies to a refund.
  QuotaTable quotas_;
  BufferStore buffers_;
};

}  // namespace

void migrate_state(const SavedFunctionState& state) {
  if (state.state_version != 0) return;
  for (SavedTables* saved : state.partitions) {
    PartitionMigration migration(*saved);
    migration.convert_counters();
    migration.convert_quotas();
    migration.convert_pages();
    migration.convert_connectionless_flows();
    migration.convert_tcp_flows();
    migration.free_displaced_flows();
    migration.free_early_segments();
    migration.convert_datagrams();
  }
}

std::vector<std::string> list_retired_tables() {
  return {"buffered_flows",
          "counters",
          "datagrams",
          "displaced_flows",
          "dropped_datagram_counts",
          "dropped_datagrams",
          "early_segments",
          "flows",
          "fragment_histories",
          "fragment_history_blobs",
          "idle_flow_index_flags",
          "idle_flow_queues",
          "pages",
          "quic_depths",
          "quotas",
          "tcp_timestamps"};
}

}  // namespace chainkeeper::ids
