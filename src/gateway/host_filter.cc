#include "gateway/host_filter.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "gateway/host_network.h"
#include "net/file_descriptor.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr Duration kFilterRetryInterval = 1s;

// One transaction replaces the table. Its priority precedes the reassembly of fragments, which
// is -400. A router forwards no link-local source, and no packet with a hop limit of 255.
constexpr std::string_view kTableTemplate = R"(
table inet {table}
delete table inet {table}
table inet {table} {{
  set local4 {{ type ipv4_addr; flags interval; auto-merge; }}
  set local6 {{ type ipv6_addr; flags interval; auto-merge; }}
  set exempt4 {{ type ipv4_addr; flags interval; auto-merge; }}
  set exempt6 {{ type ipv6_addr; flags interval; auto-merge; }}
  chain prerouting {{
    type filter hook prerouting priority -450
    iif != {device_index} accept
    ip saddr {peer} accept
    ip6 saddr fe80::/10 accept
    icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert }} ip6 hoplimit 255 accept
    ip saddr @local4 ip saddr != @exempt4 counter drop
    ip6 saddr @local6 ip6 saddr != @exempt6 counter drop
    fib saddr . iif oif missing counter drop
  }}
}}
)";

std::string format_table_name(const FilteredLink& link) {
  return fmt::format("chainkeeper_link_{}", link.device_index);
}

// Returns the commands that add `prefixes` to the sets `set_name`4 and `set_name`6.
std::string format_set_elements(const std::string& table, std::string_view set_name,
                                const std::vector<Prefix>& prefixes) {
  std::string text;
  for (const bool is_ipv4 : {true, false}) {
    std::string elements;
    for (const Prefix& prefix : prefixes) {
      if (prefix.address.is_ipv4() == is_ipv4) elements += to_string(prefix) + ", ";
    }
    if (elements.empty()) continue;
    text += fmt::format("add element inet {} {}{} {{ {}}}\n", table, set_name, is_ipv4 ? 4 : 6,
                        elements);
  }
  return text;
}

std::string format_table(const FilteredLink& link, const AddressPlan& plan,
                         const std::vector<IpAddress>& cluster_ips) {
  const std::string table = format_table_name(link);
  std::vector<Prefix> prefixes = plan.public_prefixes;
  std::ranges::copy(plan.subscriber_prefixes, std::back_inserter(prefixes));
  const std::vector<Prefix> exempt_prefixes =
      list_exempt_prefixes(plan, list_link_prefixes(link.device_index), cluster_ips);
  return fmt::format(kTableTemplate, fmt::arg("table", table),
                     fmt::arg("device_index", link.device_index),
                     fmt::arg("peer", to_string(IpAddress::from_ipv4(link.peer_ip)))) +
         format_set_elements(table, "local", prefixes) +
         format_set_elements(table, "exempt", exempt_prefixes);
}

// Returns `ruleset`. The program's error messages go to this process's standard error.
std::string load_ruleset(std::string ruleset) {
  const FileDescriptor input(
      check_system_call(memfd_create("ruleset", MFD_CLOEXEC), "memfd_create"));
  check_system_call(pwrite(input.get(), ruleset.data(), ruleset.size(), 0), "pwrite");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  const std::array<const char*, 4> arguments{"nft", "--file", "-", nullptr};
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments.front(), &actions, nullptr,
                                 const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  check_system_call(-error, "cannot run nft, which --mode xdp-ethernet needs from nftables");
  int status = 0;
  check_system_call(TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)), "cannot wait for nft");
  if (status != 0)
    throw std::runtime_error("nft cannot load the host's filter, which needs CAP_NET_ADMIN");
  return ruleset;
}

}  // namespace

std::vector<Prefix> list_exempt_prefixes(const AddressPlan& plan, std::vector<Prefix> link_prefixes,
                                         const std::vector<IpAddress>& cluster_ips) {
  std::vector<Prefix> prefixes = std::move(link_prefixes);
  for (const IpAddress& ip : cluster_ips) prefixes.push_back({ip, 128});
  std::erase_if(prefixes, [&](const Prefix& prefix) {
    const auto overlaps = [&](const Prefix& other) {
      return other.contains(prefix.address) || prefix.contains(other.address);
    };
    const auto is_subset = [&](const Prefix& other) {
      return other.length >= prefix.length && overlaps(other);
    };
    return std::ranges::none_of(plan.subscriber_prefixes, overlaps) ||
           std::ranges::any_of(plan.subscriber_prefixes, is_subset) ||
           std::ranges::any_of(plan.public_prefixes, overlaps);
  });
  std::ranges::sort(prefixes);
  prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
  return prefixes;
}

void HostFilter::set_plan(const AddressPlan& plan, const std::vector<IpAddress>& cluster_ips) {
  const bool is_first_plan = ruleset_.empty();
  ruleset_.clear();
  for (const FilteredLink& link : links_) ruleset_ += format_table(link, plan, cluster_ips);
  if (is_first_plan) loaded_ruleset_ = load_ruleset(ruleset_);
}

void HostFilter::refresh_tables() {
  if (load_.valid()) {
    if (load_.wait_for(0s) != std::future_status::ready) return;
    try {
      loaded_ruleset_ = load_.get();
    } catch (const std::runtime_error& error) {
      spdlog::error("{}", error.what());
      retry_time_ = get_monotonic_time() + kFilterRetryInterval;
    }
  }
  if (ruleset_.empty() || get_monotonic_time() < retry_time_) return;
  const auto has_table = [](const FilteredLink& link) {
    return has_netfilter_table(format_table_name(link));
  };
  if (ruleset_ != loaded_ruleset_ || !std::ranges::all_of(links_, has_table))
    load_ = std::async(std::launch::async, load_ruleset, ruleset_);
}

}  // namespace chainkeeper
