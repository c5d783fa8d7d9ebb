#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "edge/account_weights.h"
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
// weight. The earliest finish goes first. An idle account may start kBurstCredit before the others,
// so a short transfer passes those who have been sending all along.
class FairQueue {
 public:
  static constexpr Duration kBurstCredit = 5ms;
  // A cost. It lets a short train of a light account pass the heavy ones when a backlog is new.
  static constexpr Duration kTrainCredit = 50us;

  // `expected_cost` is the estimate of the packet's reported cost.
  using PacketSender = absl::FunctionRef<void(const QueuedPacket&, Duration expected_cost)>;
  using DropHandler = absl::FunctionRef<void(const QueuedPacket&)>;

  // `weights` must outlive the queue.
  explicit FairQueue(const AccountWeights& weights) : weights_(weights) {}
  FairQueue(const FairQueue&) = delete;
  FairQueue& operator=(const FairQueue&) = delete;
  ~FairQueue();

  std::size_t get_packet_count() const { return packet_count_; }

  // Copies `packet`. If the queue nears `max_byte_count`, the longest flows of the accounts that
  // are longest for their weight lose their last packets. Returns false if that is `packet`, and
  // passes any others to `drop_packet`. `deadline` is on the clock of pop_packet.
  bool push_packet(const QueuedPacket& packet, AccountKey account_key, OrderKey order_key,
                   Duration deadline, std::size_t max_byte_count, DropHandler drop_packet);

  // Removes the next packet, and drops it if `time` is past its deadline. Requires a packet.
  void pop_packet(Duration time, PacketSender send_packet, DropHandler drop_packet);

  // Charges a packet that is sent while the queue is empty. Returns its expected cost.
  Duration charge_packet(AccountKey account_key, std::size_t byte_count);

  // Sets the reported cost that is expected of accounts without an outcome.
  void set_initial_cost(Duration cost) { usual_cost_ = initial_cost_ = cost; }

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
  template <typename Tag>
  using SetHook =
      boost::intrusive::set_base_hook<boost::intrusive::tag<Tag>,
                                      boost::intrusive::link_mode<boost::intrusive::normal_link>>;
  template <typename Node, typename Tag>
  using Index = boost::intrusive::multiset<Node, boost::intrusive::base_hook<SetHook<Tag>>,
                                           boost::intrusive::compare<Tag>>;

  struct ByFinishTime {
    bool operator()(const auto& left, const auto& right) const {
      return left.finish_time < right.finish_time;
    }
  };
  // Lengths within a factor of 2 can be equal, so that few packets change the order.
  struct ByLength {
    bool operator()(const auto& left, const auto& right) const {
      return left.length_class < right.length_class;
    }
  };

  // The packet's bytes follow it.
  struct Entry : ListHook {
    QueuedPacket packet;
    Duration deadline{};
  };

  struct Account;

  struct Flow : ListHook, SetHook<ByLength> {
    OrderKey key = 0;
    Account* account = nullptr;
    boost::intrusive::list<Entry> entries;  // Never empty.
    std::size_t byte_count = 0;
    int length_class = 0;
  };

  // It is in both indexes exactly while it has a flow.
  struct Account : SetHook<ByFinishTime>, SetHook<ByLength> {
    double weight = 1;
    double start_time = 0;   // Of its next packet.
    double finish_time = 0;  // Likewise.
    Duration extra_cost{};   // The mean reported cost of its last few packets.
    int outcome_count = 0;   // Up to the number of those.
    boost::intrusive::list<Flow> flows;
    Index<Flow, ByLength> flows_by_length;
    std::size_t byte_count = 0;
    int length_class = 0;
  };

  using OriginKey = std::pair<MonotonicTime, std::optional<std::uint16_t>>;

  static std::size_t get_byte_count(const QueuedPacket& packet);
  static OriginKey get_origin_key(const PacketOrigin& origin);
  Account& get_account(AccountKey key);
  Duration get_expected_cost(const Account& account) const {
    return account.outcome_count > 0 ? account.extra_cost : initial_cost_;
  }
  double get_min_start_time(const Account& account) const {
    return min_start_time_ - to_seconds(kTrainCredit) / account.weight;
  }
  void advance_account(Account& account, std::size_t byte_count);
  void schedule_account(Account& account);
  void attach_flow(Flow& flow, Account& account);
  void detach_flow(Flow& flow);
  void add_length(Flow& flow, std::ptrdiff_t byte_count);
  void update_length_class(Account& account);
  bool is_longest(const Flow& flow) const;
  void erase_entry(Flow& flow, Entry& entry);

  const AccountWeights& weights_;
  absl::node_hash_map<AccountKey, Account> accounts_;
  absl::node_hash_map<OrderKey, Flow> flows_;
  Index<Account, ByFinishTime> schedule_;
  Index<Account, ByLength> accounts_by_length_;
  absl::btree_map<OriginKey, std::uint32_t> origin_counts_;
  double min_start_time_ = 0;  // The latest start of a sent packet, less kBurstCredit.
  Duration initial_cost_{};    // The mean reported cost of the last few first outcomes of accounts.
  Duration usual_cost_{};      // What such an account pays meanwhile. Others cannot raise it.
  std::size_t packet_count_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace chainkeeper
