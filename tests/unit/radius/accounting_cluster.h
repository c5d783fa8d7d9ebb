// A NAT, a rate limiter and a collector in one thread. Requests enter as datagrams, and look-ups
// read the event files.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "chainkeeper/harness.h"
#include "collector/identity_lookup.h"
#include "launcher/interrupt.h"
#include "protocol/event_messages.h"
#include "protocol/types.h"

namespace chainkeeper {

enum class StatusType : std::uint8_t { kStart = 1, kStop, kInterim, kAccountingOn = 7 };

// Times are in seconds since the creation of the cluster.
struct RequestFields {
  StatusType status = StatusType::kStart;
  std::string user;  // The IMSI.
  std::optional<int> timestamp;
  std::optional<int> session_time;
  std::optional<int> delay;
  std::string session_id;  // By default `user`.
  std::string plan;
  std::optional<int> address = 7;  // In 100.64.0.0/24.
  std::optional<int> prefix;       // A /64 in fd00::/56.
  bool is_last_bearer = false;
  std::string user_name;
  std::optional<int> host;  // Makes `prefix` a Framed-IPv6-Address with this last byte.
};

struct PublicEndpoint {
  IpAddress address;
  std::uint16_t port = 0;

  bool operator==(const PublicEndpoint&) const = default;
};

class AccountingCluster {
 public:
  explicit AccountingCluster(const std::string& nat_settings = "");

  static Time to_time(double seconds);
  static IpAddress get_ipv4_address(int address);
  static IpAddress get_ipv6_address(int prefix, int host = 1);

  void advance_to(double seconds);
  // Returns the effect on the first address. The listener's clock is `clock_error` seconds ahead.
  SessionEffect send_request(const RequestFields& fields, double clock_error = 0);
  void release_address(int address = 7);
  PublicEndpoint send_packet(int address = 7);
  void add_store_event(std::string_view type, const Json& fields);

  // Return "" if the address has none.
  std::string get_owner(int address = 7);
  std::string get_plan(int address = 7);

  // Writes the new events, and returns the directories of a look-up.
  std::vector<std::filesystem::path> collect_events();
  void discard_uncollected_events() {
    take_events();
    lines_.clear();
  }

  // Returns the uncollected events, for a caller that writes its own archive.
  std::string take_lines() { return std::exchange(lines_, {}); }
  void add_line(const std::string& line) { lines_ += line + '\n'; }
  // Ends the open file, and lets the next one begin after a gap until the present.
  void skip_uncollected_events();

  void save_state();
  // Restores the saved state after a planned stop. Nothing must have happened since the save.
  void restore_saved_state(double seconds);
  // Both return to the saved state at `seconds`, and lose the events that were not collected.
  void restore_backup(double seconds);
  void recover_partition(double seconds);

  Harness& get_harness() { return *harness_; }

 private:
  using Input = std::function<void(Harness&)>;

  void apply_input(const Input& input);
  void take_events();
  EventPosition find_position();
  void replay_saved_inputs();
  std::string find_value(const char* table, int address, const char* pointer);

  std::string config_;
  std::optional<Harness> harness_;
  std::vector<Input> inputs_;  // Since the first start, without those that were lost.
  std::size_t saved_input_count_ = 0;
  EventPosition saved_position_;
  TemporaryDirectory directory_;
  ClusterLayout layout_{.cluster_id = 1, .partition_count = 1};
  EventPosition collected_position_;
  std::uint64_t batch_count_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::string lines_;  // Not yet collected.
};

}  // namespace chainkeeper
