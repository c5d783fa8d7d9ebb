// The datagrams between an edge and the leader of a partition.
//
// An edge numbers its records for each partition from 0; that is the edge sequence. Each record has
// one outcome with the same number. Both streams use cumulative acknowledgements and go back to the
// first missing record when the receiver reports a gap. A sender that times out sends an empty
// frame, which reveals a gap if there is one, so a slow receiver causes no retransmission.
//
// Packets do not travel back. The edge keeps each record, and applies the actions that the leader
// releases for it.
#pragma once

#include <cstdint>

#include "protocol/types.h"

namespace chainkeeper {

using EdgeSequence = std::uint64_t;

// Where the frame's body belongs in the sender's stream.
struct StreamPosition {
  EdgeSequence base = 0;  // The sender no longer has the records before this one.
  EdgeSequence first = 0;
  std::uint32_t epoch = 0;  // Counts the times that the sender went back.
  bool is_probe = false;    // Requests a reply at once.
};

// The state of the stream in the opposite direction.
struct StreamFeedback {
  EdgeSequence received = 0;
  std::uint32_t gap_epoch = 0;  // The epoch of the last frame that followed a gap; 0 if none did.
};

// Followed by records.
struct IngressHeader {
  static constexpr DatagramType kType = DatagramType::kIngressFrame;
  std::uint64_t cluster_id = 0;
  std::uint64_t edge_incarnation = 0;
  std::uint16_t partition = 0;
  Generation generation = 0;
  std::uint16_t max_datagram_byte_count = 0;  // For egress frames.
  StreamPosition position;
  StreamFeedback feedback;
  bool has_more = false;  // Another frame follows at once, and should join the same batch.
};

// With these and its own records, an edge derives each record's stamp.
struct BatchStamps {
  BatchIndex batch = 0;
  std::uint64_t first_sequence = 0;
  // A record has its own time, but at least that of the previous one, within these bounds.
  Time min_time;
  Time max_time;
};

// Followed by the merged actions of `record_count` records of one committed batch.
struct EgressHeader {
  static constexpr DatagramType kType = DatagramType::kEgressFrame;
  std::uint64_t edge_incarnation = 0;
  std::uint16_t partition = 0;
  Generation generation = 0;
  std::uint64_t term = 0;
  StreamPosition position;
  StreamFeedback feedback;   // `received` counts what this leader has accepted for stamping.
  EdgeSequence stamped = 0;  // The records before this one are on a majority.
  bool is_window_full = false;
  std::uint16_t record_count = 0;
  BatchStamps stamps;
};

// With the type byte.
inline constexpr std::size_t kIngressHeaderBytes = 59;
inline constexpr std::size_t kEgressHeaderBytes = 99;

}  // namespace chainkeeper
