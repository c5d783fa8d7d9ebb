// Tells a copy of an accounting request from a new request.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/session.h"

namespace chainkeeper::nat {

// The requests that have changed one address.
//
// Invariant: a request that was sent before the latest change, and that the client also dated no
// later than that change, has no effect, however long it waited in the client or in a listener.
class RequestHistory {
 public:
  bool precedes_last_change(const SessionReport& report) const {
    return get_first_send_time(report) < send_time_;
  }

  // Returns whether the last Interim-Update of the session had the same attributes. A
  // retransmission changes only Acct-Delay-Time (RFC 2866 section 5.2).
  bool equals_last_interim(const SessionReport& report) const;

  // For a request that had an effect.
  void add_request(const SessionReport& report);

 private:
  struct Interim {
    std::uint32_t session_id = 0;
    std::uint32_t hash = 0;

    bool operator==(const Interim&) const = default;
  };

  // On the listener's clock, so a step of the client's clock does not change it.
  static Time get_first_send_time(const SessionReport& report) {
    return report.arrival_time - std::chrono::seconds(report.delay_seconds.value_or(0));
  }
  static Interim describe_interim(const SessionReport& report);

  Time send_time_;
  std::array<Interim, 5> interims_{};  // One for each bearer, the latest first.
};

}  // namespace chainkeeper::nat
