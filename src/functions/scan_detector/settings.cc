#include "settings.h"

#include <algorithm>
#include <chrono>
#include <cmath>

#include <fmt/format.h>

namespace chainkeeper::scan_detector {
namespace {

using namespace std::chrono_literals;

Milliseconds read_duration(ConfigReader& config, std::string_view key, Duration fallback,
                           std::chrono::seconds maximum) {
  const Duration value = config.get_duration(key, fallback);
  if (value < 1ms || value > maximum || value % 1ms != 0ms) {
    config.reject(key, fmt::format("expected a whole number of milliseconds from 1ms to {}s",
                                   maximum.count()));
  }
  return std::chrono::duration_cast<Milliseconds>(value);
}

std::uint32_t read_row_count(ConfigReader& config, std::string_view key, std::int64_t fallback) {
  return static_cast<std::uint32_t>(config.get_integer(key, fallback, 2, 1'000'000'000));
}

}  // namespace

// An allowlisted /64 stays one source, so that its entry covers all hosts behind a translator.
HostId Settings::get_remote_source(const IpAddress& address) const {
  const HostId host = get_host_id(address);
  if (address.is_ipv4() || is_allowlisted(host)) return host;
  return get_host_id(translated_hosts.resolve_address(address));
}

bool Settings::is_allowlisted(HostId source) const {
  return std::ranges::any_of(allowlist,
                             [source](const HostRange& range) { return range.contains(source); });
}

Enforcement Settings::get_enforcement(HostId source) const {
  if (is_allowlisted(source)) return Enforcement::kNone;
  return is_alert_only ? Enforcement::kManualBlocks : Enforcement::kAllBlocks;
}

DetectionRule Settings::get_detection_rule(HostId source) const {
  const BlockKind kind = is_alert_only ? BlockKind::kAlert : BlockKind::kAutomatic;
  return {block_duration, failure_ratio_thousandths, threshold,
          is_allowlisted(source) ? BlockKind::kNone : kind, is_version_4};
}

Duration Settings::get_idle_timeout(const FlowKey& flow) const {
  return flow.protocol == kUdp && flow.remote_port != kDnsPort ? udp_timeout : short_flow_timeout;
}

// A subscriber prefix may be longer than a /64, and then need not contain its host key.
std::optional<std::uint32_t> find_subscriber_partition(const AddressPlan& plan, HostId source) {
  const auto has_source = [source](const Prefix& prefix) {
    return get_host_range(prefix).contains(source);
  };
  if (std::ranges::none_of(plan.subscriber_prefixes, has_source)) return std::nullopt;
  return plan.get_partition(get_host_key(source));
}

Settings read_settings(ConfigReader& config, const AddressPlan& plan) {
  constexpr std::chrono::days kMaxDuration{30};
  Settings settings{
      .plan = plan,
      .threshold =
          static_cast<std::uint16_t>(config.get_integer("threshold", 100, 1, kMaxTargetsPerSource)),
      // Threshold Random Walk assumes that 20% of a scanner's attempts succeed.
      .failure_ratio_thousandths = static_cast<std::uint32_t>(
          std::lround(1000 * config.get_number("failure_ratio", 4, 0, 1000))),
      .window = read_duration(config, "window", 60s, kMaxDuration),
      // The maximum keeps the 32-bit sequences of pending attempts distinct.
      .attempt_timeout = read_duration(config, "attempt_timeout", 3s, 10min),
      .block_duration = read_duration(config, "block_duration", 300s, kMaxDuration),
      .udp_timeout = read_duration(config, "udp_timeout", 300s, kMaxDuration),
      .short_flow_timeout = read_duration(config, "short_flow_timeout", 60s, kMaxDuration),
      // "alert" blocks no source automatically, and is off because scans then continue. Turn it on
      // to tune the thresholds for a new network (journal/scan-false-positives.md).
      .is_alert_only = config.get_choice("mode", {"block", "alert"}) == 1,
      .translated_hosts = TranslatedHosts(config),
      .max_subscriber_flow_count = read_row_count(config, "max_subscriber_flows", 2'000'000),
      .max_remote_flow_count = read_row_count(config, "max_remote_flows", 250'000),
      .max_source_count = read_row_count(config, "max_sources", 1'000'000),
      .max_target_count = read_row_count(config, "max_targets", 2'000'000),
  };
  for (Prefix prefix : config.get_prefixes("allowlist")) {
    if (prefix.length == 128)
      prefix.address = settings.translated_hosts.resolve_address(prefix.address);
    // An entry within a source covers that source.
    const Prefix source = plan.get_subscriber_prefix(prefix.address);
    settings.allowlist.push_back(get_host_range(source.length < prefix.length ? source : prefix));
  }
  if (settings.max_target_count / 2 < settings.threshold) {
    config.reject("max_targets", fmt::format("{} is less than twice the threshold of {}",
                                             settings.max_target_count, settings.threshold));
  }
  return settings;
}

}  // namespace chainkeeper::scan_detector
