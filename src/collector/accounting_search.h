// Reads the requests that decide who had a subscriber address.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "collector/accounting_record.h"
#include "collector/archive_catalog.h"
#include "collector/port_history.h"

namespace chainkeeper {

struct AccountingEvidence {
  std::string address;
  // A result of date_requests, with all that list_identity_claims needs.
  std::vector<AccountingRecord> requests;
  Time end = kNever;  // It lacks the records from this time on.
  // Of the address, by the partition count of each cluster in which it has a record.
  std::map<std::uint32_t, std::uint32_t> partitions;
};

// Reads at least `range`, and continues in each direction until it has a record of `address`. If
// `cluster_ids` is not null, it reads only those clusters.
AccountingEvidence read_accounting_evidence(const ArchiveCatalog& catalog,
                                            const std::string& address, const TimeInterval& range,
                                            const std::set<std::string>* cluster_ids);

}  // namespace chainkeeper
