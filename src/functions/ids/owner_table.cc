#include "owner_table.h"

#include <nlohmann/json.hpp>

#include "application/alert_details.h"

namespace chainkeeper::ids {

OwnerTable::OwnerTable(TableSetup& setup, const AddressPlan& plan)
    : plan_(plan), owners_(setup, "owners") {}

// A Stop that has an effect has released the address. A request may omit known attributes.
void OwnerTable::apply_report(const SessionReport& report) {
  if (report.status == SessionStatus::kStop) return;
  const auto row = owners_.find_or_insert(get_host_id(report.subscriber));
  Json identity = report.has_new_owner ? Json::object() : row->to_json();
  identity.update(Json::parse(report.identity));
  *row = StoredIdentity(identity);
}

void OwnerTable::release_subscriber(const IpAddress& subscriber) {
  if (const auto row = owners_.find(get_host_id(subscriber))) row.erase();
}

void OwnerTable::add_identity(const IpAddress& address, std::string& details) const {
  if (const StoredIdentity* owner = owners_.peek(get_subscriber_id(plan_, address))) {
    add_detail(details, Detail::kIdentity, get_text(get_bytes(*owner)));
  }
}

void OwnerTable::erase_saved_owners(const SavedFunctionState& state) {
  for (SavedTables* partition : state.partitions) {
    OwnerTable(*partition, state.plan)
        .owners_.visit_rows_if([](const StoredIdentity&) { return true; },
                               [](const auto& row) { row.erase(); });
  }
}

}  // namespace chainkeeper::ids
