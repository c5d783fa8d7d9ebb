#include "protocol/edge_status.h"

#include <vector>

#include "chainkeeper/address.h"

namespace chainkeeper {
namespace {

// A loss this old is unlikely to matter to the other partitions.
constexpr Duration kListedLossLifetime = 60s;

// Returns how much `progress` would cost the other partitions as a part of the common one.
Duration get_significance(const PartitionProgress& progress, MonotonicTime now) {
  Duration significance{};
  for (const PacketProgress& packets : {progress.own, progress.hairpin}) {
    significance = std::max(significance, now - std::min(packets.complete_until, now));
    if (packets.loss_time > now - kListedLossLifetime)
      significance = std::max(significance, packets.loss_time + kListedLossLifetime - now);
  }
  return significance;
}

}  // namespace

PartitionProgress EdgeProgress::get_progress(std::uint16_t partition, ConfigVersion version) const {
  PartitionProgress progress = common;
  if (version != held_packets.value.plan_version)
    progress.own.add_pending_packet(held_packets.value.arrival_time);
  if (const auto found = partitions.find(partition); found != partitions.end())
    progress.merge_progress(found->second);
  return progress;
}

void EdgeProgress::merge_progress(const EdgeProgress& other) {
  common.merge_progress(other.common);
  HeldPackets& held = held_packets.value;
  const HeldPackets& added = other.held_packets.value;
  if (held_packets.has_default()) held.plan_version = added.plan_version;
  if (held.plan_version == added.plan_version) {
    held.arrival_time = std::min(held.arrival_time, added.arrival_time);
  } else {
    common.own.add_pending_packet(added.arrival_time);
  }
  for (const auto& [partition, progress] : other.partitions)
    partitions[partition].merge_progress(progress);
}

void EdgeProgress::compact_partitions(MonotonicTime now, std::size_t max_count) {
  std::vector<std::pair<Duration, std::uint16_t>> ranking;
  ranking.reserve(partitions.size());
  for (const auto& [partition, progress] : partitions)
    ranking.emplace_back(get_significance(progress, now), partition);
  std::ranges::sort(ranking);
  for (const auto& [significance, partition] : ranking) {
    if (significance > 2 * kEdgeStatusInterval && partitions.size() <= max_count) return;
    common.merge_progress(partitions.extract(partition).mapped());
  }
}

std::string get_default_gateway_name(const SocketAddress& address) {
  return "gateway@" + to_string(IpAddress::from_ipv4(address.ip));
}

}  // namespace chainkeeper
