#include "simulation/lease_oracle.h"

#include <nlohmann/json.hpp>

#include "config/units.h"
#include "packet/parser.h"
#include "simulation/durability_oracle.h"
#include "simulation/require.h"

namespace chainkeeper::simulation {

LeaseOracle::LeaseOracle(Cluster& cluster) : cluster_(cluster) {
  for (std::size_t index = 0; index < cluster.get_edges().size(); ++index) {
    cluster.get_edge(index).set_departure_observer(
        std::bind_front(&LeaseOracle::record_departure, this, index));
  }
}

void LeaseOracle::record_departure(std::size_t edge_index, std::uint32_t partition,
                                   ByteView original, const Outcome& outcome) {
  const Direction direction = get_direction(outcome.kind);
  Packet inside;
  Packet outside;
  if (parse_packet(original, direction, inside) != ParseError::kNone ||
      parse_packet(outcome.packet, direction, outside) != ParseError::kNone) {
    return;
  }
  if (direction == Direction::kInbound) std::swap(inside, outside);
  const IpAddress subscriber = inside.flow.local_address;
  const Stamp stamp{outcome.time, outcome.sequence};
  const Stamp previous = std::exchange(last_stamps_[{edge_index, subscriber}], stamp);
  // Capture time starts again from that of a disk.
  require(previous < stamp || cluster_.get_settings().clock_mode != ClockMode::kLive,
          "the packet {} of {} has passed its packet {}", previous.second, to_string(subscriber),
          stamp.second);
  if (outside.flow.local_address == subscriber || !outside.has_ports) return;
  packets_.push_back({partition,
                      stamp,
                      subscriber,
                      {outside.flow.local_address, outside.flow.local_port},
                      checks_disks_ ? read_flushed_sequence(partition) : UINT64_MAX});
}

std::uint64_t LeaseOracle::read_flushed_sequence(std::uint32_t partition) {
  auto& [time, sequence] = flushed_sequences_[partition];
  if (std::exchange(time, cluster_.get_scheduler().get_time()) ==
      cluster_.get_scheduler().get_time())
    return sequence;
  const FlushedImages flushed = read_flushed_images(cluster_, GroupId::for_partition(partition));
  std::vector<std::uint64_t> sequences(flushed.quorum_size);
  for (const disk::Image& image : flushed.images)
    sequences.push_back(image.mark.checkpoint.next_sequence);
  std::ranges::sort(sequences, std::greater());
  return sequence = sequences[flushed.quorum_size - 1];
}

void LeaseOracle::check_packets() {
  struct BlockEvent {
    Stamp stamp;
    std::uint16_t first_port = 0;
    std::uint16_t last_port = 0;
    bool is_allocation = false;
    std::string subscriber;
  };
  std::map<std::string, std::vector<BlockEvent>> events;  // By public address.
  for (const PartitionEvents& partition : cluster_.get_history().partitions) {
    for (const FunctionEvent& logged : partition.events) {
      const Json event = Json::parse(logged.json);
      if (event.at("event_type") != "nat_block") continue;
      events[event.at("public_ip")].push_back(
          {{parse_time(event.at("timestamp").get<std::string>()), event.at("sequence")},
           event.at("first_port"),
           event.at("last_port"),
           event.at("action") == "allocate",
           event.at("subscriber_ip")});
    }
  }
  const bool has_live_clock = cluster_.get_settings().clock_mode == ClockMode::kLive;
  for (const TranslatedPacket& packet : packets_) {
    // A timer's record has the sequence of the next packet, and timestamps have microseconds.
    const Stamp stamp{std::chrono::floor<std::chrono::microseconds>(packet.stamp.first),
                      packet.stamp.second};
    const BlockEvent* last = nullptr;
    for (const BlockEvent& event : events[to_string(packet.public_end.address)]) {
      if (event.first_port <= packet.public_end.port && packet.public_end.port <= event.last_port &&
          event.stamp <= stamp && (event.is_allocation || has_live_clock)) {
        last = &event;
      }
    }
    require(
        last != nullptr && last->is_allocation && last->subscriber == to_string(packet.subscriber),
        "R3: packet {} of partition {} has left, and no record gives {} the port {}", stamp.second,
        packet.partition, to_string(packet.subscriber), packet.public_end.port);
    require(last->stamp.second < packet.flushed_sequence,
            "R1: packet {} of partition {} has left with the lease of record {}, while the disks "
            "had {} records",
            stamp.second, packet.partition, last->stamp.second, packet.flushed_sequence);
  }
}

}  // namespace chainkeeper::simulation
