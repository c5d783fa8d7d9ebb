#include "launcher/local_credentials.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <climits>

#include <fmt/core.h>

#include "chainkeeper/address.h"
#include "chainkeeper/config.h"
#include "launcher/descriptor_path.h"
#include "launcher/self_signed_certificate.h"
#include "net/atomic_file.h"
#include "net/process_keys.h"

namespace chainkeeper {
namespace {

constexpr const char* kKeyFile = "key";
constexpr const char* kCertificateFile = "etcd.pem";
constexpr const char* kPrivateKeyFile = "etcd.key";

std::string format_host(const SocketAddress& address) {
  return to_string(IpAddress::from_ipv4(address.ip));
}

// An abstract socket has the scope of the port, a network namespace, and ends with its process.
sockaddr_un make_discovery_address(const SocketAddress& etcd_address) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "chainkeeper/{}", to_string(etcd_address));
  return address;
}

FileDescriptor open_discovery_socket() {
  return FileDescriptor(
      check_system_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "socket"));
}

EtcdEndpoint create_credentials(const std::filesystem::path& directory,
                                const SocketAddress& etcd_address) {
  std::filesystem::create_directory(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  if (get_process_keys()) {
    std::filesystem::remove(directory / kKeyFile);
  } else if (!std::filesystem::exists(directory / kKeyFile)) {
    generate_key_file(directory / kKeyFile);
  }
  const PemCertificate pem = generate_self_signed_certificate(format_host(etcd_address));
  write_file_atomically(directory / kCertificateFile, pem.certificate);
  write_file_atomically(directory / kPrivateKeyFile, pem.private_key);
  return adopt_credentials(directory, etcd_address);
}

}  // namespace

LocalCredentials::LocalCredentials(std::filesystem::path directory,
                                   const SocketAddress& etcd_address)
    : directory_(std::move(directory)),
      owns_process_key_(!get_process_keys()),
      etcd_endpoint_(create_credentials(directory_, etcd_address)),
      listener_(open_discovery_socket()) {
  const sockaddr_un address = make_discovery_address(etcd_address);
  check_system_call(
      bind(listener_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "cannot publish the credentials of the local cluster");
  check_system_call(listen(listener_.get(), SOMAXCONN), "listen");
  server_ = std::jthread([this] { serve_directory_path(); });
}

LocalCredentials::~LocalCredentials() {
  shutdown(listener_.get(), SHUT_RDWR);
  if (owns_process_key_) set_process_keys(std::nullopt);
}

// The path is no secret: the directory's permissions protect its files.
void LocalCredentials::serve_directory_path() const {
  while (true) {
    const FileDescriptor client(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (client.is_open()) {
      const std::string path = resolve_path(directory_);
      send(client.get(), path.data(), path.size(), MSG_NOSIGNAL);
    } else if (errno == EINVAL) {
      return;  // The listener is shut down.
    }
  }
}

std::optional<std::filesystem::path> find_credentials_directory(const SocketAddress& etcd_address) {
  const FileDescriptor connection = open_discovery_socket();
  const timeval timeout{.tv_sec = 10};
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    setsockopt(connection.get(), SOL_SOCKET, option, &timeout, sizeof(timeout));
  }
  const sockaddr_un address = make_discovery_address(etcd_address);
  ucred owner{};
  socklen_t owner_size = sizeof(owner);
  std::array<char, PATH_MAX + 1> path{};
  // Any user can bind the name, so only this user's answer counts. With a timeout, even SIGCONT
  // interrupts a call.
  if (TEMP_FAILURE_RETRY(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address),
                                 sizeof(address))) != 0 ||
      getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &owner, &owner_size) != 0 ||
      owner.uid != geteuid() ||
      TEMP_FAILURE_RETRY(recv(connection.get(), path.data(), PATH_MAX, 0)) <= 0) {
    return std::nullopt;
  }
  return path.data();
}

EtcdEndpoint adopt_credentials(const std::filesystem::path& directory,
                               const SocketAddress& etcd_address) {
  const std::string certificate_path = directory / kCertificateFile;
  if (access(certificate_path.c_str(), R_OK) != 0) {
    throw InputError(fmt::format("only the user who started a local cluster can use it: {}: {}",
                                 certificate_path, std::generic_category().message(errno)));
  }
  EtcdEndpoint endpoint(etcd_address);
  endpoint.tls_host = format_host(etcd_address);
  // etcd and its clients read these files again for later connections. By then the parent can have
  // another name, and a copy can have replaced `directory`.
  const std::filesystem::path path =
      open_descriptor_path(std::filesystem::absolute(directory).parent_path()) /
      directory.filename();
  if (!get_process_keys() && std::filesystem::exists(path / kKeyFile)) {
    load_process_keys(path / kKeyFile);
  }
  endpoint.tls_files = {path / kCertificateFile, path / kCertificateFile, path / kPrivateKeyFile};
  return endpoint;
}

}  // namespace chainkeeper
