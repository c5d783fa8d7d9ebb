#include "collector/accounting_search.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "collector/event_line.h"
#include "collector/keyed_events.h"
#include "collector/type_intervals.h"

namespace chainkeeper {
namespace {

// The first one normally has an Interim-Update on each side.
constexpr std::array<Duration, 3> kSearchMargins{std::chrono::hours(1), std::chrono::hours(24),
                                                 kNever.time_since_epoch()};
// A request that arrives this soon after a time may not prove that time.
constexpr Duration kMinProofDistance = std::chrono::minutes(1);

struct RecordSelection {
  std::vector<EventKey> keys;
  TimeInterval range;
  std::vector<TimeInterval> key_ranges;  // As in visit_keyed_events.
  std::string excluded_text;             // If not empty, a line with it is skipped.
};

// Parses the lines in batches, on several CPUs.
class RecordReader {
 public:
  using Visitor = std::function<void(AccountingRecord&&, std::uint32_t partition_count)>;

  RecordReader(const ArchiveCatalog& catalog, const std::set<std::string>* cluster_ids)
      : catalog_(catalog), cluster_ids_(cluster_ids) {}

  void visit_records(const RecordSelection& selection, const Visitor& visit) {
    if (selection.range.is_empty()) return;
    const auto add_line = [&](std::string_view line, const Json& header) {
      const EventPrefix prefix = peek_prefix(line).value();
      const auto& cluster_id = header.at("cluster_id").get_ref<const std::string&>();
      // Only the `session` events of an archive without requests have this field.
      const bool is_record =
          prefix.event_type == kAccountingEvent ||
          (prefix.event_type == kSessionEvent && contains_text(line, R"("identity":)"));
      if (!is_record || (cluster_ids_ != nullptr && !cluster_ids_->contains(cluster_id)) ||
          (!selection.excluded_text.empty() && contains_text(line, selection.excluded_text))) {
        return;
      }
      lines_.push_back(
          {std::string(line), cluster_id, prefix.partition, header.value("partitions", 1U)});
      if (lines_.size() == kMaxBatchLineCount) visit_batch(visit);
    };
    visit_keyed_events(catalog_, selection.keys, selection.range, add_line, selection.key_ranges);
    visit_batch(visit);
  }

 private:
  static constexpr std::size_t kTaskLineCount = 512;
  static constexpr std::size_t kMaxBatchLineCount = 32 * kTaskLineCount;

  struct RecordLine {
    std::string text;
    std::string cluster_id;
    std::uint32_t partition = 0;
    std::uint32_t partition_count = 0;
  };

  void visit_batch(const Visitor& visit) {
    std::vector<RecordLine> lines = std::exchange(lines_, {});
    if (lines.empty()) return;
    std::vector<std::optional<AccountingRecord>> records(lines.size());
    run_in_parallel((lines.size() - 1) / kTaskLineCount + 1, [&](std::size_t task) {
      const std::size_t end = std::min((task + 1) * kTaskLineCount, lines.size());
      for (std::size_t index = task * kTaskLineCount; index < end; ++index)
        records[index] = parse_accounting_record(Json::parse(lines[index].text));
    });
    for (std::size_t index = 0; index < lines.size(); ++index) {
      std::optional<AccountingRecord>& record = records[index];
      if (!record) continue;
      record->cluster_id = std::move(lines[index].cluster_id);
      record->partition = lines[index].partition;
      visit(std::move(*record), lines[index].partition_count);
    }
  }

  const ArchiveCatalog& catalog_;
  const std::set<std::string>* cluster_ids_;
  std::vector<RecordLine> lines_;
};

bool contains_prefix(const Prefix& outer, const Prefix& inner) {
  return outer.length <= inner.length && outer.contains(inner.address);
}

// `record` is of the subscriber of `part`.
bool names_whole_part(const AccountingRecord& record, const SubscriberPart& part) {
  return record.reported_prefixes.empty() ||
         (part.prefix && std::ranges::any_of(record.reported_prefixes, [&](const Prefix& prefix) {
            return contains_prefix(prefix, *part.prefix);
          }));
}

// The sessions of one link are neighbors if their prefixes are disjoint. A record within the prefix
// of a session that has `part` still contradicts that session.
void separate_neighbors(const SubscriberPart& part, std::vector<AccountingRecord>& records) {
  Prefix widest = part.prefix.value_or(Prefix{});
  for (const AccountingRecord& record : records) {
    if (record.reported_prefixes.empty() && record.kind != RequestKind::kRelease) widest = {};
    for (const Prefix& prefix : record.reported_prefixes) {
      if (contains_prefix(prefix, widest)) widest = prefix;
    }
  }
  for (AccountingRecord& record : records) {
    if (names_whole_part(record, part)) continue;
    record.addresses.clear();
    for (const Prefix& prefix : record.reported_prefixes) {
      record.addresses.insert(to_string(prefix));
      record.is_overlapping |= contains_prefix(widest, prefix);
    }
  }
}

// The records of one session ID on the address.
struct SessionIdUse {
  std::vector<std::size_t> record_indexes;
  TimeInterval stamps = kEmptyInterval;
  bool is_stopped = false;  // By the last one.
};

// Adds the sessions' records with other addresses or none, and the clients' resets.
void read_related_records(RecordReader& reader, const std::string& address,
                          const TimeInterval& range, std::vector<AccountingRecord>& records) {
  absl::flat_hash_map<std::string, SessionIdUse> uses;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const AccountingRecord& record = records[index];
    if (record.session_id.empty() || !(record.addresses.contains(address) || record.is_overlapping))
      continue;
    SessionIdUse& use = uses[record.session_id];
    if (use.record_indexes.empty() ||
        records[use.record_indexes.back()].identity != record.identity)
      use.record_indexes.push_back(index);
    if (record.stamp_time >= use.stamps.end) use.is_stopped = record.kind == RequestKind::kStop;
    extend_interval(use.stamps, {record.stamp_time, record.stamp_time});
  }
  // A file's index is searched only for the sessions of its time.
  RecordSelection selection{.keys = {{KeyField::kSessionId, ""}},
                            .range = range,
                            .key_ranges = {range},
                            .excluded_text = fmt::format(R"("subscriber_ip":"{}")", address)};
  for (const auto& [id, use] : uses) {
    const TimeInterval stamps = use.stamps.widen(kSearchMargins.front());
    selection.keys.push_back({KeyField::kSessionId, id});
    selection.key_ranges.push_back({stamps.start, use.is_stopped ? stamps.end : kNever});
  }
  reader.visit_records(selection, [&](AccountingRecord&& record, std::uint32_t) {
    const auto is_compatible = [&](std::size_t index) {
      return are_compatible(records[index].identity, record.identity);
    };
    const auto use = uses.find(record.session_id);
    if (use == uses.end() || std::ranges::any_of(use->second.record_indexes, is_compatible)) {
      record.may_name_part = false;
      records.push_back(std::move(record));
    }
  });
}

void set_complete_intervals(LogCompleteness& completeness, const TimeInterval& range,
                            AccountingEvidence& evidence) {
  TimeInterval window{range.start, std::max(range.end, evidence.end)};
  for (const AccountingRecord& request : evidence.requests) {
    if (!request.addresses.contains(evidence.address)) continue;
    extend_interval(
        window, {request.latest - kMaxOrderedLateness, request.stamp_time + kTimestampResolution});
  }
  window.start = std::max(window.start, Time{});
  const CompleteIntervals* of_all_partitions = nullptr;
  for (AccountingRecord& request : evidence.requests) {
    if (!request.addresses.contains(evidence.address)) continue;
    if (of_all_partitions == nullptr) of_all_partitions = &completeness.get_intervals(window);
    // The owner in an archive without requests follows only the log of its own partition.
    const CompleteIntervals& intervals = request.is_reported
                                             ? completeness.get_intervals(window, request.partition)
                                             : *of_all_partitions;
    request.complete = intervals.find_interval(request.cluster_id, request.stamp_time);
  }
}

}  // namespace

AccountingEvidence read_accounting_evidence(const ArchiveCatalog& catalog,
                                            LogCompleteness& completeness,
                                            const SubscriberPart& part, const TimeInterval& range,
                                            const std::set<std::string>* cluster_ids) {
  RecordReader reader(catalog, cluster_ids);
  const std::string& address = part.subscriber;
  AccountingEvidence evidence{.address = address};
  std::vector<AccountingRecord> records;
  TimeInterval stamps = kEmptyInterval;  // Of the first and the last record.
  const auto add_record = [&](AccountingRecord&& record, std::uint32_t partition_count) {
    if (!record.addresses.contains(address)) return;
    if (names_whole_part(record, part)) {
      extend_interval(stamps, {record.stamp_time, record.stamp_time});
      evidence.partitions.emplace(partition_count, record.partition);
    }
    records.push_back(std::move(record));
  };
  const auto read_range = [&](const TimeInterval& subrange) {
    reader.visit_records({{{KeyField::kSubscriberIp, address}}, subrange}, add_record);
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
  if (evidence.partitions.empty()) return evidence;
  stamps.end = std::max(stamps.end, range.end);
  evidence.end = std::min(window.end, stamps.widen(kSearchMargins.front()).end);
  separate_neighbors(part, records);
  read_related_records(reader, address, {stamps.widen(kMinProofDistance).start, evidence.end},
                       records);
  evidence.requests = date_requests(std::move(records));
  set_complete_intervals(completeness, range, evidence);
  return evidence;
}

void visit_accounting_records(const ArchiveCatalog& catalog, const EventKey& key,
                              const std::function<void(const AccountingRecord&)>& visit) {
  RecordReader(catalog, /*cluster_ids=*/nullptr)
      .visit_records({{key}, TimeInterval{}},
                     [&](AccountingRecord&& record, std::uint32_t) { visit(record); });
}

}  // namespace chainkeeper
