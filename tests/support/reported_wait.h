#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <vector>

#include "edge/edge_client.h"
#include "net/sockets.h"
#include "protocol/flush_notice.h"

namespace chainkeeper {

// Makes the socket `leader` the leader of partition 0, to which `edge` then sends its records.
inline void announce_leader(EdgeClient& edge, const FileDescriptor& leader, MonotonicTime now) {
  GroupLocation location{.group = GroupId::for_partition(0), .term = 1};
  location.leader.address = get_local_address(leader);
  edge.handle_new_leader(location, now);
}

// It forwards the first `record_count` records of partition 0.
inline ByteWriter build_outcome_datagram(const NodeId& edge, std::uint16_t record_count,
                                         MonotonicTime lease_end = MonotonicTime::max()) {
  ByteWriter datagram;
  set_datagram_header(datagram, EgressHeader{.edge_incarnation = edge.incarnation,
                                             .term = 1,
                                             .stamped = record_count,
                                             .accepted = record_count,
                                             .lease_end = lease_end});
  encode(datagram, StreamHeader{});
  datagram.write(FrameSize{kEgressFrameHeaderBytes});
  encode(datagram, EgressFrameHeader{.record_count = record_count});
  return datagram;
}

// Returns the next datagram with an IngressHeader after its type, or nothing after a timeout.
inline std::optional<std::vector<std::uint8_t>> receive_ingress(const FileDescriptor& leader) {
  std::array<std::uint8_t, 2048> datagram{};
  pollfd request{leader.get(), POLLIN};
  while (datagram[0] != static_cast<std::uint8_t>(IngressHeader::kType) &&
         datagram[0] != static_cast<std::uint8_t>(HoldingIngress::kType)) {
    if (poll(&request, 1, /*timeout=*/10'000) != 1) return std::nullopt;
    recv(leader.get(), datagram.data(), datagram.size(), 0);
  }
  return std::vector(datagram.begin() + 1, datagram.end());
}

// Returns the wait that the leader derives for the frame in the next datagram, or Duration::min()
// after a timeout.
inline Duration receive_reported_wait(const FileDescriptor& leader) {
  const auto datagram = receive_ingress(leader);
  if (!datagram) return Duration::min();
  ByteReader reader(*datagram);
  const auto header = decode<IngressHeader>(reader);
  decode<StreamHeader>(reader);
  reader.read<FrameSize>();
  return std::chrono::floor<std::chrono::milliseconds>(
      header.send_time - decode<IngressFrameHeader>(reader).earliest_arrival_time);
}

}  // namespace chainkeeper
