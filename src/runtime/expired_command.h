// A command or release *expires* once it has waited for its stamp for kMaxCommandWait. Its sender
// has reported a timeout by then, and its client may have made later changes through another edge.
// It still takes its stamp, but as a command that no function can read. Only a record that
// its sender has passed to start_command_expiry expires.
#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

#include "config/segment_config.h"
#include "runtime/record.h"

namespace chainkeeper {

// Below the 10 s after which the API reports a timeout, by more than the error of an EdgeClock.
inline constexpr Duration kMaxCommandWait = std::chrono::milliseconds(9500);

// A leader looks for expired records only in a frame that has waited for this long.
inline constexpr Duration kMinExpiringFrameWait = kMaxCommandWait / 2;

// For the command or release whose body starts at `body`, and which was submitted at `time` of the
// edge's clock. An edge's records otherwise have no wait, and every leader overwrites it.
inline void start_command_expiry(std::uint8_t* body, Time time) {
  set_record_time(body - kRecordHeaderBytes, time);
  set_record_wait(body, 1);
}

// Returns a copy of `records` without the effect of the commands that have expired at `now`, which
// is on the edge's clock. Returns no bytes if none has. Throws DecodeError.
inline std::vector<std::uint8_t> mark_expired_commands(ByteView records, Time now) {
  std::vector<std::uint8_t> copy;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const Record record = read_record(reader);
    if ((record.kind != RecordKind::kCommand && record.kind != RecordKind::kRelease) ||
        record.wait == 0 || record.time > now - kMaxCommandWait || record.body.size() < 2) {
      continue;
    }
    if (copy.empty()) copy.assign(records.begin(), records.end());
    std::uint8_t* const header = &copy[record.body.data() - records.data() - kRecordHeaderBytes];
    const MutableByteView body =
        write_record_header(header, RecordKind::kCommand, record.time, record.body.size());
    body[0] = kNoFunctionId;
    body[1] = 0;  // The command's text is empty.
  }
  return copy;
}

}  // namespace chainkeeper
