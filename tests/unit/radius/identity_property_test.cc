// Compares the recorded identity with a model's holders, under seeded faults of the requests.
#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <set>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

constexpr int kSeedCount = 300;
constexpr int kHolderCount = 12;

// Times are in seconds.
struct Delivery {
  RequestFields fields;
  int holder_index = 0;  // For Accounting-On, the last holder that it ends.
  double event_time = 0;
  double processing_time = 0;
  double queued_seconds = 0;
};

// The holders of one address follow each other. Each seed selects the attributes and the faults.
class ClientModel {
 public:
  ClientModel(int seed, bool is_dual_stack, bool has_prefix_start)
      : is_dual_stack_(is_dual_stack), has_prefix_start_(has_prefix_start), random_(seed) {
    for (int index = 0; index < kHolderCount; ++index) add_holder(index);
    std::ranges::stable_sort(deliveries, {}, &Delivery::processing_time);
  }

  // Two events that are further apart have a provable order.
  double get_resolution() const {
    if (timestamp_rate_ == 1) return 1;
    return delay_rate_ == 1 && session_time_rate_ == 1 ? 4 : 32;
  }

  std::vector<Delivery> deliveries;
  std::vector<std::string> users;   // By holder.
  std::vector<double> start_times;  // Likewise.
  // Likewise: the session has no Start and is older than its address, so it looks like a stale one.
  std::vector<bool> stale_session_flags;

 private:
  bool draw_flag(double probability) { return draw_time(1) < probability; }
  double draw_time(double maximum) { return std::ldexp(random_(), -32) * maximum; }
  double draw_rate() { return std::array{0.0, 0.7, 1.0, 1.0}[random_() % 4]; }
  void advance_time() { now_ += draw_time(std::array{0.3, 3.0, 100.0}[random_() % 3]); }

  void add_holder(int index) {
    users.push_back(fmt::format("user{}", index));
    RequestFields fields{.user = users.back(), .session_id = std::to_string(next_id_)};
    if (!reuses_ids_) ++next_id_;
    // A session can get the address long after its start.
    const bool has_start = draw_flag(0.85);
    const double start_time = has_start ? now_ : now_ - 3600;
    start_times.push_back(start_time);
    fields.has_ipv6_prefix = !has_start && is_dual_stack_;
    stale_session_flags.push_back(!has_start && !(is_dual_stack_ && has_prefix_start_));
    const auto report_event = [&](StatusType status) {
      fields.status = status;
      fields.session_time.reset();
      if (status != StatusType::kStart && draw_flag(session_time_rate_)) {
        fields.session_time = static_cast<int>(now_ - start_time);
      }
      if (draw_flag(0.85)) add_deliveries(fields, index);
      advance_time();
    };
    report_event(has_start ? StatusType::kStart : StatusType::kInterim);
    while (draw_flag(0.5)) report_event(StatusType::kInterim);
    if (draw_flag(0.85)) return report_event(StatusType::kStop);
    // The client restarts, and forgets its retransmissions and its IDs. Two restarts within
    // one second would send equal requests.
    restart_time_ = now_ = std::max(now_, restart_time_ + 1);
    std::erase_if(deliveries, [&](const Delivery& delivery) {
      return delivery.processing_time - delivery.queued_seconds > now_;
    });
    next_id_ = 0;
    add_deliveries({StatusType::kAccountingOn}, index);
    advance_time();
  }

  void add_deliveries(RequestFields fields, int holder_index) {
    if (draw_flag(timestamp_rate_)) fields.timestamp = static_cast<int>(now_);
    const bool has_delay = draw_flag(delay_rate_);
    do {
      const double delay = draw_flag(0.3) ? draw_time(draw_flag(0.5) ? 3 : 29) : 0;
      const double queued_seconds = draw_flag(0.1) ? draw_time(60) : 0;
      if (has_delay) fields.delay = static_cast<int>(delay);
      deliveries.push_back({fields, holder_index, now_,
                            now_ + delay + draw_time(0.001) + queued_seconds, queued_seconds});
    } while (draw_flag(0.3));
  }

  bool is_dual_stack_;
  bool has_prefix_start_;
  std::mt19937 random_;
  double timestamp_rate_ = draw_rate();
  double delay_rate_ = draw_rate();
  double session_time_rate_ = draw_rate();
  bool reuses_ids_ = draw_flag(0.2);
  double now_ = 0;
  double restart_time_ = 0;
  int next_id_ = 0;
};

// What the delivered requests have said about one holder.
struct HolderKnowledge {
  double first_time = INFINITY;  // Of its Starts and Interim-Updates.
  double last_time = -INFINITY;
  bool has_ended = false;
};

void check_identities(bool is_dual_stack, bool has_prefix_start = true) {
  int decided_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    const ClientModel model(seed, is_dual_stack, has_prefix_start);
    AccountingChain chain;
    std::array<HolderKnowledge, kHolderCount> holders;
    std::vector<const Delivery*> delivered;
    std::set<std::string> started_users;
    int newest_index = -1;  // Of the holders with a Start or an Interim-Update.
    std::string trace = fmt::format("seed {}\n", seed);
    for (const Delivery& delivery : model.deliveries) {
      const RequestFields& fields = delivery.fields;
      chain.advance_to(delivery.processing_time);
      // A dual-stack session's Start has had only its prefix.
      if (has_prefix_start && fields.has_ipv6_prefix && started_users.insert(fields.user).second) {
        const double start_time = model.start_times[delivery.holder_index];
        chain.send_request({.user = fields.user,
                            .timestamp = static_cast<int>(std::floor(start_time)),
                            .delay = static_cast<int>(delivery.processing_time - start_time),
                            .session_id = fields.session_id,
                            .has_address = false,
                            .has_ipv6_prefix = true});
      }
      chain.send_request(fields, delivery.queued_seconds);
      if (delivered.size() % 16 == 15) chain.harness.fail_over();
      delivered.push_back(&delivery);
      const std::string user = chain.look_up_user();
      trace += fmt::format(
          "{:.3f}: status {} of {} id {} at {:.3f}, timestamp {}, session time {}, delay {}, "
          "queued {:.3f} gives \"{}\"\n",
          delivery.processing_time, static_cast<int>(fields.status), fields.user, fields.session_id,
          delivery.event_time, fields.timestamp.value_or(-1), fields.session_time.value_or(-1),
          fields.delay.value_or(-1), delivery.queued_seconds, user);

      HolderKnowledge& holder = holders[delivery.holder_index];
      if (fields.status == StatusType::kAccountingOn) {
        for (int index = 0; index <= delivery.holder_index; ++index)
          holders[index].has_ended = true;
      } else if (fields.status == StatusType::kStop) {
        holder.has_ended = true;
      } else {
        holder.first_time = std::min(holder.first_time, delivery.event_time);
        holder.last_time = std::max(holder.last_time, delivery.event_time);
        newest_index = std::max(newest_index, delivery.holder_index);
      }
      const bool has_holder = newest_index >= 0 && !holders[newest_index].has_ended;
      const std::string expected = has_holder ? model.users[newest_index] : "";
      // Each other holder has stopped before this one's last report, or is provably earlier.
      // The NAT withholds the identity of a dual-stack session whose Start is unknown.
      const bool may_be_withheld =
          has_holder && is_dual_stack && model.stale_session_flags[newest_index];
      const bool is_decided =
          has_holder && !may_be_withheld &&
          std::ranges::all_of(delivered, [&](const Delivery* other) {
            const double lead = holders[newest_index].last_time - other->event_time;
            // The same requests arise if the other one has the address, and this one is stale.
            const bool may_be_holder = model.stale_session_flags[newest_index] &&
                                       !std::isinf(holders[other->holder_index].last_time) &&
                                       !holders[other->holder_index].has_ended;
            return other->holder_index == newest_index ||
                   (lead > 2 * model.get_resolution() && !may_be_holder);
          });
      decided_count += is_decided ? 1 : 0;
      // If a holder's end is unreported, and the later ones have ended at about the time of its
      // first report, the requests equal those of the reverse order, in which it is the holder.
      const auto named =
          holders.begin() + (std::ranges::find(model.users, user) - model.users.begin());
      const bool is_indistinguishable =
          !user.empty() && !named->has_ended &&
          std::all_of(named + 1, holders.end(), [&](const HolderKnowledge& later) {
            const bool may_have_ended =
                later.has_ended || std::ranges::any_of(delivered, [&](const Delivery* other) {
                  return other->fields.status == StatusType::kAccountingOn &&
                         later.last_time - other->event_time < model.get_resolution();
                });
            return std::isinf(later.last_time) ||
                   (may_have_ended &&
                    later.last_time - named->first_time < 2 * model.get_resolution());
          });
      if ((is_decided || !(user.empty() || is_indistinguishable)) && user != expected) {
        ADD_FAILURE() << trace << "expected \"" << expected << '"';
        break;
      }
    }
  }
  EXPECT_GT(decided_count, kSeedCount * 5);
}

TEST(IdentityPropertyTest, DualStackSessionsWithoutAStartNameNoWrongHolder) {
  check_identities(/*is_dual_stack=*/true, /*has_prefix_start=*/false);
}

TEST(IdentityPropertyTest, IdentityIsTheLastReportedHoldersAndIsKnownIfTheRequestsDecideIt) {
  check_identities(/*is_dual_stack=*/true);
}

TEST(IdentityPropertyTest, SingleStackSessionThatChangesItsAddressIsKnownUnlessItMayBeStale) {
  check_identities(/*is_dual_stack=*/false);
}

// A client may go on reporting a single-stack session during its successor's. Any request may be
// lost. Each seed selects the time attributes.
TEST(IdentityPropertyTest, StaleSessionNeverGetsTheIdentityOrEndsTheHoldersState) {
  int unknown_session_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    struct Session {
      std::string user;
      int start_second = 0;
      bool is_reported = false;
      bool is_stopped = false;
    };
    std::mt19937 random(seed);
    AccountingChain chain;
    int second = 0;
    Session holder{.is_stopped = true};
    std::string trace = fmt::format("seed {}\n", seed);
    const auto report_event = [&](Session& session, StatusType status) {
      chain.advance_to(second += 35 + static_cast<int>(random() % 200));
      RequestFields fields{.status = status, .user = session.user};
      if (status == StatusType::kStart) {
        session.start_second = second;
      } else {
        fields.session_time = second - session.start_second;
      }
      if (seed % 2 == 0) fields.timestamp = second;
      if (seed % 4 < 2) fields.delay = 0;
      session.is_stopped = status == StatusType::kStop;
      if (random() % 3 == 0) return;
      const bool is_stale = &session != &holder;
      const bool was_reported = session.is_reported;
      const SessionEffect effect = chain.send_request(fields);
      session.is_reported = true;
      const std::string user = chain.look_up_user();
      trace += fmt::format("{}: status {} of {} gives \"{}\"\n", second, static_cast<int>(status),
                           session.user, user);
      if (!holder.is_reported || holder.is_stopped) return;
      if (status == StatusType::kStart) EXPECT_EQ(user, holder.user) << trace;
      EXPECT_TRUE(user.empty() || user == holder.user) << trace;
      if (!is_stale) return;
      unknown_session_count += was_reported ? 0 : 1;
      // Without a Start, the holder may not have the flows yet, and the stale Stop passes them on.
      if (status == StatusType::kInterim) EXPECT_NE(effect, SessionEffect::kHandover) << trace;
    };
    for (int index = 0; index < kHolderCount && !HasFailure(); ++index) {
      Session previous = std::exchange(holder, {fmt::format("user{}", index)});
      report_event(holder, StatusType::kStart);
      while (random() % 4 != 0) {
        if (previous.is_stopped || random() % 2 == 0) {
          report_event(holder, StatusType::kInterim);
        } else {
          report_event(previous, random() % 3 == 0 ? StatusType::kStop : StatusType::kInterim);
        }
      }
      if (random() % 3 == 0) report_event(holder, StatusType::kStop);
    }
  }
  EXPECT_GT(unknown_session_count, kSeedCount / 10);
}

// Each request arrives at once, and may be repeated up to 25 s later. Half of the seeds have no
// Event-Timestamp.
TEST(IdentityPropertyTest, ReconnectsWithOneIdKeepTheirIdentityAndPlanUnderRepetitions) {
  for (int seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    std::multimap<double, RequestFields> deliveries;
    std::uint8_t identifier = 0;
    int second = 0;
    const auto add_request = [&](RequestFields fields) {
      if (seed % 2 == 0) fields.timestamp = second;
      for (const int delay : {0, static_cast<int>(random() % 25) + 1}) {
        fields.delay = delay;
        fields.identifier = ++identifier;
        deliveries.emplace(second + delay + (fields.status == StatusType::kStop ? 0.1 : 0.3),
                           fields);
      }
    };
    for (int index = 0; index < kHolderCount; ++index) {
      add_request({.user = "alice", .plans = {index % 2 == 0 ? "basic" : "premium"}});
      const int session_time = 4 + static_cast<int>(random() % 20);
      second += session_time;
      add_request({.status = StatusType::kStop,
                   .user = "alice",
                   .session_time = session_time,
                   .has_address = random() % 4 != 0});
      second += std::array{0, 1, 5, 40}[random() % 4];
    }
    AccountingChain chain;
    std::string expected_plan;
    for (const auto& [time, fields] : deliveries) {
      SCOPED_TRACE(fmt::format("seed {}: status {} at {} with delay {}", seed,
                               static_cast<int>(fields.status), time, fields.delay.value_or(0)));
      chain.advance_to(time);
      const SessionEffect effect = chain.send_request(fields);
      const bool is_repeated = fields.delay != 0;
      if (!is_repeated) expected_plan = fields.plans.empty() ? "" : fields.plans.front();
      ASSERT_EQ(effect, is_repeated ? SessionEffect::kNone : SessionEffect::kHandover);
      ASSERT_EQ(chain.get_plan(), expected_plan);
      ASSERT_EQ(chain.look_up_user(), expected_plan.empty() ? "" : "alice");
    }
  }
}

}  // namespace
}  // namespace chainkeeper
