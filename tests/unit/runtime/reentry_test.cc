#include "runtime/reentry.h"

#include <gmock/gmock.h>

#include "chainkeeper/packet_builder.h"
#include "runtime/outcome.h"

namespace chainkeeper {
namespace {

TEST(ReentryTest, EachPacketUsesThePlanOfItsStamp) {
  const AddressPlan old_plan{4, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
  AddressPlan new_plan = old_plan;
  new_plan.public_prefixes.push_back(*parse_prefix("198.19.0.0/24"));
  ByteWriter records;
  const auto write_packets = [&] {
    for (const char* destination : {"198.18.0.2", "198.19.0.3", "203.0.113.1"}) {
      write_record(records,
                   {RecordKind::kOutboundPacket,
                    {},
                    build_packet({make_endpoint("100.64.0.1", 1), make_endpoint(destination, 2)})});
    }
  };
  write_packets();
  write_record(records, {RecordKind::kReload, {}, get_bytes(ConfigVersion{2})});
  write_packets();
  ParsedBatch batch;
  batch.parse_records(records.get_view(), 0, {});

  std::vector<Action> actions{{6, ActionKind::kSetIpId}};
  add_reentry_actions(
      batch, ConfigVersion{1},
      [&](ConfigVersion version) -> const AddressPlan& {
        return version == ConfigVersion{1} ? old_plan : new_plan;
      },
      actions);
  std::vector<std::uint32_t> partitions;
  std::uint64_t sequence = 0;
  const std::array stages{ActionList{get_action_bytes(actions)}};
  visit_outcomes(records, stages, sequence, [&](const Outcome& outcome) {
    if (is_packet(outcome.kind)) partitions.push_back(outcome.reentry_partition);
  });
  EXPECT_THAT(partitions, testing::ElementsAre(2, UINT32_MAX, UINT32_MAX, 2, 3, UINT32_MAX));
}

}  // namespace
}  // namespace chainkeeper
