// Generates what the subscribers of a packet gateway do, and what its RADIUS client sends.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "unit/radius/accounting_cluster.h"

namespace chainkeeper {

// Times are in seconds. The default is a normal client.
struct ClientProfile {
  const char* name = "";
  double mean_duration = 1800;
  double mean_gap = 60;
  double interim_interval = 300;  // 0 for none.
  double loss = 0.02;             // Of each request and each response.
  double outage_share = 0;
  double move_share = 0.02;     // Of the Interim-Updates.
  bool allows_returns = false;  // A session can move to an address that it has had.
  double bearer_share = 0.1;
  double clock_offset = 0;
  double clock_step = 0;  // Added at a random time.
  double listener_clock_offset = 0;
  bool has_timestamp = true;
  bool updates_delay = false;
  bool has_session_time = true;
  bool reuses_ids = false;
  bool has_unique_ids = false;  // As the operator declares.
  // Accounting-On, Stops without an address, updates after a Stop, and `subscriber release`.
  bool has_anomalies = false;
  bool loses_state = false;  // By restores of backups and by `recover`.
};

// A time during which a person had an address. Address n includes prefix n if `is_dual_stack`.
struct TrueHolding {
  std::string user;
  int address = 0;
  bool is_dual_stack = false;
  double start = 0;
  double end = 0;
};

struct RequestArrival {
  RequestFields fields;
  // The holding that it ends, if it is the Stop of a last bearer with an address.
  std::optional<std::size_t> stopped_holding;
};
struct PacketArrival {
  std::size_t holding = 0;
};
struct ReleaseCommand {
  int address = 0;
};

struct AccessHistory {
  std::vector<TrueHolding> holdings;
  std::multimap<double, std::variant<RequestArrival, PacketArrival, ReleaseCommand>> inputs;
  double duration = 0;
};

AccessHistory generate_access_history(const ClientProfile& profile, std::uint64_t seed);

}  // namespace chainkeeper
