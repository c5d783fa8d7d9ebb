#include "runtime/reentry.h"

#include <algorithm>

namespace chainkeeper {

void add_reentry_actions(const ParsedBatch& batch, ConfigVersion version,
                         absl::FunctionRef<const AddressPlan&(ConfigVersion)> get_plan,
                         std::vector<Action>& actions) {
  const auto earlier_count = std::ssize(actions);
  const AddressPlan* plan = &get_plan(version);
  const std::span<const ParsedRecord> records = batch.get_records();
  // The packets of a train have one destination.
  if (batch.get_reloaded_versions().empty() &&
      std::ranges::none_of(batch.get_train_indexes(), [&](std::size_t index) {
        const Packet& packet = records[index].packet;
        return packet.is_outbound() && plan->find_receiver_partition(packet.flow.remote_address);
      })) {
    return;
  }
  for (std::size_t index = 0; index < records.size(); ++index) {
    const ParsedRecord& record = records[index];
    if (record.kind == RecordKind::kReload)
      plan = &get_plan(get_reload_version(record.packet.bytes));
    if (record.kind != RecordKind::kOutboundPacket || record.parse_error != ParseError::kNone)
      continue;
    if (const auto partition =
            plan->find_receiver_partition(record.packet.get_destination_address())) {
      actions.push_back({static_cast<std::uint16_t>(index), ActionKind::kReenter, 0, *partition});
    }
  }
  std::ranges::inplace_merge(actions, actions.begin() + earlier_count, {}, &Action::record_index);
}

}  // namespace chainkeeper
