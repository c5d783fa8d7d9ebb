// The hosts of the synthetic traffic.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "bench/random.h"
#include "bench/workload.h"
#include "chainkeeper/address.h"

namespace chainkeeper::bench {

// Each class takes its addresses from its own part of a subscriber prefix.
enum class SubscriberClass : std::uint8_t {
  kStandard,
  kAggregate,
  kThrottled,
  kScanner,
  kOverloading
};

// Returns the part of `prefix` that holds `subscriber_class`.
Prefix get_class_prefix(const Prefix& prefix, SubscriberClass subscriber_class);

// Is set in the index of an IPv6 subscriber whose flows go to IPv4 hosts, and so are not `is_ipv6`.
inline constexpr std::uint32_t kNat64IndexFlag = 1U << 31U;

struct Subscriber {
  std::uint32_t index = 0;  // Of its IPv4 address or IPv6 /64 in the subscriber prefix.
  std::uint32_t flow_count = 0;
  bool is_ipv6 = false;
};

struct ReturningSubscriber {
  std::uint32_t index = 0;  // As in Subscriber. Each has IPv4, and so needs a port block.
  std::uint32_t rank = 0;   // In the order of the returns of all partitions.
  bool is_idle = false;     // It opens no flow. The idle subscribers have ranks of their own.
};

struct PartitionHosts {
  std::vector<Subscriber> subscribers;
  std::vector<Subscriber> throttled_subscribers;    // Each has one flow, beyond `flow_count`.
  std::vector<Subscriber> scanners;                 // Empty in most partitions.
  std::vector<Subscriber> overloading_subscribers;  // They have no flows of the workload.
  std::vector<ReturningSubscriber> returning_subscribers;  // Likewise.
  std::vector<ReturningSubscriber> starting_subscribers;   // Those and the idle ones, in order.
  std::vector<std::uint32_t> public_addresses;
  std::uint64_t flow_count = 0;
  // The probes that scanners send for each other attempt of this partition.
  double outbound_probe_ratio = 0;
  double inbound_probe_ratio = 0;
};

// Remote hosts are numbered from 0. Those below kFirstServerIndex start flows.
inline constexpr std::uint32_t kFirstServerIndex = 1U << 17U;
inline constexpr std::uint32_t kRemoteHostCount = 1U << 24U;

std::uint64_t get_subscriber_count(const TrafficOptions& options);

// Returns the share of the packets that the busiest subscriber sends and receives.
double get_top_subscriber_share(const TrafficOptions& options);

// Returns the number of partitions that have a scanning subscriber, if there are that many.
std::uint32_t get_scanner_partition_count(const TrafficOptions& options);

// Divides the subscribers among the streams of several routers. Each router has subscribers of all
// partitions, and each of its streams those of the partitions with one remainder.
struct StreamLayout {
  std::uint32_t router_count = 1;
  std::uint32_t streams_per_router = 1;

  std::uint32_t get_stream_count() const { return router_count * streams_per_router; }
  std::uint32_t get_stream(std::uint32_t router, std::uint32_t partition) const {
    return router * streams_per_router + partition % streams_per_router;
  }
};

class Population {
 public:
  // Uses the first subscriber prefix of each IP version. Throws InputError if one is too small.
  // With `layout`, its streams replace the partitions as the owners of the hosts.
  Population(const TrafficOptions& options, const AddressPlan& plan,
             std::optional<StreamLayout> layout = std::nullopt);

  const StreamLayout& get_layout() const { return layout_; }
  const AddressPlan& get_plan() const { return plan_; }
  const PartitionHosts& get_hosts(std::uint32_t partition) const { return partitions_[partition]; }

  std::uint32_t get_subscriber_ipv4(std::uint32_t index) const { return ipv4_base_ + index; }
  std::uint64_t get_subscriber_network(std::uint32_t index) const {
    return ipv6_base_ + (index & ~kNat64IndexFlag);
  }
  std::uint32_t get_remote_ipv4(std::uint32_t index) const { return remote_ipv4_base_ + index; }
  // In the documentation prefix of RFC 9637.
  static std::uint64_t get_remote_network(std::uint32_t index) {
    return 0x3fff'0000'0000'0000U + index;
  }

  // Returns the index of a remote source of the `shared` workload.
  std::uint32_t choose_source(Random& random) const;

 private:
  // Hands out the addresses of one class in a seeded order.
  struct AddressRange {
    std::uint32_t first_index = 0;
    std::uint32_t size = 0;  // A power of two, or 0.
    std::uint32_t used_count = 0;
    bool is_ipv6 = false;
  };

  AddressRange make_range(SubscriberClass subscriber_class, bool prefers_ipv6) const;
  Subscriber take_subscriber(AddressRange& range) const;
  PartitionHosts& get_owner(const Subscriber& subscriber);
  void add_subscribers();
  void add_returning_subscribers(AddressRange& range);
  void add_throttled_subscribers();
  void add_scanners();
  void add_overloading_subscribers();

  TrafficOptions options_;
  AddressPlan plan_;
  StreamLayout layout_;
  std::optional<Prefix> ipv4_prefix_;
  std::optional<Prefix> ipv6_prefix_;
  std::uint32_t ipv4_base_ = 0;
  std::uint64_t ipv6_base_ = 0;
  std::uint32_t remote_ipv4_base_;
  std::uint32_t address_offset_;
  std::vector<PartitionHosts> partitions_;
  std::vector<double> cumulative_source_weights_;
};

}  // namespace chainkeeper::bench
