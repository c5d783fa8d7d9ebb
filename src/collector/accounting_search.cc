#include "collector/accounting_search.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <utility>

#include <nlohmann/json.hpp>

#include "collector/event_line.h"
#include "collector/keyed_events.h"

namespace chainkeeper {
namespace {

// The first one normally has an Interim-Update on each side.
constexpr std::array<Duration, 3> kSearchMargins{std::chrono::hours(1), std::chrono::hours(24),
                                                 kNever.time_since_epoch()};
// A request that arrives this soon after a time may not prove that time.
constexpr Duration kMinProofDistance = std::chrono::minutes(1);

using PartitionOfCount = std::pair<std::uint32_t, std::uint32_t>;  // The count comes first.

class RecordReader {
 public:
  RecordReader(const ArchiveCatalog& catalog, const std::set<std::string>* cluster_ids)
      : catalog_(catalog), cluster_ids_(cluster_ids) {}

  // Calls `void(AccountingRecord&&, PartitionOfCount)`.
  template <typename Visitor>
  void visit_records(const std::vector<EventKey>& keys, const TimeInterval& range,
                     Visitor visit) const {
    if (range.start >= range.end) return;
    visit_keyed_events(catalog_, keys, range, [&](std::string_view line, const Json& header) {
      const EventPrefix prefix = peek_prefix(line).value();
      if ((prefix.event_type != kAccountingEvent && prefix.event_type != kSessionEvent) ||
          (cluster_ids_ != nullptr && !cluster_ids_->contains(header.at("cluster_id")))) {
        return;
      }
      if (auto record = parse_accounting_record(Json::parse(line)))
        visit(std::move(*record),
              PartitionOfCount(header.value("partitions", 1U), prefix.partition));
    });
  }

 private:
  const ArchiveCatalog& catalog_;
  const std::set<std::string>* cluster_ids_;
};

// Adds the sessions' records with other addresses or none, and the clients' resets.
void read_related_records(const RecordReader& reader, const std::string& address,
                          const TimeInterval& range, std::vector<AccountingRecord>& records) {
  std::map<std::string, std::set<AttributeMap>> identities{{"", {{}}}};  // By session ID.
  for (const AccountingRecord& record : records)
    identities[record.session_id].insert(record.identity);
  std::vector<EventKey> keys;
  keys.reserve(identities.size());
  for (const auto& [id, set] : identities) keys.push_back({KeyField::kSessionId, id});
  reader.visit_records(keys, range, [&](AccountingRecord&& record, PartitionOfCount) {
    const auto is_compatible = [&](const AttributeMap& identity) {
      return are_compatible(identity, record.identity);
    };
    if (!record.addresses.contains(address) &&
        std::ranges::any_of(identities[record.session_id], is_compatible)) {
      records.push_back(std::move(record));
    }
  });
}

}  // namespace

AccountingEvidence read_accounting_evidence(const ArchiveCatalog& catalog,
                                            const std::string& address, const TimeInterval& range,
                                            const std::set<std::string>* cluster_ids) {
  const RecordReader reader(catalog, cluster_ids);
  AccountingEvidence evidence{.address = address};
  std::vector<AccountingRecord> records;
  TimeInterval stamps{kNever, Time{}};  // Of the first and the last record.
  const auto read_range = [&](const TimeInterval& part) {
    reader.visit_records({{KeyField::kSubscriberIp, address}}, part,
                         [&](AccountingRecord&& record, PartitionOfCount partition) {
                           if (!record.addresses.contains(address)) return;
                           stamps = {std::min(stamps.start, record.stamp_time),
                                     std::max(stamps.end, record.stamp_time)};
                           evidence.partitions.insert(partition);
                           records.push_back(std::move(record));
                         });
  };
  TimeInterval window = range.widen(kSearchMargins.front());
  read_range(window);
  for (const Duration margin : kSearchMargins) {
    const TimeInterval wider = range.widen(margin);
    if (stamps.start > range.start)
      read_range({wider.start, std::exchange(window.start, wider.start)});
    if (stamps.end - kMinProofDistance < range.end)
      read_range({std::exchange(window.end, wider.end), wider.end});
  }
  if (records.empty()) return evidence;
  stamps.end = std::max(stamps.end, range.end);
  evidence.end = std::min(window.end, stamps.widen(kSearchMargins.front()).end);
  read_related_records(reader, address, {stamps.widen(kMinProofDistance).start, evidence.end},
                       records);
  evidence.requests = date_requests(std::move(records));
  return evidence;
}

}  // namespace chainkeeper
