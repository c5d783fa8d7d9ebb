// A gateway's packet *expires* once it has waited for its stamp for the edge timeout and progress
// has counted it as lost. Its address or port may then have another holder, so no function may see
// it. It still takes its stamp, because a gateway numbers its records itself, but with an IP
// version that the parser refuses. A gateway submits no such packet.
#pragma once

#include <cstdint>
#include <vector>

#include "packet/parser.h"
#include "runtime/action.h"
#include "runtime/outcome.h"
#include "runtime/record.h"

namespace chainkeeper {

// Returns a copy of `records` in which the packets before `min_time` are marked as expired. Throws
// DecodeError.
inline std::vector<std::uint8_t> mark_expired_packets(ByteView records, Time min_time) {
  std::vector<std::uint8_t> copy(records.begin(), records.end());
  for (ByteReader reader(records); !reader.is_at_end();) {
    const Record record = read_record(reader);
    if (is_packet(record.kind) && record.time < min_time && !record.body.empty())
      copy[record.body.data() - records.data()] = 0;
  }
  return copy;
}

inline bool is_expired_packet(const Outcome& outcome) {
  return outcome.verdict == Verdict::kDrop && outcome.drop_stage == kParserStage &&
         outcome.drop_reason == static_cast<std::uint8_t>(ParseError::kBadIpVersion);
}

}  // namespace chainkeeper
