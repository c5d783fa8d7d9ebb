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
                               const Settings& settings) {
  if (action != "block" && action != "unblock") return R"(action must be "block" or "unblock")";
  if (!prefix) return "address is not an IP address";
  const HostRange hosts = get_host_range(*prefix);
  if (hosts.first != hosts.last) return "address must be one IPv4 address or one IPv6 /64";
  if (action == "unblock") return nullptr;
  if (settings.plan.find_public_index(prefix->address)) return "address is in the public pool";
  return settings.is_allowlisted(hosts.first) ? "address is on the allowlist" : nullptr;
}

void emit_scan_event(const RecordFailure& failure, const Detection& detection, Context& context) {
  Json samples = Json::array();
  for (const Target& target : detection.samples) {
    if (target == Target{}) continue;
    samples.push_back({{"dest_ip", to_string(target.address)}, {"dest_port", target.port}});
  }
  const Json scan = {{"action", failure.block_kind == BlockKind::kAlert ? "allowed" : "blocked"},
                     {"threshold", failure.threshold},
                     {"window_seconds", get_seconds(failure.parameters.window)},
                     {"block_seconds", get_seconds(failure.block_duration)},
                     {"failed_targets_in_window", detection.window_target_count},
                     {"answered_in_window", detection.window_answer_count},
                     {"attempts", detection.attempt_count},
                     {"answered", detection.answered_count},
                     {"failed", detection.failed_count},
                     {"refused", detection.refused_count},
                     {"sample_targets", samples}};
  context.emit_event("scan", {{"src_ip", to_string(failure.source)}, {"scan", scan}});
}

}  // namespace

void execute_command(const Json& command, const Settings& settings, Context& context) {
  const std::string action = get_string_field(command, "action");
  const std::string address = get_string_field(command, "address");
  const std::optional<Prefix> prefix = parse_prefix(address);
  if (const char* error = find_command_error(action, prefix, settings)) {
    emit_command_event(action, address, error, context);
    return;
  }
  // An operator's block does not depend on free capacity, which a flood can exhaust.
  context.call(SetBlock{{get_host_id(prefix->address)},
                        {settings.window, std::numeric_limits<std::uint32_t>::max()},
                        action == "block" ? settings.block_duration : Milliseconds::zero()});
}

void emit_result_event(const OperationResult& result, Context& context) {
  if (const auto detection = result.get_result<RecordFailure>()) {
    emit_scan_event(result.get_operation<RecordFailure>(), *detection, context);
  } else if (const auto has_succeeded = result.get_result<SetBlock>()) {
    const auto operation = result.get_operation<SetBlock>();
    const bool is_unblock = operation.duration == Milliseconds::zero();
    const char* error = is_unblock ? "address is not blocked" : "source table is full";
    emit_command_event(is_unblock ? "unblock" : "block", to_string(operation.source),
                       *has_succeeded ? nullptr : error, context);
  }
}

}  // namespace chainkeeper::scan_detector
