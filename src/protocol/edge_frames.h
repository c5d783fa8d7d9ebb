// The datagrams between an edge and the leader of a partition.
//
// An edge numbers its records for each partition from 0; that is the edge sequence. Each record has
// one outcome with the same number. Frames of records and of outcomes travel in a DatagramStream,
// which starts again with each leader.
//
// Packets do not travel back. The edge keeps each record, and applies the actions that the leader
// releases for it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "net/node.h"
#include "protocol/batch_delays.h"
#include "protocol/types.h"
#include "runtime/record.h"

namespace chainkeeper {

using EdgeSequence = std::uint64_t;

// Followed by a StreamHeader.
struct IngressHeader {
  static constexpr DatagramType kType = DatagramType::kIngress;
  std::uint64_t cluster_id = 0;
  std::uint64_t edge_incarnation = 0;
  std::uint16_t partition = 0;
  Generation generation = 0;
  std::uint64_t term = 0;                     // Of the leader that the edge addresses.
  std::uint16_t max_datagram_byte_count = 0;  // For the egress.
  EdgeSequence stamped = 0;                   // The edge sends no record before this one again.
  EdgeSequence received = 0;         // It has the outcomes before this one, and holds none.
  bool sends_commands = false;       // Only then may its frames hold commands.
  MonotonicTime send_time;           // On the edge's clock.
  std::uint64_t interface_hash = 0;  // Of its GatewayIdentity.
};

// Followed by a SegmentHeader.
struct IngressContinuation {
  static constexpr DatagramType kType = DatagramType::kIngressContinuation;
  std::uint64_t edge_incarnation = 0;
  std::uint16_t partition = 0;
};

inline constexpr std::uint64_t kNoOmission = UINT64_MAX;

// Follows the FrameSize, and is followed by whole records.
struct IngressFrameHeader {
  EdgeSequence first = 0;
  bool has_more = false;  // Another frame follows at once, and should join the same batch.
  // If the frame omits payloads, its waivers come from this stamp or later ones. The leader
  // discards it after a later reload, and the edge then sends it whole.
  std::uint64_t min_waiver_sequence = kNoOmission;
  // No record reached the edge earlier. With a live clock, the time of each packet is its arrival.
  // Both are on the edge's clock.
  MonotonicTime earliest_arrival_time;
};

// Turns the time that an edge gave a packet into its Packet::arrival_time.
struct ArrivalMapping {
  Duration clock_offset{};
  Time min_time;  // Progress::complete_until.

  WaitCode get_wait(Time stamp_time, Time edge_time) const {
    const Time arrival_time = std::clamp(edge_time, Time{}, kNever) + clock_offset;
    return get_wait_code(stamp_time, std::max(arrival_time, min_time));
  }
};

// With these and its own records, an edge derives the stamps of one run of records in a batch.
struct BatchStamps {
  BatchIndex batch = 0;
  std::uint16_t first_record_index = 0;  // Of the run, in the batch.
  std::uint64_t first_sequence = 0;
  // A record has its own time, but at least that of the previous one, within these bounds.
  Time min_time;
  Time max_time;
  ArrivalMapping arrivals;
};

// Followed by a StreamHeader.
struct EgressHeader {
  static constexpr DatagramType kType = DatagramType::kEgress;
  std::uint64_t edge_incarnation = 0;
  std::uint16_t partition = 0;
  Generation generation = 0;
  std::uint64_t term = 0;
  EdgeSequence base = 0;      // The leader no longer has the outcomes before this one.
  EdgeSequence stamped = 0;   // The records before this one are on a majority.
  EdgeSequence accepted = 0;  // The leader has taken those before this one for stamping.
  bool is_window_full = false;
  std::uint64_t reload_end_sequence = 0;  // A reload has withdrawn the waivers of earlier stamps.
  // The edge timeout after the latest IngressHeader::send_time. Until then the leader accounts for
  // the edge's packets, and a gateway sends none later.
  MonotonicTime lease_end = MonotonicTime::max();
  // If not 0, the records before this one are committed, and some of their outcomes wait for disks.
  EdgeSequence withheld_end = 0;
};

// Since protocol 8. It precedes an EgressHeader, and replaces its type, while the leader's
// FrameSpacer has a spacing.
struct SpacedEgress {
  static constexpr DatagramType kType = DatagramType::kSpacedEgress;
  std::uint32_t spacing_microseconds = 0;
};

// Follows the FrameSize, and is followed by the merged actions of committed records of one run.
struct EgressFrameHeader {
  EdgeSequence first = 0;
  std::uint16_t record_count = 0;
  BatchStamps stamps;
  std::uint32_t payload_stage_mask = 0;  // The stages that must all waive a payload.
  BatchDelays delays;
};

// What precedes the segment in a datagram.
inline constexpr std::size_t kIngressHeaderBytes = 96;
inline constexpr std::size_t kIngressContinuationBytes = 24;
inline constexpr std::size_t kEgressHeaderBytes = 102;

// With the FrameSize.
inline constexpr std::size_t kIngressFrameHeaderBytes = 29;
inline constexpr std::size_t kEgressFrameHeaderBytes = 96;
inline constexpr std::size_t kMaxEgressActionBytes =
    kMaxDatagramBytes - kDatagramTrailerBytes - kEgressHeaderBytes - kEgressFrameHeaderBytes;

// Replaces the content of `writer`.
template <typename Header>
void set_datagram_header(ByteWriter& writer, const Header& header) {
  writer.clear();
  writer.write(Header::kType);
  encode(writer, header);
}

}  // namespace chainkeeper
