// How SourceTracker presents its rows to `state`, `top` and the API.
#include <nlohmann/json.hpp>

#include "source_tracker.h"

namespace chainkeeper::scan_detector {
namespace {

const char* get_kind_name(BlockKind kind) {
  if (kind == BlockKind::kAlert) return "alert";
  return kind == BlockKind::kAutomatic ? "automatic" : "manual";
}

Json describe_totals(const Source& source, bool is_blocked) {
  return {{"attempts", source.attempt_count},
          {"answered", source.answered_count},
          {"failed", source.failed_count},
          {"refused", source.refused_count},
          {"blocked", is_blocked}};
}

Json describe_block(const Block& block) {
  return {{"kind", get_kind_name(block.kind)},
          {"start", format_time(block.start)},
          {"end", format_time(block.end)}};
}

}  // namespace

bool SourceTracker::is_blocked(HostId host, const Source& source, Time now) const {
  return get_block_time(host, source, Enforcement::kAllBlocks, now) > Duration::zero();
}

bool SourceTracker::is_listed(HostId host, const Block& block, Time now) const {
  const Source* source = sources_.peek(host);
  return now < block.end && (source == nullptr || !may_lack_answers(host, *source));
}

void SourceTracker::set_describers(const AddressPlan& plan) {
  sources_.set_describer(
      [this, plan](HostId host, const Source& source, Time now, Json& key, Json& value) {
        if (source.is_forgotten(now)) return;
        key = format_subscriber(plan, host);
        value = describe_totals(source, is_blocked(host, source, now));
      });
  blocks_.set_describer(
      [this, plan](HostId host, const Block& block, Time now, Json& key, Json& value) {
        if (!is_listed(host, block, now)) return;
        key = format_subscriber(plan, host);
        value = describe_block(block);
      });
}

void SourceTracker::describe_source(HostId host, Time now, Json& fields) const {
  const Source* row = sources_.peek(host);
  const Source source = row != nullptr && !row->is_forgotten(now) ? *row : Source{};
  fields = describe_totals(source, is_blocked(host, source, now));
  if (is_blocked(host, source, now)) fields["drop_reasons"].push_back("source_blocked");
  if (const Block* block = blocks_.peek(host); block != nullptr && is_listed(host, *block, now)) {
    fields["block"] = describe_block(*block);
  }
}

std::optional<std::uint32_t> SourceTracker::scan_sources(
    const SubscriberScan& scan, Time now, std::vector<SubscriberCount>& counts) const {
  if (scan.subject == ScanSubject::kBlocked) {
    return blocks_.scan_slots(scan.first_slot, scan.slot_count,
                              [&](HostId host, const Block& block, Time) {
                                if (is_listed(host, block, now)) counts.push_back({host, 1});
                              });
  }
  if (scan.subject != ScanSubject::kNewFlows) return std::nullopt;
  return sources_.scan_slots(scan.first_slot, scan.slot_count,
                             [&](HostId host, const Source& source, Time) {
                               if (source.attempt_count != 0 && !source.is_forgotten(now))
                                 counts.push_back({host, source.attempt_count});
                             });
}

}  // namespace chainkeeper::scan_detector
