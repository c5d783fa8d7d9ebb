// Counts the messages of a partition that the protocol parsers could not inspect.
#pragma once

#include <cstdint>

#include "../flow.h"

namespace chainkeeper::ids {

class ProtocolCounters {
 public:
  explicit ProtocolCounters(TableSetup& setup);

  void record_malformed_message() { ++table_.find_or_insert(0)->malformed_messages; }

  void record_message_limit(Inspection& inspection) {
    ++table_.find_or_insert(0)->message_limit_hits;
    inspection.is_over_limit = inspection.has_skipped_work = true;
  }

 private:
  struct Totals {
    std::uint64_t malformed_messages = 0;
    std::uint64_t message_limit_hits = 0;
  };

  Table<std::uint64_t, Totals> table_;
};

}  // namespace chainkeeper::ids
