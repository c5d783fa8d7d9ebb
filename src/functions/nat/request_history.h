// Tells a copy of an accounting request from a new request.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/detail/request_time.h"

namespace chainkeeper::nat {

// The requests that have changed one address.
//
// Invariant: a request that was sent before the latest change, and that the client also dated no
// later than that change, has no effect, however long it waited in the client or in a listener.
class RequestHistory {
 public:
  bool precedes_last_change(const SessionReport& report) const {
    return detail::get_first_send_time(report) < send_time_;
  }

  // Returns whether the request would have been a copy for the session of the last change, had it
  // not waited for longer than `retention`, for which an ended session has its row.
  bool repeats_last_session(const SessionReport& report, Duration max_unstated_delay,
                            Duration retention) const;

  // Of the last `subscriber release`.
  Time get_release_time() const { return release_time_; }
  void set_release_time(Time time) { release_time_ = time; }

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

  Time send_time_;
  Time release_time_;
  // Both are of the last change. The timestamp is 0 if it had none.
  std::uint32_t session_id_ = 0;
  std::uint32_t event_timestamp_ = 0;
  std::array<Interim, 5> interims_{};  // One for each bearer, the latest first.
};

}  // namespace chainkeeper::nat
