#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "chainkeeper/packet_builder.h"
#include "simulation/cluster.h"

namespace chainkeeper::simulation {

// Checks the packets that leave the edges against the flushed files and the collected records. It
// reads neither a FlushNotice nor what the functions say that a packet depends on.
//
// R1: when a translated packet leaves, a majority of the disks has the allocation of its block.
// R3: the archive has that lease, for the packet's subscriber and time.
// The packets of one subscriber leave each edge in the order of their stamps.
class LeaseOracle {
 public:
  // The cluster must have started, and must not run after this object's end.
  explicit LeaseOracle(Cluster& cluster);

  void skip_disk_checks() { checks_disks_ = false; }
  std::size_t get_packet_count() const { return packets_.size(); }
  // Requires that all records are collected. Throws Violation.
  void check_packets();

 private:
  using Stamp = std::pair<Time, std::uint64_t>;

  struct TranslatedPacket {
    std::uint32_t partition = 0;
    Stamp stamp;
    IpAddress subscriber;
    Endpoint public_end;
    std::uint64_t flushed_sequence = 0;  // A majority of the disks had the earlier records.
  };

  void record_departure(std::size_t edge_index, std::uint32_t partition, ByteView original,
                        const Outcome& outcome);
  std::uint64_t read_flushed_sequence(std::uint32_t partition);

  Cluster& cluster_;
  std::vector<TranslatedPacket> packets_;
  std::map<std::pair<std::size_t, IpAddress>, Stamp> last_stamps_;  // By edge and subscriber.
  std::map<std::uint32_t, std::pair<Duration, std::uint64_t>> flushed_sequences_;  // With its time.
  bool checks_disks_ = true;
};

}  // namespace chainkeeper::simulation
