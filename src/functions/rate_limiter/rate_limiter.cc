#include "rate_limiter.h"

#include <algorithm>
#include <array>
#include <memory>
#include <optional>

#include "aggregate_policer.h"
#include "assignment_directory.h"
#include "backlog_credit.h"
#include "counters.h"
#include "error_policer.h"
#include "pending_imports.h"
#include "plan_assignments.h"
#include "plan_history.h"

namespace chainkeeper {
namespace rate_limiter {
namespace {

enum class DropReason : std::uint8_t { kOverSubscriberRate, kOverAggregateRate };

constexpr std::array kDirections{Direction::kOutbound, Direction::kInbound};

// Subscribers without a bucket share this many rows of delays, so that table is never full.
constexpr std::uint32_t kUntrackedDelaySlotCount = 1U << 18U;

struct Subscriber {
  std::uint32_t generation = 0;
  PlanTag assigned_plan{};  // A copy from PlanAssignments, so that a packet reads no other row.
  // Under an aggregate plan the shard has the subscriber's bucket, and this one is charged for
  // every packet, passed or not. It therefore never has more tokens than the shard's, and equals
  // it once it is full. Until then the shard keeps the bucket, under any plan.
  TokenBucket bucket;
  Counters counters;
  PlanId shared_plan{};  // The plan whose shard has the bucket, or 0.

  void leave_shard_if_full(Time now) {
    if (bucket.get_token_count(now) == bucket.get_limit().burst_byte_count) shared_plan = {};
  }
};

class LimiterShard final : public SharedState {
 public:
  explicit LimiterShard(SharedSetup& setup) : policer_(setup), assignments_(setup) {
    policer_.declare_appended_tables(setup);
  }

 private:
  AggregatePolicer policer_;
  AssignmentDirectory assignments_;
};

class RateLimiter final : public Function {
 public:
  RateLimiter(TableSetup& setup, const Settings& settings, std::uint32_t partition)
      : settings_(settings),
        partition_(static_cast<std::uint16_t>(partition)),
        subscribers_(setup, "subscribers", {.max_row_count = settings.max_bucket_count}),
        plans_(setup, "plans", Phase::kProcess, settings, partition),
        history_(setup),
        aggregate_subscribers_(setup, "aggregate_subscribers", {.phase = Phase::kComplete}),
        aggregate_plans_(setup, "aggregate_plans", Phase::kComplete, settings, partition),
        retired_error_buckets_(setup, "error_senders"),
        assignments_(setup, settings, partition) {
    history_.declare_plan_limits(setup);
    recent_delay_.emplace(setup, "recent_delay");
    credit_.emplace(setup, "backlog_debts", settings.max_bucket_count);
    error_policer_.emplace(setup, settings);
    subscriber_delays_.emplace(setup, "subscriber_delays", settings.max_bucket_count);
    pending_imports_.emplace(setup, settings.max_bucket_count);
    untracked_delays_.emplace(setup, "untracked_delays", kUntrackedDelaySlotCount);
    subscribers_.set_expiry_handler(
        [this](SubscriberRow row, Context& context) { expire_subscriber(row, context); });
    subscribers_.set_describer(
        [this](const SubscriberKey& row_key, const Subscriber& row, Time, Json& key, Json& value) {
          describe_subscriber(row_key, row.counters,
                              settings_.get_plan(row_key.get_id(), row.assigned_plan), key, value);
        });
    aggregate_subscribers_.set_describer(
        [this](const SubscriberKey& row_key, const Counters& row, Time, Json& key, Json& value) {
          const HostId host = row_key.get_id();
          describe_subscriber(row_key, row, settings_.get_plan(host, assignments_.get_plan(host)),
                              key, value);
        });
  }

  bool prefetch_rows(const Packet& packet, int /*round*/) override {
    subscribers_.prefetch(get_subscriber_key(packet));
    return false;
  }

  void prefetch_completion_rows(const Packet& packet) override {
    aggregate_subscribers_.prefetch(get_subscriber_key(packet));
  }

  void process_packet(const Packet& packet, Context& context) override {
    recent_delay_->record_delay(context.get_queueing_delay(), context.get_time());
    if (ErrorPolicer::applies_to(packet)) [[unlikely]] {
      return context.call(FindAssignment{get_host_id(packet.icmp_error_source)});
    }
    const Time now = context.get_time();
    const SubscriberKey key = get_subscriber_key(packet);
    const SubscriberRow row =
        find_or_add_row(subscribers_, key, now, [&] { return make_subscriber(key, now); });
    if (!row) [[unlikely]] {
      return process_untracked_packet(packet, context);
    }
    const Plan& plan = get_recent_plan(key.get_id(), row->assigned_plan);
    PlanTable::Value& plan_row = plans_.get_value({plan.id, key.get_direction()}, now);
    apply_reloads(key, *row, plan, plan_row.generation, context);
    if (row->shared_plan != PlanId{} && (row->shared_plan != plan.id || !plan.aggregate_limit))
        [[unlikely]] {
      move_bucket(key, *row, plan, context);
    }
    const Duration delay = subscriber_delays_->record_delay(
        key.get_id(), context.get_queueing_delay(), recent_delay_->get_delay(), now);
    const Backlog backlog{delay,
                          credit_->lend_tokens(key, row->bucket, packet.ip_byte_count, delay, now)};
    police_packet(packet, *row, plan, plan_row, backlog, context);
  }

  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    const OperationResult& result = results.back();
    if (result.is<FindAssignment>()) [[unlikely]] {
      return police_foreign_error(packet, result.get_result<FindAssignment>().value(), context);
    }
    import_buckets(results.first(results.size() - 1), context);
    const Time now = context.get_time();
    Verdict verdict = result.get_result<PolicePacket>().value();
    if (verdict == Verdict::kAwaitsImport) [[unlikely]] {
      verdict = pending_imports_->decide_packet(result.get_operation<PolicePacket>(), context);
    }
    const bool has_passed = verdict == Verdict::kPass;
    if (!has_passed) {
      context.drop(verdict == Verdict::kOverSubscriberRate ? DropReason::kOverSubscriberRate
                                                           : DropReason::kOverAggregateRate);
    }
    const PlanId plan = result.get_operation<PolicePacket>().current_plan;
    PlanTable::Value& plan_row = aggregate_plans_.get_value({plan, packet.direction}, now);
    plan_row.counters.add_packet(packet, has_passed);
    if (const auto row = find_or_add_row(aggregate_subscribers_, get_subscriber_key(packet), now,
                                         [] { return Counters{}; })) {
      row->add_packet(packet, has_passed);
    } else {
      ++plan_row.untracked_packet_count;
    }
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    import_buckets(results, context);
  }

  void process_reload(Context& context) override {
    const Time now = context.get_time();
    const std::uint32_t generation = history_.record_reload(settings_, now);
    for (const Plan& plan : settings_.plans) {
      for (const Direction direction : kDirections) {
        const PlanKey key{plan.id, direction};
        plans_.get_value(key, now).generation = generation;
        // An idle aggregate must not continue to refill at its previous rate.
        if (plan.aggregate_limit) context.post(AggregateBuckets::Take{key, *plan.aggregate_limit});
      }
    }
  }

  void process_command(const Json& command, Context& context) override {
    apply_assignment(assignments_.execute_command(command, context), context);
  }

  void process_session(const SessionReport& report, Context& context) override {
    if (report.status == SessionStatus::kStop || report.plan.empty()) return;
    const HostId host = get_host_id(report.subscriber);
    assignments_.assign_plan(host, assignments_.select_plan_name(report), context);
    apply_assignment(host, context);
  }

  std::vector<ResourceUsage> get_usage() const override {
    return {{"buckets", subscribers_.get_row_count(), settings_.max_bucket_count},
            {"assigned_plans", assignments_.get_assignment_count(), settings_.max_bucket_count}};
  }

  // The shard's bucket needs no operation: the first packet of a new row replaces it.
  void process_release(const IpAddress& subscriber, Context& context) override {
    erase_rows(subscribers_, subscriber);
    assignments_.erase_assignment(get_host_id(subscriber), context);
    for (const Direction direction : kDirections)
      credit_->erase_debt({get_host_id(subscriber), direction});
  }

  void complete_release(const IpAddress& subscriber, std::span<const OperationResult> /*results*/,
                        Context& /*context*/) override {
    erase_rows(aggregate_subscribers_, subscriber);
  }

 private:
  using SubscriberRow = Table<SubscriberKey, Subscriber>::Row;

  void apply_assignment(HostId host, Context& context) {
    for (const Direction direction : kDirections) {
      const SubscriberRow row = subscribers_.find({host, direction});
      if (!row) continue;
      // The earlier reloads apply under the previous plan, and the new limit from now on.
      update_limit(row, context);
      row->assigned_plan = assignments_.get_plan(host);
      update_limit(row, context);
      move_bucket(row.get_key(), *row, settings_.get_plan(host, row->assigned_plan), context);
    }
  }

  template <typename Value>
  static void erase_rows(Table<SubscriberKey, Value>& table, const IpAddress& subscriber) {
    for (const Direction direction : kDirections) {
      if (const auto row = table.find({get_host_id(subscriber), direction})) row.erase();
    }
  }

  Subscriber make_subscriber(const SubscriberKey& key, Time now) {
    const PlanTag assigned_plan = assignments_.get_plan(key.get_id());
    const Plan& plan = settings_.get_plan(key.get_id(), assigned_plan);
    const std::uint64_t generation =
        plans_.get_value({plan.id, key.get_direction()}, now).generation;
    return {static_cast<std::uint32_t>(generation), assigned_plan, TokenBucket(plan.limit, now)};
  }

  // The packets of a train have one subscriber.
  const Plan& get_recent_plan(HostId host, PlanTag assigned_plan) {
    if (recent_plan_key_ != std::pair(host, assigned_plan)) {
      recent_plan_key_ = {host, assigned_plan};
      recent_plan_ = &settings_.get_plan(host, assigned_plan);
    }
    return *recent_plan_;
  }

  // The table is full: the packet gets a full bucket, and only an aggregate limit applies.
  [[gnu::noinline]] void process_untracked_packet(const Packet& packet, Context& context) {
    const Time now = context.get_time();
    const HostId host = get_subscriber_key(packet).get_id();
    const Plan& plan = settings_.get_plan(host, assignments_.get_plan(host));
    PlanTable::Value& plan_row = plans_.get_value({plan.id, packet.direction}, now);
    Subscriber untracked{.bucket = TokenBucket(plan.limit, now)};
    if (!plan.aggregate_limit) ++plan_row.untracked_packet_count;
    // The subscriber may have a bucket for the other direction, or have had one.
    const Duration tracked_delay =
        subscriber_delays_->record_delay(host, {}, recent_delay_->get_delay(), now);
    const Duration delay = untracked_delays_->record_delay(
        HostId{hash_value(host) % kUntrackedDelaySlotCount}, context.get_queueing_delay(),
        recent_delay_->get_delay(), now);
    police_packet(packet, untracked, plan, plan_row, {std::max(tracked_delay, delay)}, context);
  }

  [[gnu::noinline]] void police_foreign_error(const Packet& packet, PlanTag assigned_plan,
                                              Context& context) {
    const Time now = context.get_time();
    const Plan& plan = settings_.get_plan(get_host_id(packet.icmp_error_source), assigned_plan);
    const bool has_passed = error_policer_->police_error(packet, plan, now);
    aggregate_plans_.get_value({plan.id, packet.direction}, now)
        .counters.add_packet(packet, has_passed);
    if (!has_passed) context.drop(DropReason::kOverSubscriberRate);
  }

  // Returns the row with a refreshed deadline, or no row if `table` has no capacity for it.
  template <typename Value, typename MakeValue>
  typename Table<SubscriberKey, Value>::Row find_or_add_row(Table<SubscriberKey, Value>& table,
                                                            const SubscriberKey& key, Time now,
                                                            MakeValue make_value) {
    const auto row = table.find(key);
    if (!row) [[unlikely]] {
      return add_row(table, key, now, make_value);
    }
    if (row.get_deadline() < now + settings_.idle_timeout) row.set_deadline(get_idle_deadline(now));
    return row;
  }

  template <typename Value, typename MakeValue>
  [[gnu::noinline]] typename Table<SubscriberKey, Value>::Row add_row(
      Table<SubscriberKey, Value>& table, SubscriberKey key, Time now, MakeValue make_value) {
    if (!has_capacity(table, key)) return {};
    const auto row = table.insert(key, get_idle_deadline(now));
    *row = make_value();
    return row;
  }

  // It is rounded up so that it changes only four times per idle timeout.
  Time get_idle_deadline(Time now) const {
    return now + settings_.idle_timeout + settings_.idle_timeout / 4;
  }

  // Remote hosts can send to any unused address of the subscriber prefixes. Half of the table is
  // therefore reserved for subscribers that send.
  template <typename Value>
  bool has_capacity(const Table<SubscriberKey, Value>& table, const SubscriberKey& key) const {
    if (table.get_row_count() < settings_.max_bucket_count / 2) return true;
    return table.get_row_count() < settings_.max_bucket_count &&
           (key.get_direction() == Direction::kOutbound ||
            table.peek({key.get_id(), Direction::kOutbound}) != nullptr);
  }

  void apply_reloads(const SubscriberKey& key, Subscriber& subscriber, const Plan& plan,
                     std::uint64_t generation, Context& context) const {
    if (subscriber.generation == generation && subscriber.bucket.get_limit() == plan.limit) return;
    apply_new_limits(key, subscriber, plan, generation, context);
  }

  [[gnu::noinline]] void apply_new_limits(const SubscriberKey& key, Subscriber& subscriber,
                                          const Plan& plan, std::uint64_t generation,
                                          Context& context) const {
    while (subscriber.generation < generation) {
      if (const auto change = history_.find_limit_change(++subscriber.generation, key.get_id(),
                                                         subscriber.assigned_plan, plan.limit)) {
        apply_limit_change(key, subscriber, *change, context);
      }
    }
    // The configuration can also change without a reload, when a cluster restores its state.
    apply_limit_change(key, subscriber, {plan.limit, context.get_time()}, context);
  }

  static void apply_limit_change(const SubscriberKey& key, Subscriber& subscriber,
                                 const LimitChange& change, Context& context) {
    if (subscriber.bucket.get_limit() == change.limit) return;
    subscriber.leave_shard_if_full(change.time);
    subscriber.bucket.set_limit(change.limit, change.time);
    if (subscriber.shared_plan == PlanId{}) return;
    context.post(SetBucketLimit{subscriber.shared_plan, key, change.time, subscriber.bucket});
  }

  // Prepares the bucket for `plan`, which may differ from the plan whose shard has it.
  [[gnu::noinline]] static void move_bucket(const SubscriberKey& key, Subscriber& subscriber,
                                            const Plan& plan, Context& context) {
    const Time now = context.get_time();
    subscriber.leave_shard_if_full(now);
    if (subscriber.shared_plan == PlanId{} || !plan.aggregate_limit) return;
    const auto get_shard = [&](PlanId id) {
      return get_plan_shard_key(id, key.get_direction()) % context.get_shard_count();
    };
    if (get_shard(subscriber.shared_plan) != get_shard(plan.id)) {
      context.call(ExportBucket{subscriber.shared_plan, key, now, subscriber.bucket, plan.id});
      context.post(ExpectBucket{plan.id, key, now, subscriber.bucket});
    }
    subscriber.shared_plan = plan.id;
  }

  void import_buckets(std::span<const OperationResult> results, Context& context) {
    for (const OperationResult& result : results) pending_imports_->import_bucket(result, context);
  }

  [[gnu::noinline]] void police_in_shard(const Packet& packet, Subscriber& subscriber,
                                         const Plan& plan, const Backlog& backlog,
                                         Context& context) const {
    const Time now = context.get_time();
    const bool replaces_bucket = subscriber.shared_plan == PlanId{};
    if (replaces_bucket) subscriber.shared_plan = plan.id;
    const auto idle_duration =
        std::chrono::ceil<std::chrono::seconds>(get_idle_deadline(now) - now);
    context.call(
        PolicePacket{.plan = subscriber.shared_plan,
                     .current_plan = plan.id,
                     .aggregate_limit = plan.aggregate_limit.value_or(RateLimit{}),
                     .subscriber = get_subscriber_key(packet).get_id(),
                     .stamp_time = now,
                     .lower_bound = subscriber.bucket,
                     .backlog = backlog,
                     .byte_count = packet.ip_byte_count,
                     .direction = packet.direction,
                     .replaces_bucket = replaces_bucket,
                     .idle_second_count = static_cast<std::uint16_t>(idle_duration.count()),
                     .partition = partition_});
    subscriber.bucket.take_saturating(packet.ip_byte_count, now);
  }

  [[gnu::always_inline]] void police_packet(const Packet& packet, Subscriber& subscriber,
                                            const Plan& plan, PlanTable::Value& plan_row,
                                            const Backlog& backlog, Context& context) const {
    if (plan.aggregate_limit || subscriber.shared_plan != PlanId{}) {
      return police_in_shard(packet, subscriber, plan, backlog, context);
    }
    const bool has_passed = subscriber.bucket.try_take(packet.ip_byte_count, context.get_time());
    subscriber.counters.add_packet(packet, has_passed);
    plan_row.counters.add_packet(packet, has_passed);
    if (!has_passed) context.drop(DropReason::kOverSubscriberRate);
  }

  void update_limit(SubscriberRow row, Context& context) {
    const SubscriberKey key = row.get_key();
    const Plan& plan = settings_.get_plan(key.get_id(), row->assigned_plan);
    apply_reloads(key, *row, plan,
                  plans_.get_value({plan.id, key.get_direction()}, context.get_time()).generation,
                  context);
  }

  // A new row starts full, so a row expires only once it is full under the current plan.
  void expire_subscriber(SubscriberRow row, Context& context) {
    const Time now = context.get_time();
    update_limit(row, context);
    row.set_deadline(std::min<Time>(row->bucket.get_full_time(now), now + kMaxIdleTimeout));
  }

  const Settings& settings_;
  std::uint16_t partition_;
  Table<SubscriberKey, Subscriber> subscribers_;
  PlanTable plans_;
  PlanHistory history_;
  // The verdicts of aggregate plans are known only in the complete phase, which counts them here.
  Table<SubscriberKey, Counters> aggregate_subscribers_;
  PlanTable aggregate_plans_;
  Table<HostId, TokenBucket> retired_error_buckets_;  // Only state version 0 has rows.
  PlanAssignments assignments_;
  // Saved state fixes the order of the tables, so the constructor's body declares these last.
  std::optional<RecentDelay> recent_delay_;  // Of the whole partition.
  std::optional<BacklogCredit<SubscriberKey>> credit_;
  std::optional<ErrorPolicer> error_policer_;
  std::optional<SubscriberDelays> subscriber_delays_;
  std::optional<PendingImports> pending_imports_;
  std::optional<SubscriberDelays> untracked_delays_;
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
      .load = rate_limiter::load_limiter,
      .create_shared_state =
          [](SharedSetup& setup) { return std::make_unique<rate_limiter::LimiterShard>(setup); },
      .state_version = 1,
      .migrate_state = rate_limiter::publish_saved_assignments};
}

}  // namespace chainkeeper
