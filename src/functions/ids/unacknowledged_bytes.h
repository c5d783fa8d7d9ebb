// Copies of the TCP data that has been forwarded and not yet acknowledged.
//
// A segment can be lost behind the detector, by accident or through a low TTL. Its receiver then
// accepts other bytes at the same positions, which the stream would take for a retransmission. So
// only the first bytes for each position may pass.
#pragma once

#include "flow.h"

namespace chainkeeper::ids {

class UnacknowledgedBytes {
 public:
  explicit UnacknowledgedBytes(BufferStore& buffers) : buffers_(buffers) {}

  // The next two apply to the bytes of the inspected payload within `range` of its stream.

  // Returns whether they differ from the copies with the same sequence numbers.
  bool conflicts_with_segment(const Inspection& inspection, Range range);

  // Returns false if the quota has no room.
  bool add_segment(const Inspection& inspection, Range range);

  // Frees the peer's bytes that the inspected packet acknowledges.
  void release_acknowledged(const Inspection& inspection);

  // Returns the distance from the inspected stream's first copy to its next position, if positive.
  Position count_bytes_in_flight(const Inspection& inspection);

  void erase_stream(const FlowKey& key, Flow& flow, Direction direction);

  // Prefetches the rows for the payload and the acknowledgement of `packet`.
  void prefetch_rows(const Packet& packet, const Flow& flow) const;

 private:
  // Loads ranges_, and calls `use(const BufferOwner&)`.
  template <typename Use>
  void use_copies(const FlowKey& key, Flow& flow, Direction direction, Use use);

  // Calls `bool use(owner, begin, bytes)`, unless `range` has none of the payload.
  template <typename Use>
  bool test_payload(const Inspection& inspection, Range range, Use use);

  BufferStore& buffers_;
  // Unwrapped sequence numbers. Unlike stream positions, they do not move with urgent bytes.
  RangeSet ranges_;
};

}  // namespace chainkeeper::ids
