// Tells a copy of an accounting request from a new request.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/session.h"

namespace chainkeeper::nat {

// The requests that have changed one address.
//
// Invariant: a request that a listener received before the latest change, and that the client also
// dated no later than that change, has no effect, however long it waited for its stamp.
class RequestHistory {
 public:
  bool arrived_before_last_change(const SessionReport& report) const {
    return report.arrival_time < arrival_time_;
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

  static Interim describe_interim(const SessionReport& report);

  Time arrival_time_;
  std::array<Interim, 5> interims_{};  // One for each bearer, the latest first.
};

}  // namespace chainkeeper::nat
