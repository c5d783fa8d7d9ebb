// Frees the buffers of idle flows when a quota is nearly full.
//
// A connection can end without a packet that shows it, and its row then stays for hours. Its
// buffers must not keep later flows from being inspected.
#pragma once

#include <cstdint>
#include <vector>

#include "flow_table.h"

namespace chainkeeper::ids {

class BufferReclaimer {
 public:
  BufferReclaimer(TableSetup& setup, QuotaTable& quotas, FlowTable& flows)
      : quotas_(quotas), flows_(flows), recent_searches_(setup, "reclaimed_quotas") {}

  // Makes room in the accounts that the inspected flow is charged to.
  void reclaim_buffers(const Inspection& inspection, Resource resource);

 private:
  struct Candidate {
    bool has_large_buffers = false;
    Duration idle_time;
    FlowKey key;
  };

  void evict_indexed_flows(const Inspection& inspection, const QuotaTable::AccountKey& account,
                           Resource resource);
  void reclaim_account(const Inspection& inspection, const QuotaTable::AccountKey& account,
                       Resource resource);

  QuotaTable& quotas_;
  FlowTable& flows_;
  Table<QuotaTable::AccountKey, std::uint8_t> recent_searches_;  // A row delays the next search.
  std::vector<Candidate> candidates_;
};

}  // namespace chainkeeper::ids
