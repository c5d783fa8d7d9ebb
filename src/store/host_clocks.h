#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "net/node.h"
#include "protocol/clock_messages.h"

namespace chainkeeper {

inline constexpr int kMaxDriftDivisor = 2000;  // NTP slews a clock by at most 500 ppm.

// The clock of one host. Each offset is a time since 1970 minus this process's monotonic time.
struct HostClock {
  Duration filtered_offset{};  // Without a step that is younger than HostClocks::kStepDelay.
  Duration wall_offset{};
};

// Measures the wall clocks of this store node and of the peers that its groups ask about.
class HostClocks {
 public:
  // A node ignores a step of its wall clock until the step has lasted this long.
  static constexpr Duration kStepDelay = 60s;

  // `read_monotonic_clock` may be empty if no time passes during a poll, as in a simulation.
  HostClocks(Transport& transport, std::function<Time()> read_wall_clock,
             std::function<MonotonicTime()> read_monotonic_clock)
      : transport_(transport),
        read_wall_clock_(std::move(read_wall_clock)),
        read_monotonic_clock_(std::move(read_monotonic_clock)) {}

  // Returns nothing until `node` has answered; after its death, its last measurement. Also keeps
  // `node` measured for some seconds.
  std::optional<HostClock> find_clock(const NodeId& node);

  // Increases with each measurement.
  std::uint64_t get_revision() const { return revision_; }

  void handle_query(const SocketAddress& from, const ClockQuery& query, MonotonicTime now);
  void handle_reply(const ClockReply& reply);
  void poll(MonotonicTime now);

 private:
  struct Peer {
    SocketAddress address;
    std::optional<HostClock> clock;
    std::optional<ClockReply> reply;    // Waits for the next poll.
    MonotonicTime answered_query_time;  // A reply to an earlier query is ignored.
    MonotonicTime next_query_time;
    int unused_round_count = 0;
  };

  void measure_own_clock();
  void apply_reply(Peer& peer);
  void send_query(std::uint64_t incarnation, Peer& peer);

  Transport& transport_;
  std::function<Time()> read_wall_clock_;
  std::function<MonotonicTime()> read_monotonic_clock_;
  std::optional<HostClock> own_clock_;
  std::optional<MonotonicTime> step_time_;  // Of the step that own_clock_ is ignoring.
  std::map<std::uint64_t, Peer> peers_;     // By incarnation.
  std::uint64_t revision_ = 0;
  MonotonicTime now_;
  MonotonicTime next_round_time_;
};

}  // namespace chainkeeper
