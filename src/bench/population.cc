#include "bench/population.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include <fmt/format.h>

#include "chainkeeper/config.h"

namespace chainkeeper::bench {
namespace {

// The load of the subscriber at rank r is proportional to 1 / (r + kZipfOffset). Without the offset
// the first of 400,000 subscribers would carry 7% of all traffic, which no plan allows.
constexpr double kZipfOffset = 400;
constexpr std::uint64_t kMaxSubscriberCount = 1'000'000;
constexpr std::uint32_t kSubscribersPerThrottledSubscriber = 2000;
constexpr std::uint32_t kFlowsPerScannerPartition = 500'000;
constexpr std::uint32_t kScannersPerPartition = 16;
constexpr std::uint32_t kSourceCount = 100'000;
// With this exponent the first of kSourceCount sources has 30% of the weight.
constexpr double kSourceExponent = 1.3605;
constexpr unsigned kMaxIndexBitCount = 28;

double get_weight(Workload workload, std::uint64_t rank) {
  return has_data_trains(workload) ? 1 / (static_cast<double>(rank) + kZipfOffset) : 1;
}

double sum_weights(const TrafficOptions& options) {
  double sum = 0;
  for (std::uint64_t rank = get_subscriber_count(options); rank-- > 0;) {
    sum += get_weight(options.workload, rank);
  }
  return sum;
}

// Returns the number of bits that distinguish the subscribers of `prefix`.
unsigned count_index_bits(const Prefix& prefix) {
  const unsigned host_length = prefix.address.is_ipv4() ? 128 : 64;
  return std::min(host_length - std::min<unsigned>(prefix.length, host_length), kMaxIndexBitCount);
}

// The classes take a half, a quarter, an eighth and so on of the indexes, in their order.
std::uint32_t get_class_size(const Prefix& prefix, SubscriberClass subscriber_class) {
  return (1U << count_index_bits(prefix)) >> (static_cast<unsigned>(subscriber_class) + 1);
}

std::uint32_t get_first_index(const Prefix& prefix, SubscriberClass subscriber_class) {
  return (1U << count_index_bits(prefix)) - 2 * get_class_size(prefix, subscriber_class);
}

std::uint64_t get_network(const IpAddress& address) {
  return __builtin_bswap64(load_unaligned<std::uint64_t>(address.bytes.data()));
}

IpAddress get_indexed_address(const Prefix& prefix, std::uint32_t index) {
  if (prefix.address.is_ipv4()) return IpAddress::from_ipv4(prefix.address.to_ipv4() + index);
  IpAddress address;
  store_unaligned(address.bytes.data(), __builtin_bswap64(get_network(prefix.address) + index));
  return address;
}

// Returns the first /8, from 48.0.0.0 on, that has no address of `plan`.
std::uint32_t choose_remote_ipv4_base(const AddressPlan& plan) {
  for (std::uint32_t first_byte = 48; first_byte < 127; ++first_byte) {
    const Prefix candidate{IpAddress::from_ipv4(first_byte << 24U), 104};
    const auto overlaps = [&](const Prefix& prefix) {
      return prefix.contains(candidate.address) || candidate.contains(prefix.address);
    };
    if (std::ranges::none_of(plan.subscriber_prefixes, overlaps) &&
        std::ranges::none_of(plan.public_prefixes, overlaps)) {
      return first_byte << 24U;
    }
  }
  throw InputError("subscriber_prefixes leaves no /8 from 48.0.0.0 to 126.0.0.0 for remote hosts");
}

// Selects items so that their weight stays as close as possible to a share of the total.
class ShareSelector {
 public:
  explicit ShareSelector(double share) : share_(share) {}

  bool select_item(double weight) {
    deficit_ += share_ * weight;
    if (deficit_ <= weight / 2) return false;
    deficit_ -= weight;
    return true;
  }

 private:
  double share_;
  double deficit_ = 0;
};

}  // namespace

Prefix get_class_prefix(const Prefix& prefix, SubscriberClass subscriber_class) {
  const unsigned host_length = prefix.address.is_ipv4() ? 128 : 64;
  const unsigned length = host_length - std::countr_zero(get_class_size(prefix, subscriber_class));
  return {get_indexed_address(prefix, get_first_index(prefix, subscriber_class)),
          static_cast<std::uint8_t>(length)};
}

std::uint64_t get_subscriber_count(const TrafficOptions& options) {
  const std::uint64_t flows_per_subscriber = options.workload == Workload::kConnections ? 50 : 10;
  return std::clamp<std::uint64_t>(options.flow_count / flows_per_subscriber, 1,
                                   kMaxSubscriberCount);
}

double get_top_subscriber_share(const TrafficOptions& options) {
  return get_weight(options.workload, 0) / sum_weights(options);
}

// Few scanners share the probes, so that each reaches the threshold at a low packet rate too.
std::uint32_t get_scanner_partition_count(const TrafficOptions& options) {
  return std::max<std::uint64_t>(options.flow_count / kFlowsPerScannerPartition, 1);
}

Population::Population(const TrafficOptions& options, const AddressPlan& plan,
                       std::optional<StreamLayout> layout)
    : options_(options),
      plan_(plan),
      layout_(layout.value_or(StreamLayout{1, plan.partition_count})),
      remote_ipv4_base_(choose_remote_ipv4_base(plan)),
      address_offset_(Random(options.seed, kPopulationStream).generate()),
      partitions_(layout_.get_stream_count()) {
  for (const Prefix& prefix : plan.subscriber_prefixes) {
    std::optional<Prefix>& first = prefix.address.is_ipv4() ? ipv4_prefix_ : ipv6_prefix_;
    if (!first) first = prefix;
  }
  if (ipv4_prefix_) ipv4_base_ = ipv4_prefix_->address.to_ipv4();
  if (ipv6_prefix_) ipv6_base_ = get_network(ipv6_prefix_->address);
  if (options.nat64_percent != 0 &&
      (!ipv6_prefix_ || std::ranges::count(plan.nat64_prefixes, kWellKnownNat64Prefix) == 0)) {
    throw InputError(
        "--nat64-percent needs an IPv6 subscriber prefix, and 64:ff9b::/96 in nat64_prefixes");
  }
  add_subscribers();
  if (has_data_trains(options.workload)) {
    add_throttled_subscribers();
    add_scanners();
  }
  add_overloading_subscribers();
  if (options.workload == Workload::kShared) {
    double sum = 0;
    for (std::uint32_t rank = 1; rank <= kSourceCount; ++rank) {
      sum += std::pow(rank, -kSourceExponent);
      cumulative_source_weights_.push_back(sum);
    }
  }
}

std::uint32_t Population::choose_source(Random& random) const {
  const double weight = random.generate_fraction() * cumulative_source_weights_.back();
  return std::ranges::lower_bound(cumulative_source_weights_, weight) -
         cumulative_source_weights_.begin();
}

Population::AddressRange Population::make_range(SubscriberClass subscriber_class,
                                                bool prefers_ipv6) const {
  const bool is_ipv6 = !ipv4_prefix_ || (prefers_ipv6 && ipv6_prefix_);
  const Prefix& prefix = is_ipv6 ? *ipv6_prefix_ : *ipv4_prefix_;
  return {get_first_index(prefix, subscriber_class), get_class_size(prefix, subscriber_class), 0,
          is_ipv6};
}

Subscriber Population::take_subscriber(AddressRange& range) const {
  if (range.used_count == range.size) {
    throw InputError(fmt::format("the subscriber prefix {} is too small for --flows {}",
                                 to_string(range.is_ipv6 ? *ipv6_prefix_ : *ipv4_prefix_),
                                 options_.flow_count));
  }
  // An odd multiplier permutes a range whose size is a power of two.
  const std::uint32_t offset = (range.used_count++ * 0x9e3779b1U + address_offset_) % range.size;
  return {.index = range.first_index + offset, .flow_count = 1, .is_ipv6 = range.is_ipv6};
}

PartitionHosts& Population::get_owner(const Subscriber& subscriber) {
  const Prefix& prefix = subscriber.is_ipv6 ? *ipv6_prefix_ : *ipv4_prefix_;
  const std::uint32_t router =
      Random(subscriber.index, kPopulationStream).generate_below(layout_.router_count);
  return partitions_[layout_.get_stream(
      router, plan_.get_partition(get_indexed_address(prefix, subscriber.index)))];
}

// Every flow gets the same number of trains on average, so a subscriber's load is its flow count.
void Population::add_subscribers() {
  std::array<std::array<AddressRange, 2>, 2> ranges;  // By is_aggregate and is_ipv6.
  for (const bool is_ipv6 : {false, true}) {
    ranges[0][is_ipv6] = make_range(SubscriberClass::kStandard, is_ipv6);
    ranges[1][is_ipv6] = make_range(SubscriberClass::kAggregate, is_ipv6);
  }
  const bool has_both_versions = ipv4_prefix_ && ipv6_prefix_;
  ShareSelector ipv6_selector(
      has_both_versions && options_.workload != Workload::kShared ? kIpv6FlowShare : 0);
  ShareSelector aggregate_selector(
      has_data_trains(options_.workload) ? kAggregatePacketShare / (1 - kOverLimitPacketShare) : 0);
  ShareSelector nat64_selector(options_.nat64_percent / 100.0);
  const double flows_per_weight = static_cast<double>(options_.flow_count) / sum_weights(options_);
  double weight_sum = 0;
  std::uint64_t assigned_count = 0;
  for (std::uint64_t rank = 0; assigned_count < options_.flow_count; ++rank) {
    weight_sum += get_weight(options_.workload, rank);
    const std::uint32_t flow_count = std::llround(weight_sum * flows_per_weight) - assigned_count;
    if (flow_count == 0) continue;
    assigned_count += flow_count;
    const bool is_ipv6 = ipv6_selector.select_item(flow_count);
    const bool is_nat64 = !is_ipv6 && nat64_selector.select_item(flow_count);
    Subscriber subscriber =
        take_subscriber(ranges[aggregate_selector.select_item(flow_count)][is_ipv6 || is_nat64]);
    PartitionHosts& owner = get_owner(subscriber);
    if (is_nat64) subscriber = {.index = subscriber.index | kNat64IndexFlag};
    subscriber.flow_count = flow_count;
    owner.subscribers.push_back(subscriber);
    owner.flow_count += flow_count;
  }
  add_returning_subscribers(ranges[0][0]);
}

void Population::add_returning_subscribers(AddressRange& range) {
  const std::uint64_t count = options_.returning_subscriber_count;
  const std::uint64_t idle_count = options_.idle_subscriber_count;
  if (count != 0 && (range.is_ipv6 || range.size - range.used_count < count + idle_count)) {
    throw InputError(
        fmt::format("the first IPv4 subscriber prefix is too small for {} further subscribers",
                    count + idle_count));
  }
  for (std::uint32_t rank = 0, idle_rank = 0; rank < count || idle_rank < idle_count;) {
    const bool is_idle = rank == count || idle_rank * count < rank * idle_count;
    const Subscriber subscriber = take_subscriber(range);
    const ReturningSubscriber returning{subscriber.index, is_idle ? idle_rank++ : rank++, is_idle};
    get_owner(subscriber).starting_subscribers.push_back(returning);
    if (!is_idle) get_owner(subscriber).returning_subscribers.push_back(returning);
  }
}

// Each partition with flows gets the same number, unless the addresses run out first.
void Population::add_throttled_subscribers() {
  const std::uint64_t count_per_partition = std::max<std::uint64_t>(
      get_subscriber_count(options_) / kSubscribersPerThrottledSubscriber / partitions_.size(), 1);
  std::uint64_t missing_count =
      count_per_partition * std::ranges::count_if(partitions_, &PartitionHosts::flow_count);
  AddressRange range = make_range(SubscriberClass::kThrottled, /*prefers_ipv6=*/false);
  while (missing_count > 0 && range.used_count < range.size) {
    const Subscriber subscriber = take_subscriber(range);
    PartitionHosts& owner = get_owner(subscriber);
    if (owner.flow_count == 0 || owner.throttled_subscribers.size() == count_per_partition)
      continue;
    owner.throttled_subscribers.push_back(subscriber);
    --missing_count;
  }
}

void Population::add_overloading_subscribers() {
  std::array ranges{make_range(SubscriberClass::kOverloading, /*prefers_ipv6=*/false),
                    make_range(SubscriberClass::kOverloading, /*prefers_ipv6=*/true)};
  ShareSelector ipv6_selector(ipv4_prefix_ && ipv6_prefix_ ? kIpv6FlowShare : 0);
  for (std::uint32_t count = 0; count < options_.overloading_subscriber_count; ++count) {
    const Subscriber subscriber = take_subscriber(ranges[ipv6_selector.select_item(1)]);
    get_owner(subscriber).overloading_subscribers.push_back(subscriber);
  }
}

// Subscribers send half of the probes, and remote hosts send the other half to the public pool.
void Population::add_scanners() {
  constexpr double kProbeRatio = kScannerAttemptShare / (1 - kScannerAttemptShare);
  const double inbound_ratio = plan_.public_prefixes.empty() ? 0 : kProbeRatio / 2;
  const std::uint32_t max_owner_count = get_scanner_partition_count(options_);
  std::uint32_t owner_count = 0;
  AddressRange range = make_range(SubscriberClass::kScanner, /*prefers_ipv6=*/false);
  while (range.used_count <
         std::min<std::uint64_t>(range.size, kScannersPerPartition * partitions_.size())) {
    const Subscriber scanner = take_subscriber(range);
    PartitionHosts& owner = get_owner(scanner);
    if (owner.scanners.empty()) {
      if (owner.flow_count == 0 || owner_count == max_owner_count) continue;
      ++owner_count;
    }
    owner.scanners.push_back(scanner);
  }
  for (std::uint32_t partition = 0; partition < plan_.partition_count; ++partition) {
    const std::vector<std::uint32_t> addresses = plan_.get_public_addresses(partition);
    for (std::uint32_t router = 0; router < layout_.router_count; ++router) {
      auto& owned = partitions_[layout_.get_stream(router, partition)].public_addresses;
      owned.insert(owned.end(), addresses.begin(), addresses.end());
    }
  }
  for (PartitionHosts& hosts : partitions_) {
    if (!hosts.public_addresses.empty()) hosts.inbound_probe_ratio = inbound_ratio;
    if (hosts.scanners.empty()) continue;
    hosts.outbound_probe_ratio = (kProbeRatio - inbound_ratio) / owner_count *
                                 static_cast<double>(options_.flow_count) /
                                 static_cast<double>(hosts.flow_count);
  }
}

}  // namespace chainkeeper::bench
