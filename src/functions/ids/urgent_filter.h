// Removes a TCP urgent byte from the stream, as a receiver does by default (RFC 6093 section 3.1).
// Each later byte then has a position that is lower by one.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "matcher.h"
#include "stream_inspector.h"

namespace chainkeeper::ids {

// Each method applies to the stream of the inspected packet.
class UrgentFilter {
 public:
  UrgentFilter(BufferStore& buffers, Matcher& matcher, StreamInspector& streams)
      : buffers_(buffers), matcher_(matcher), streams_(streams) {}

  // The segment has the URG flag.
  void record_pointer(Inspection& inspection);

  // Wraps StreamInspector::deliver. `held` is the stream's kHeldRanges, if it has any.
  void deliver(Inspection& inspection, std::string_view bytes, bool is_payload, RangeSet& held) {
    if (inspection.flow.has_rare_blobs) [[unlikely]] {
      return deliver_both_readings(inspection, bytes, is_payload, held);
    }
    streams_.deliver(inspection, bytes, is_payload);
  }

 private:
  struct InlineEnds {
    Position stream_end = 0;  // Differs from the next position once a gap has been skipped.
    Position inline_end = 0;
  };

  bool reaches_urgent_byte(const Inspection& inspection, std::string_view bytes);
  void deliver_both_readings(Inspection& inspection, std::string_view bytes, bool is_payload,
                             RangeSet& held);
  bool load_inline_reading(const Inspection& inspection);
  void store_inline_reading(Inspection& inspection);
  void match_inline_reading(std::string_view bytes, Position position,
                            std::ptrdiff_t first_match_index);
  void remove_position(Inspection& inspection, RangeSet& held);

  BufferStore& buffers_;
  Matcher& matcher_;
  StreamInspector& streams_;
  std::vector<Position> urgent_position_;  // At most one element.
  std::vector<InlineEnds> inline_ends_;    // At most one element.
  StreamFork inline_reading_;
  std::string scratch_bytes_;
};

}  // namespace chainkeeper::ids
