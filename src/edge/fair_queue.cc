#include "edge/fair_queue.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <new>

namespace chainkeeper {
namespace {

// Beyond this many accounts without a flow, their past service is forgotten.
constexpr std::size_t kMaxIdleAccountCount = 1U << 17U;
// The longest flows are refused this part of the limit earlier, so that others rarely evict.
constexpr std::size_t kHeadroomDivisor = 8;

// The numbers of outcomes that a mean cost covers.
constexpr int kAccountCostWeight = 4;
constexpr int kInitialCostWeight = 16;

constexpr std::size_t kMinStaleTurnCount = 1024;  // For erase_stale_turns.

}  // namespace

FairQueue::~FairQueue() {
  for (auto& [key, account] : accounts_) account.flows_by_length.clear();
  for (EntryQueue* entries : {&urgent_entries_, &other_entries_})
    entries->clear_and_dispose([](Entry* entry) { operator delete(entry); });
}

std::size_t FairQueue::get_refusing_limit() const {
  return byte_count_ + byte_count_ / (kHeadroomDivisor - 1);
}

bool FairQueue::is_nearly_full(const QueuedPacket& packet, std::size_t max_byte_count) const {
  return byte_count_ + get_byte_count(packet) > max_byte_count - max_byte_count / kHeadroomDivisor;
}

bool FairQueue::push_packet(const QueuedPacket& packet, const Position& position, Duration time,
                            std::size_t max_byte_count, DropHandler drop_packet) {
  const std::size_t byte_count = position.is_urgent ? 0 : get_byte_count(packet);
  const auto found = flows_.find(position.order_key);
  Flow* existing = found != flows_.end() ? &found->second : nullptr;
  const bool needs_room = !position.is_urgent && is_nearly_full(packet, max_byte_count);
  if ((existing != nullptr && existing->byte_count >= existing->max_byte_count) ||
      (needs_room &&
       !make_room(byte_count, position.account_key, existing, max_byte_count, drop_packet))) {
    dropped_base_cost_ += get_base_cost(packet.bytes.size());
    if (const auto account = accounts_.find(position.account_key); account != accounts_.end())
      account->second.backlog_cost += account->second.estimate_cost(packet.bytes.size());
    return false;
  }
  auto* const memory =
      static_cast<std::uint8_t*>(operator new(sizeof(Entry) + packet.bytes.size()));
  std::copy_n(packet.bytes.data(), packet.bytes.size(), memory + sizeof(Entry));
  Account& account = get_account(position.account_key);
  Flow& flow = existing != nullptr && !needs_room ? *existing : flows_[position.order_key];
  flow.key = position.order_key;
  Entry& entry = *new (memory) Entry{
      {},
      {},
      {packet.kind, {memory + sizeof(Entry), packet.bytes.size()}, packet.origin, packet.tag},
      time,
      &flow,
      byte_count,
      account.estimate_cost(packet.bytes.size())};
  flow.entries.push_back(entry);
  (position.is_urgent ? urgent_entries_ : other_entries_).push_back(entry);
  if (flow.account != &account) {
    // Outcomes have shown whose flow it is. It moves as a whole, and so keeps its order.
    if (flow.account != nullptr) detach_flow(flow);
    attach_flow(flow, account);
  }
  add_length(flow, static_cast<std::ptrdiff_t>(byte_count));
  account.backlog_cost += entry.cost;
  if (has_short_backlog(account) && refund_service(account, min_start_time_))
    schedule_account(account);
  ++origin_counts_[get_origin_key(packet.origin)];
  base_cost_sum_ += get_base_cost(packet.bytes.size());
  ++packet_count_;
  return true;
}

// Returns false if the new packet is the one to drop. `flow` is null if it has no packet yet.
bool FairQueue::make_room(std::size_t byte_count, AccountKey account_key, Flow* flow,
                          std::size_t max_byte_count, DropHandler drop_packet) {
  if (flow != nullptr) {
    if (is_longest(*flow->account, flow)) {
      flow->has_overflowed |= is_overloaded_;
      return false;
    }
  } else if (const auto found = accounts_.find(account_key); found != accounts_.end() &&
                                                             !found->second.flows.empty() &&
                                                             is_longest(found->second, nullptr)) {
    return false;
  }
  while (byte_count_ + byte_count > max_byte_count && byte_count_ > 0) {
    Account& account = find_longest_account();
    Flow& longest =
        account.flows_by_length.empty() ? account.flows.back() : *account.flows_by_length.rbegin();
    longest.has_overflowed |= is_overloaded_;
    dropped_base_cost_ += get_base_cost(longest.entries.back().packet.bytes.size());
    drop_packet(longest.entries.back().packet);
    erase_entry(longest, longest.entries.back());
  }
  return true;
}

void FairQueue::pop_turn() {
  std::ranges::pop_heap(schedule_, std::greater<>());
  schedule_.pop_back();
}

// Requires a packet.
const FairQueue::Turn& FairQueue::find_next_turn() {
  for (;;) {
    const Turn turn = schedule_.front();
    if (!turn.is_stale() && get_turn_time(*turn.account) <= turn.finish_time)
      return schedule_.front();
    pop_turn();
    if (!turn.is_stale()) schedule_account(*turn.account);
  }
}

bool FairQueue::has_reserved_packet() {
  return is_overloaded_ && packet_count_ > 0 &&
         find_next_turn().finish_time < min_start_time_ + to_seconds(kMaxReservedLead);
}

// The caller must schedule the account again. The first entry of either queue is also the first of
// its flow.
FairQueue::Flow& FairQueue::choose_flow() {
  if (!urgent_entries_.empty()) return *urgent_entries_.front().flow;
  if (!is_overloaded_) return *other_entries_.front().flow;
  Account& account = *find_next_turn().account;
  pop_turn();
  if (!schedule_.empty()) __builtin_prefetch(schedule_.front().account);
  return account.flows.front();
}

void FairQueue::pop_packet(Duration time, PacketPredicate is_futile, PacketSender send_packet,
                           DropHandler drop_packet) {
  Flow& flow = choose_flow();
  Account& account = *flow.account;
  Entry& entry = flow.entries.front();
  const bool is_late = time - entry.time > (flow.has_overflowed ? kOverflowTimeout : kTimeout);
  if (is_late && is_overloaded_) flow.max_byte_count = flow.byte_count;
  if (is_late ||
      (is_overloaded_ && account.flows.size() >= kMinSweepFlowCount && is_futile(entry.packet))) {
    dropped_base_cost_ += get_base_cost(entry.packet.bytes.size());
    drop_packet(entry.packet);
  } else {
    send_packet(entry.packet, get_expected_cost(account));
    account.backlog_cost -= entry.cost;
    if (is_overloaded_ && urgent_entries_.empty())
      advance_account(account, entry.packet.bytes.size());
    account.flows.splice(account.flows.end(), account.flows, account.flows.iterator_to(flow));
  }
  erase_entry(flow, entry);
  if (!account.flows.empty()) schedule_account(account);
}

Duration FairQueue::charge_packet(AccountKey account_key, std::size_t byte_count) {
  Account& account = get_account(account_key);
  activate_account(account);
  advance_account(account, byte_count);
  return get_expected_cost(account);
}

void FairQueue::record_reported_cost(AccountKey account_key, Duration cost) {
  Account& account = get_account(account_key);
  if (account.outcome_count == 0) initial_cost_ += (cost - initial_cost_) / kInitialCostWeight;
  account.outcome_count = std::min(account.outcome_count + 1, kAccountCostWeight);
  const Duration prepaid_cost =
      account.prepaid_count > 0 ? account.prepaid_cost / account.prepaid_count-- : 0s;
  account.prepaid_cost -= prepaid_cost;
  if (cost == prepaid_cost && cost == account.extra_cost) return;
  account.start_time += to_seconds(cost - prepaid_cost) / account.weight;
  add_service(account, to_seconds(cost - prepaid_cost));
  account.extra_cost += (cost - account.extra_cost) / account.outcome_count;
  if (!account.flows.empty()) schedule_account(account);
}

void FairQueue::reset_accounts() {
  CHECK_INVARIANT(packet_count_ == 0, "{} packets are queued", packet_count_);
  schedule_.clear();
  accounts_.clear();
  min_start_time_ = queued_weight_ = total_service_ = 0;
}

// A packet may be the only one of its flow.
std::size_t FairQueue::get_byte_count(const QueuedPacket& packet) {
  return sizeof(Entry) + sizeof(Flow) + packet.bytes.size();
}

FairQueue::OriginKey FairQueue::get_origin_key(const PacketOrigin& origin) {
  return {std::chrono::floor<std::chrono::milliseconds>(origin.get_earliest_time()),
          origin.other_partition};
}

FairQueue::Account& FairQueue::get_account(AccountKey key) {
  if (accounts_.size() > 2 * active_account_count_ + kMaxIdleAccountCount) {
    erase_stale_turns();
    absl::erase_if(accounts_, [](const auto& item) { return item.second.flows.empty(); });
  }
  const auto [found, is_new] = accounts_.try_emplace(key);
  if (is_new) {
    found->second.extra_cost = usual_cost_;
    found->second.weight = weights_.get_weight(key);
    found->second.reserved_share = weights_.get_share(key) + kBaseShare;
    found->second.start_time = get_min_start_time();
  }
  return found->second;
}

// Lowers the start time to `base_time` plus the service beyond the reserved share. Returns whether
// it has changed. Only an idle account gets its train credit back, or heavy accounts would pass
// light ones after a loss of capacity.
bool FairQueue::refund_service(Account& account, double base_time) const {
  const double service = total_service_ - std::exchange(account.excess_mark, total_service_);
  account.excess_cost = std::max(account.excess_cost - account.reserved_share * service, 0.0);
  const double max_start_time = base_time + account.excess_cost / account.weight;
  if (account.start_time <= max_start_time) return false;
  account.start_time = max_start_time;
  return true;
}

// Call it when `account` has no queued packet, and gets one.
void FairQueue::activate_account(Account& account) const {
  refund_service(account, get_min_start_time());
  account.start_time = std::max(account.start_time, get_min_start_time());
  account.backlog_cost = {};
}

void FairQueue::add_service(Account& account, double cost) {
  account.excess_cost += cost;
  total_service_ += cost;
}

// The train credit is the same cost for every weight.
double FairQueue::get_finish_time(const Account& account, std::size_t byte_count) const {
  const double cost = to_seconds(account.estimate_cost(byte_count));
  const double credit = std::clamp(min_start_time_ - account.start_time, 0.0, cost);
  return account.start_time + credit + (cost - credit) / account.weight;
}

void FairQueue::advance_account(Account& account, std::size_t byte_count) {
  // This time advances by at least half of what each unit of weight receives. New accounts that end
  // within the burst credit would otherwise hold it still, and take all the service.
  const double cost = to_seconds(account.estimate_cost(byte_count));
  const double step = cost / std::max(queued_weight_, account.weight) / 2;
  min_start_time_ = std::max({min_start_time_, account.start_time - to_seconds(kBurstCredit),
                              std::min(min_start_time_ + step, account.start_time)});
  account.start_time = get_finish_time(account, byte_count);
  add_service(account, cost);
  if (has_short_backlog(account)) refund_service(account, min_start_time_);
  account.prepaid_cost += account.extra_cost;
  ++account.prepaid_count;
}

double FairQueue::get_lookahead(const Account& account) {
  return std::clamp(to_seconds(account.backlog_cost - kMinBacklogCost) / account.weight, 0.0,
                    to_seconds(kMaxLookahead));
}

bool FairQueue::has_short_backlog(const Account& account) {
  return get_lookahead(account) < to_seconds(kMaxLookahead);
}

double FairQueue::get_turn_time(const Account& account) const {
  const std::size_t byte_count = account.flows.front().entries.front().packet.bytes.size();
  return get_finish_time(account, byte_count) + get_lookahead(account);
}

void FairQueue::schedule_account(Account& account) {
  account.turn_serial = ++last_turn_serial_;
  if (schedule_.size() > 2 * active_account_count_ + kMinStaleTurnCount) erase_stale_turns();
  schedule_.push_back({get_turn_time(account), account.turn_serial, &account});
  std::ranges::push_heap(schedule_, std::greater<>());
}

void FairQueue::erase_stale_turns() {
  std::erase_if(schedule_, std::mem_fn(&Turn::is_stale));
  std::ranges::make_heap(schedule_, std::greater<>());
}

// add_length must follow.
void FairQueue::attach_flow(Flow& flow, Account& account) {
  flow.account = &account;
  account.flows.push_back(flow);
  account.byte_count += flow.byte_count;
  if (account.flows.size() > 1) return;
  queued_weight_ += account.weight;
  activate_account(account);
  ++active_account_count_;
  schedule_account(account);
  account.length_class = 0;
  accounts_by_length_[0].push_back(account);
}

void FairQueue::detach_flow(Flow& flow) {
  Account& account = *flow.account;
  account.flows.erase(account.flows.iterator_to(flow));
  if (flow.SetHook::is_linked())
    account.flows_by_length.erase(account.flows_by_length.iterator_to(flow));
  account.byte_count -= flow.byte_count;
  if (!account.flows.empty()) return update_length_class(account);
  queued_weight_ -= account.weight;
  --active_account_count_;
  account.turn_serial = 0;
  auto& accounts = accounts_by_length_[account.length_class];
  accounts.erase(accounts.iterator_to(account));
}

void FairQueue::add_length(Flow& flow, std::ptrdiff_t byte_count) {
  Account& account = *flow.account;
  byte_count_ += byte_count;
  flow.byte_count += byte_count;
  account.byte_count += byte_count;
  update_length_class(account);
  const int length_class = flow.entries.size() > 1 ? std::bit_width(flow.byte_count) : 0;
  if (flow.SetHook::is_linked()) {
    if (length_class == flow.length_class) return;
    account.flows_by_length.erase(account.flows_by_length.iterator_to(flow));
  }
  flow.length_class = length_class;
  if (length_class != 0) account.flows_by_length.insert(flow);
}

void FairQueue::update_length_class(Account& account) {
  const int length_class = std::bit_width(
      static_cast<std::size_t>(static_cast<double>(account.byte_count) / account.weight));
  if (length_class == account.length_class) return;
  auto& former = accounts_by_length_[std::exchange(account.length_class, length_class)];
  former.erase(former.iterator_to(account));
  accounts_by_length_[length_class].push_back(account);
  max_length_class_ = std::max(max_length_class_, length_class);
}

// Requires a packet.
FairQueue::Account& FairQueue::find_longest_account() {
  while (accounts_by_length_[max_length_class_].empty()) --max_length_class_;
  return accounts_by_length_[max_length_class_].back();
}

// A new flow, which is null, is among the longest if all flows of its account have one packet.
bool FairQueue::is_longest(const Account& account, const Flow* flow) {
  return account.length_class == find_longest_account().length_class &&
         (account.flows_by_length.empty() ||
          (flow != nullptr &&
           flow->length_class == account.flows_by_length.rbegin()->length_class));
}

void FairQueue::erase_entry(Flow& flow, Entry& entry) {
  const auto origin = origin_counts_.find(get_origin_key(entry.packet.origin));
  if (--origin->second == 0) origin_counts_.erase(origin);
  --packet_count_;
  const std::size_t byte_count = entry.byte_count;
  base_cost_sum_ -= get_base_cost(entry.packet.bytes.size());
  flow.entries.erase(flow.entries.iterator_to(entry));
  entry.QueueHook::unlink();
  operator delete(&entry);
  if (!flow.entries.empty()) return add_length(flow, -static_cast<std::ptrdiff_t>(byte_count));
  byte_count_ -= byte_count;
  detach_flow(flow);
  flows_.erase(OrderKey{flow.key});
}

}  // namespace chainkeeper
