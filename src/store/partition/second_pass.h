#pragma once

#include "runtime/record.h"

namespace chainkeeper {

// Returns whether a NAT may have translated the packet of `record` at an earlier stamp.
inline bool is_second_pass(const Record& record) {
  return record.kind == RecordKind::kHairpinPacket || record.is_resumed;
}

// Throws DecodeError.
inline bool contains_second_pass(ByteView records) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    if (is_second_pass(read_record(reader))) return true;
  }
  return false;
}

}  // namespace chainkeeper
