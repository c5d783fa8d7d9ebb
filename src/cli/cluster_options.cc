#include "cli/cluster_options.h"

#include <cstdlib>

#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace chainkeeper {
namespace {

std::string get_environment_value(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::vector<std::string> get_etcd_lists(const ClusterOptions& options) {
  const std::string variable = get_environment_value("CHAINKEEPER_ETCD");
  const bool has_flag = !options.etcd_lists.empty() || !options.directory.empty();
  return has_flag || variable.empty() ? options.etcd_lists : std::vector{variable};
}

SocketAddress parse_etcd_endpoint(std::string_view text) {
  constexpr std::string_view kScheme = "http://";
  std::string_view authority = text.starts_with(kScheme) ? text.substr(kScheme.size()) : text;
  if (authority.ends_with('/')) authority.remove_suffix(1);
  if (authority.find('/') == std::string_view::npos) {
    if (const auto address = resolve_socket_address(authority)) return *address;
  }
  throw InputError(
      fmt::format("--etcd: \"{}\" is not HOST:PORT or http://HOST:PORT with an IPv4 host", text));
}

}  // namespace

void add_cluster_options(Command& command, ClusterOptions& options) {
  command.add_option("--etcd HOST:PORT,...", options.etcd_lists,
                     "The cluster's etcd (default: $CHAINKEEPER_ETCD, or else the local cluster)");
  add_directory_option(command, options);
}

void add_directory_option(Command& command, ClusterOptions& options) {
  command.add_option("--cluster-dir DIR", options.directory,
                     "The local cluster's directory (default: $CHAINKEEPER_CLUSTER_DIR, or else "
                     "~/.local/state/chainkeeper)");
}

ClusterDirectory get_cluster_directory(const ClusterOptions& options) {
  if (!options.directory.empty()) return ClusterDirectory(options.directory);
  for (const auto& [variable, suffix] :
       {std::pair("CHAINKEEPER_CLUSTER_DIR", ""), std::pair("XDG_STATE_HOME", "/chainkeeper"),
        std::pair("HOME", "/.local/state/chainkeeper")}) {
    const std::string value = get_environment_value(variable);
    if (!value.empty()) return ClusterDirectory(value + suffix);
  }
  throw InputError("$HOME is not set, so --cluster-dir is required");
}

std::optional<LocalEndpoints> find_local_endpoints(const ClusterOptions& options) {
  if (!get_etcd_lists(options).empty()) return std::nullopt;
  const ClusterDirectory directory = get_cluster_directory(options);
  if (auto endpoints = directory.find_endpoints()) return endpoints;
  throw std::runtime_error(fmt::format(
      "no local cluster is running in {}; start one with `up`, or name a cluster with --etcd",
      directory.get_path().string()));
}

EtcdEndpoints get_etcd_endpoints(const ClusterOptions& options) {
  if (const auto local = find_local_endpoints(options)) return {local->etcd};
  EtcdEndpoints endpoints;
  for (const std::string& list : get_etcd_lists(options)) {
    for (const std::string& text : std::vector<std::string>(absl::StrSplit(list, ','))) {
      endpoints.push_back(parse_etcd_endpoint(text));
    }
  }
  return endpoints;
}

}  // namespace chainkeeper
