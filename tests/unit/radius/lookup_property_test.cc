// Compares the look-up of each packet with its sender, after every request has arrived.
#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <random>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

enum class DelayMode : std::uint8_t { kIncreasing, kZero, kAbsent };

// Times are in seconds.
struct ModelSession {
  std::string user;
  double start_time = 0;
  double end_time = INFINITY;
  double last_event_time = 0;
  double min_delay = INFINITY;  // Of its requests.
};

// The holders of one address follow each other. Each request arrives, up to 25 s late.
class RetransmissionModel {
 public:
  explicit RetransmissionModel(int seed)
      : has_timestamp_(seed % 2 == 0),
        has_stop_address_(seed / 2 % 2 == 0),
        delay_mode_(static_cast<DelayMode>(seed / 4 % 3)),
        is_punctual_(seed % 11 == 0),
        random_(seed) {
    const int session_count = 2 + static_cast<int>(random_() % 3);
    for (int index = 0; index < session_count; ++index)
      add_session(index + 1 < session_count || random_() % 2 == 0);
  }

  // Returns whether the requests equal those of a history in which only `user` has the address at
  // `time`. Requests that state no time move their session by their shortest delay.
  bool is_apparent_holder(const std::string& user, double time) const {
    if (has_timestamp_ || delay_mode_ == DelayMode::kIncreasing) return false;
    return std::ranges::all_of(sessions, [&](const ModelSession& session) {
      // The Stop of another session may be lost.
      const double end_time = session.user == user ? session.end_time : session.last_event_time;
      const double distance = std::max(session.start_time + session.min_delay - time,
                                       time - end_time - session.min_delay);
      return session.user == user ? distance < kResolution + 1 : distance > -kResolution;
    });
  }

  bool is_punctual() const { return is_punctual_; }
  // A late session then equals a later one whose predecessor's Stop is lost.
  bool has_false_delays() const { return !is_punctual_ && delay_mode_ == DelayMode::kZero; }

  std::vector<ModelSession> sessions;
  std::multimap<double, RequestFields> requests;  // By arrival time.
  std::map<double, std::string> packets;          // The sender by time.

 private:
  // A rounded time, and the lateness that has no event. A session's end has two rounded times.
  static constexpr double kResolution = 1.6;

  double draw_time(double maximum) { return std::ldexp(random_(), -32) * maximum; }

  void add_session(bool has_stop) {
    sessions.push_back({fmt::format("user{}", sessions.size()), now_});
    add_request(StatusType::kStart);
    now_ += kResolution;
    for (auto count = 1 + random_() % 7; count > 0; --count) {
      packets.emplace(now_, sessions.back().user);
      now_ += 0.5;
      if (random_() % 10 == 0) add_request(StatusType::kInterim);
    }
    now_ += kResolution - 0.5;
    if (!has_stop) return;
    sessions.back().end_time = now_;
    add_request(StatusType::kStop);
    now_ += std::array{0.001, 0.2, 1.5}[random_() % 3];
  }

  void add_request(StatusType status) {
    ModelSession& session = sessions.back();
    session.last_event_time = now_;
    RequestFields fields{.status = status,
                         .user = session.user,
                         .has_address = status != StatusType::kStop || has_stop_address_};
    if (has_timestamp_) fields.timestamp = static_cast<int>(now_);
    if (status != StatusType::kStart)
      fields.session_time = static_cast<int>(now_ - session.start_time);
    do {
      const double delay =
          is_punctual_ || random_() % 2 == 0 ? 0 : 1 + draw_time(random_() % 2 == 0 ? 8 : 24);
      if (delay_mode_ != DelayMode::kAbsent)
        fields.delay = delay_mode_ == DelayMode::kZero ? 0 : static_cast<int>(delay);
      session.min_delay = std::min(session.min_delay, delay);
      requests.emplace(now_ + delay, fields);
    } while (random_() % 8 == 0);
  }

  bool has_timestamp_;
  bool has_stop_address_;
  DelayMode delay_mode_;
  bool is_punctual_;
  std::mt19937 random_;
  double now_ = 100 + draw_time(1);
};

// Answers as the port look-up does, from the `session` events of one address.
class IdentityLog {
 public:
  void add_events(const std::vector<Json>& events) {
    std::ranges::copy_if(events, std::back_inserter(events_),
                         [](const Json& event) { return event["event_type"] == "session"; });
  }

  // Returns "" if the address had no identity, or if a late report has put it in doubt.
  std::string find_user(const std::string& timestamp) const {
    std::string user;
    for (const Json& event : events_) {
      if (event["timestamp"] > timestamp) break;
      if (event["action"] == "start") user = event["identity"]["user_name"];
      if (event["action"] == "stop") user.clear();
    }
    const auto is_in_doubt = [&](const Json& event) {
      return event.contains("late_since") && event["late_since"] <= timestamp &&
             timestamp < event.value("late_until", event["timestamp"]) &&
             (event["action"] == "late_start" || event["identity"]["user_name"] == user);
    };
    return std::ranges::any_of(events_, is_in_doubt) ? "" : user;
  }

 private:
  std::vector<Json> events_;
};

TEST(LookupPropertyTest, NoPacketGetsAnotherUserThanTheRequestsShow) {
  constexpr int kHistoryCount = 3000;
  for (int seed = 0; seed < kHistoryCount && !HasFailure(); ++seed) {
    const RetransmissionModel model(seed);
    AccountingChain chain;
    const Time origin = chain.harness.get_time();
    const auto format_seconds = [&](double seconds) {
      return format_time(origin + std::chrono::milliseconds(std::lround(seconds * 1000)));
    };
    IdentityLog log;
    std::string trace = fmt::format("seed {}", seed);
    for (const auto& [time, fields] : model.requests) {
      chain.advance_to(time);
      chain.send_request(fields);
      const std::vector<Json> events = chain.harness.take_events();
      log.add_events(events);
      trace += fmt::format("\n{:.2f}: status {} of {}, session time {}:", time,
                           static_cast<int>(fields.status), fields.user,
                           fields.session_time.value_or(-1));
      for (const Json& event : events) trace += " " + event.value("action", "");
    }
    for (const auto& [time, sender] : model.packets) {
      const std::string user = log.find_user(format_seconds(time));
      if (model.is_punctual() || !(user.empty() || model.is_apparent_holder(user, time)))
        ASSERT_EQ(user, sender) << "packet at " << time << ", " << trace;
    }
    const ModelSession& last = model.sessions.back();
    const std::string holder = std::isinf(last.end_time) ? last.user : "";
    const std::string user = log.find_user(format_seconds(1000));
    if (!user.empty() || !model.has_false_delays()) EXPECT_EQ(user, holder) << trace;
  }
}

}  // namespace
}  // namespace chainkeeper
