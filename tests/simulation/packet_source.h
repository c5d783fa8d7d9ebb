#pragma once

#include <deque>
#include <string>
#include <vector>

#include "chainkeeper/packet_builder.h"
#include "simulation/random.h"

namespace chainkeeper::simulation {

struct SourcePacket {
  Direction direction = Direction::kOutbound;
  PacketBytes bytes;
};

// Plays a few subscribers and their remote hosts: TCP and UDP flows whose payload is cut in the
// middle of IDS signatures, replies to the translated addresses, scans, fragments and garbage.
class PacketSource {
 public:
  PacketSource(std::uint64_t seed, int max_payload_byte_count, int max_flow_packet_count);

  SourcePacket generate_packet();

  // Lets the remote host answer an outbound packet that left the chain.
  void handle_forwarded_packet(ByteView bytes);

 private:
  static constexpr std::size_t kFlowCount = 12;

  struct Flow {
    PacketSpec next_packet;
    std::size_t text_offset = 0;
    int remaining_packet_count = 0;
  };

  void start_flow(Flow& flow);
  PacketBytes continue_flow(Flow& flow);
  PacketBytes generate_inbound_scan();

  Random random_;
  int max_payload_byte_count_;
  int max_flow_packet_count_;
  std::string text_;  // Repeats one phrase, so a payload can start at any offset of it.
  std::vector<Flow> flows_;
  std::deque<SourcePacket> queued_packets_;
};

}  // namespace chainkeeper::simulation
