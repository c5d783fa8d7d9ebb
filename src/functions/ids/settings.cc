#include "settings.h"

#include <fmt/format.h>

namespace chainkeeper::ids {
namespace {

constexpr std::uint32_t kMaxLimit = 1U << 31U;

template <typename Number>
void read_byte_count(ConfigReader& config, std::string_view key, std::uint64_t minimum,
                     std::uint64_t maximum, Number& value) {
  const std::uint64_t byte_count = config.get_byte_count(key, value);
  if (byte_count < minimum || byte_count > maximum) {
    config.reject(key,
                  fmt::format("expected {} to {} bytes, found {}", minimum, maximum, byte_count));
  }
  value = static_cast<Number>(byte_count);
}

void read_count(ConfigReader& config, std::string_view key, std::uint32_t& value) {
  value = config.get_integer(key, value, 1, kMaxLimit);
}

void read_timeout(ConfigReader& config, std::string_view key, Duration& value) {
  value = config.get_duration(key, value);
  if (value < std::chrono::seconds(1)) config.reject(key, "expected at least 1s");
}

ChecksumPolicy read_checksum_policy(ConfigReader& config) {
  if (!config.has_key("verify_checksums")) return ChecksumPolicy::kAdaptive;
  return config.get_bool("verify_checksums", true) ? ChecksumPolicy::kVerify
                                                   : ChecksumPolicy::kIgnore;
}

}  // namespace

Settings read_settings(ConfigReader& config) {
  Settings settings;
  read_byte_count(config, "stream_depth", 0, kUnbounded, settings.stream_depth);
  if (settings.stream_depth == 0) settings.stream_depth = kUnbounded;
  read_byte_count(config, "match_span", 64, 1 << 20, settings.match_span);
  read_byte_count(config, "body_depth", 1 << 10, 4 << 20, settings.body_depth);
  read_byte_count(config, "max_out_of_order_bytes", 0, 16 << 20, settings.max_out_of_order_bytes);
  read_count(config, "max_flows", settings.flow_limit.per_partition);
  read_count(config, "max_flows_per_host", settings.flow_limit.per_host);
  read_byte_count(config, "max_buffer_bytes", 0, kMaxLimit, settings.buffer_limit.per_partition);
  read_byte_count(config, "max_buffer_bytes_per_host", 0, kMaxLimit,
                  settings.buffer_limit.per_host);
  read_count(config, "max_alerts_per_flow", settings.alert_limit.per_flow);
  read_count(config, "max_alerts_per_host", settings.alert_limit.per_host);
  read_timeout(config, "tcp_timeout", settings.tcp_timeout);
  read_timeout(config, "udp_timeout", settings.udp_timeout);
  read_timeout(config, "unanswered_timeout", settings.unanswered_timeout);
  read_timeout(config, "closed_timeout", settings.closed_timeout);
  read_timeout(config, "fragment_timeout", settings.fragment_timeout);
  settings.checksum_policy = read_checksum_policy(config);
  if (config.has_key("normalize")) settings.normalize = config.get_bool("normalize", true);
  // "drop" passes no TCP stream without its handshake. It is off because it cuts idle connections
  // and those that predate a restart; turn it on if inspection outranks them
  // (journal/ids-normalizer.md).
  settings.drops_midstream = config.get_choice("midstream", {"forward", "drop"}) == 1;
  if (settings.drops_midstream && settings.normalize == false)
    config.reject("midstream", "\"drop\" requires `normalize`");
  // With "drop", no byte passes uninspected at a limit, or beyond stream_depth. Both are off
  // because they cut legitimate flows; turn them on if inspection outranks those
  // (journal/switch-defaults.md).
  settings.drops_at_limit = config.get_choice("limit_action", {"forward", "drop"}) == 1;
  settings.drops_beyond_depth = config.get_choice("depth_action", {"forward", "drop"}) == 1;
  return settings;
}

}  // namespace chainkeeper::ids
