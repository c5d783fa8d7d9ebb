#include "cli/cluster_options.h"

#include <unistd.h>

#include <cstdlib>
#include <map>
#include <mutex>

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "launcher/local_credentials.h"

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

std::string get_tls_path(const std::string& flag_value, const char* variable) {
  std::string path = flag_value.empty() ? get_environment_value(variable) : flag_value;
  if (path.empty() || access(path.c_str(), R_OK) == 0) return path;
  throw InputError(
      fmt::format("etcd TLS file {}: {}", path, std::generic_category().message(errno)));
}

EtcdTlsFiles get_tls_files(const EtcdTlsFiles& flags) {
  EtcdTlsFiles files{get_tls_path(flags.ca_path, "CHAINKEEPER_ETCD_CA_FILE"),
                     get_tls_path(flags.certificate_path, "CHAINKEEPER_ETCD_CERT_FILE"),
                     get_tls_path(flags.key_path, "CHAINKEEPER_ETCD_KEY_FILE")};
  if (files.certificate_path.empty() == files.key_path.empty()) return files;
  throw InputError("--etcd-cert-file and --etcd-key-file need each other");
}

bool is_host_and_port(std::string_view authority) {
  const std::size_t colon = authority.rfind(':');
  return colon != std::string_view::npos && colon > 0 &&
         authority.substr(0, colon).find_first_of("/:[ ") == std::string_view::npos &&
         resolve_socket_address(fmt::format("0.0.0.0{}", authority.substr(colon)));
}

// A process keeps the last address of a name that stops resolving, and warns once per name.
std::optional<SocketAddress> resolve_etcd_address(std::string_view authority) {
  static std::mutex mutex;
  static std::map<std::string, std::optional<SocketAddress>> last_addresses;
  const std::optional<SocketAddress> address = resolve_socket_address(authority);
  const std::scoped_lock lock(mutex);
  const auto [last, is_new] = last_addresses.try_emplace(std::string(authority));
  if (!address && is_new) spdlog::warn("--etcd: {} has no IPv4 address, and is skipped", authority);
  if (address) last->second = address;
  return last->second;
}

// Returns nothing if the host's name does not resolve.
std::optional<EtcdEndpoint> parse_etcd_endpoint(std::string_view text, const EtcdTlsFiles& files) {
  std::string_view authority = text.substr(0, text.size() - (text.ends_with('/') ? 1 : 0));
  const bool uses_tls = authority.starts_with("https://");
  if (uses_tls || authority.starts_with("http://"))
    authority.remove_prefix(authority.find('/') + 2);
  if (!is_host_and_port(authority)) {
    throw InputError(fmt::format(
        "--etcd: \"{}\" is not [http:// or https://]HOST:PORT with an IPv4 host", text));
  }
  const std::optional<SocketAddress> address = resolve_etcd_address(authority);
  if (!address) return std::nullopt;
  if (const auto directory = find_credentials_directory(*address)) {
    return adopt_credentials(*directory, *address);
  }
  EtcdEndpoint endpoint(*address);
  if (uses_tls) {
    endpoint.tls_host = authority.substr(0, authority.rfind(':'));
    endpoint.tls_files = files;
  } else if (!files.ca_path.empty() || !files.key_path.empty()) {
    throw InputError(
        fmt::format("--etcd: \"{}\" must start with https://, because TLS files are set", text));
  }
  return endpoint;
}

}  // namespace

void add_cluster_options(Command& command, ClusterOptions& options) {
  command.add_option("--etcd HOST:PORT,...", options.etcd_lists,
                     "The cluster's etcd (default: $CHAINKEEPER_ETCD, or else the local cluster)");
  command.add_option(
      "--etcd-ca-file FILE", options.etcd_tls.ca_path,
      "For https:// endpoints (default: $CHAINKEEPER_ETCD_CA_FILE, or the system's)");
  command.add_option("--etcd-cert-file FILE", options.etcd_tls.certificate_path,
                     "A client certificate for etcd (default: $CHAINKEEPER_ETCD_CERT_FILE)");
  command.add_option("--etcd-key-file FILE", options.etcd_tls.key_path,
                     "That certificate's private key (default: $CHAINKEEPER_ETCD_KEY_FILE)");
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

std::vector<std::string> list_cluster_flags(const ClusterOptions& options) {
  std::vector<std::string> flags;
  const auto add_flag = [&](std::string_view flag, const std::string& value) {
    if (!value.empty()) flags.push_back(fmt::format("{}={}", flag, value));
  };
  for (const std::string& list : options.etcd_lists) add_flag("--etcd", list);
  add_flag("--etcd-ca-file", options.etcd_tls.ca_path);
  add_flag("--etcd-cert-file", options.etcd_tls.certificate_path);
  add_flag("--etcd-key-file", options.etcd_tls.key_path);
  add_flag("--cluster-dir", options.directory);
  return flags;
}

void add_program_directory_option(Command& command, std::filesystem::path& path) {
  command.add_option("--program-dir DIR", path,
                     "The copies of this host's programs, which an upgrade needs (default: "
                     "programs/ in --cluster-dir)");
}

std::filesystem::path get_program_directory(const std::filesystem::path& path,
                                            const ClusterOptions& options) {
  try {
    return path.empty() ? get_cluster_directory(options).get_program_directory() : path;
  } catch (const InputError&) {
    return {};
  }
}

std::optional<LocalEndpoints> find_local_endpoints(const ClusterOptions& options) {
  if (!get_etcd_lists(options).empty()) return std::nullopt;
  const ClusterDirectory directory = get_cluster_directory(options);
  if (auto endpoints = directory.find_endpoints()) return endpoints;
  throw std::runtime_error(fmt::format(
      "no local cluster is running in {}; start one with `up`, or name a cluster with --etcd",
      directory.get_path().string()));
}

std::optional<ClusterDirectory> find_local_directory(const ClusterOptions& options) {
  if (find_local_endpoints(options)) return get_cluster_directory(options);
  for (const EtcdEndpoint& endpoint : get_etcd_endpoints(options)) {
    const auto credentials_directory = find_credentials_directory(endpoint.address);
    if (!credentials_directory) continue;
    // The clusters of `run` and `bench` keep their credentials in a temporary directory.
    ClusterDirectory directory(credentials_directory->parent_path());
    if (directory.get_credentials_directory() == credentials_directory) return directory;
  }
  return std::nullopt;
}

EtcdEndpoints get_etcd_endpoints(const ClusterOptions& options) {
  if (const auto local = find_local_endpoints(options)) return {local->etcd};
  EtcdEndpoints endpoints;
  for (const std::string& list : get_etcd_lists(options)) {
    for (const std::string& text : std::vector<std::string>(absl::StrSplit(list, ','))) {
      if (auto endpoint = parse_etcd_endpoint(text, get_tls_files(options.etcd_tls))) {
        endpoints.push_back(std::move(*endpoint));
      }
    }
  }
  if (endpoints.empty()) throw InputError("--etcd: no endpoint has an IPv4 address");
  return endpoints;
}

}  // namespace chainkeeper
