#include "runtime/store_notice.h"

#include <nlohmann/json.hpp>

#include "base/monotonic_time.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

struct NoticeDescription {
  std::string_view event_type;
  Json fields;
};

NoticeDescription describe_notice(const RecoveryNotice& notice) {
  Json fields{{"generation", notice.generation}, {"kept_sequence", notice.kept_sequence}};
  if (notice.kept_until) {
    fields["kept_generation"] = notice.kept_generation;
    fields["kept_until"] = format_time(*notice.kept_until);
  }
  return {kPartitionRecoveredEvent, std::move(fields)};
}

NoticeDescription describe_notice(const ChainNotice& notice) {
  return {kChainChangedEvent,
          {{"functions", notice.function_names},
           {"removed_types", notice.removed_types},
           {"first_sequence", notice.first_sequence}}};
}

NoticeDescription describe_notice(const DelayNotice& notice) {
  return {kPacketsDelayedEvent,
          {{"since", format_time(notice.since)},
           {"until", format_time(notice.until)},
           {"before_stamp", notice.is_before_stamp},
           {"second_pass", notice.has_second_pass},
           {"edge_timeout_seconds", to_seconds(notice.edge_timeout)}}};
}

NoticeDescription describe_notice(const ClockOffsetNotice& notice) {
  return {kClockOffsetEvent, {{"offset_seconds", to_seconds(notice.offset)}}};
}

NoticeDescription describe_notice(const BuildNotice& notice) {
  return {kBuildChangedEvent, {{"segment", notice.segment}, {"build", notice.build}}};
}

}  // namespace

std::string format_store_notice(const StoreNotice& notice) {
  const auto [type, fields] =
      std::visit([](const auto& content) { return describe_notice(content); }, notice.content);
  return format_event(notice.time, type, notice.partition, notice.sequence, fields);
}

}  // namespace chainkeeper
