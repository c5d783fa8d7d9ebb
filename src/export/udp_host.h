// The evidence of loss that the UDP destinations on one host share.
//
// Linux limits its ICMP errors to one per second for each sending host, so one destination's errors
// can suppress another's. And while a neighbor cache has the address of a dead host, datagrams
// cause no error at all (arp(7)).
//
// Invariant: a failure count increases whenever datagrams may have been lost in either way.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/monotonic_time.h"

namespace chainkeeper {

// The result of a TCP connection attempt. A reset is an answer.
enum class HostReachability : std::uint8_t { kAnswering, kSilent, kUnreachable };

struct HostFailureCounts {
  std::uint64_t error_count = 0;   // The datagrams of the last seconds may be lost.
  std::uint64_t outage_count = 0;  // The host may have been down, so any unconfirmed one may be.

  friend bool operator==(const HostFailureCounts&, const HostFailureCounts&) = default;
};

// All methods are thread-safe.
class UdpHost {
 public:
  // Together with the probes of reachability, retries stay below the limit for ICMP errors.
  static constexpr Duration kRetryInterval = 3s;

  // Starts a thread that calls record_reachability for the host of `address`.
  void start_probes(const sockaddr_storage& address);
  void record_reachability(HostReachability reachability, MonotonicTime now);
  // A destination has had an error, other than for the one datagram of a retry.
  void record_failure(MonotonicTime now);

  HostFailureCounts get_failure_counts() const;
  // Returns true if the host has answered a probe, but not the last one.
  bool is_down() const;
  // Returns when the caller may send one datagram, whose error no other one suppresses.
  MonotonicTime reserve_retry_time(MonotonicTime now);

 private:
  void add_failure(bool is_outage, MonotonicTime now);

  mutable std::mutex mutex_;
  HostFailureCounts failure_counts_;
  MonotonicTime next_retry_time_;
  std::optional<HostReachability> reachability_;
  bool has_answered_ = false;
  std::jthread thread_;
};

class UdpHostTable {
 public:
  // Returns the host of the peer of the connected `socket`. It lasts while a caller holds it.
  std::shared_ptr<UdpHost> find_host(int socket);

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<UdpHost>> hosts_;  // By numeric address.
};

}  // namespace chainkeeper
