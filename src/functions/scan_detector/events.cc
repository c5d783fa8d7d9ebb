#include "events.h"

#include <chrono>
#include <limits>
#include <string>

#include <nlohmann/json.hpp>

namespace chainkeeper::scan_detector {
namespace {

double get_seconds(Milliseconds duration) {
  return std::chrono::duration<double>(duration).count();
}

std::string get_string_field(const Json& command, const char* name) {
  const auto field = command.find(name);
  return field != command.end() && field->is_string() ? field->get<std::string>() : std::string();
}

// `error` is null if the command succeeded.
void emit_command_event(std::string_view action, std::string_view address, const char* error,
                        Context& context) {
  Json fields = {{"action", action}, {"src_ip", address}};
  if (error != nullptr) fields["error"] = error;
  context.emit_event("scan_command", fields);
}

// Returns null if the command is valid.
const char* find_command_error(std::string_view action, const std::optional<Prefix>& prefix,
                               const Settings& settings, std::uint32_t partition) {
  if (action != "block" && action != "unblock") return R"(action must be "block" or "unblock")";
  if (!prefix) return "address is not an IP address";
  const Prefix host = settings.plan.get_subscriber_prefix(prefix->address);
  if (prefix->length < host.length)
    return "address must be one IPv4 address or one IPv6 /64, or one subscriber of a range";
  const HostId source = get_host_id(host.address);
  if (find_subscriber_partition(settings.plan, source).value_or(partition) != partition) {
    return "address is a subscriber of another partition";
  }
  if (action == "unblock") return nullptr;
  if (settings.translated_hosts.resolve_address(prefix->address) != prefix->address) {
    return "address is the prefix of a translator; name one of its hosts";
  }
  if (settings.plan.find_public_index(prefix->address)) return "address is in the public pool";
  return settings.is_allowlisted(source) ? "address is on the allowlist" : nullptr;
}

const char* get_reason_name(Withdrawal reason) {
  if (reason == Withdrawal::kOutage) return "outage";
  return reason == Withdrawal::kLoss ? "packet_loss" : "late_answers";
}

void emit_scan_event(const std::string& source, const Detection& detection, Context& context) {
  Json samples = Json::array();
  for (const Target& target : detection.samples) {
    if (target == Target{}) continue;
    samples.push_back({{"dest_ip", to_string(target.address)}, {"dest_port", target.port}});
  }
  const DetectionRule& rule = detection.rule;
  const bool is_proven = detection.event_kind == EventKind::kScan;
  Json scan = {
      {"action", is_proven && rule.block_kind != BlockKind::kAlert ? "blocked" : "allowed"},
      {"threshold", rule.threshold},
      {"window_seconds", get_seconds(detection.window)},
      {"block_seconds", get_seconds(rule.block_duration)},
      {"failed_targets_in_window", detection.window_target_count},
      {"answered_in_window", detection.window_answer_count},
      {"attempts", detection.attempt_count},
      {"answered", detection.answered_count},
      {"failed", detection.failed_count},
      {"refused", detection.refused_count},
      {"sample_targets", samples}};
  if (detection.window_unknown_count > 0)
    scan["unknown_in_window"] = detection.window_unknown_count;
  context.emit_event(is_proven ? "scan" : "scan_suspected", {{"src_ip", source}, {"scan", scan}});
}

}  // namespace

void execute_command(const Json& command, const Settings& settings, std::uint32_t partition,
                     ReloadTracker& reloads, Context& context) {
  const std::string action = get_string_field(command, "action");
  const std::string address = get_string_field(command, "address");
  std::optional<Prefix> prefix = parse_prefix(address);
  if (prefix && prefix->length == 128)
    prefix->address = settings.translated_hosts.resolve_address(prefix->address);
  if (const char* error = find_command_error(action, prefix, settings, partition)) {
    emit_command_event(action, address, error, context);
    return;
  }
  // An operator's block does not depend on free capacity, which a flood can exhaust.
  const SetBlock operation{{get_subscriber_id(settings.plan, prefix->address)},
                           {settings.window, std::numeric_limits<std::uint32_t>::max()},
                           action == "block" ? settings.block_duration : Milliseconds::zero()};
  reloads.fetch_block(operation.source, context);
  find_subscriber_partition(settings.plan, operation.source) ? context.defer_operation(operation)
                                                             : context.call(operation);
}

void emit_command_result(const AddressPlan& plan, const SetBlock& operation, bool has_succeeded,
                         Context& context) {
  const bool is_unblock = operation.duration == Milliseconds::zero();
  const char* error = is_unblock ? "address is not blocked" : "source table is full";
  emit_command_event(is_unblock ? "unblock" : "block", format_subscriber(plan, operation.source),
                     has_succeeded ? nullptr : error, context);
}

void emit_detection_event(const AddressPlan& plan, HostId source, const Detection& detection,
                          Context& context) {
  if (detection.withdrawal != Withdrawal::kNone) {
    context.emit_event("scan_withdrawn", {{"src_ip", format_subscriber(plan, source)},
                                          {"reason", get_reason_name(detection.withdrawal)}});
  }
  if (detection.event_kind != EventKind::kNone)
    emit_scan_event(format_subscriber(plan, source), detection, context);
}

}  // namespace chainkeeper::scan_detector
