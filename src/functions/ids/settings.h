// The configuration of the intrusion detector, apart from its rules.
#pragma once

#include <cstdint>

#include "chainkeeper/config.h"
#include "interval_set.h"

namespace chainkeeper::ids {

struct Limit {
  std::uint32_t per_partition = 0;
  std::uint32_t per_host = 0;
};

struct Settings {
  Position stream_depth = 1 << 20;  // kUnbounded if there is no limit.
  Position match_span = 8 << 10;
  Position max_out_of_order_bytes = 256 << 10;
  Limit flow_limit{2'000'000, 65'536};
  Limit buffer_limit{256U << 20U, 4U << 20U};
  Duration tcp_timeout = std::chrono::seconds(7440);
  Duration udp_timeout = std::chrono::seconds(300);  // For every protocol other than TCP.
  Duration unanswered_timeout = std::chrono::seconds(120);
  Duration closed_timeout = std::chrono::seconds(10);
  Duration fragment_timeout = std::chrono::seconds(60);
  bool verifies_checksums = false;
  bool drops_at_limit = false;
  bool drops_beyond_depth = false;
};

Settings read_settings(ConfigReader& config);

}  // namespace chainkeeper::ids
