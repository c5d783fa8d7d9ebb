// A server's data that passes before its SYN-ACK (RFC 7413), and may still reach the client after
// it.
//
// Until the SYN-ACK, late segments of earlier connections can restart the flow or move its origins.
// So these bytes are kept by their ports and sequence numbers, apart from any connection's state.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "chainkeeper/flow_key_table.h"
#include "flow.h"

namespace chainkeeper::ids {

class EarlySegments {
 public:
  struct Run {
    std::uint32_t sequence = 0;
    std::string bytes;
  };

  EarlySegments(TableSetup& setup, const Settings& settings, BufferStore& buffers);

  // `rule_hashes` has the Rule::text_hash of each match of the inspected segment. Returns false if
  // the quota has no room.
  bool add_segment(const Inspection& inspection, const std::vector<std::uint64_t>& rule_hashes);

  // Returns whether the inspected payload differs from bytes that its receiver may accept instead.
  bool conflicts_with_segment(const Inspection& inspection);

  // Returns whether some bytes are in the window after `syn_ack`.
  bool has_bytes(const Packet& syn_ack);

  // Returns whether the byte that follows `syn_ack` is among them.
  bool has_first_byte(const Packet& syn_ack);

  // For a forwarded `syn_ack`. Its client may hold the bytes until the handshake times out.
  void extend_timeout(const Packet& syn_ack);

  // Frees the row unless it has other bytes, and returns those in the window after `syn_ack`. If
  // there are any, sets `rule_hashes` to the matches of their segments.
  std::vector<Run> take_runs(const Packet& syn_ack, std::vector<std::uint64_t>& rule_hashes);

  void release_subscriber(const IpAddress& subscriber);

 private:
  struct EarlyMatch {
    Position position = 0;  // Of its segment.
    std::uint64_t rule_hash = 0;
  };

  struct SegmentHeader {
    Range range;
    std::uint64_t acknowledgement = 0;

    friend bool operator==(const SegmentHeader&, const SegmentHeader&) = default;
  };

  using Row = FlowKeyTable<Allocation>::Row;

  void load_state(const BufferOwner& owner);
  void erase_row(const Row& row);

  const Settings& settings_;
  BufferStore& buffers_;
  FlowKeyTable<Allocation> owners_;
  RangeSet held_;  // Unwrapped sequence numbers.
  std::vector<EarlyMatch> matches_;
  std::vector<SegmentHeader> headers_;  // Stored only with a drop rule on TCP payload.
};

}  // namespace chainkeeper::ids
