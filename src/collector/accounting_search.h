// Reads the requests that decide who had a subscriber address.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "collector/accounting_record.h"
#include "collector/archive_catalog.h"
#include "collector/log_completeness.h"
#include "collector/port_history.h"

namespace chainkeeper {

// A subscriber's address, or a part of an IPv6 subscriber's prefix.
struct SubscriberPart {
  std::string subscriber;        // As in `subscriber_ip`.
  std::optional<Prefix> prefix;  // Otherwise all of it.

  friend auto operator<=>(const SubscriberPart&, const SubscriberPart&) = default;
};

struct AccountingEvidence {
  std::string address;
  // A result of date_requests, with all that list_identity_claims needs. A request has `address`
  // only if it has named all of the SubscriberPart.
  std::vector<AccountingRecord> requests;
  Time end = kNever;  // It lacks the records from this time on.
  // Of the address, by the partition count of each cluster in which it has a record.
  std::map<std::uint32_t, std::uint32_t> partitions;
};

// Reads at least `range`, and continues in each direction until it has a record of `part`. If
// `cluster_ids` is not null, it reads only those clusters.
AccountingEvidence read_accounting_evidence(const ArchiveCatalog& catalog,
                                            LogCompleteness& completeness,
                                            const SubscriberPart& part, const TimeInterval& range,
                                            const std::set<std::string>* cluster_ids);

// Calls `visit` with each record that matches `key`, in the order of visit_keyed_events.
void visit_accounting_records(const ArchiveCatalog& catalog, const EventKey& key,
                              const std::function<void(const AccountingRecord&)>& visit);

}  // namespace chainkeeper
