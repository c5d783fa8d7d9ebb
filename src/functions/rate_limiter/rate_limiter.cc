#include "rate_limiter.h"

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "aggregate_policer.h"
#include "assignment_directory.h"
#include "chainkeeper/detail/request_time.h"
#include "counters.h"
#include "deferred_buckets.h"
#include "error_policer.h"
#include "grant_server.h"
#include "inspector.h"
#include "plan_assignments.h"
#include "plan_history.h"
#include "state_migration.h"
#include "subscriber.h"
#include "token_history.h"

namespace chainkeeper {
namespace rate_limiter {
namespace {

enum class DropReason : std::uint8_t { kOverSubscriberRate, kOverAggregateRate };

constexpr std::array kDirections{Direction::kOutbound, Direction::kInbound};

// Passes a packet to the complete phase, after any request for its aggregate's tokens.
struct PolicePacket {
  static constexpr std::uint8_t kCode = 13;
  using Result = bool;

  enum class Source : std::uint32_t { kNoAggregate, kWindow, kRequest };

  PlanId plan{};
  Source source = Source::kNoAggregate;  // Of the aggregate's tokens.
  std::uint32_t is_excess = 0;           // See Demand.

  static std::uint64_t get_shard_key() { return 0; }
};

class LimiterShard final : public SharedState {
 public:
  explicit LimiterShard(SharedSetup& setup) : grants_(setup), assignments_(setup) {}

  void process_clock_step(Duration step) override { grants_.apply_clock_step(step); }

 private:
  GrantServer grants_;
  AssignmentDirectory assignments_;
};

class RateLimiter final : public Function {
 public:
  RateLimiter(TableSetup& setup, const Settings& settings, std::uint32_t partition)
      : settings_(settings),
        subscribers_(setup, Subscriber::kTableName,
                     {.max_row_count = settings.max_bucket_count, .expiry = Expiry::kDeferred}),
        token_history_(setup, "token_history", Phase::kProcess, settings.max_bucket_count),
        plans_(setup, "plans", Phase::kProcess, settings, partition),
        history_(setup),
        assignments_(setup, settings, partition),
        aggregates_(setup, partition),
        deferred_buckets_(setup, settings, assignments_),
        deferred_plans_(setup, "aggregate_plans", Phase::kComplete, settings, partition),
        error_policer_(setup, settings) {
    subscribers_.set_expiry_handler(
        [this](SubscriberRow row, Context& context) { expire_subscriber(row, context); });
    subscribers_.set_describer(
        [this](const SubscriberKey& row_key, const Subscriber& row, Time, Json& key, Json& value) {
          describe_subscriber(settings_.address_plan, row_key, row.counters,
                              settings_.get_plan(row_key.get_id(), row.assigned_plan), key, value);
        });
  }

  bool prefetch_rows(const Packet& packet, int /*round*/) override {
    subscribers_.prefetch(get_subscriber_key(settings_, packet));
    return false;
  }

  void prefetch_completion_rows(const Packet& packet) override {
    deferred_buckets_.prefetch(get_subscriber_key(settings_, packet));
  }

  void process_packet(const Packet& packet, Context& context) override {
    if (packet.is_icmp_error) [[unlikely]] {
      if (is_gateway_error(packet, context)) return;
      if (error_policer_.applies_to(packet))
        return context.call(FindAssignment{settings_.get_subscriber(packet.icmp_error_source)});
    }
    const Time now = context.get_time();
    const SubscriberKey key = get_subscriber_key(settings_, packet);
    const SubscriberRow row = find_or_add_row(key, packet, context);
    if (!row) [[unlikely]] {
      return process_untracked_packet(packet, context);
    }
    const Plan& plan = get_recent_plan(key.get_id(), row->assigned_plan);
    PlanTable::Value& plan_row = plans_.get_value({plan.id, key.get_direction()}, now);
    apply_reloads(key, *row, plan, plan_row.generation, get_steady_arrival(packet, context),
                  context);
    if (plan.aggregate || row->is_deferred())
      return process_deferred_packet(packet, *row, plan, context);
    const bool has_passed = token_history_.try_take(key, row->bucket, packet, context);
    row->counters.add_packet(packet, has_passed);
    plan_row.counters.add_packet(packet, has_passed);
    if (!has_passed) context.drop(DropReason::kOverSubscriberRate);
  }

  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    const OperationResult& last = results.back();
    if (last.is<FindAssignment>()) [[unlikely]] {
      return police_foreign_error(packet, last.get_result<FindAssignment>().value(), context);
    }
    bool is_granted = false;
    for (const OperationResult& result : results.first(results.size() - 1)) {
      if (result.is<RequestGrant>()) {
        aggregates_.start_window(result, context.get_time());
      } else if (result.is<RequestPacketTokens>()) {
        is_granted = result.get_result<RequestPacketTokens>().value_or(false);
      } else {
        deferred_buckets_.apply_change(result, context);
      }
    }
    const auto operation = last.get_operation<PolicePacket>();
    const auto decide = [&](bool has_aggregate_tokens) {
      return decide_deferred_packet(packet, operation, has_aggregate_tokens, context);
    };
    if (operation.source == PolicePacket::Source::kWindow) {
      aggregates_.spend_tokens({operation.plan, packet.direction}, packet.ip_byte_count,
                               operation.is_excess != 0, decide);
    } else {
      decide(is_granted || operation.source == PolicePacket::Source::kNoAggregate);
    }
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    for (const OperationResult& result : results) deferred_buckets_.apply_change(result, context);
  }

  void process_reload(Context& context) override {
    const Time now = context.get_time();
    assignments_.erase_former_subscribers(context);
    const std::uint32_t generation = history_.record_reload(settings_, context);
    for (const Plan& plan : settings_.plans) {
      for (const Direction direction : kDirections) {
        plans_.get_value({plan.id, direction}, now).generation = generation;
        if (plan.aggregate) aggregates_.publish_limit(plan, direction, context);
      }
    }
  }

  void process_recovery(RecoveryScope /*scope*/, Context& context) override {
    assignments_.process_recovery(context);
  }

  void process_command(const Json& command, Context& context) override {
    apply_assignment(assignments_.execute_command(command, context), context);
  }

  SessionEffect admit_session(const SessionReport& report, Context& context) override {
    keeps_assignment_ = assignments_.has_command_after(settings_.get_subscriber(report.subscriber),
                                                       detail::get_command_cutoff(report, context));
    return SessionEffect::kHandover;
  }

  void process_session(const SessionReport& report, Context& context) override {
    if (std::exchange(keeps_assignment_, false) || report.status == SessionStatus::kStop) return;
    const HostId host = settings_.get_subscriber(report.subscriber);
    const std::string& plan_name = assignments_.select_plan_name(report);
    // A new owner inherits no plan, even if its own is unknown and therefore refused.
    if (report.has_new_owner && std::ranges::count(settings_.plans, plan_name, &Plan::name) == 0) {
      assignments_.erase_assignment(host, context);
      apply_assignment(host, context);
    }
    if (report.plan.empty()) return;
    assignments_.assign_plan(host, plan_name, context);
    apply_assignment(host, context);
  }

  std::vector<ResourceUsage> get_usage() const override {
    return {{"buckets", subscribers_.get_row_count(), settings_.max_bucket_count},
            {"assigned_plans", assignments_.get_assignment_count(), settings_.max_bucket_count}};
  }

  void inspect_subscriber(const IpAddress& subscriber, Time /*now*/, Json& fields) const override {
    inspector_.inspect_subscriber(get_host_id(subscriber), fields);
  }
  void inspect_plans(Json& plans) const override { inspector_.inspect_plans(plans); }
  std::optional<std::uint32_t> scan_subscribers(
      const SubscriberScan& scan, Time /*now*/,
      std::vector<SubscriberCount>& counts) const override {
    return inspector_.scan_subscribers(scan, counts);
  }

  void process_release(const IpAddress& subscriber, Context& context) override {
    for (const Direction direction : kDirections) {
      if (const SubscriberRow row =
              subscribers_.find({settings_.get_subscriber(subscriber), direction}))
        row.erase();
    }
    if (!keeps_assignment_)
      assignments_.erase_assignment(settings_.get_subscriber(subscriber), context);
  }

  void complete_release(const IpAddress& subscriber, std::span<const OperationResult> /*results*/,
                        Context& /*context*/) override {
    for (const Direction direction : kDirections)
      deferred_buckets_.erase_bucket({settings_.get_subscriber(subscriber), direction});
  }

 private:
  using SubscriberRow = Table<SubscriberKey, Subscriber>::Row;

  void apply_assignment(HostId host, Context& context) {
    for (const Direction direction : kDirections) {
      const SubscriberRow row = subscribers_.find({host, direction});
      if (!row) continue;
      // The earlier reloads apply under the previous plan, and the new limit from now on.
      update_limit(row, get_steady_time(context), context);
      row->assigned_plan = assignments_.get_plan(host);
      update_limit(row, get_steady_time(context), context);
    }
  }

  // The packets of a train have one subscriber.
  const Plan& get_recent_plan(HostId host, PlanTag assigned_plan) {
    if (recent_plan_key_ != std::pair(host, assigned_plan)) {
      recent_plan_key_ = {host, assigned_plan};
      recent_plan_ = &settings_.get_plan(host, assigned_plan);
    }
    return *recent_plan_;
  }

  // The table is full: only an aggregate limits the packet.
  [[gnu::noinline]] void process_untracked_packet(const Packet& packet, Context& context) {
    const HostId host = get_subscriber_key(settings_, packet).get_id();
    const Plan& plan = settings_.get_plan(host, assignments_.get_plan(host));
    if (plan.aggregate) return defer_packet(packet, plan, Demand{}, context);
    PlanTable::Value& plan_row = plans_.get_value({plan.id, packet.direction}, context.get_time());
    ++plan_row.untracked_packet_count;
    plan_row.counters.add_packet(packet, /*has_passed=*/true);
  }

  [[gnu::noinline]] void process_deferred_packet(const Packet& packet, Subscriber& subscriber,
                                                 const Plan& plan, Context& context) {
    const SubscriberKey key = get_subscriber_key(settings_, packet);
    const Time arrival_time = get_steady_arrival(packet, context);
    Demand demand{.starts_shadow = plan.aggregate && subscriber.aggregate_plan != plan.id};
    if (demand.starts_shadow) [[unlikely]] {
      enter_aggregate(key, subscriber, arrival_time, context);
      subscriber.aggregate_plan = plan.id;
    }
    if (arrival_time >= subscriber.bucket.get_latest_arrival())
      demand.shadow = subscriber.bucket.get_plain_bucket();
    demand.is_excess = !token_history_.try_take(key, subscriber.bucket, packet, context);
    subscriber.bucket.record_arrival(arrival_time);
    defer_packet(packet, plan, demand, context);
  }

  static void enter_aggregate(const SubscriberKey& key, Subscriber& subscriber, Time time,
                              Context& context) {
    ArrivalBucket bucket = subscriber.bucket;
    if (subscriber.is_deferred()) {
      // The new aggregate does not know the drops of the previous one, so the shadow starts full.
      subscriber.bucket = ArrivalBucket(bucket.get_limit(), time);
      subscriber.bucket.record_arrival(bucket.get_latest_arrival());
      return;
    }
    // The complete phase has a history of its own.
    if (!subscriber.counters.is_zero()) bucket.discard_history();
    context.defer_operation(CreateBucket{{key}, bucket});
  }

  void defer_packet(const Packet& packet, const Plan& plan, const Demand& demand,
                    Context& context) {
    PolicePacket operation{.plan = plan.id, .is_excess = demand.is_excess ? 1U : 0U};
    if (plan.aggregate) {
      operation.source =
          aggregates_.request_tokens(packet, get_subscriber_key(settings_, packet).get_id(), plan,
                                     demand, context)
              ? PolicePacket::Source::kWindow
              : PolicePacket::Source::kRequest;
    }
    context.defer_operation(operation);
  }

  // Returns whether the packet passes.
  bool decide_deferred_packet(const Packet& packet, const PolicePacket& operation,
                              bool has_aggregate_tokens, Context& context) {
    PlanTable::Value& plan_row =
        deferred_plans_.get_value({operation.plan, packet.direction}, context.get_time());
    const std::optional<bool> verdict =
        deferred_buckets_.police_packet(packet, has_aggregate_tokens, context);
    if (!verdict) ++plan_row.untracked_packet_count;
    const bool has_own_tokens = verdict.value_or(operation.is_excess == 0);
    const bool has_passed = has_own_tokens && has_aggregate_tokens;
    plan_row.counters.add_packet(packet, has_passed);
    if (has_passed) return true;
    // An excess packet has tokens only from an earlier overload, which may have ended.
    const bool is_own_excess = operation.is_excess != 0 &&
                               operation.source == PolicePacket::Source::kWindow &&
                               aggregates_.has_full_grant({operation.plan, packet.direction});
    context.drop(has_own_tokens && !is_own_excess ? DropReason::kOverAggregateRate
                                                  : DropReason::kOverSubscriberRate);
    return false;
  }

  [[gnu::noinline]] void police_foreign_error(const Packet& packet, PlanTag assigned_plan,
                                              Context& context) {
    const Time now = context.get_time();
    const Plan& plan =
        settings_.get_plan(settings_.get_subscriber(packet.icmp_error_source), assigned_plan);
    const bool has_passed = error_policer_.police_error(packet, plan, context);
    deferred_plans_.get_value({plan.id, packet.direction}, now)
        .counters.add_packet(packet, has_passed);
    if (!has_passed) context.drop(DropReason::kOverSubscriberRate);
  }

  // Returns the row with a refreshed deadline, or no row if the table has no capacity for it.
  SubscriberRow find_or_add_row(const SubscriberKey& key, const Packet& packet,
                                const Context& context) {
    const Time now = context.get_time();
    const SubscriberRow row = subscribers_.find(key);
    if (!row) [[unlikely]] {
      return add_row(key, get_steady_arrival(packet, context), now);
    }
    if (row.get_deadline() < now + settings_.idle_timeout) row.set_deadline(get_idle_deadline(now));
    return row;
  }

  [[gnu::noinline]] SubscriberRow add_row(SubscriberKey key, Time arrival_time, Time now) {
    if (!has_capacity(key)) return {};
    const PlanTag assigned_plan = assignments_.get_plan(key.get_id());
    const Plan& plan = settings_.get_plan(key.get_id(), assigned_plan);
    const SubscriberRow row = subscribers_.insert(key, get_idle_deadline(now));
    row->generation = plans_.get_value({plan.id, key.get_direction()}, now).generation;
    row->assigned_plan = assigned_plan;
    row->bucket = ArrivalBucket(plan.limit, arrival_time);
    return row;
  }

  // It is rounded up so that it changes only four times per idle timeout.
  Time get_idle_deadline(Time now) const {
    return now + settings_.idle_timeout + settings_.idle_timeout / 4;
  }

  // Remote hosts can send to any unused address of the subscriber prefixes. Half of the table is
  // therefore reserved for subscribers that send.
  bool has_capacity(const SubscriberKey& key) const {
    if (subscribers_.get_row_count() < settings_.max_bucket_count / 2) return true;
    return !subscribers_.is_full() &&
           (key.get_direction() == Direction::kOutbound ||
            subscribers_.peek({key.get_id(), Direction::kOutbound}) != nullptr);
  }

  // A reload applies to the packets that are stamped after it. So it takes effect by `latest_time`,
  // from which they may have arrived.
  void apply_reloads(const SubscriberKey& key, Subscriber& subscriber, const Plan& plan,
                     std::uint64_t generation, Time latest_time, Context& context) {
    if (subscriber.generation == generation && subscriber.bucket.get_limit() == plan.limit) return;
    apply_new_limits(key, subscriber, plan, generation, latest_time, context);
  }

  [[gnu::noinline]] void apply_new_limits(const SubscriberKey& key, Subscriber& subscriber,
                                          const Plan& plan, std::uint64_t generation,
                                          Time latest_time, Context& context) {
    const auto set_limit = [&](const RateLimit& limit, Time time) {
      if (subscriber.bucket.get_limit() == limit) return;
      token_history_.set_limit(key, subscriber.bucket, limit, time, context);
      if (subscriber.is_deferred()) context.defer_operation(SetBucketLimit{{key}, limit, time});
    };
    while (subscriber.generation < generation) {
      if (const auto change = history_.find_limit_change(++subscriber.generation, key.get_id(),
                                                         subscriber.assigned_plan, plan.limit)) {
        set_limit(change->limit, std::min(change->time, latest_time));
      }
    }
    // The configuration can also change without a reload, when a cluster restores its state.
    set_limit(plan.limit, latest_time);
  }

  void update_limit(SubscriberRow row, Time latest_time, Context& context) {
    const SubscriberKey key = row.get_key();
    const Plan& plan = settings_.get_plan(key.get_id(), row->assigned_plan);
    apply_reloads(key, *row, plan,
                  plans_.get_value({plan.id, key.get_direction()}, context.get_time()).generation,
                  latest_time, context);
  }

  // A new row starts full, so a row expires only once it is full under the current plan, for every
  // packet that can still come.
  void expire_subscriber(SubscriberRow row, Context& context) {
    const Time now = context.get_time();
    const Time complete_until = context.get_steady_clock().complete_until;
    update_limit(row, complete_until, context);
    const Time full_time = row->get_full_time(complete_until);
    if (full_time > complete_until) {
      row.set_deadline(std::clamp<Time>(to_deadline(full_time, context), now + Duration{1},
                                        now + kMaxIdleTimeout));
    } else if (row->is_deferred()) {
      context.defer_operation(EraseBucket{row.get_key()});
    }
  }

  const Settings& settings_;
  Table<SubscriberKey, Subscriber> subscribers_;
  TokenHistory token_history_;
  PlanTable plans_;
  PlanHistory history_;
  PlanAssignments assignments_;
  AggregatePolicer aggregates_;
  DeferredBuckets deferred_buckets_;
  PlanTable deferred_plans_;  // Counts the verdicts of the complete phase.
  ErrorPolicer error_policer_;
  Inspector inspector_{settings_, assignments_, subscribers_, deferred_buckets_.get_table()};
  // The current request was sent before the subscriber's `set-plan`. False between two records.
  bool keeps_assignment_ = false;
  std::pair<HostId, PlanTag> recent_plan_key_;
  const Plan* recent_plan_ = &settings_.get_plan({}, {});
};

FunctionFactory load_limiter(ConfigReader& config, const AddressPlan& plan) {
  return [settings = std::make_shared<const Settings>(read_settings(config, plan))](
             TableSetup& setup, std::uint32_t partition) {
    return std::make_unique<RateLimiter>(setup, *settings, partition);
  };
}

}  // namespace
}  // namespace rate_limiter

FunctionType make_rate_limiter_type() {
  return {
      .name = "rate_limiter",
      .drop_reasons = {"over_subscriber_rate", "over_aggregate_rate"},
      .accepts_nat64_flows = true,
      .accepts_subscriber_ranges = true,
      .load = rate_limiter::load_limiter,
      .create_shared_state =
          [](SharedSetup& setup) { return std::make_unique<rate_limiter::LimiterShard>(setup); },
      .state_version = 3,  // It adds operations and tables, and changes no row.
      .migrate_state = rate_limiter::migrate_saved_state,
      .repartition_state =
          [](const SavedFunctionState& saved, const SavedFunctionState& next) {
            move_subscriber_rows(saved, next, rate_limiter::PlanAssignments::kTableName);
            move_subscriber_rows(saved, next, rate_limiter::PlanAssignments::kCommandTableName);
            move_subscriber_rows(saved, next, rate_limiter::AssignmentPublisher::kTableName);
          },
      .retired_tables = rate_limiter::list_retired_tables(),
      .runs_previous_state_version = true,
      .list_plans = rate_limiter::list_plan_names,
      .names_dependent_hosts = true};
}

}  // namespace chainkeeper
