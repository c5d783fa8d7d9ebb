#include "edge/fair_queue.h"

#include <algorithm>
#include <bit>
#include <new>

#include "edge/credit_window.h"

namespace chainkeeper {
namespace {

// Beyond this many accounts without a flow, their past service is forgotten.
constexpr std::size_t kMaxIdleAccountCount = 1U << 17U;
// The longest flows are refused this part of the limit earlier, so that others rarely evict.
constexpr std::size_t kHeadroomDivisor = 8;

// The numbers of outcomes that a mean cost covers.
constexpr int kAccountCostWeight = 4;
constexpr int kInitialCostWeight = 16;

template <typename Index, typename Node>
void set_length_class(Index& index, Node& node, std::size_t length) {
  const int length_class = std::bit_width(length);
  if (length_class == node.length_class) return;
  index.erase(index.iterator_to(node));
  node.length_class = length_class;
  index.insert(node);
}

}  // namespace

FairQueue::~FairQueue() {
  for (auto& [key, flow] : flows_)
    flow.entries.clear_and_dispose([](Entry* entry) { operator delete(entry); });
}

bool FairQueue::push_packet(const QueuedPacket& packet, AccountKey account_key, OrderKey order_key,
                            Duration deadline, std::size_t max_byte_count,
                            DropHandler drop_packet) {
  const std::size_t byte_count = get_byte_count(packet);
  if (byte_count_ + byte_count > max_byte_count - max_byte_count / kHeadroomDivisor) {
    const auto flow = flows_.find(order_key);
    const auto account = accounts_.find(account_key);
    // A new flow is among the longest if all flows of its account have one packet.
    if (flow != flows_.end()
            ? is_longest(flow->second)
            : account != accounts_.end() && !account->second.flows.empty() &&
                  account->second.length_class == accounts_by_length_.rbegin()->length_class &&
                  account->second.flows_by_length.rbegin()->entries.size() == 1) {
      return false;
    }
    while (byte_count_ + byte_count > max_byte_count && packet_count_ > 0) {
      Flow& longest = *accounts_by_length_.rbegin()->flows_by_length.rbegin();
      drop_packet(longest.entries.back().packet);
      erase_entry(longest, longest.entries.back());
    }
  }
  auto* const memory =
      static_cast<std::uint8_t*>(operator new(sizeof(Entry) + packet.bytes.size()));
  std::copy_n(packet.bytes.data(), packet.bytes.size(), memory + sizeof(Entry));
  Account& account = get_account(account_key);
  Flow& flow = flows_[order_key];
  flow.key = order_key;
  flow.entries.push_back(*new (memory) Entry{
      {},
      {packet.kind, {memory + sizeof(Entry), packet.bytes.size()}, packet.origin, packet.tag},
      deadline});
  if (flow.account != &account) {
    // Outcomes have shown whose flow it is. It moves as a whole, and so keeps its order.
    if (flow.account != nullptr) detach_flow(flow);
    attach_flow(flow, account);
  }
  add_length(flow, static_cast<std::ptrdiff_t>(byte_count));
  ++origin_counts_[get_origin_key(packet.origin)];
  ++packet_count_;
  return true;
}

void FairQueue::pop_packet(Duration time, PacketSender send_packet, DropHandler drop_packet) {
  Account& account = *schedule_.begin();
  Flow& flow = account.flows.front();
  Entry& entry = flow.entries.front();
  if (time > entry.deadline) {
    drop_packet(entry.packet);
  } else {
    send_packet(entry.packet, get_expected_cost(account));
    advance_account(account, entry.packet.bytes.size());
    account.flows.pop_front();
    account.flows.push_back(flow);
  }
  erase_entry(flow, entry);
  if (account.flows.empty()) return;
  schedule_.erase(schedule_.iterator_to(account));
  schedule_account(account);
}

Duration FairQueue::charge_packet(AccountKey account_key, std::size_t byte_count) {
  Account& account = get_account(account_key);
  account.start_time = std::max(account.start_time, get_min_start_time(account));
  advance_account(account, byte_count);
  return get_expected_cost(account);
}

void FairQueue::record_reported_cost(AccountKey account_key, Duration cost) {
  Account& account = get_account(account_key);
  if (account.outcome_count == 0) initial_cost_ += (cost - initial_cost_) / kInitialCostWeight;
  account.outcome_count = std::min(account.outcome_count + 1, kAccountCostWeight);
  const Duration error = cost - account.extra_cost;
  if (error == 0s) return;
  account.start_time += to_seconds(error) / account.weight;
  account.extra_cost += error / account.outcome_count;
  if (account.flows.empty()) return;
  schedule_.erase(schedule_.iterator_to(account));
  schedule_account(account);
}

void FairQueue::reset_accounts() {
  CHECK_INVARIANT(packet_count_ == 0, "{} packets are queued", packet_count_);
  accounts_.clear();
  min_start_time_ = 0;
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
  if (accounts_.size() > 2 * schedule_.size() + kMaxIdleAccountCount)
    absl::erase_if(accounts_, [](const auto& item) { return item.second.flows.empty(); });
  const auto [found, is_new] = accounts_.try_emplace(key);
  if (is_new) {
    found->second.extra_cost = usual_cost_;
    found->second.weight = weights_.get_weight(key);
    found->second.start_time = get_min_start_time(found->second);
  }
  return found->second;
}

void FairQueue::advance_account(Account& account, std::size_t byte_count) {
  min_start_time_ = std::max(min_start_time_, account.start_time - to_seconds(kBurstCredit));
  account.start_time += to_seconds(get_base_cost(byte_count) + account.extra_cost) / account.weight;
}

void FairQueue::schedule_account(Account& account) {
  const std::size_t byte_count = account.flows.front().entries.front().packet.bytes.size();
  account.finish_time = account.start_time +
                        to_seconds(get_base_cost(byte_count) + account.extra_cost) / account.weight;
  schedule_.insert(account);
}

void FairQueue::attach_flow(Flow& flow, Account& account) {
  flow.account = &account;
  account.flows.push_back(flow);
  account.flows_by_length.insert(flow);
  account.byte_count += flow.byte_count;
  if (account.flows.size() > 1) return;
  account.start_time = std::max(account.start_time, get_min_start_time(account));
  schedule_account(account);
  accounts_by_length_.insert(account);
}

void FairQueue::detach_flow(Flow& flow) {
  Account& account = *flow.account;
  account.flows.erase(account.flows.iterator_to(flow));
  account.flows_by_length.erase(account.flows_by_length.iterator_to(flow));
  account.byte_count -= flow.byte_count;
  if (!account.flows.empty()) return update_length_class(account);
  schedule_.erase(schedule_.iterator_to(account));
  accounts_by_length_.erase(accounts_by_length_.iterator_to(account));
}

void FairQueue::add_length(Flow& flow, std::ptrdiff_t byte_count) {
  byte_count_ += byte_count;
  flow.byte_count += byte_count;
  flow.account->byte_count += byte_count;
  set_length_class(flow.account->flows_by_length, flow, flow.byte_count);
  update_length_class(*flow.account);
}

void FairQueue::update_length_class(Account& account) {
  set_length_class(
      accounts_by_length_, account,
      static_cast<std::size_t>(static_cast<double>(account.byte_count) / account.weight));
}

bool FairQueue::is_longest(const Flow& flow) const {
  return flow.account->length_class == accounts_by_length_.rbegin()->length_class &&
         flow.length_class == flow.account->flows_by_length.rbegin()->length_class;
}

void FairQueue::erase_entry(Flow& flow, Entry& entry) {
  const auto origin = origin_counts_.find(get_origin_key(entry.packet.origin));
  if (--origin->second == 0) origin_counts_.erase(origin);
  --packet_count_;
  const std::size_t byte_count = get_byte_count(entry.packet);
  flow.entries.erase(flow.entries.iterator_to(entry));
  operator delete(&entry);
  if (!flow.entries.empty()) return add_length(flow, -static_cast<std::ptrdiff_t>(byte_count));
  byte_count_ -= byte_count;
  detach_flow(flow);
  flows_.erase(OrderKey{flow.key});
}

}  // namespace chainkeeper
