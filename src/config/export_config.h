// The [[export]] tables, which only collectors use.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper {

enum class ExportFormat : std::uint8_t { kSyslog, kIpfix };
enum class ExportTransport : std::uint8_t { kTcp, kTls, kUdp };

// One destination of an [[export]].
struct ExportConfig {
  std::string name;  // The format and the URL. It identifies the stored cursor.
  ExportFormat format = ExportFormat::kSyslog;
  ExportTransport transport = ExportTransport::kTcp;
  std::string host;
  std::uint16_t port = 0;
  std::set<std::string, std::less<>> event_types;
  Duration confirmation_interval{};
  Time start_time;                        // Earlier events are not sent.
  std::uint64_t max_bits_per_second = 0;  // 0 for no limit.
  std::uint32_t observation_domain = 0;
  // PEM files on the collectors' hosts. Each can be empty.
  std::string ca_path;
  std::string certificate_path;
  std::string key_path;

  friend bool operator==(const ExportConfig&, const ExportConfig&) = default;
};

// `root` is the top-level table. Throws InputError.
std::vector<ExportConfig> read_exports(ConfigReader& root);

}  // namespace chainkeeper
