// Turns the packets that an edge sheds into the bodies of RecordKind::kLoss.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/monotonic_time.h"
#include "chainkeeper/loss_report.h"
#include "runtime/record.h"

namespace chainkeeper {

// Invariant: a report covers each added packet that may be a reply. At a bound the scope widens,
// first for the busiest receivers and senders, and then only for the flood's own type. So the size
// of a report and the cost of a packet are independent of the number of flows.
//
// A list that exceeds one report becomes a backlog for the next ones. Further losses meanwhile join
// a new list, which has each flow once, so a steady flood needs no more reports than a small one.
class LossLedger {
 public:
  static constexpr std::size_t kMaxFlowsPerReceiver = 32;
  static constexpr std::size_t kMaxSendersPerType = 16;
  static constexpr std::size_t kMaxEntriesPerReport = 512;
  // A loss can wait for two such lists, and holds the progress of its partition back meanwhile.
  static constexpr std::size_t kMaxEntriesPerList = 8 * kMaxEntriesPerReport;
  // A flow can need a second entry, for its receiver.
  static constexpr std::size_t kMaxEntriesPerType = 2 * kMaxEntriesPerList;
  // Above this many in all partitions, a type may have only kMaxEntriesPerReport.
  static constexpr std::size_t kMaxTotalEntryCount = 1U << 17U;

  // Returns false if it cannot take the report now.
  using ReportSink =
      absl::FunctionRef<bool(std::uint32_t partition, ByteView body, MonotonicTime start_time)>;

  // `record` is a packet for `partition` that gets no stamp, and arrived at or after `start_time`.
  void add_packet(const AddressPlan& plan, std::uint32_t partition, const Record& record,
                  MonotonicTime start_time);

  // Offers one report for each partition, and forgets its losses if `submit` takes it.
  void submit_reports(ReportSink submit);

  std::size_t get_report_count() const { return partitions_.size(); }

  // Calls `void(std::uint32_t partition, MonotonicTime start_time)` for each unsent report.
  template <typename Visitor>
  void visit_start_times(Visitor visit) const {
    for (const auto& [partition, losses] : partitions_)
      visit(partition, std::min(losses.start_time, losses.backlog_start_time));
  }

 private:
  struct EntryHash {
    std::size_t operator()(const LostReplies& entry) const {
      return absl::HashOf(get_text(get_bytes(entry)));
    }
  };

  // The packets that are equal within LossScope::kPartition.
  struct TypeLosses {
    LostReplies type;
    bool is_saturated = false;
    // The flows, and the number of flows of each receiver. Above kMaxFlowsPerReceiver, the entry of
    // the receiver replaces them.
    absl::flat_hash_map<LostReplies, std::size_t, EntryHash> entries;
    std::vector<LostReplies> senders;  // Their flows have no entry.
  };

  struct PartitionLosses {
    MonotonicTime start_time = MonotonicTime::max();
    std::vector<TypeLosses> types;
    std::vector<LostReplies> backlog;
    MonotonicTime backlog_start_time = MonotonicTime::max();
  };

  PartitionLosses& open_partition(std::uint32_t partition, MonotonicTime start_time);
  void submit_report(std::uint32_t partition, PartitionLosses& losses, ReportSink submit);
  void add_entry(PartitionLosses& losses, const LostReplies& entry);
  bool try_widen_busiest_sender(TypeLosses& type);
  static std::vector<LostReplies> list_entries(const TypeLosses& type);
  static std::vector<LostReplies> list_entries(const PartitionLosses& losses);

  std::map<std::uint32_t, PartitionLosses> partitions_;
  std::size_t entry_count_ = 0;  // Of all types and backlogs.
};

// Throws DecodeError.
std::vector<LostReplies> decode_lost_replies(ByteView body);

}  // namespace chainkeeper
