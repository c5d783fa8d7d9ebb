#include "edge/service_round.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr int kReservedCostPerSharedCost = 15;
// The service that a class may take at once after it has had less than its part.
constexpr Duration kMaxReservedBurst = 100ms;
constexpr Duration kMaxSparseBurst = 1ms;
constexpr int kMeanCostWeight = 64;
// With the quantum's part of the mean cost, this bounds the turns without a packet.
constexpr Duration kMinQuantum = get_base_cost(1500);
constexpr int kQuantaPerMeanCost = 2;

}  // namespace

void ServiceRound::set_counts(Member& member, std::uint32_t packet_count,
                              std::uint32_t reserved_count) {
  const std::uint32_t former_shared_count = member.get_shared_count();
  if (reserved_count == 0) {
    member.reserved_hook_.unlink();
  } else if (member.reserved_count_ == 0) {
    reserved_.push_back(member);
  }
  member.packet_count_ = packet_count;
  member.reserved_count_ = reserved_count;
  const std::uint32_t shared_count = member.get_shared_count();
  shared_count_ += shared_count;
  shared_count_ -= former_shared_count;
  if ((shared_count > 0) == (former_shared_count > 0)) return;
  if (shared_count == 0) {
    --shared_member_count_;
    member.shared_hook_.unlink();
    member.idle_start_ = shared_service_;
    return;
  }
  ++shared_member_count_;
  member.shared_deficit_ =
      std::min(member.shared_deficit_ + shared_service_ - member.idle_start_, kMaxIdleDeficit);
  append_shared_member(member);
}

// A costly packet would delay all sparse members.
void ServiceRound::append_shared_member(Member& member) {
  (member.shared_deficit_ >= member.reported_cost ? sparse_ : backlogged_).push_back(member);
}

ServiceRound::Turn ServiceRound::choose_turn() {
  if (shared_member_count_ == 0) reserved_lead_ = std::min(reserved_lead_, Duration{});
  if (!reserved_.empty() && reserved_lead_ <= 0s)
    return {&find_next_member(reserved_, &Member::reserved_deficit_), List::kReserved};
  if (backlogged_.empty()) sparse_lead_ = std::min(sparse_lead_, Duration{});
  if (!sparse_.empty() && sparse_lead_ <= 0s) return {&sparse_.front(), List::kSparse};
  return {&find_next_member(backlogged_, &Member::shared_deficit_), List::kBacklogged};
}

template <typename Members>
ServiceRound::Member& ServiceRound::find_next_member(Members& members, Duration Member::*deficit) {
  while (members.front().*deficit < 0s) {
    Member& member = members.front();
    member.*deficit += kMinQuantum + mean_cost_ / kQuantaPerMeanCost;
    members.pop_front();
    members.push_back(member);
  }
  if (const auto next = std::next(members.begin()); next != members.end())
    __builtin_prefetch(&*next);
  return members.front();
}

void ServiceRound::charge_turn(const Turn& turn, Duration cost) {
  Member& member = *turn.member;
  mean_cost_ += (cost - mean_cost_) / kMeanCostWeight;
  member.correct_charge(cost, turn.list == List::kReserved);
  if (turn.list == List::kReserved) {
    reserved_lead_ += cost;
    return;
  }
  reserved_lead_ = std::max(reserved_lead_ - kReservedCostPerSharedCost * cost, -kMaxReservedBurst);
  shared_service_ += cost / static_cast<Duration::rep>(shared_member_count_) + Duration{1};
  if (turn.list == List::kBacklogged) {
    sparse_lead_ = std::max(sparse_lead_ - cost, -std::max(cost, kMaxSparseBurst));
    return;
  }
  sparse_lead_ += cost;
  sparse_.pop_front();
  append_shared_member(member);
}

}  // namespace chainkeeper
