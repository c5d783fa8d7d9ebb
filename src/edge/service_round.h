#pragma once

#include <cstdint>

#include <boost/intrusive/list.hpp>

#include "edge/cost.h"

namespace chainkeeper {

// Decides which account sends next. Each of its packets is *reserved* or *shared*.
//
// Reserved packets have strict priority for up to 15/16 of the service, so their sum stays below
// the capacity, whatever that is. Within each class the accounts take turns by deficit round robin,
// so where the reserved packets do not fit, the highest rates are lowered first. Half of the shared
// service is for *sparse* accounts, which have had no more than the others, so that a single packet
// need not wait for a whole round.
class ServiceRound {
 private:
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // A sparse account may send a short train of packets.
  static constexpr Duration kMaxIdleDeficit = 50us;

 public:
  // The state of one account.
  class Member {
   public:
    std::uint32_t get_packet_count() const { return packet_count_; }
    std::uint32_t get_reserved_count() const { return reserved_count_; }
    std::uint32_t get_shared_count() const { return packet_count_ - reserved_count_; }

    // A packet has cost `difference` more than it was charged.
    void correct_charge(Duration difference, bool is_reserved) {
      (is_reserved ? reserved_deficit_ : shared_deficit_) -= difference;
    }

    Duration reported_cost{};  // The mean of its last few packets.

   private:
    friend class ServiceRound;

    Hook reserved_hook_;  // Linked exactly while it has a reserved packet.
    Hook shared_hook_;    // Likewise for a shared one.
    std::uint32_t packet_count_ = 0;
    std::uint32_t reserved_count_ = 0;
    Duration reserved_deficit_{};  // It may send unless this is negative.
    Duration shared_deficit_{};
    Duration idle_start_ = -kMaxIdleDeficit;  // In `shared_service_`.
  };

  enum class List : std::uint8_t { kReserved, kSparse, kBacklogged };

  struct Turn {
    Member* member = nullptr;
    List list{};
  };

  // Returns the mean number of shared packets of the members that have one.
  std::uint64_t get_mean_shared_count() const {
    return shared_member_count_ == 0 ? 0 : shared_count_ / shared_member_count_;
  }

  // Requires that `reserved_count` is at most `packet_count`.
  void set_counts(Member& member, std::uint32_t packet_count, std::uint32_t reserved_count);

  // Requires a packet. The caller then charges the turn or not, and sets the counts.
  Turn choose_turn();
  void charge_turn(const Turn& turn, Duration cost);

 private:
  template <Hook Member::*HookMember>
  using MemberList =
      boost::intrusive::list<Member, boost::intrusive::member_hook<Member, Hook, HookMember>,
                             boost::intrusive::constant_time_size<false>>;

  void append_shared_member(Member& member);
  template <typename Members>
  Member& find_next_member(Members& members, Duration Member::*deficit);

  MemberList<&Member::reserved_hook_> reserved_;
  MemberList<&Member::shared_hook_> sparse_;
  MemberList<&Member::shared_hook_> backlogged_;
  // While one is positive, the other side of its choice goes first.
  Duration reserved_lead_{};
  Duration sparse_lead_{};
  Duration shared_service_{};  // What a member with a shared packet would have had so far.
  Duration mean_cost_{};
  std::uint64_t shared_count_ = 0;
  std::uint64_t shared_member_count_ = 0;
};

}  // namespace chainkeeper
