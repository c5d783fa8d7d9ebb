#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "chainkeeper/address.h"
#include "chainkeeper/packet.h"
#include "edge/port_reports.h"

namespace chainkeeper {

// A keyed hash that names who pays for a packet: a subscriber, or a source of unwanted traffic.
using AccountKey = std::uint32_t;
// Its rate is that of all inbound packets without a known owner.
inline constexpr AccountKey kUnownedParentKey = 0;

struct AccountId {
  bool operator==(const AccountId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const AccountId& id) {  // NOLINT(*-identifier-naming)
    return Hash::combine(std::move(hash), id.key);
  }

  AccountKey key = 1;
  bool is_unowned = false;  // It is for inbound packets without a known owner.
};

// A keyed hash that is equal for packets that must keep their order.
using OrderKey = std::uint64_t;

// Names the account and the flow of each packet, in tables of fixed size.
//
// Behind a NAT an inbound packet does not name its subscriber, so outcomes teach the owners of
// forwarded flows. Any other inbound packet is charged to its pair of addresses if the chain drops
// most such packets of that pair, else to its address if the same holds there and its port is not
// known to be open, and else to its port range or IPv6 subscriber. A delegated prefix is one
// subscriber.
class PacketClassifier {
 public:
  explicit PacketClassifier(std::uint64_t hash_seed) : hash_seed_(hash_seed) {}

  void set_address_plan(AddressPlan plan) { plan_ = std::move(plan); }

  struct Classification {
    AccountId account;
    // It is the first inbound packet of its flow, as far as this edge knows, and not unwanted.
    bool may_be_reply = false;
  };

  Classification classify_packet(const Packet& packet) const;

  // It must see each first fragment, so that the later ones follow it in its flow.
  OrderKey assign_order_key(const Packet& packet);

  // `received` is a packet as it arrived, and `forwarded` has its bytes after the chain, or none.
  // Returns the account of the subscriber, if that shows it.
  std::optional<AccountKey> record_outcome(const Packet& received, ByteView forwarded);
  // Applies the owners of the recorded outcomes. They wait so that the table's cache misses
  // overlap.
  void commit_outcomes();
  // Call it before record_outcome while an account matters.
  void update_drop_scores(const Packet& received, bool is_dropped);

  PortReports& get_port_reports() { return port_reports_; }

 private:
  struct FlowOwner {
    std::uint32_t flow_tag : 31 = 0;
    std::uint32_t awaits_reply : 1 = 0;
    AccountKey account = 0;
  };

  struct LearnedOwner {
    std::uint64_t flow_hash = 0;
    AccountKey account = 0;
    bool is_outbound = false;
  };

  enum class AccountKind : std::uint8_t { kSubscriber, kPortRange, kAddress };

  using OwnerSet = std::array<FlowOwner, 2>;  // The newer one is first.

  static constexpr std::size_t kOwnerSetCount = 1U << 17U;
  static constexpr unsigned kFlowTagShift = 33;
  static constexpr std::size_t kDropScoreCount = 1U << 16U;
  static constexpr std::size_t kMaxDatagramCount = 1U << 16U;
  static constexpr std::uint16_t kPortRangeSize = 64;
  static constexpr std::uint8_t kUnwantedScore = 16;

  AccountKey hash_account(AccountKind kind, const IpAddress& address, std::uint16_t port = 0) const;
  std::array<AccountKey, 2> hash_unwanted_accounts(const FlowKey& flow) const;
  const FlowOwner* find_owner(const Packet& inbound) const;

  std::uint64_t hash_seed_;
  AddressPlan plan_;
  // By the flow as the outside sees it.
  std::vector<OwnerSet> flow_owners_ = std::vector<OwnerSet>(kOwnerSetCount);
  // By AccountKey: the dropped packets of flows without an owner, less the forwarded ones.
  std::vector<std::uint8_t> drop_scores_ = std::vector<std::uint8_t>(kDropScoreCount);
  std::vector<LearnedOwner> learned_owners_;  // Since commit_outcomes.
  PortReports port_reports_;
  // The flows of the latest fragmented datagrams, in two generations.
  absl::flat_hash_map<std::uint64_t, OrderKey> datagram_flows_;
  absl::flat_hash_map<std::uint64_t, OrderKey> older_datagram_flows_;
};

}  // namespace chainkeeper
