// Removes a TCP urgent byte from the stream, as a receiver does by default (RFC 6093 section 3.1).
// Each later byte then has a position that is lower by one.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "matcher.h"
#include "stream_inspector.h"

namespace chainkeeper::ids {

// Each method applies to the stream of the inspected packet.
class UrgentFilter {
 public:
  UrgentFilter(const Settings& settings, BufferStore& buffers, Matcher& matcher,
               StreamInspector& streams)
      : settings_(settings), buffers_(buffers), matcher_(matcher), streams_(streams) {}

  // The segment has the URG flag.
  void record_pointer(Inspection& inspection);

  // Wraps StreamInspector::deliver. `held` is the stream's kHeldRanges, if it has any.
  void deliver(Inspection& inspection, std::string_view bytes, bool is_payload, RangeSet& held) {
    if (inspection.flow.has_rare_blobs && reaches_urgent_byte(inspection, bytes)) [[unlikely]] {
      deliver_both_readings(inspection, bytes, is_payload);
      return remove_position(inspection, held);
    }
    streams_.deliver(inspection, bytes, is_payload);
  }

 private:
  bool reaches_urgent_byte(const Inspection& inspection, std::string_view bytes);
  void deliver_both_readings(Inspection& inspection, std::string_view bytes, bool is_payload);
  void remove_position(Inspection& inspection, RangeSet& held);

  const Settings& settings_;
  BufferStore& buffers_;
  Matcher& matcher_;
  StreamInspector& streams_;
  std::vector<Position> urgent_position_;  // At most one element.
  std::string scratch_bytes_;
};

}  // namespace chainkeeper::ids
