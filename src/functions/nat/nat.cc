#include "nat.h"

#include <memory>

#include "nat_config.h"
#include "pool_alarm.h"
#include "restored_block_log.h"
#include "translation.h"
#include "translator.h"

namespace chainkeeper {

FunctionType make_nat_type() {
  FunctionType type;
  type.name = "nat";
  type.drop_reasons.assign(nat::kDropReasonNames.begin(), nat::kDropReasonNames.end());
  type.owns_public_prefixes = true;
  type.load = [](ConfigReader& reader, const AddressPlan& plan) -> FunctionFactory {
    return [config = std::make_shared<const nat::NatConfig>(nat::load_config(reader, plan))](
               TableSetup& setup, std::uint32_t partition) {
      return std::make_unique<nat::Translator>(setup, *config, partition);
    };
  };
  type.create_shared_state = [](SharedSetup& setup) {
    return std::make_unique<nat::SharedPoolUsage>(setup);
  };
  // Version 1 uses bits and tables that are empty in version 0, so no row needs a conversion.
  type.state_version = 1;
  type.migrate_state = nat::RestoredBlockLog::schedule_blocks;
  return type;
}

}  // namespace chainkeeper
