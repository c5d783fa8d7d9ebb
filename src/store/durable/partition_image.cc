// The methods of PartitionState that write and read its image.
#include <algorithm>
#include <bitset>

#include <fmt/core.h>

#include "store/partition/partition_state.h"
#include "store/partition/stored_gateways.h"

namespace chainkeeper {
namespace {

using RecordOrigin = disk::StoredRecord::Origin;

disk::StoredPosition to_stored_position(const EventPosition& position) {
  return {position.generation, position.batch, position.next_sequence, position.time};
}

EventPosition to_event_position(const disk::StoredPosition& position) {
  return {position.generation, position.batch, position.next_sequence, position.time};
}

using FunctionSet = std::bitset<UINT8_MAX + 1>;  // By FunctionId.

// Returns the functions that have a record in `batch`.
FunctionSet append_stored_records(const LoggedBatch& batch,
                                  std::vector<disk::RecordBatch>& batches) {
  if (batch.record_byte_count == 0) return {};
  std::vector<disk::StoredRecord> records;
  FunctionSet functions;
  try {
    visit_logged_events(batch.events.get_view(), [&](LoggedEvent event) {
      if (auto* own = std::get_if<StoreEvent>(&event)) {
        records.push_back({RecordOrigin::kStore, 0, std::move(own->json)});
      }
      auto* record = std::get_if<FunctionEvent>(&event);
      if (record == nullptr || record->kind != EventKind::kRecord) return;
      functions.set(record->function_id);
      records.push_back({record->phase == Phase::kProcess ? RecordOrigin::kProcessPhase
                                                          : RecordOrigin::kCompletePhase,
                         record->function_id, std::move(record->json)});
    });
  } catch (const DecodeError&) {
    // Applying a committed entry must not fail. EventLog has validated every record, and only the
    // verifier's entries can be damaged.
  }
  if (!records.empty()) batches.push_back({to_stored_position(batch.position), std::move(records)});
  return functions;
}

// Returns nothing if one of `changed_functions` has not named the hosts.
std::optional<std::vector<HostRange>> list_dependent_hosts(const Chain& chain,
                                                           std::span<const FunctionResult> results,
                                                           FunctionSet changed_functions) {
  std::vector<HostRange> hosts;
  for (std::size_t index = 0; index < results.size(); ++index) {
    const std::optional<std::vector<HostRange>>& named = results[index].dependent_hosts.value;
    if (!named) continue;
    changed_functions.reset(chain.functions[index].id);
    hosts.insert(hosts.end(), named->begin(), named->end());
  }
  if (changed_functions.any()) return std::nullopt;
  std::ranges::sort(hosts);
  hosts.erase(std::unique(hosts.begin(), hosts.end()), hosts.end());
  return hosts;
}

LoggedEvent to_logged_event(disk::StoredRecord record) {
  if (record.origin == RecordOrigin::kStore) return StoreEvent{std::move(record.json)};
  return FunctionEvent{
      record.function_id,
      record.origin == RecordOrigin::kProcessPhase ? Phase::kProcess : Phase::kComplete,
      std::move(record.json), EventKind::kRecord};
}

}  // namespace

// Runs after the event log has taken the batch at the checkpoint.
void PartitionState::record_durable_changes(std::span<const FunctionResult> results,
                                            const StampEntry& stamp) {
  DurableChanges& changes = get_durable_changes();
  FunctionSet changed_functions;
  for (std::size_t index = 0; index < results.size(); ++index) {
    const FunctionId id = get_chain().functions[index].id;
    const FunctionResult& result = results[index];
    const auto [known, is_new] = core_.durable_tables.try_emplace(id);
    if (is_new || known->second != get_text(result.durable_tables)) {
      known->second = get_text(result.durable_tables);
      changes.needs_new_image = true;
    }
    const std::size_t earlier_count = changes.tables.size();
    for (const ByteView delta : result.deltas) {
      changes.add_delta(id, get_durable_mask(result.durable_tables), delta);
    }
    changed_functions[id] = changes.tables.size() > earlier_count;
  }
  const std::deque<LoggedBatch>& batches = core_.event_log.batches;
  // During a recovery get_event_position lags behind the checkpoint.
  if (!batches.empty() &&
      batches.back().position ==
          EventPosition{core_.notices.checkpoint_generation, checkpoint_.batch}) {
    changed_functions |= append_stored_records(batches.back(), changes.batches);
  }
  changes.must_precede_output |= changed_functions.any();
  // The first batch of a generation takes over the events of earlier batches.
  changes.needs_new_image |=
      core_.deployment.chain_end == checkpoint_.batch ||
      std::exchange(image_generation_, core_.notices.checkpoint_generation) !=
          core_.notices.checkpoint_generation;
  // A reload or a recovery may concern any packet.
  if (changed_functions.any() && !changes.needs_new_image && !is_recovering() &&
      !core_.notices.kept_position && stamp.reloaded_version == ConfigVersion{}) {
    changes.dependent_hosts = list_dependent_hosts(get_chain(), results, changed_functions);
  }
  if (stamp.has_recovery &&
      std::exchange(core_.due_recovery, std::nullopt) == RecoveryScope::kDurableTables) {
    core_.recovery_end = checkpoint_.time + kRecoveryStepCount * kRecoveryStep;
  }
}

// After a restart that forgot a gateway, the replies that it misses would count as unanswered.
void PartitionState::apply(const GatewayEntry& entry) {
  get_durable_changes().must_precede_output |=
      core_.progress.gateways.contains(entry.edge) != entry.registration.has_value();
  core_.progress.record_gateway(entry);
}

// A restart waits for the collectors that its image names.
void PartitionState::apply(const AcknowledgeEventsEntry& entry) {
  get_durable_changes().must_precede_output |=
      !std::ranges::equal(core_.event_log.collectors, entry.collectors, {},
                          &RegisteredCollector::id, &RegisteredCollector::id);
  core_.event_log.collectors = entry.collectors;
  core_.event_log.acknowledge(std::min(entry.position, get_event_position()));
}

void PartitionState::fill_image(disk::ImageHeader& header, disk::Update& update) {
  for (std::size_t index = 0; index < tables_.size(); ++index) {
    const FunctionConfig& function = get_chain().functions[index];
    const std::vector<RowStore>& tables = tables_[index].get_tables();
    const auto known = core_.durable_tables.find(function.id);
    const bool is_known = known != core_.durable_tables.end();
    header.is_complete &= is_known || tables.empty();  // Saved state precedes the first batch.
    add_function_to_image(
        function, is_known ? decode_durable_tables(get_text_bytes(known->second)) : DurableTables{},
        [&](std::size_t table) { return table < tables.size() ? &tables[table] : nullptr; }, header,
        update);
  }
  for (const LoggedBatch& batch : core_.event_log.batches) {
    if (batch.position > core_.event_log.acknowledged) append_stored_records(batch, update.batches);
  }
}

void PartitionState::fill_mark(disk::Mark& mark) const {
  const EventLog& log = core_.event_log;
  mark.config_version = static_cast<std::uint64_t>(checkpoint_.config_version);
  mark.checkpoint = {core_.notices.checkpoint_generation, checkpoint_.batch,
                     checkpoint_.next_sequence, checkpoint_.time};
  mark.event_end = to_stored_position(get_event_position());
  mark.collected = to_stored_position(std::max(log.start, log.acknowledged));
  mark.collector_ids.clear();
  for (const RegisteredCollector& collector : log.collectors) {
    mark.collector_ids.push_back(collector.id);
  }
  mark.gateways = list_stored_gateways(core_.progress);
  mark.packet_time = core_.progress.packet_time;
  mark.complete_until = core_.progress.committed_until;
}

// The chain and the configuration stay those of the constructor, because no instance has the ones
// that the image had.
void PartitionState::load_image(disk::Image& image) {
  const disk::Mark& mark = image.mark;
  checkpoint_ = {mark.checkpoint.batch, mark.checkpoint.next_sequence, mark.checkpoint.time,
                 checkpoint_.config_version};
  core_.notices.checkpoint_generation = mark.checkpoint.generation;
  core_.notices.kept_position = to_event_position(mark.event_end);
  core_.needs_reload_record = ConfigVersion{mark.config_version} != checkpoint_.config_version;
  core_.due_recovery = RecoveryScope::kDurableTables;
  register_stored_gateways(mark.gateways, core_.progress);
  core_.progress.packet_time = mark.packet_time;
  core_.progress.stamped.complete_until = core_.progress.committed_until = mark.complete_until;

  std::vector<disk::StoredFunction> removed = image.header.functions;
  bool has_added_function = false;
  for (std::size_t index = 0; index < tables_.size(); ++index) {
    const disk::StoredFunction* function =
        find_stored_function(image, get_chain().functions[index]);
    has_added_function |= function == nullptr;
    if (function == nullptr) continue;
    std::erase_if(removed, [&](const auto& other) { return other.id == function->id; });
    DurableTables durable;
    for (const disk::StoredTable& table : function->tables) {
      durable.mask |= std::uint64_t{1} << table.index;
      durable.tables.push_back(
          {table.index, table.name, table.key_byte_count, table.row_byte_count});
      for (const SharedBytes& page : image.tables.at({function->id, table.index}).share_pages()) {
        tables_[index].append_page(table.index, page);
      }
    }
    core_.durable_tables[function->id] = get_text(encode_to_bytes(durable).get_view());
  }
  if (has_added_function || !removed.empty()) {
    std::vector<std::string>& types = core_.notices.types_removed_by_recovery.emplace();
    for (const disk::StoredFunction& function : removed) types.push_back(function.type);
  }

  EventLog& log = core_.event_log;
  log.start = log.acknowledged = to_event_position(mark.collected);
  for (const CollectorId id : mark.collector_ids) {
    log.collectors.push_back({id, fmt::format("{:016x}", id)});
  }
  for (disk::RecordBatch& batch : image.batches) {
    ByteWriter events;
    for (disk::StoredRecord& record : batch.records)
      encode(events, to_logged_event(std::move(record)));
    log.append(partition_, to_event_position(batch.position), std::move(events), {});
  }
}

}  // namespace chainkeeper
