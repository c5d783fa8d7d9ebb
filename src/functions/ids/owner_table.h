// The reported owner of each subscriber address, for its alerts.
#pragma once

#include <string>

#include "chainkeeper/host_id.h"
#include "chainkeeper/migration.h"
#include "chainkeeper/session.h"
#include "chainkeeper/stored_identity.h"

namespace chainkeeper::ids {

// It follows the NAT's decisions, so it has the NAT's owners at every stamp, and the NAT's limit
// bounds it. After a power cut, or a reload that adds the detector, it has none until the next
// request of each address.
class OwnerTable {
 public:
  OwnerTable(TableSetup& setup, const AddressPlan& plan);

  void apply_report(const SessionReport& report);
  void release_subscriber(const IpAddress& subscriber);

  // Appends Detail::kIdentity if the subscriber that has `address` has an owner.
  void add_identity(const IpAddress& address, std::string& details) const;

  // For FunctionType::discard_outdated_state.
  static void erase_saved_owners(const SavedFunctionState& state);

 private:
  const AddressPlan& plan_;
  Table<HostId, StoredIdentity> owners_;
};

}  // namespace chainkeeper::ids
