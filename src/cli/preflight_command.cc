// `preflight` checks whether this host can run nodes of the cluster. It changes nothing.
#include "cli/preflight_command.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/timex.h>

#include <fstream>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_survey.h"
#include "cli/output.h"
#include "cli/running_config.h"
#include "control/etcd_schema.h"
#include "net/durable_file.h"
#include "net/process_keys.h"

namespace chainkeeper {
namespace {

// A lease's first packet waits for one flush.
constexpr Duration kMaxFlushDuration = 10ms;
constexpr std::uintmax_t kMinFreeBytes = std::uintmax_t{1} << 30U;
constexpr Duration kMaxRetransmissionTimeout = 100ms;

struct PreflightOptions : OperatorOptions {
  std::optional<IpAddress> address;
  std::filesystem::path data_directory = "/var/lib/chainkeeper";
};

// Nodes would run, but worse than they can. Any other exception of a check is a failure.
class PreflightWarning : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

std::string check_cpu() {
  if (!__builtin_cpu_supports("aes")) {
    throw PreflightWarning("lacks AES-NI, so the links' encryption is many times slower");
  }
  return "has AES-NI";
}

std::string check_memory() {
  int overcommit_mode = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> overcommit_mode;
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  if (overcommit_mode == 2 || limit.rlim_cur != RLIM_INFINITY) {
    throw InputError(
        "nodes reserve address space; set vm.overcommit_memory to 0, and no ulimit -v");
  }
  return "address space is unlimited";
}

std::string check_clock() {
  timex state{};
  if (adjtimex(&state) == TIME_ERROR) {
    throw PreflightWarning("is not synchronized; run an NTP client, such as chrony");
  }
  return "is synchronized";
}

std::string check_socket_buffers() {
  const std::vector<std::string> problems = list_socket_buffer_problems();
  if (!problems.empty()) throw PreflightWarning(fmt::format("{}", fmt::join(problems, "; ")));
  return "are large enough";
}

std::string check_disk(const std::filesystem::path& directory) {
  const FileDescriptor file(check_system_call(
      open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600), directory.string()));
  std::array<Duration, 9> durations{};
  for (std::uint64_t offset = 0; Duration & duration : durations) {
    const MonotonicTime start_time = get_monotonic_time();
    write_at(file, offset++, get_text_bytes("x"), directory.string());
    check_system_call(fdatasync(file.get()), directory.string());
    duration = get_monotonic_time() - start_time;
  }
  std::ranges::sort(durations);
  const Duration median = durations[durations.size() / 2];
  const std::uintmax_t free_byte_count = std::filesystem::space(directory).available;
  std::string text = fmt::format("{} has {} MiB free, and a flush takes {} us", directory.string(),
                                 free_byte_count >> 20U, median / 1us);
  if (median <= kMaxFlushDuration && free_byte_count >= kMinFreeBytes) return text;
  throw PreflightWarning(fmt::format("{}; expected {} MiB and at most {} us", text,
                                     kMinFreeBytes >> 20U, kMaxFlushDuration / 1us));
}

std::string check_address(const PreflightOptions& options) {
  const SocketAddress source =
      find_source_address(get_etcd_endpoints(options.cluster).front().address);
  if (options.address && !options.address->is_ipv4())
    throw InputError("nodes need an IPv4 address");
  const SocketAddress address{options.address ? options.address->to_ipv4() : source.ip, 0};
  open_node_sockets(address);
  const std::string text = to_string(IpAddress::from_ipv4(address.ip));
  if (address.ip >> 24U != IN_LOOPBACKNET) return text + " belongs to this host";
  throw PreflightWarning(text + " is a loopback address, which no other host reaches");
}

// The members may still be electing a leader.
std::string check_etcd(const PreflightOptions& options) {
  const EtcdEndpoints endpoints = get_etcd_endpoints(options.cluster);
  const MonotonicTime deadline = get_monotonic_time() + options.get_timeout();
  for (auto endpoint = endpoints.begin(); endpoint != endpoints.end();) {
    try {
      EtcdClient({*endpoint}).read_key(kControllerKey);
      ++endpoint;
    } catch (const EtcdError&) {
      if (get_monotonic_time() >= deadline) throw;
      std::this_thread::sleep_for(200ms);
    }
  }
  if (endpoints.front().tls_files.certificate_path.empty()) {
    throw PreflightWarning(
        "needs no client certificate, so whoever reaches it controls the cluster");
  }
  return fmt::format("each of {} endpoints accepts this host's certificate", endpoints.size());
}

std::string check_key(const PreflightOptions& options) {
  EtcdClient etcd(get_etcd_endpoints(options.cluster));
  const std::optional<KeyRing> keys = get_process_keys();
  if (!keys) throw InputError("there is none; set --key-file or $CHAINKEEPER_KEY_FILE");
  read_from_any_endpoint(etcd, [&] { check_key_fingerprint(etcd); });
  return "has the fingerprint " + to_string(keys->active.get_fingerprint());
}

// It measures a connection to another host's etcd, so it covers the socket option and the route.
std::string check_retransmissions(const PreflightOptions& options) {
  for (const EtcdEndpoint& endpoint : get_etcd_endpoints(options.cluster)) {
    if (find_source_address(endpoint.address).ip == endpoint.address.ip) continue;
    const FileDescriptor connection = start_connection(endpoint.address);
    pollfd request{.fd = connection.get(), .events = POLLOUT};
    tcp_info info{};
    socklen_t size = sizeof(info);
    poll(&request, 1, 1000);
    getsockopt(connection.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
    if (info.tcpi_state != TCP_ESTABLISHED) continue;
    const Duration timeout = info.tcpi_rto * 1us;
    std::string text = fmt::format("the timeout is {} ms", timeout / 1ms);
    if (timeout <= kMaxRetransmissionTimeout) return text;
    throw PreflightWarning(
        text + "; before Linux 6.15, add `rto_min 20ms` to the routes between the hosts");
  }
  return "not measured, because no other host has an etcd that answers";
}

std::string check_cluster(const PreflightOptions& options, const FunctionRegistry& registry) {
  const EtcdEndpoints endpoints = get_etcd_endpoints(options.cluster);
  EtcdClient etcd(endpoints);
  if (!read_from_any_endpoint(etcd, [&] { return etcd.read_key(kSummaryKey); }).value) {
    return "is not initialized yet";
  }
  const ClusterSurvey survey = survey_cluster(options);
  const std::string silent = format_name_list(survey.list_silent_processes());
  const auto has_live_node = [&](const SocketAddress& address) {
    return std::ranges::any_of(survey.status.nodes, [&](const NodeStatus& node) {
      return node.id.address.ip == address.ip && node.state != NodeState::kDead;
    });
  };
  if (std::ranges::any_of(survey.silent_addresses, has_live_node))
    throw InputError("a firewall or a failure hides " + silent);
  const TableLayouts& running = survey.status.table_layouts;
  const LoadedChain chain = load_chain(fetch_running_config(endpoints).bundle, registry);
  check_running_table_layouts(running, describe_libraries(chain.config.functions, registry));
  check_running_table_layouts(running, describe_table_layouts(chain, running));
  // This host may be about to replace a failed one.
  if (!silent.empty()) throw PreflightWarning("a failed host or a firewall hides " + silent);
  return fmt::format("all {} processes answer, and this program can run the chain",
                     survey.processes.size());
}

int run_preflight(const PreflightOptions& options, const FunctionRegistry& registry) {
  const std::vector<std::pair<std::string, std::function<std::string()>>> checks{
      {"cpu", check_cpu},
      {"memory", check_memory},
      {"clock", check_clock},
      {"socket buffers", check_socket_buffers},
      {"disk", [&] { return check_disk(options.data_directory); }},
      {"address", [&] { return check_address(options); }},
      {"etcd", [&] { return check_etcd(options); }},
      {"key", [&] { return check_key(options); }},
      {"tcp retransmissions", [&] { return check_retransmissions(options); }},
      {"cluster", [&] { return check_cluster(options, registry); }}};
  Json results = Json::array();
  TextTable rows;
  bool has_failed = false;
  for (const auto& [name, run_check] : checks) {
    try {
      rows.push_back({"ok", name, run_check()});
    } catch (const PreflightWarning& warning) {
      rows.push_back({"warning", name, warning.what()});
    } catch (const std::runtime_error& error) {
      rows.push_back({"failed", name, error.what()});
      has_failed = true;
    }
    results.push_back({{"check", name}, {"result", rows.back()[0]}, {"detail", rows.back()[2]}});
  }
  options.prints_json ? print_json({{"passed", !has_failed}, {"checks", results}})
                      : print_table(rows);
  return has_failed ? kExitFailure : kExitSuccess;
}

}  // namespace

void add_preflight_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand("preflight", "Check whether this host can run nodes");
  auto& options = command.create_options<PreflightOptions>();
  command.add_option("--address IP", options.address,
                     "Where the nodes will listen (default: on the route to etcd)");
  command.add_option(
      "--data-dir DIR", options.data_directory,
      "An existing directory on the store nodes' disk (default: /var/lib/chainkeeper)");
  add_operator_options(command, options, 10s,
                       "Run it as the nodes' user. A warning is no failure.");
  command.set_action([&] { return run_preflight(options, registry); });
}

}  // namespace chainkeeper
