#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "edge/account_weights.h"
#include "edge/credit_window.h"
#include "edge/packet_origin.h"
#include "runtime/record.h"

namespace chainkeeper {

struct QueuedPacket {
  RecordKind kind{};
  ByteView bytes;
  PacketOrigin origin;
  std::uint64_t tag = 0;  // For the caller.
};

// Weighted fair queueing of cost among accounts, and round robin among the flows of each.
//
// Each packet has a virtual start and finish time, which differ by its cost over its account's
// weight. The account whose whole backlog finishes earliest goes first. An idle account may start
// up to kBurstCredit earlier, so a short transfer passes those who have been sending all along.
//
// Many backlogs slow the virtual time without a bound. So an account with a short backlog is
// charged only for the service beyond its *reserved share*: its share of the earlier load, plus
// kBaseShare. Within that share its position does not depend on the virtual time, and it passes
// every longer backlog, however many there are (journal/reattach.md).
//
// All that applies only in an overload. Otherwise the packets leave in the order of arrival.
class FairQueue {
 public:
  static constexpr Duration kBurstCredit = 5ms;
  // A cost. It lets a short train of a light account pass the heavy ones when a backlog is new.
  static constexpr Duration kTrainCredit = 50us;
  static constexpr double kBaseShare = 1.0 / 128;
  // The order ignores this much of a backlog. An account whose cost is not yet known would
  // otherwise send several packets before any other sends one.
  static constexpr Duration kMinBacklogCost = 100us;
  // In virtual time. All longer backlogs count as equal, and so share the service by weight.
  static constexpr Duration kMaxLookahead = 500us;
  static constexpr Duration kMaxReservedLead = 50us;  // In virtual time.
  static constexpr Duration kTimeout = 10s;
  // For a flow that has lost a packet in an overload, until it has no packet. More of its
  // packets would be lost anyway, and a longer queue would only outlast the overload.
  static constexpr Duration kOverflowTimeout = 500ms;
  // With this many flows, an account may be a sweep.
  static constexpr std::size_t kMinSweepFlowCount = 512;

  // `expected_cost` is the estimate of the packet's reported cost.
  using PacketSender = absl::FunctionRef<void(const QueuedPacket&, Duration expected_cost)>;
  using DropHandler = absl::FunctionRef<void(const QueuedPacket&)>;
  using PacketPredicate = absl::FunctionRef<bool(const QueuedPacket&)>;

  // `weights` must outlive the queue.
  explicit FairQueue(const AccountWeights& weights) : weights_(weights) {}
  FairQueue(const FairQueue&) = delete;
  FairQueue& operator=(const FairQueue&) = delete;
  ~FairQueue();

  std::size_t get_packet_count() const { return packet_count_; }

  Duration get_base_cost_sum() const { return base_cost_sum_; }
  // Returns the total for all packets that did not fit or have timed out.
  Duration get_dropped_base_cost() const { return dropped_base_cost_; }
  bool has_flow(OrderKey key) const { return flows_.contains(key); }

  // Returns the highest `max_byte_count` at which the queue is nearly full.
  std::size_t get_refusing_limit() const;
  bool is_nearly_full(const QueuedPacket& packet, std::size_t max_byte_count) const;

  bool is_overloaded() const { return is_overloaded_; }
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  struct Position {
    AccountKey account_key = 0;
    OrderKey order_key = 0;
    bool is_urgent = false;  // It leaves before all others. Requires that its flow has no packet.
  };

  // Copies `packet`. If the queue nears `max_byte_count`, the longest flows of the accounts that
  // are longest for their weight lose their last packets. Returns false if that is `packet`, and
  // passes any others to `drop_packet`. `time` is on the clock of the timeouts.
  bool push_packet(const QueuedPacket& packet, const Position& position, Duration time,
                   std::size_t max_byte_count, DropHandler drop_packet);

  // Returns whether the next account in an overload is within about its reserved share.
  bool has_reserved_packet();

  // Removes the next packet. Drops it after its timeout, or if its account may be a sweep and it
  // `is_futile`. Requires a packet.
  void pop_packet(Duration time, PacketPredicate is_futile, PacketSender send_packet,
                  DropHandler drop_packet);

  // Charges a packet that is sent while the queue is empty. Returns its expected cost.
  Duration charge_packet(AccountKey account_key, std::size_t byte_count);

  // Sets the reported cost that is expected of accounts without an outcome.
  void set_initial_cost(Duration cost) { usual_cost_ = initial_cost_ = cost; }

  Duration get_mean_cost(AccountKey account_key) { return get_account(account_key).extra_cost; }

  // Corrects the charge of a packet that was sent, and the estimate for the next ones.
  void record_reported_cost(AccountKey account_key, Duration cost);

  // Calls `visit(PacketOrigin)` with lower bounds of the queued packets' times.
  template <typename Visitor>
  void visit_origins(Visitor visit) const {
    for (const auto& [key, count] : origin_counts_) visit(PacketOrigin{key.first, key.second});
  }

  // Forgets all past service. Requires an empty queue.
  void reset_accounts();

 private:
  using ListHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;
  using SetHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::safe_link>>;

  // Lengths within a factor of 2 can be equal, so that few packets change the order.
  struct ByLength {
    bool operator()(const auto& left, const auto& right) const {
      return left.length_class < right.length_class;
    }
  };

  using QueueHook =
      boost::intrusive::list_base_hook<boost::intrusive::tag<FairQueue>,
                                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Account;
  struct Flow;

  // The packet's bytes follow it.
  struct Entry : ListHook, QueueHook {
    QueuedPacket packet;
    Duration time{};
    Flow* flow = nullptr;
    std::size_t byte_count = 0;  // 0 if it is urgent, so that it is never the longest.
    Duration cost{};             // Its part of Account::backlog_cost.
  };

  using EntryQueue = boost::intrusive::list<Entry, boost::intrusive::base_hook<QueueHook>,
                                            boost::intrusive::constant_time_size<false>>;

  struct Flow : ListHook, SetHook {
    OrderKey key = 0;
    Account* account = nullptr;
    boost::intrusive::list<Entry> entries;  // Never empty.
    std::size_t byte_count = 0;
    int length_class = 0;
    bool has_overflowed = false;
    // Its length after its last timeout. A refusal costs far less than a timeout.
    std::size_t max_byte_count = SIZE_MAX;
  };

  // It is in `schedule_` and `accounts_by_length_` exactly while it has a flow.
  struct Account : ListHook {
    Duration estimate_cost(std::size_t packet_byte_count) const {
      return get_base_cost(packet_byte_count) + extra_cost;
    }

    double weight = 1;
    double reserved_share = 0;
    // Its service beyond the reserved share, when `total_service_` was `excess_mark`.
    double excess_cost = 0;
    double excess_mark = 0;
    double start_time = 0;  // Of its next packet.
    // The cost that it has offered and not sent since it began to wait. Drops do not lower it,
    // or a full queue would make all backlogs short.
    Duration backlog_cost{};
    std::uint64_t turn_serial = 0;  // Its other turns are stale.
    Duration extra_cost{};          // The mean reported cost of its last few packets.
    int outcome_count = 0;          // Up to the number of those.
    // The estimates that it has paid for packets without an outcome. No refund exceeds them.
    Duration prepaid_cost{};
    std::int64_t prepaid_count = 0;
    boost::intrusive::list<Flow> flows;
    // Only the flows with several packets, so that most of a light account need no tree.
    boost::intrusive::multiset<Flow, boost::intrusive::compare<ByLength>> flows_by_length;
    std::size_t byte_count = 0;
    int length_class = 0;
  };

  // A heap of these touches no account, where a tree would miss the cache at each level. A backlog
  // that has grown is noticed only when its turn comes.
  struct Turn {
    bool operator>(const Turn& other) const {
      return std::tie(finish_time, serial) > std::tie(other.finish_time, other.serial);
    }
    bool is_stale() const { return serial != account->turn_serial; }

    double finish_time = 0;
    std::uint64_t serial = 0;
    Account* account = nullptr;
  };

  using OriginKey = std::pair<MonotonicTime, std::optional<std::uint16_t>>;

  static std::size_t get_byte_count(const QueuedPacket& packet);
  static OriginKey get_origin_key(const PacketOrigin& origin);
  Account& get_account(AccountKey key);
  Duration get_expected_cost(const Account& account) const {
    return account.outcome_count > 0 ? account.extra_cost : initial_cost_;
  }
  double get_min_start_time() const { return min_start_time_ - to_seconds(kTrainCredit); }
  bool refund_service(Account& account, double base_time) const;
  void activate_account(Account& account) const;
  void add_service(Account& account, double cost);
  double get_finish_time(const Account& account, std::size_t byte_count) const;
  static double get_lookahead(const Account& account);
  static bool has_short_backlog(const Account& account);
  double get_turn_time(const Account& account) const;
  void advance_account(Account& account, std::size_t byte_count);
  void schedule_account(Account& account);
  void attach_flow(Flow& flow, Account& account);
  void detach_flow(Flow& flow);
  void add_length(Flow& flow, std::ptrdiff_t byte_count);
  void update_length_class(Account& account);
  Account& find_longest_account();
  bool is_longest(const Account& account, const Flow* flow);
  bool make_room(std::size_t byte_count, AccountKey account_key, Flow* flow,
                 std::size_t max_byte_count, DropHandler drop_packet);
  void erase_stale_turns();
  void pop_turn();
  const Turn& find_next_turn();
  Flow& choose_flow();
  void erase_entry(Flow& flow, Entry& entry);

  const AccountWeights& weights_;
  absl::node_hash_map<AccountKey, Account> accounts_;
  absl::node_hash_map<OrderKey, Flow> flows_;
  std::vector<Turn> schedule_;
  std::uint64_t last_turn_serial_ = 0;
  std::size_t active_account_count_ = 0;
  std::array<boost::intrusive::list<Account>, 65> accounts_by_length_;  // By `length_class`.
  int max_length_class_ = 0;   // No account has a higher one.
  EntryQueue urgent_entries_;  // Each entry is in one of these two, in the order of arrival.
  EntryQueue other_entries_;
  absl::btree_map<OriginKey, std::uint32_t> origin_counts_;
  // It lags the latest start of a sent packet by up to the burst credit.
  double min_start_time_ = 0;
  double total_service_ = 0;  // The cost of all sent packets, in seconds.
  double queued_weight_ = 0;  // Of the accounts that have a flow.
  Duration initial_cost_{};   // The mean reported cost of the last few first outcomes of accounts.
  Duration usual_cost_{};     // What such an account pays meanwhile. Others cannot raise it.
  Duration base_cost_sum_{};
  Duration dropped_base_cost_{};
  bool is_overloaded_ = false;
  std::size_t packet_count_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace chainkeeper
