#include "nat.h"

#include <memory>

#include "nat_config.h"
#include "pool_alarm.h"
#include "restore_quarantine.h"
#include "restored_block_log.h"
#include "session_migration.h"
#include "translation.h"
#include "translator.h"

namespace chainkeeper {

FunctionType make_nat_type() {
  FunctionType type;
  type.name = "nat";
  type.drop_reasons.assign(nat::kDropReasonNames.begin(), nat::kDropReasonNames.end());
  type.owns_public_prefixes = true;
  type.accepts_nat64_flows = true;
  type.accepts_subscriber_ranges = true;
  type.load = [](ConfigReader& reader, const AddressPlan& plan) -> FunctionFactory {
    return [config = std::make_shared<const nat::NatConfig>(nat::load_config(reader, plan))](
               TableSetup& setup, std::uint32_t partition) {
      return std::make_unique<nat::Translator>(setup, *config, partition);
    };
  };
  type.create_shared_state = [](SharedSetup& setup) {
    return std::make_unique<nat::SharedPoolUsage>(setup);
  };
  type.names_dependent_hosts = true;
  type.state_version = 3;
  type.retired_tables.assign(nat::kRetiredSessionTables.begin(), nat::kRetiredSessionTables.end());
  for (const std::string name : {"queries", "datagrams", "flows", "mappings", "filters"}) {
    type.retired_tables.push_back("expired_" + name);
    type.retired_tables.push_back("expired_" + name + "_holders");
  }
  type.retired_tables.insert(type.retired_tables.end(), {"expiry_counts", "fragment_windows"});
  type.migrate_state = [](const SavedFunctionState& state) {
    // Version 1 uses bits and tables that are empty in version 0, so no row needs a conversion.
    if (state.state_version == 0) nat::RestoredBlockLog::schedule_blocks(state);
    for (SavedTables* partition : state.partitions) {
      nat::import_session_owners(*partition);
      nat::SubscriberTable::add_leases(*partition, state.save_time);
    }
  };
  type.discard_outdated_state = [](const SavedFunctionState& state) {
    for (SavedTables* partition : state.partitions) nat::erase_session_owners(*partition);
    nat::RestoreQuarantine::schedule_quarantine(state);
  };
  type.repartition_state = [](const SavedFunctionState& saved, const SavedFunctionState& next) {
    for (const std::string_view name :
         {nat::SessionTable::kOwnerTableName, nat::SessionTable::kVacancyTableName,
          nat::SessionTable::kHistoryTableName, nat::PoolSelector::kPlanTableName,
          nat::PoolSelector::kLimiterPlanTableName}) {
      move_subscriber_rows(saved, next, name);
    }
    nat::LeaseTable::repartition_leases(saved, next);
    if (nat::RestoreQuarantine::has_quarantine(saved))
      nat::RestoreQuarantine::schedule_quarantine(next);
  };
  return type;
}

}  // namespace chainkeeper
