// Segments that have joined their stream although some receivers discard them. A copy is kept until
// the acknowledgement, so that no other bytes can take their positions.
#pragma once

#include <string>
#include <vector>

#include "flow.h"

namespace chainkeeper::ids {

class AmbiguousSegments {
 public:
  explicit AmbiguousSegments(BufferStore& buffers) : buffers_(buffers) {}

  // Keeps the inspected payload. Returns false if there is no room.
  bool add_segment(const Inspection& inspection);

  // Returns whether the inspected payload differs from kept bytes with the same sequence numbers.
  bool conflicts_with_segment(const Inspection& inspection);

  // Frees the peer's segments that the inspected packet acknowledges.
  void release_acknowledged(const Inspection& inspection);

 private:
  BufferStore& buffers_;
  std::vector<char> records_;  // Each is a header and a payload.
  std::string kept_records_;
};

}  // namespace chainkeeper::ids
