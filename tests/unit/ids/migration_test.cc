// The rows here have the layout of state version 0. released_data_test.py restores real ones.
#include "functions/ids/migration.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <string>

#include "chainkeeper/flow_key_table.h"
#include "functions/ids/connectionless_flow.h"
#include "functions/ids/defragmenter.h"
#include "functions/ids/flow.h"
#include "state/table_set.h"

namespace chainkeeper::ids {
namespace {

// Each Table that is constructed on it opens the table with its name and sizes.
class MemoryTables final : public SavedTables {
 public:
  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override {
    return tables_.declare_table(declarations_.emplace_back(), name, key_byte_count,
                                 value_byte_count, phase);
  }

  void visit_rows(std::string_view table_name,
                  const std::function<void(ByteView, ByteView)>& visit) override {
    EXPECT_EQ(table_name, "counters");
    const std::array<std::uint64_t, 16> counters{1, 2, 3, 4};
    visit({}, get_bytes(counters));
  }

  void move_rows(std::string_view /*table_name*/,
                 const std::function<SavedTables*(ByteView)>& /*locate*/) override {
    ADD_FAILURE() << "no row changes its partition";
  }

 private:
  TableSet tables_{/*tracks_changes=*/false};
  std::deque<TableDeclarations> declarations_;
};

class IdsMigrationTest : public testing::Test {
 protected:
  struct OldDatagram {
    Allocation allocation;
    std::uint32_t byte_count = 0;
    std::array<std::uint8_t, 10> other_fields{};
    bool uses_fragment_quota = true;
    std::uint8_t flags = 0;
  };

  struct OldPageKey {
    std::uint64_t array_id = 0;
    Position index = 0;
  };

  static constexpr std::uint32_t kBlobRowBytes = 128;
  static constexpr std::uint32_t kPageRowBytes = 256;

  void charge_accounts(Resource resource, std::uint32_t amount) {
    const bool is_flows = resource == Resource::kFlows;
    for (const auto& account : QuotaTable::make_keys(key, Direction::kOutbound, resource)) {
      if (is_flows && account.scope == QuotaTable::Scope::kRemote) continue;
      (*Table<QuotaTable::AccountKey, std::array<std::uint32_t, 2>>(tables, "quotas")
            .find_or_insert(account))[is_flows ? 0 : 1] += amount;
    }
  }

  void store_blob(std::uint64_t blob_key, ByteView bytes, Resource resource) {
    BlobTable<std::uint64_t>(tables, "blobs").write(blob_key, bytes);
    charge_accounts(resource, kBlobRowBytes);
  }

  // Holds "bytes" at the start of the page with the index 20.
  void hold_bytes(Allocation& allocation, Direction direction, Resource resource) {
    const std::uint8_t slot = get_blob_slot(BlobKind::kHeldRanges, direction);
    const std::uint64_t blob_key = std::uint64_t{allocation.id} << 4U | slot;
    allocation.blob_mask |= 1U << slot;
    store_blob(blob_key, get_bytes(kHeldRange), resource);
    *Table<OldPageKey, std::array<char, 232>>(tables, "pages").insert({blob_key, 20}) = {"bytes"};
    charge_accounts(resource, kPageRowBytes);
  }

  void add_datagram(std::uint8_t version, Direction owner_direction) {
    OldDatagram datagram{.allocation = {.id = 10U + version}, .byte_count = 99};
    hold_bytes(datagram.allocation, owner_direction, Resource::kFragmentBytes);
    charge_accounts(Resource::kFragmentBytes, kDatagramRowBytes);
    *Table<DatagramKey, OldDatagram>(tables, "datagrams")
         .insert({.flow = key, .reserved = {version}}, Time{Duration{5}}) = datagram;
  }

  void migrate_tables() { migrate_state({.partitions = {&tables}}); }

  // A quota row exists while any buffer or flow is charged to it.
  std::size_t count_quota_rows() {
    std::size_t row_count = 0;
    for (const char* name : {"pool_quotas", "subscriber_quotas", "remote_quotas"}) {
      row_count += Table<std::array<std::uint64_t, 2>, std::array<std::uint32_t, 6>>(tables, name)
                       .get_row_count();
    }
    return row_count;
  }

  static constexpr Range kHeldRange{20 * Position{232}, 20 * Position{232} + 5};

  MemoryTables tables;
  const FlowKey key{IpAddress::from_ipv4(1), IpAddress::from_ipv4(2), 3, 4, kTcp};
};

TEST_F(IdsMigrationTest, ReturnsTheQuotaOfAllRetiredState) {
  Flow displaced{.allocation = {.id = 1}, .has_rare_blobs = true};
  charge_accounts(Resource::kFlows, 1);
  hold_bytes(displaced.allocation, Direction::kInbound, Resource::kBufferBytes);
  Allocation copies{.id = 1 | Allocation::kSecondIdBit};
  hold_bytes(copies, Direction::kOutbound, Resource::kUnacknowledgedBytes);
  displaced.unacknowledged_mask = get_direction_bit(Direction::kOutbound);
  Flow flow{.allocation = {.id = 2}, .has_rare_blobs = true};
  for (Flow* owner : {&displaced, &flow}) {
    for (const int kind : {0, 1, 2, 7}) {
      store_blob(std::uint64_t{1} << 63U | std::uint64_t{owner->allocation.id} << 4U | kind * 2,
                 get_text_bytes("bytes"), Resource::kBufferBytes);
    }
  }
  *FlowKeyTable<Flow>(tables, "displaced_flows").insert(key) = displaced;
  *FlowKeyTable<Flow>(tables, "flows").insert(key) = flow;
  hold_bytes(*FlowKeyTable<Allocation>(tables, "early_segments").insert(key) = {.id = 3},
             Direction::kInbound, static_cast<Resource>(6));
  charge_accounts(static_cast<Resource>(4), 500);
  add_datagram(1, Direction::kOutbound);
  add_datagram(2, Direction::kInbound);

  migrate_tables();

  EXPECT_EQ(count_quota_rows(), 0);
}

TEST_F(IdsMigrationTest, KeepsHeldBytesAndTheirQuota) {
  Flow flow{.allocation = {.id = 2}};
  hold_bytes(flow.allocation, Direction::kInbound, Resource::kBufferBytes);

  migrate_tables();

  EXPECT_EQ(count_quota_rows(), 3);
  const Settings settings;
  QuotaTable quotas(tables, settings);
  BufferStore buffers(tables, quotas);
  const BufferOwner owner = flow.get_owner(key, Direction::kInbound);
  std::string bytes(5, '.');
  buffers.copy_held(owner, {{kHeldRange}}, kHeldRange, bytes.data());
  EXPECT_EQ(bytes, "bytes");
  buffers.erase_all(owner);
  EXPECT_EQ(count_quota_rows(), 0);
}

TEST_F(IdsMigrationTest, MovesTheQuicDepthIntoTheRowOfItsFlow) {
  FlowKey udp_key = key;
  udp_key.protocol = kUdp;
  const ConnectionlessFlow saved{.id = 7, .is_quic = true};
  *FlowKeyTable<std::uint64_t>(tables, "flows").insert(udp_key, Time{Duration{5}}) =
      load_unaligned<std::uint64_t>(get_bytes(saved).data());
  *FlowKeyTable<std::array<std::uint32_t, 2>>(tables, "quic_depths").insert(udp_key) = {10, 20};

  migrate_tables();

  const auto row = FlowKeyTable<ConnectionlessFlow>(tables, "flows").find(udp_key);
  ASSERT_TRUE(row);
  EXPECT_EQ(row.get_deadline(), Time{Duration{5}});
  const Flow flow = row->to_flow();
  EXPECT_EQ(flow.application, Application::kQuic);
  EXPECT_EQ(flow.get_stream(Direction::kOutbound).get_next_position(), 10);
  EXPECT_EQ(flow.get_stream(Direction::kInbound).get_next_position(), 20);
}

TEST_F(IdsMigrationTest, KeepsCountersFlowsAndDatagrams) {
  // Version 0 had `is_passed` in the second of these bytes, and its timestamp state in the bits of
  // the next three fields.
  Flow saved{.allocation = {.id = 2}, .interned_indexes = {0, 1, 0}};
  saved.is_normalized = saved.has_left_invariant = saved.has_handshake_row = true;
  FlowKeyTable<Flow> flows(tables, "flows");
  *flows.insert(key) = saved;
  add_datagram(0, Direction::kOutbound);

  migrate_tables();

  EXPECT_EQ(CounterTable(tables).get_counters().flows, 4);
  const Flow& flow = *flows.peek(key);
  EXPECT_TRUE(flow.is_passed);
  EXPECT_FALSE(flow.is_blocked || flow.may_be_blocked);
  EXPECT_EQ(flow.interned_indexes, InternedIndexes{});
  EXPECT_FALSE(flow.is_normalized || flow.has_left_invariant || flow.has_handshake_row);
  const auto datagram = Table<DatagramKey, Datagram>(tables, "datagrams").find({.flow = key});
  ASSERT_TRUE(datagram);
  EXPECT_EQ(datagram->byte_count, 99);
  EXPECT_FALSE(datagram->is_renumbered);
  EXPECT_EQ(datagram.get_deadline(), Time{Duration{5}});
}

}  // namespace
}  // namespace chainkeeper::ids
