// The rows here have the layout of state version 0. released_data_test.py restores real ones.
#include "functions/ids/migration.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <string>

#include "chainkeeper/flow_key_table.h"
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

  void hold_bytes(Allocation& allocation, Direction direction, Resource resource) {
    RangeSet held;
    ASSERT_TRUE(buffers.hold({key, allocation, direction, resource}, held, 0, "bytes"));
  }

  void add_datagram(std::uint8_t version, Direction owner_direction) {
    OldDatagram datagram{.allocation = {.id = 10U + version}, .byte_count = 99};
    hold_bytes(datagram.allocation, owner_direction, Resource::kFragmentBytes);
    quotas.charge(key, Direction::kOutbound, Resource::kFragmentBytes, kDatagramRowBytes);
    *Table<DatagramKey, OldDatagram>(tables, "datagrams")
         .insert({.flow = key, .reserved = {version}}, Time{Duration{5}}) = datagram;
  }

  void migrate_tables() { migrate_state({.partitions = {&tables}}); }

  // A quota row exists while any buffer or flow is charged to it.
  std::size_t count_quota_rows() {
    return Table<QuotaTable::AccountKey, std::uint64_t>(tables, "quotas").get_row_count();
  }

  MemoryTables tables;
  const Settings settings;
  QuotaTable quotas{tables, settings};
  BufferStore buffers{tables, quotas};
  const FlowKey key{IpAddress::from_ipv4(1), IpAddress::from_ipv4(2), 3, 4, kTcp};
};

TEST_F(IdsMigrationTest, ReturnsTheQuotaOfAllRetiredState) {
  Flow displaced{.allocation = {.id = 1}, .has_rare_blobs = true};
  quotas.charge(key, Direction::kOutbound, Resource::kFlows, 1);
  hold_bytes(displaced.allocation, Direction::kInbound, Resource::kBufferBytes);
  Allocation copies{.id = 1 | Allocation::kSecondIdBit};
  hold_bytes(copies, Direction::kOutbound, Resource::kUnacknowledgedBytes);
  displaced.unacknowledged_mask = get_direction_bit(Direction::kOutbound);
  Flow flow{.allocation = {.id = 2}, .has_rare_blobs = true};
  for (Flow* owner : {&displaced, &flow}) {
    for (const int kind : {0, 1, 2, 7}) {
      buffers.store(BufferOwner{key, owner->allocation, Direction::kOutbound},
                    static_cast<RareBlobKind>(kind), std::string("bytes"));
    }
  }
  *FlowKeyTable<Flow>(tables, "displaced_flows").insert(key) = displaced;
  *FlowKeyTable<Flow>(tables, "flows").insert(key) = flow;
  hold_bytes(*FlowKeyTable<Allocation>(tables, "early_segments").insert(key) = {.id = 3},
             Direction::kInbound, static_cast<Resource>(6));
  quotas.charge(key, Direction::kOutbound, static_cast<Resource>(4), 500);
  add_datagram(1, Direction::kOutbound);
  add_datagram(2, Direction::kInbound);
  ASSERT_GT(count_quota_rows(), 0);

  migrate_tables();

  EXPECT_EQ(count_quota_rows(), 0);
}

TEST_F(IdsMigrationTest, KeepsCountersFlowsAndDatagrams) {
  // Version 0 had its timestamp state in the bits of the last three fields.
  Flow saved{.allocation = {.id = 2}, .is_passed = true};
  saved.is_normalized = saved.has_left_invariant = saved.has_handshake_row = true;
  FlowKeyTable<Flow> flows(tables, "flows");
  *flows.insert(key) = saved;
  add_datagram(0, Direction::kOutbound);

  migrate_tables();

  EXPECT_EQ(CounterTable(tables).get_counters().flows, 4);
  const Flow& flow = *flows.peek(key);
  EXPECT_TRUE(flow.is_passed);
  EXPECT_FALSE(flow.is_normalized || flow.has_left_invariant || flow.has_handshake_row);
  const auto datagram = Table<DatagramKey, Datagram>(tables, "datagrams").find({.flow = key});
  ASSERT_TRUE(datagram);
  EXPECT_EQ(datagram->byte_count, 99);
  EXPECT_FALSE(datagram->is_renumbered);
  EXPECT_EQ(datagram.get_deadline(), Time{Duration{5}});
}

}  // namespace
}  // namespace chainkeeper::ids
