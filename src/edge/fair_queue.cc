#include "edge/fair_queue.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace chainkeeper {
namespace {

constexpr double kReservedRateFactor = 1.5;
// A token bucket holds the tokens of this time, and those of a few packets.
constexpr Duration kBucketDuration = 100ms;
constexpr int kBucketPacketCount = 8;

// A queue's *level* grows with the logarithm of its length. At this one it may grow until its class
// has half of its memory.
constexpr std::size_t kHalfMemoryLevel = 48;
constexpr std::size_t kFlowLevelWeight = 7;

// Beyond this many accounts without a packet, their past service is forgotten.
constexpr std::size_t kMaxIdleAccountCount = 1U << 17U;

// The numbers of outcomes that a mean cost covers.
constexpr int kAccountCostWeight = 4;
constexpr int kInitialCostWeight = 4;
constexpr Duration kMaxUnknownCost = 20us;

std::size_t get_level(std::uint64_t packet_count) { return std::bit_width(packet_count / 8); }

}  // namespace

bool FairQueue::Account::take_tokens(Duration cost, MonotonicTime arrival_time) {
  if (reserved_rate == 0) return false;
  const Duration duration = scale_duration(cost, 1 / reserved_rate);
  if (full_time - arrival_time > kBucketDuration + (kBucketPacketCount - 1) * duration)
    return false;
  full_time = std::max(full_time, arrival_time) + duration;
  return true;
}

bool FairQueue::push_packet(const QueuedPacket& packet, const Position& position, Duration time,
                            const Limit& limit) {
  flows_.prefetch(position.order_key);
  Account& account = get_account(position.account);
  const auto found = flows_.find(position.order_key);
  Flow* flow = found != flows_.end() ? found->second : nullptr;
  // Outcomes have shown whose flow it is. It moves as a whole, and so keeps its order.
  if (flow != nullptr && flow->account != &account) move_flow(*flow, account);
  const Duration cost = get_base_cost(packet.bytes.size()) + get_expected_cost(account);
  const bool is_reserved = account.take_tokens(cost, packet.origin.arrival_time);
  const bool is_parent_reserved =
      position.account.is_unowned && parent_.take_tokens(cost, packet.origin.arrival_time);
  if (!has_room(packet, account, flow, is_reserved, limit)) {
    if (flow != nullptr && !limit.is_stalled) flow->has_overflowed = true;
    add_counts(account, /*packet_count=*/0, is_reserved ? 1 : 0, is_parent_reserved ? 1 : 0);
    return false;
  }

  if (flow == nullptr) {
    flow = flows_[position.order_key] = &flow_pool_.take_object();
    flow->key = position.order_key;
    flow->account = &account;
    account.flows.push_back(*flow);
    ++account.flow_count;
  }
  append_packet(*flow, packet, time, is_reserved);
  add_counts(account, /*packet_count=*/1, is_reserved ? 1 : 0, is_parent_reserved ? 1 : 0);
  return true;
}

bool FairQueue::replace_stale_packet(const QueuedPacket& packet, OrderKey order_key, Duration time,
                                     MonotonicTime stale_end, DropHandler drop_packet) {
  const auto found = flows_.find(order_key);
  if (found == flows_.end()) return false;
  Flow& flow = *found->second;
  const PacketPool::Entry& first = *flow.first_entry;
  if (first.origin.arrival_time >= stale_end ||
      get_memory_byte_count(first.byte_count) < get_memory_byte_count(packet.bytes.size())) {
    return false;
  }
  append_packet(flow, packet, time, first.is_reserved);
  drop_packet(take_first_packet(flow));
  return true;
}

// Both leave the counts of the account to the caller.
void FairQueue::append_packet(Flow& flow, const QueuedPacket& packet, Duration time,
                              bool is_reserved) {
  PacketPool::Entry& entry = pool_.store_packet(packet);
  entry.time = time;
  entry.is_reserved = is_reserved;
  entry.group = origins_.add_origin(packet.origin);
  (flow.packet_count++ == 0 ? flow.first_entry : flow.last_entry->next) = &entry;
  flow.last_entry = &entry;
  ++packet_count_;
  const std::size_t byte_count = get_memory_byte_count(entry.byte_count);
  byte_count_ += byte_count;
  shared_byte_count_ += is_reserved ? 0 : byte_count;
}

QueuedPacket FairQueue::take_first_packet(Flow& flow) {
  PacketPool::Entry& entry = *std::exchange(flow.first_entry, flow.first_entry->next);
  --flow.packet_count;
  origins_.remove_origin(entry.origin, entry.group);
  --packet_count_;
  const std::size_t byte_count = get_memory_byte_count(entry.byte_count);
  byte_count_ -= byte_count;
  shared_byte_count_ -= entry.is_reserved ? 0 : byte_count;
  return pool_.take_packet(entry);
}

// `flow` is null if it has no packet yet. Shared packets have at most two thirds of the memory, and
// reserved ones the rest.
bool FairQueue::has_room(const QueuedPacket& packet, const Account& account, const Flow* flow,
                         bool is_reserved, const Limit& limit) const {
  const std::size_t byte_count = get_memory_byte_count(packet.bytes.size());
  const auto fits_level = [&](std::size_t used_count, std::size_t max_count, std::size_t level) {
    return (used_count + byte_count) * (kHalfMemoryLevel + level) <= max_count * kHalfMemoryLevel;
  };
  const std::size_t max_byte_count = limit.max_byte_count;
  if (get_byte_count() + byte_count > max_byte_count) return false;
  if (is_reserved) {
    return fits_level(get_byte_count() - shared_byte_count_, max_byte_count - shared_byte_count_,
                      get_level(account.get_reserved_count()));
  }
  if (flow != nullptr && flow->packet_count >= flow->max_packet_count) return false;
  const std::uint64_t flow_length = flow != nullptr ? flow->packet_count + 1 : 1;
  const std::uint64_t length = account.get_shared_count() + 1;
  const bool is_unowned = account.id.is_unowned;
  // A long queue has at least half of the mean length.
  if (limit.refuses_long_queues &&
      2 * length >= (is_unowned ? unowned_round_ : round_).get_mean_shared_count() &&
      2 * flow_length * std::max(account.flow_count, 1U) >= length) {
    return false;
  }
  const std::size_t reserved_byte_count = get_byte_count() - shared_byte_count_;
  return fits_level(
      shared_byte_count_, std::min(max_byte_count / 3 * 2, max_byte_count - reserved_byte_count),
      (length > 1 ? 2 : 1) + get_level((is_unowned ? parent_ : account).get_shared_count()) +
          get_level(length) + kFlowLevelWeight * get_level(flow_length));
}

void FairQueue::pop_packet(Duration time, PacketPredicate is_futile, PacketSender send_packet,
                           DropHandler drop_packet) {
  const ServiceRound::Turn outer_turn = round_.choose_turn();
  const bool is_unowned = outer_turn.member == &parent_;
  const ServiceRound::Turn turn = is_unowned ? unowned_round_.choose_turn() : outer_turn;
  auto& account = static_cast<Account&>(*turn.member);
  Flow& flow = account.flows.front();
  if (flow.packet_count == 1) flows_.prefetch(flow.key);
  const bool is_late =
      time - flow.first_entry->time > (flow.has_overflowed ? kOverflowTimeout : kTimeout);
  if (is_late) flow.max_packet_count = flow.packet_count;
  const QueuedPacket packet = take_first_packet(flow);

  const bool is_dropped =
      is_late || (account.flow_count >= kMinSweepFlowCount && is_futile(packet));
  // A new account must not wait in debt because other new accounts are costly.
  const Duration expected_cost = get_expected_cost(account);
  const Charge charge{
      account.id, expected_cost,
      account.has_known_cost() ? expected_cost : std::min(expected_cost, kMaxUnknownCost),
      !is_dropped && turn.list == ServiceRound::List::kReserved,
      !is_dropped && outer_turn.list == ServiceRound::List::kReserved};
  if (!is_dropped) {
    const Duration cost = get_base_cost(packet.bytes.size()) + charge.paid_cost;
    round_.charge_turn(outer_turn, cost);
    if (is_unowned) unowned_round_.charge_turn(turn, cost);
  }
  add_counts(account, /*packet_count=*/-1, charge.is_reserved ? -1 : 0,
             charge.is_parent_reserved ? -1 : 0);
  if (flow.packet_count == 0) {
    flow.unlink();
    --account.flow_count;
    flows_.erase(flow.key);
    flow_pool_.free_objects.push_back(&flow);
  } else if (!is_dropped && account.flow_count > 1) {
    flow.unlink();
    account.flows.push_back(flow);
  }
  is_dropped ? drop_packet(packet) : send_packet(packet, charge);
}

void FairQueue::record_reported_cost(const Charge& charge, Duration cost) {
  Account& account = get_account(charge.account);
  if (!account.has_known_cost()) initial_cost_ += (cost - initial_cost_) / kInitialCostWeight;
  account.outcome_count = std::min(account.outcome_count + 1, kAccountCostWeight);
  account.reported_cost += (cost - account.reported_cost) / account.outcome_count;
  account.correct_charge(cost - charge.paid_cost, charge.is_reserved);
  if (charge.account.is_unowned)
    parent_.correct_charge(cost - charge.paid_cost, charge.is_parent_reserved);
}

void FairQueue::reset_accounts(Duration initial_cost) {
  CHECK_INVARIANT(packet_count_ == 0, "{} packets are queued", packet_count_);
  accounts_ = {};
  flows_ = {};
  account_pool_ = {};
  flow_pool_ = {};
  max_account_count_ = 0;
  std::destroy_at(&parent_);
  std::construct_at(&parent_);
  parent_.reserved_rate = kReservedRateFactor * rates_.get_estimate(kUnownedParentKey).rate;
  initial_cost_ = initial_cost;
}

// A packet may be the only one of its flow.
std::size_t FairQueue::get_memory_byte_count(std::size_t packet_byte_count) {
  return PacketPool::get_memory_byte_count(packet_byte_count) + sizeof(Flow);
}

FairQueue::Account& FairQueue::get_account(AccountId id) {
  if (const auto found = accounts_.find(id); found != accounts_.end()) [[likely]]
    return *found->second;
  if (accounts_.size() >= max_account_count_) {
    absl::erase_if(accounts_, [this](const auto& item) {
      if (item.second->flow_count > 0) return false;
      account_pool_.free_objects.push_back(item.second);
      return true;
    });
    max_account_count_ = accounts_.size() + kMaxIdleAccountCount;
  }
  Account& account = *(accounts_[id] = &account_pool_.take_object());
  account.id = id;
  const auto [rate, reported_cost] = rates_.get_estimate(id.key);
  account.reserved_rate = kReservedRateFactor * rate;
  account.reported_cost = reported_cost;
  return account;
}

// A flood cannot raise the estimate for an earlier account.
Duration FairQueue::get_expected_cost(const Account& account) const {
  return account.has_known_cost() ? account.reported_cost : initial_cost_;
}

// A reservation is the right to send any one packet of the account, so it survives a drop.
void FairQueue::add_counts(Account& account, int packet_count, int reserved_count,
                           int parent_reserved_count) {
  const auto add_to_member = [packet_count](ServiceRound& round, Account& member, int count) {
    const std::uint32_t total_count = member.get_packet_count() + packet_count;
    round.set_counts(member, total_count,
                     std::min(member.get_reserved_count() + count, total_count));
  };
  if (!account.id.is_unowned) return add_to_member(round_, account, reserved_count);
  add_to_member(unowned_round_, account, reserved_count);
  add_to_member(round_, parent_, parent_reserved_count);
}

void FairQueue::move_flow(Flow& flow, Account& account) {
  const auto packet_count = static_cast<int>(flow.packet_count);
  add_counts(*flow.account, -packet_count, /*reserved_count=*/0, /*parent_reserved_count=*/0);
  --flow.account->flow_count;
  flow.unlink();
  flow.account = &account;
  account.flows.push_back(flow);
  ++account.flow_count;
  add_counts(account, packet_count, /*reserved_count=*/0, /*parent_reserved_count=*/0);
}

}  // namespace chainkeeper
