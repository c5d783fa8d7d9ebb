// `radius` follows the subscribers' sessions from RADIUS accounting.
#include <sys/socket.h>

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/control_record.h"
#include "cli/monitoring_options.h"
#include "control/cluster_watcher.h"
#include "net/secret_file.h"
#include "radius/accounting_server.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxRequestsPerFlush = 256;

struct RadiusCommandOptions {
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  SocketAddress address{INADDR_LOOPBACK, 1813};
  std::filesystem::path secret_path;
  std::vector<std::string> client_secrets;
  std::string plan_attribute = "Filter-Id";
};

std::string read_radius_secret(const std::filesystem::path& path) {
  std::string secret = read_secret_file(path, "secret file");
  secret.resize(std::min(secret.size(), secret.find_first_of("\r\n")));
  if (!secret.empty()) return secret;
  throw InputError(fmt::format("secret file {}: the first line is empty", path.string()));
}

RadiusOptions make_radius_options(const RadiusCommandOptions& options) {
  const std::map<std::string, PlanAttribute> attributes{
      {"filter-id", PlanAttribute::kFilterId},
      {"class", PlanAttribute::kClass},
      {"called-station-id", PlanAttribute::kCalledStationId}};
  const auto attribute = attributes.find(absl::AsciiStrToLower(options.plan_attribute));
  if (attribute == attributes.end()) {
    throw InputError(
        fmt::format("--plan-attribute: \"{}\" is not Filter-Id, Class or "
                    "Called-Station-Id",
                    options.plan_attribute));
  }
  return {read_radius_secret(options.secret_path), attribute->second};
}

std::map<std::uint32_t, std::string> read_client_secrets(const RadiusCommandOptions& options) {
  std::map<std::uint32_t, std::string> secrets;
  for (const std::string& text : options.client_secrets) {
    const std::size_t separator = text.find('=');
    const auto address = resolve_socket_address(text.substr(0, separator) + ":0");
    if (separator == std::string::npos || !address || secrets.contains(address->ip)) {
      throw InputError(fmt::format(
          "--client-secret-file: \"{}\" is not HOST=FILE with another IPv4 host", text));
    }
    secrets[address->ip] = read_radius_secret(text.substr(separator + 1));
  }
  return secrets;
}

void add_radius_metrics(const AccountingCounters& counters, std::uint64_t incomplete_count,
                        MetricSet& metrics) {
  metrics.add_sample("radius_incomplete_requests_total",
                     "Requests without an address, an identity, Event-Timestamp or "
                     "Acct-Session-Time.",
                     incomplete_count);
  for (std::size_t index = 0; index < counters.size(); ++index) {
    metrics.add_sample("radius_requests_total", "Accounting requests, by result.", counters[index],
                       {{"result", std::string(kAccountingResultNames[index])}});
  }
}

// The arrival time is the kernel's, so a stall of this process does not make a request look newer.
void receive_requests(const FileDescriptor& socket, AccountingServer& server,
                      MonotonicTime plan_expiry) {
  std::array<std::uint8_t, kMaxRadiusPacketBytes> buffer;
  for (std::size_t count = 0; count < kMaxRequestsPerFlush; ++count) {
    sockaddr_in client{};
    iovec vector{buffer.data(), buffer.size()};
    alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(timeval))> control;
    msghdr message{.msg_name = &client,
                   .msg_namelen = sizeof(client),
                   .msg_iov = &vector,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t byte_count = recvmsg(socket.get(), &message, 0);
    if (byte_count < 0) return;
    Time arrival_time = std::chrono::system_clock::now();
    if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
        header && header->cmsg_type == SCM_TIMESTAMP) {
      const auto time = load_unaligned<timeval>(CMSG_DATA(header));
      arrival_time =
          Time(std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec));
    }
    server.handle_request(from_sockaddr(client), ByteView(buffer).first(byte_count), arrival_time,
                          /*is_plan_current=*/get_monotonic_time() < plan_expiry);
  }
}

int run_radius(const RadiusCommandOptions& options) {
  RadiusOptions radius_options = make_radius_options(options);
  const std::map<std::uint32_t, std::string> client_secrets = read_client_secrets(options);
  // A client accepts a response only from the address to which it has sent the request.
  if (options.address.ip == INADDR_ANY) throw InputError("--listen: name one address, not 0.0.0.0");
  const FileDescriptor socket = open_datagram_socket(options.address);
  set_option(socket, SOL_SOCKET, SO_TIMESTAMP, 1);
  const ReservedName name = reserve_node_name(options.monitoring, "radius");
  const auto metrics = start_monitoring(options.monitoring, name.name);
  ClusterSession session(wait_for_cluster(get_etcd_endpoints(options.cluster)));
  select_function(session.cluster.chain, "nat", "");  // It holds the sessions.

  EdgeClient& edge = session.client.get_edge();
  AccountingServer server(edge, session.cluster.plan, std::move(radius_options),
                          [&](const SocketAddress& client, ByteView response) {
                            const sockaddr_in address = to_sockaddr(client);
                            sendto(socket.get(), response.data(), response.size(), 0,
                                   reinterpret_cast<const sockaddr*>(&address), sizeof(address));
                          });
  server.set_protocol_version(session.cluster.access.layout.protocol_version);
  for (const auto& [ip, secret] : client_secrets) server.set_client_secret(ip, secret);
  ClusterWatcher watcher(session.cluster, [&] { return get_etcd_endpoints(options.cluster); });
  MonotonicTime plan_expiry = session.cluster.plan_expiry;
  session.transport.watch_descriptor(socket.get(), [&] {
    receive_requests(socket, server, plan_expiry);
    edge.flush();
  });
  spdlog::info("listening on {}", to_string(get_local_address(socket)));
  while (true) {
    session.run_for(100ms);
    if (metrics && metrics->is_snapshot_requested()) {
      metrics->publish_snapshot(std::bind_front(add_radius_metrics, server.get_counters(),
                                                server.get_incomplete_count()));
    }
    if (const auto update = watcher.take_update()) {
      session.apply_lookup(update->access);
      server.set_address_plan(update->plan);
      plan_expiry = update->plan_expiry;
      server.set_protocol_version(update->access.layout.protocol_version);
    }
  }
}

}  // namespace

void add_radius_command(Command& program) {
  Command& radius =
      program.add_subcommand("radius", "Follow the subscribers' sessions from RADIUS accounting");
  auto& options = radius.create_options<RadiusCommandOptions>();
  radius.add_option("--listen HOST:PORT", options.address, "UDP (default: 127.0.0.1:1813)");
  radius.add_required_option("--secret-file FILE", options.secret_path,
                             "Its first line is the shared secret");
  radius.add_option("--client-secret-file HOST=FILE", options.client_secrets,
                    "That client has this secret instead; may be repeated");
  radius.add_option("--plan-attribute NAME", options.plan_attribute,
                    "Names the plan: Filter-Id (default), Class or Called-Station-Id");
  add_cluster_options(radius, options.cluster);
  add_monitoring_options(radius, options.monitoring);
  radius.set_footer("The chain needs a nat. A cluster can have any number of these listeners.");
  radius.set_action([&] { return run_radius(options); });
}

}  // namespace chainkeeper
