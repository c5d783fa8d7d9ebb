#include "reporter.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

#include "application/packet_details.h"
#include "thresholds.h"

namespace chainkeeper::ids {
namespace {

// A signature's share, over a thousand packets per second, lets thresholds see a flood.
constexpr AlertLimit kOperationLimit{.per_flow = UINT32_MAX, .per_host = 1 << 17};

constexpr std::uint64_t kAnomalySignatureKey = 0;

// Deferred to the complete phase.
struct CaptureEnd {
  static constexpr std::uint8_t kCode = 17;
  using Result = std::uint8_t;

  std::uint8_t reserved = 0;

  std::uint64_t get_shard_key() const { return 0; }
};

bool is_suppressed(const Rule& rule, const Packet& packet) {
  using enum Suppression::Track;
  return std::ranges::any_of(rule.suppressions, [&](const Suppression& suppression) {
    const NumberSet& addresses = *suppression.addresses;
    return (suppression.track != kByDestination &&
            addresses.contains(to_number(packet.get_source_address()))) ||
           (suppression.track != kBySource &&
            addresses.contains(to_number(packet.get_destination_address())));
  });
}

bool may_exempt_host(const HostBit& bit, const Settings& settings) {
  const auto& values = settings.exempting_host_bits;
  return !bit.is_test() &&
         ((bit.operation != BitOperation::kUnset && values.contains({bit.name_hash, true})) ||
          (bit.operation != BitOperation::kSet && values.contains({bit.name_hash, false})));
}

// Is equal on both passes of a packet, which see the same public endpoints.
std::uint64_t hash_hairpin_match(const Rule& rule, const Packet& packet) {
  const bool has_ports = packet.protocol == kTcp || packet.protocol == kUdp;
  std::array<std::uint64_t, 3> key{
      std::uint64_t{packet.public_address} << 16U | (has_ports ? packet.public_port : 0),
      std::uint64_t{packet.flow.remote_address.to_ipv4()} << 16U |
          (has_ports ? packet.flow.remote_port : 0),
      packet.protocol};
  if (!packet.is_outbound()) std::swap(key[0], key[1]);
  return hash_value(key, rule.signature.get_key());
}

}  // namespace

Reporter::Reporter(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                   const OwnerTable& owners)
    : settings_(settings),
      rules_(rules),
      owners_(owners),
      alert_budget_(setup, "alert_budgets", Phase::kProcess, settings.alert_limit),
      operation_budget_(setup, "operation_budgets", Phase::kProcess, kOperationLimit),
      counted_alert_budget_(setup, "counted_alert_budgets", Phase::kComplete,
                            settings.alert_limit) {}

void Reporter::apply_block(const Packet& packet, const Flow& flow, Context& context) const {
  if (flow.is_blocked) {
    context.drop(get_block_reason(flow));
  } else {
    context.call(
        TestFlowBlock{make_event_subject(packet, flow.allocation.id).flow_id, get_flow_seconds()});
  }
}

bool Reporter::report_matches(const Inspection& inspection, const RuleMatches& matches) {
  const Rule& rule = matches.rule;
  const Packet& packet = inspection.packet;
  // As in Suricata, a suppressed match is not counted, and its action applies at once.
  const bool is_silenced = is_suppressed(rule, packet);
  const Threshold threshold = is_silenced ? Threshold{} : rule.threshold.value_or(Threshold{});
  const bool is_drop_rule = rule.action == Action::kDrop;
  if (is_drop_rule) {
    inspection.flow.has_dropped_packet = true;
    const bool depends_on_rate = !is_silenced && rule.has_rate_condition();
    inspection.may_be_dropped |= !depends_on_rate;
    if (is_silenced ? !rule.tests_host_bits() : !rule.has_shared_condition()) {
      inspection.flow.is_blocked |= matches.acts_on_flow;
      if (inspection.has_packet) inspection.context.drop(DropReason::kDropRule);
    }
  }

  const bool is_silent =
      rule.is_silent || rule.action == Action::kPass || is_silenced || matches.is_retransmitted;
  EventSubject subject = make_event_subject(packet, inspection.flow.allocation.id);
  subject.application = inspection.get_application();
  Report report{.subject = subject,
                .budget_key = {get_host_id(get_subscriber(packet)), rule.signature.get_key(),
                               subject.flow_id},
                .rejection = make_rejection(rule, packet),
                .max_alert_count = is_silent ? 0 : matches.count,
                .follows_count = threshold.count != 0 || !rule.host_bits.empty(),
                .is_flow_ended = !inspection.has_packet,
                .is_drop_rule = is_drop_rule,
                .has_forwarded_bytes = inspection.has_forwarded_bytes};
  if (report.follows_count != 0) {
    if (!call_shared_state(inspection, matches, threshold, report)) {
      inspection.counters.suppressed_matches += report.max_alert_count;
      report.follows_count = report.max_alert_count = 0;
    }
  } else if (!is_silent && matches.is_hairpin) {
    report.follows_count = 1;
    inspection.context.call(CountHairpinMatches{hash_hairpin_match(rule, packet), matches.count,
                                                get_flow_seconds(), packet.is_outbound()});
  } else if (!is_silent) {
    report.max_alert_count =
        alert_budget_.take_units(report.budget_key, packet.time, matches.count);
    inspection.counters.suppressed_matches += matches.count - report.max_alert_count;
  }
  if (report.max_alert_count != 0) defer_details(inspection, matches);
  if (report.max_alert_count != 0 || is_drop_rule) inspection.context.defer_operation(report);
  return is_drop_rule && matches.acts_on_flow;
}

void Reporter::defer_details(const Inspection& inspection, const RuleMatches& matches) const {
  std::string all_details;
  owners_.add_identity(get_subscriber(inspection.packet), all_details);
  all_details += matches.details;
  if (matches.details.empty() && matches.rule.inspects_payload() && inspection.has_packet) {
    add_packet_details(inspection, all_details);
  }
  for (std::string_view details = all_details; !details.empty();) {
    ReportDetails part;
    part.size = details.copy(part.bytes.data(), part.bytes.size());
    details.remove_prefix(part.size);
    inspection.context.defer_operation(part);
  }
}

// Returns false if the subscriber's budget has no operation left. One that decides a verdict needs
// none.
bool Reporter::call_shared_state(const Inspection& inspection, const RuleMatches& matches,
                                 const Threshold& threshold, const Report& report) {
  const Rule& rule = matches.rule;
  const Time time = inspection.packet.time;
  const bool decides_verdict = report.is_drop_rule != 0 && rule.has_shared_condition();
  const AlertBudget::Key key{report.budget_key.subscriber, report.budget_key.signature_key};
  if (!decides_verdict && operation_budget_.take_units(key, time, 1, report.max_alert_count) == 0) {
    return false;
  }
  CountMatches operation{
      .signature_key = key.signature_key,
      .source_address = report.subject.source_address,
      .destination_address = report.subject.destination_address,
      .flow_id = report.subject.flow_id,
      .time_nanoseconds = time.time_since_epoch().count(),
      .threshold = threshold,
      .match_count = matches.count,
      .flow_seconds = get_flow_seconds(),
      .decides_verdict = decides_verdict,
      .blocks_flow = decides_verdict && matches.acts_on_flow && inspection.has_row()};
  // The rule may have matched the wrong endpoint, which must earn no exemption in other flows.
  const bool is_uncertain = inspection.flow.has_ambiguous_roles && rule.depends_on_roles();
  for (const HostBit& bit : rule.host_bits) {
    if (!is_uncertain || !may_exempt_host(bit, settings_))
      operation.host_bits[operation.host_bit_count++] = bit;
  }
  inspection.flow.may_be_blocked |= operation.blocks_flow != 0;
  inspection.context.call(operation);
  return true;
}

void Reporter::report_overlap(const Inspection& inspection) {
  if (!inspection.packet.is_hairpin) ++inspection.counters.overlap_conflicts;
  report_anomaly(inspection.packet, inspection.context, "stream.overlap_different_data");
}

void Reporter::report_anomaly(const Packet& packet, Context& context, std::string_view event_name) {
  if (!packet.is_hairpin) report_state_anomaly(packet, context, event_name);
}

void Reporter::report_state_anomaly(const Packet& packet, Context& context,
                                    std::string_view event_name) {
  const EventSubject subject = make_event_subject(packet, 0);
  const AlertBudget::Key key{get_host_id(get_subscriber(packet)), kAnomalySignatureKey,
                             subject.flow_id};
  if (alert_budget_.take_units(key, packet.time, 1) != 0)
    emit_anomaly(context, subject, event_name);
}

void Reporter::process_release(const HostRange& hosts, Context& context) {
  alert_budget_.release_subscriber(hosts, context);
  operation_budget_.release_subscriber(hosts, context);
  if (settings_.host_state_seconds == 0) return;
  for (std::uint32_t shard = 0; shard < context.get_shard_count(); ++shard) {
    if (hosts.first != hosts.last && !settings_.has_previous_state_version) {
      context.post(ReleaseHostRange{hosts, settings_.host_state_seconds, shard});
      continue;
    }
    const auto first_host = static_cast<std::uint64_t>(hosts.first);
    for (std::uint64_t offset = 0; offset <= static_cast<std::uint64_t>(hosts.last) - first_host;
         ++offset)
      context.post(ReleaseHost{HostId{first_host + offset}, settings_.host_state_seconds, shard});
  }
}

void Reporter::process_capture_end(Context& context) {
  alert_budget_.report_all_refusals(context);
  operation_budget_.report_all_refusals(context);
  context.defer_operation(CaptureEnd{});
}

void Reporter::complete_release(const HostRange& hosts, Context& context) {
  counted_alert_budget_.release_subscriber(hosts, context);
}

void Reporter::apply_results(std::span<const OperationResult> results, const Packet* packet,
                             Context& context) {
  bool was_blocked = false;
  bool must_drop = false;
  Rejection rejection;
  CountMatches::Result count;
  std::string details;
  for (const OperationResult& result : results) {
    was_blocked |= result.get_result<TestFlowBlock>().value_or(0) != 0;
    if (result.is<CountMatches>()) {
      count = result.get_result<CountMatches>().value_or(CountMatches::Result{});
    }
    if (result.is<CountHairpinMatches>()) {
      count = {result.get_result<CountHairpinMatches>().value_or(0), /*applies_action=*/1};
    }
    if (result.is<CaptureEnd>()) counted_alert_budget_.report_all_refusals(context);
    if (result.is<ReportDetails>()) {
      const auto part = result.get_operation<ReportDetails>();
      details += std::string_view(part.bytes.data(), part.bytes.size()).substr(0, part.size);
    }
    if (!result.is<Report>()) continue;
    const std::string report_details = std::exchange(details, {});
    Report report = result.get_operation<Report>();
    if (report.follows_count != 0) {
      // The threshold has spent these alerts, so they are emitted even in a blocked flow.
      const std::uint32_t alert_count = std::min(report.max_alert_count, count.alert_count);
      emit_alerts(
          report, report_details,
          counted_alert_budget_.take_units(report.budget_key, context.get_time(), alert_count),
          context);
      if (count.applies_action == 0) continue;
    } else if (!was_blocked) {
      emit_alerts(report, report_details, report.max_alert_count, context);
    }
    if (report.is_drop_rule == 0 || report.is_flow_ended != 0 || was_blocked) continue;
    must_drop = true;
    report.rejection.notifies_source |= rejection.notifies_source;
    report.rejection.notifies_destination |= rejection.notifies_destination;
    rejection = report.rejection;
  }
  if (packet == nullptr) return;
  if (was_blocked || must_drop) context.drop(DropReason::kDropRule);
  send_rejection(rejection, *packet, context);
}

void Reporter::emit_alerts(const Report& report, std::string_view details,
                           std::uint32_t alert_count, Context& context) const {
  // A reload between the two phases may have removed the rule.
  const std::uint64_t key = report.budget_key.signature_key;
  const Signature removed{.generator_id = static_cast<std::uint32_t>(key >> 32U),
                          .id = static_cast<std::uint32_t>(key)};
  const Signature* signature = rules_.find_signature(key);
  for (std::uint32_t index = 0; index < alert_count; ++index) {
    emit_alert(context, report.subject, signature != nullptr ? *signature : removed,
               report.is_drop_rule != 0 && report.has_forwarded_bytes == 0, details);
  }
}

std::uint32_t Reporter::get_flow_seconds() const {
  const Duration timeout =
      std::max({settings_.tcp_timeout, settings_.udp_timeout, settings_.unanswered_timeout});
  return 2 * std::chrono::ceil<std::chrono::seconds>(timeout).count();
}

}  // namespace chainkeeper::ids
