#include "config/export_config.h"

#include <algorithm>
#include <array>
#include <charconv>

#include <fmt/format.h>

#include "base/monotonic_time.h"
#include "config/units.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxDestinationCount = 16;  // Each has a thread in every collector.
// UDP has no flow control, so a backlog would overflow the receiver's socket buffer.
constexpr std::uint64_t kDefaultUdpBitsPerSecond = 50'000'000;

constexpr auto kFormatNames = std::to_array<std::string_view>({"syslog", "ipfix"});
constexpr auto kUrlSchemes = std::to_array<std::string_view>({"tcp://", "tls://", "udp://"});
// These are also the only types with an IPFIX template.
constexpr auto kDefaultEventTypes =
    std::to_array<std::string_view>({"nat_block", "session", "alert"});

// Returns false unless `url` is SCHEME://HOST:PORT. An IPv6 HOST is in brackets.
bool parse_destination(std::string_view url, ExportConfig& config) {
  const auto* scheme = std::ranges::find_if(
      kUrlSchemes, [&](std::string_view prefix) { return url.starts_with(prefix); });
  if (scheme == kUrlSchemes.end()) return false;
  config.transport = static_cast<ExportTransport>(scheme - kUrlSchemes.begin());
  url.remove_prefix(scheme->size());
  const std::size_t colon = url.rfind(':');
  if (colon == std::string_view::npos) return false;
  const auto [end, error] = std::from_chars(url.begin() + colon + 1, url.end(), config.port);
  if (error != std::errc{} || end != url.end() || config.port == 0) return false;
  const std::string_view host = url.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    config.host = host.substr(1, host.size() - 2);
    return parse_address(config.host).has_value();
  }
  config.host = host;
  return !host.empty() && std::ranges::all_of(host, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  });
}

void read_event_types(ConfigReader& reader, ExportConfig& config) {
  if (!reader.has_key("events")) {
    for (const std::string_view type : kDefaultEventTypes) config.event_types.emplace(type);
    return;
  }
  for (std::string& type : reader.get_strings("events")) {
    if (config.format == ExportFormat::kIpfix &&
        std::ranges::count(kDefaultEventTypes, type) == 0) {
      reader.reject("events", fmt::format("IPFIX has no template for \"{}\"; expected any of {}",
                                          type, fmt::join(kDefaultEventTypes, ", ")));
    }
    config.event_types.insert(std::move(type));
  }
  if (config.event_types.empty()) reader.reject("events", "is empty, expected an event_type");
}

// The file does not travel with the configuration, which would put a private key into etcd.
std::string read_host_path(ConfigReader& reader, std::string_view key) {
  std::string path = reader.get_string(key, "");
  if (!path.empty() && !path.starts_with('/')) {
    reader.reject(
        key, fmt::format("is \"{}\", expected an absolute path on the collectors' hosts", path));
  }
  return path;
}

ExportConfig read_common_keys(ConfigReader& reader) {
  ExportConfig config;
  if (!reader.has_key("format")) reader.reject("format", R"(is required: "syslog" or "ipfix")");
  config.format = static_cast<ExportFormat>(
      reader.get_choice("format", {kFormatNames.begin(), kFormatNames.end()}));
  read_event_types(reader, config);
  config.confirmation_interval = reader.get_duration("confirmation_interval", 30s);
  if (config.confirmation_interval < 1s) {
    reader.reject("confirmation_interval", "is under 1s, expected at least 1s");
  }
  if (reader.has_key("since")) {
    const std::string text = reader.get_string("since", "");
    try {
      config.start_time = parse_time(text);
    } catch (const InputError& error) {
      reader.reject("since", error.what());
    }
  }
  if (config.format == ExportFormat::kIpfix) {
    config.observation_domain = reader.get_integer("observation_domain", 1, 1, UINT32_MAX);
  }
  config.ca_path = read_host_path(reader, "ca_file");
  config.certificate_path = read_host_path(reader, "cert_file");
  config.key_path = read_host_path(reader, "key_file");
  if (config.certificate_path.empty() != config.key_path.empty()) {
    reader.reject(config.key_path.empty() ? "cert_file" : "key_file",
                  "needs both cert_file and key_file");
  }
  return config;
}

void read_destinations(ConfigReader& reader, std::vector<ExportConfig>& configs) {
  const ExportConfig common = read_common_keys(reader);
  const std::vector<std::string> urls = reader.get_strings("destinations");
  if (urls.empty()) reader.reject("destinations", R"(is required, such as ["tcp://HOST:PORT"])");
  for (const std::string& url : urls) {
    ExportConfig config = common;
    if (!parse_destination(url, config)) {
      reader.reject(
          "destinations",
          fmt::format("\"{}\" is not tcp://HOST:PORT, tls://HOST:PORT or udp://HOST:PORT", url));
    }
    if (config.transport != ExportTransport::kTls &&
        !(config.ca_path.empty() && config.key_path.empty())) {
      reader.reject("destinations",
                    fmt::format("\"{}\" is not encrypted, so it cannot have ca_file or cert_file; "
                                "use tls://",
                                url));
    }
    config.max_bits_per_second = reader.get_bits_per_second(
        "max_rate", config.transport == ExportTransport::kUdp ? kDefaultUdpBitsPerSecond : 0);
    config.name = fmt::format("{}+{}", kFormatNames.at(static_cast<int>(config.format)), url);
    if (std::ranges::count(configs, config.name, &ExportConfig::name) != 0) {
      reader.reject("destinations", fmt::format("\"{}\" is listed twice with this format", url));
    }
    if (configs.size() == kMaxDestinationCount) {
      reader.reject("destinations", fmt::format("the limit is {} in all", kMaxDestinationCount));
    }
    configs.push_back(std::move(config));
  }
}

}  // namespace

std::vector<ExportConfig> read_exports(ConfigReader& root) {
  std::vector<ExportConfig> configs;
  for (ConfigReader* reader : root.get_tables("export")) read_destinations(*reader, configs);
  return configs;
}

}  // namespace chainkeeper
