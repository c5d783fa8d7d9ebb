#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>

#include "edge/earlier_rates.h"
#include "edge/packet_pool.h"
#include "edge/service_round.h"
#include "edge/waiting_origins.h"

namespace chainkeeper {

// The backlog of an overload. Accounts take turns in a ServiceRound, and the flows of each by round
// robin.
//
// Creating an account creates no priority: a packet is reserved only within a token bucket at 1.5
// times its account's earlier rate. The accounts of inbound packets without a known owner take
// turns within one parent account, so their number does not matter either.
//
// No packet evicts one of another flow. Instead each doubling of a queue's length lowers the fill
// level up to which it may grow, so that memory remains for every shorter queue.
class FairQueue {
 public:
  static constexpr Duration kTimeout = 10s;
  // For a flow that has lost a packet, until it has no packet. More of its packets would be lost
  // anyway, and a longer queue would only outlast the overload.
  static constexpr Duration kOverflowTimeout = 500ms;
  // With this many flows, an account may be a sweep.
  static constexpr std::size_t kMinSweepFlowCount = 512;

  struct Position {
    AccountId account;
    OrderKey order_key = 0;
  };

  // What a sent packet has paid, until its outcome shows its cost.
  struct Charge {
    AccountId account;
    Duration expected_cost{};  // The estimate of its reported cost.
    Duration paid_cost{};      // What its account has paid for that.
    bool is_reserved = false;
    bool is_parent_reserved = false;
  };

  struct Limit {
    std::size_t max_byte_count = SIZE_MAX / 256;
    bool refuses_long_queues = false;  // Only reserved packets and short queues are accepted.
    bool is_stalled = false;           // A refusal then shortens no timeout.
  };

  using PacketSender = absl::FunctionRef<void(const QueuedPacket&, const Charge&)>;
  using DropHandler = absl::FunctionRef<void(const QueuedPacket&)>;
  using PacketPredicate = absl::FunctionRef<bool(const QueuedPacket&)>;

  // Both must outlive the queue.
  FairQueue(const EarlierRates& rates, PacketPool& pool) : rates_(rates), pool_(pool) {}
  FairQueue(const FairQueue&) = delete;
  FairQueue& operator=(const FairQueue&) = delete;

  std::size_t get_packet_count() const { return packet_count_; }
  std::size_t get_byte_count() const { return byte_count_; }
  std::size_t get_unowned_count() const { return parent_.get_packet_count(); }
  bool has_flow(OrderKey key) const { return flows_.contains(key); }

  // Copies `packet`, or returns false. `time` is on the clock of the timeouts.
  bool push_packet(const QueuedPacket& packet, const Position& position, Duration time,
                   const Limit& limit);

  // Copies a `packet` that push_packet has refused, and drops the first one of its flow, if that
  // arrived before `stale_end` and has at least as much memory. Returns false otherwise.
  bool replace_stale_packet(const QueuedPacket& packet, OrderKey order_key, Duration time,
                            MonotonicTime stale_end, DropHandler drop_packet);

  // Removes the next packet. Drops it after its timeout, or if its account may be a sweep and it
  // `is_futile`. Requires a packet.
  void pop_packet(Duration time, PacketPredicate is_futile, PacketSender send_packet,
                  DropHandler drop_packet);

  // Corrects `charge`, and the estimate for the account's next packets.
  void record_reported_cost(const Charge& charge, Duration cost);

  // Calls `visit(PacketOrigin)` with lower bounds of the queued packets' times.
  template <typename Visitor>
  void visit_origins(Visitor visit) const {
    origins_.visit_origins(visit);
  }

  // Forgets all accounts. New ones are at first expected to report `initial_cost`.
  // Requires an empty queue.
  void reset_accounts(Duration initial_cost);

 private:
  // Objects with stable addresses, whose memory is reused.
  template <typename Object>
  struct ObjectPool {
    Object& take_object() {
      if (free_objects.empty()) return objects.emplace_back();
      Object* const object = free_objects.back();
      free_objects.pop_back();
      std::destroy_at(object);
      return *std::construct_at(object);
    }

    std::deque<Object> objects;
    std::vector<Object*> free_objects;
  };

  struct Account;

  struct Flow : boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    OrderKey key = 0;
    Account* account = nullptr;
    PacketPool::Entry* first_entry = nullptr;
    PacketPool::Entry* last_entry = nullptr;
    std::uint32_t packet_count = 0;
    // Its length after its last timeout. A refusal costs far less than a timeout.
    std::uint32_t max_packet_count = UINT32_MAX;
    bool has_overflowed = false;
  };

  struct Account : ServiceRound::Member {
    bool has_known_cost() const { return outcome_count > 0 || reserved_rate > 0; }
    // Returns whether the bucket has tokens at `arrival_time`, and then charges it.
    bool take_tokens(Duration cost, MonotonicTime arrival_time);

    boost::intrusive::list<Flow, boost::intrusive::constant_time_size<false>> flows;
    std::uint32_t flow_count = 0;
    int outcome_count = 0;  // Up to the number of those in `reported_cost`.
    double reserved_rate = 0;
    MonotonicTime full_time;  // Of its token bucket.
    AccountId id;
  };

  static std::size_t get_memory_byte_count(std::size_t packet_byte_count);
  void append_packet(Flow& flow, const QueuedPacket& packet, Duration time, bool is_reserved);
  QueuedPacket take_first_packet(Flow& flow);
  Account& get_account(AccountId id);
  Duration get_expected_cost(const Account& account) const;
  bool has_room(const QueuedPacket& packet, const Account& account, const Flow* flow,
                bool is_reserved, const Limit& limit) const;
  void add_counts(Account& account, int packet_count, int reserved_count,
                  int parent_reserved_count);
  void move_flow(Flow& flow, Account& account);

  const EarlierRates& rates_;
  PacketPool& pool_;
  ServiceRound round_;
  ServiceRound unowned_round_;  // Within `parent_`.
  Account parent_;
  ObjectPool<Account> account_pool_;
  ObjectPool<Flow> flow_pool_;
  absl::flat_hash_map<AccountId, Account*> accounts_;
  absl::flat_hash_map<OrderKey, Flow*> flows_;  // Each has a packet.
  std::size_t max_account_count_ = 0;           // Until the idle ones are forgotten.
  WaitingOrigins origins_;
  Duration
      initial_cost_{};  // The mean reported cost of the last few first outcomes of new accounts.
  std::size_t packet_count_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t shared_byte_count_ = 0;  // Of the packets that were not reserved at their arrival.
};

}  // namespace chainkeeper
