// Turns the packets that an edge sheds into the bodies of RecordKind::kLoss.
#pragma once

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
// first for the busiest receivers, and then only for packets of the flood's own type. So the size
// of a report and the cost of a packet are independent of the number of flows.
class LossLedger {
 public:
  static constexpr std::size_t kMaxFlowsPerReceiver = 32;
  static constexpr std::size_t kMaxEntriesPerType = 512;
  static constexpr std::size_t kMaxEntriesPerReport = 512;

  // Returns false if it cannot take the report now.
  using ReportSink =
      absl::FunctionRef<bool(std::uint32_t partition, ByteView body, MonotonicTime start_time)>;

  // `record` is a packet for `partition` that gets no stamp, and arrived at or after `start_time`.
  void add_packet(const AddressPlan& plan, std::uint32_t partition, const Record& record,
                  MonotonicTime start_time);

  // Forgets the losses of each partition whose report `submit` takes.
  void submit_reports(ReportSink submit);

  std::size_t get_report_count() const { return partitions_.size(); }

  // Calls `void(std::uint32_t partition, MonotonicTime start_time)` for each unsent report.
  template <typename Visitor>
  void visit_start_times(Visitor visit) const {
    for (const auto& [partition, losses] : partitions_) visit(partition, losses.start_time);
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
  };

  struct PartitionLosses {
    MonotonicTime start_time = MonotonicTime::max();
    std::vector<TypeLosses> types;
  };

  PartitionLosses& open_partition(std::uint32_t partition, MonotonicTime start_time);
  static void add_entry(PartitionLosses& losses, const LostReplies& entry);
  static std::vector<LostReplies> list_entries(const PartitionLosses& losses);

  std::map<std::uint32_t, PartitionLosses> partitions_;
};

// Throws DecodeError.
std::vector<LostReplies> decode_lost_replies(ByteView body);

}  // namespace chainkeeper
