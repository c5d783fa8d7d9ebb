// The hosts for which a table of the process phase has had no capacity, in constant space.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "chainkeeper/host_id.h"
#include "chainkeeper/table.h"

namespace chainkeeper::scan_detector {

// What cannot be tracked counts in the source's favour. So a row that is refused or removed early
// leaves its host here until the row would have expired. The hosts of one hash share an entry,
// which only extends that to more sources.
class UntrackedHosts {
 public:
  // The kind of row that is missing, and the host that it is recorded for.
  enum class Kind : std::uint8_t {
    kOutboundAttempt,    // A timed-out attempt, by its source.
    kInboundAttempt,     // Likewise.
    kPublicFlow,         // By its remote host.
    kInboundPublicFlow,  // Likewise.
    kUdpSender,          // By its host.
    kService,            // By its subscriber.
    kReputation,         // Likewise.
  };

  explicit UntrackedHosts(TableSetup& setup)
      : buckets_(setup, "untracked_hosts", {.expiry = Expiry::kDeferred}) {}

  void add_host(Kind kind, HostId host, Time end_time) {
    end_time = std::chrono::ceil<std::chrono::seconds>(end_time);  // Saves most writes.
    const auto bucket = buckets_.find_or_insert(get_key(kind, host), end_time);
    bucket.set_deadline(std::max(bucket.get_deadline(), end_time));
  }

  bool is_empty() const { return buckets_.get_row_count() == 0; }
  bool has_host(Kind kind, HostId host) const {
    return !is_empty() && buckets_.peek(get_key(kind, host)) != nullptr;
  }

 private:
  static constexpr std::uint64_t kBucketCount = 4096;

  static std::uint64_t get_key(Kind kind, HostId host) {
    return static_cast<std::uint64_t>(kind) * kBucketCount + hash_value(host) % kBucketCount;
  }

  Table<std::uint64_t, bool> buckets_;
};

}  // namespace chainkeeper::scan_detector
