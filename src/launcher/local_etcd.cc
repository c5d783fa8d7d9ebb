#include "launcher/local_etcd.h"

#include <sys/socket.h>

#include "net/sockets.h"

namespace chainkeeper {
namespace {

// With SO_REUSEADDR on both sockets, etcd can listen on a port that this one has only bound.
FileDescriptor reserve_port() {
  FileDescriptor port(check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_in address = to_sockaddr(kAnyLoopbackPort);
  check_system_call(bind(port.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                    "cannot reserve a port for etcd");
  const int enabled = 1;
  check_system_call(setsockopt(port.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)),
                    "SO_REUSEADDR");
  return port;
}

}  // namespace

LocalEtcd::LocalEtcd() : client_port_(reserve_port()), peer_port_(reserve_port()) {}

SocketAddress LocalEtcd::get_address() const { return get_local_address(client_port_); }

ProcessSpec LocalEtcd::make_process_spec(const std::filesystem::path& data_directory,
                                         const EtcdTlsFiles& tls) const {
  const std::string scheme = tls.certificate_path.empty() ? "http://" : "https://";
  const std::string client_url = scheme + to_string(get_address());
  const std::string peer_url = scheme + to_string(get_local_address(peer_port_));
  ProcessSpec spec{
      .name = "etcd",
      .role = "etcd",
      .program = "etcd",
      .arguments =
          {"etcd", "--name=local", "--data-dir=" + data_directory.string(),
           "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
           "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
           "--initial-cluster=local=" + peer_url, "--auto-compaction-retention=1h",
           // With client certificates, each request to the JSON gateway causes a warning.
           "--logger=zap", "--log-level=error",
           // A single member needs the timeout only for its first election.
           "--heartbeat-interval=10", "--election-timeout=50",
           // After a power cut, `up` starts an empty etcd, which adopts the store nodes' copy.
           "--unsafe-no-fsync"},
      // The user's settings are for another etcd, and may name its directories.
      .excluded_variable_prefix = "ETCD_"};
  if (tls.certificate_path.empty()) return spec;
  for (const std::string prefix : {"--", "--peer-"}) {
    spec.arguments.insert(
        spec.arguments.end(),
        {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + tls.ca_path,
         prefix + "cert-file=" + tls.certificate_path, prefix + "key-file=" + tls.key_path});
  }
  return spec;
}

}  // namespace chainkeeper
