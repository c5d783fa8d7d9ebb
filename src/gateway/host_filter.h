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

// Returns the sorted parts of the subscriber prefixes that no subscriber can have: those of
// `link_prefixes` and `cluster_ips` that contain no prefix of `plan` and overlap no public one.
std::vector<Prefix> list_exempt_prefixes(const AddressPlan& plan, std::vector<Prefix> link_prefixes,
                                         const std::vector<IpAddress>& cluster_ips);

// Keeps subscribers from the host's own addresses, with one nftables table for each link. A table
// outlives the process, because the routers' routes to the host do.
//
// It drops a packet whose source is a subscriber, the pool, or an address to which the host has no
// route on that link (RFC 3704 section 2.2). It tracks no connections, so the cluster's traffic can
// share a link. The sources of list_exempt_prefixes need only the route.
class HostFilter {
 public:
  explicit HostFilter(std::vector<FilteredLink> links) : links_(std::move(links)) {}

  // The first call loads the tables, and throws std::runtime_error. Later ones need refresh_tables.
  void set_plan(const AddressPlan& plan, const std::vector<IpAddress>& cluster_ips);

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
