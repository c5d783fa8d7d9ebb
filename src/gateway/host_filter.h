#pragma once

#include <cstdint>
#include <future>
#include <string>
#include <vector>

#include "base/monotonic_time.h"
#include "chainkeeper/address.h"

namespace chainkeeper {

struct FilteredLink {
  std::uint32_t device_index = 0;
  std::uint32_t peer_ip = 0;
};

// Keeps subscribers from the host's own addresses, with one nftables table for each link. A table
// outlives the process, because the routers' routes to the host do.
//
// It drops a packet whose source is a subscriber, the pool, or an address to which the host has no
// route on that link (RFC 3704 section 2.2). It tracks no connections, so the cluster's traffic can
// share a link.
class HostFilter {
 public:
  explicit HostFilter(std::vector<FilteredLink> links) : links_(std::move(links)) {}

  // The first call loads the tables, and throws std::runtime_error. Later ones need refresh_tables.
  void set_plan(const AddressPlan& plan);

  // Loads the tables in the background if the plan has changed or one is missing, as after
  // `nft flush ruleset`. It logs a failure, and retries.
  void refresh_tables();

 private:
  std::vector<FilteredLink> links_;
  std::string ruleset_;
  std::string loaded_ruleset_;
  std::future<std::string> load_;  // Returns the ruleset that it has loaded.
  MonotonicTime retry_time_;
};

}  // namespace chainkeeper
