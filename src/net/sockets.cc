#include "net/sockets.h"

#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

#include <spdlog/spdlog.h>

#include "net/node.h"

namespace chainkeeper {
namespace {

constexpr int kSocketBufferBytes = 32 << 20;
constexpr int kMinIpv4Mtu = 576;
constexpr int kMinRetransmissionTimeoutOption = 45;  // TCP_RTO_MIN_US
constexpr int kMinRetransmissionMicroseconds = 20'000;
constexpr int kMaxBindAttempts = 100;

// Returns a closed descriptor if the process or the system has too many.
FileDescriptor try_create_socket(int type) {
  return FileDescriptor(socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

FileDescriptor create_socket(int type) {
  FileDescriptor socket = try_create_socket(type);
  check_system_call(socket.get(), "socket");
  return socket;
}

void bind_socket(const FileDescriptor& socket, const SocketAddress& address) {
  const sockaddr_in native = to_sockaddr(address);
  check_system_call(bind(socket.get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)),
                    "cannot listen on " + to_string(address));
}

// Makes the kernel choose between the two sockets of a port by the first byte of the datagram.
void steer_bulk_datagrams(const FileDescriptor& socket) {
  std::array<sock_filter, 4> instructions{{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kFirstBulkDatagramType, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, 1),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(
      setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)),
      "SO_ATTACH_REUSEPORT_CBPF");
}

void configure_stream(const FileDescriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // A peer whose host has died sends no FIN. Without probes, an idle connection to it stays open
  // forever, and so does one that waits for that FIN to release its lent pages.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  // With the default of 200 ms, each lost retransmission stops a partition for that long. Linux
  // before 6.15 refuses the option; there the route's rto_min has the same effect.
  set_option(socket, IPPROTO_TCP, kMinRetransmissionTimeoutOption, kMinRetransmissionMicroseconds);
  // BBR paces bursts, and its periodic RTT probe shrinks the window for 200 ms. Reno is always
  // there.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
}

NodeSockets bind_node_sockets(const SocketAddress& address) {
  NodeSockets sockets;
  // The exclusive TCP port keeps a second node from joining the shared UDP port.
  sockets.listener = open_stream_listener(address);
  const SocketAddress bound_address = get_local_address(sockets.listener);
  sockets.control_datagrams = open_shared_datagram_socket(bound_address);
  sockets.bulk_datagrams = open_shared_datagram_socket(bound_address);
  steer_bulk_datagrams(sockets.control_datagrams);
  return sockets;
}

}  // namespace

sockaddr_in to_sockaddr(const SocketAddress& address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

SocketAddress from_sockaddr(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

SocketAddress get_local_address(const FileDescriptor& socket) {
  sockaddr_in native{};
  socklen_t size = sizeof(native);
  check_system_call(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&native), &size),
                    "getsockname");
  return from_sockaddr(native);
}

int set_option(const FileDescriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof(value));
}

FileDescriptor open_datagram_socket(const SocketAddress& address) {
  FileDescriptor socket = create_socket(SOCK_DGRAM);
  enlarge_socket_buffers(socket);
  bind_socket(socket, address);
  return socket;
}

FileDescriptor open_stream_listener(const SocketAddress& address) {
  FileDescriptor listener = create_socket(SOCK_STREAM);
  check_system_call(set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1), "SO_REUSEADDR");
  configure_stream(listener);  // Accepted sockets inherit the options.
  bind_socket(listener, address);
  check_system_call(listen(listener.get(), SOMAXCONN), "cannot listen on " + to_string(address));
  return listener;
}

FileDescriptor open_shared_datagram_socket(const SocketAddress& address) {
  FileDescriptor socket = create_socket(SOCK_DGRAM);
  check_system_call(set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1), "SO_REUSEPORT");
  // Lost IP fragments fill the receiver's reassembly memory, which then drops all for 30 s.
  check_system_call(set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO),
                    "IP_MTU_DISCOVER");
  enlarge_socket_buffers(socket);
  bind_socket(socket, address);
  return socket;
}

std::size_t get_route_mtu(const SocketAddress& address) {
  const FileDescriptor socket = try_create_socket(SOCK_DGRAM);
  const sockaddr_in native = to_sockaddr(address);
  int mtu = kMinIpv4Mtu;
  socklen_t size = sizeof(mtu);
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)) == 0) {
    getsockopt(socket.get(), IPPROTO_IP, IP_MTU, &mtu, &size);
  }
  return mtu;
}

NodeSockets open_node_sockets(const SocketAddress& address) {
  for (int attempt = 1;; ++attempt) {
    try {
      return bind_node_sockets(address);
    } catch (const std::system_error& error) {
      // A port that is free for TCP can be in use for UDP.
      if (address.port != 0 || error.code() != std::errc::address_in_use ||
          attempt == kMaxBindAttempts) {
        throw;
      }
    }
  }
}

FileDescriptor start_connection(const SocketAddress& address) {
  FileDescriptor socket = try_create_socket(SOCK_STREAM);
  if (!socket.is_open()) return {};
  configure_stream(socket);
  const sockaddr_in native = to_sockaddr(address);
  const int result =
      connect(socket.get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native));
  if (result != 0 && errno != EINPROGRESS) return {};
  // If the kernel chooses the port of a dead local peer as the source port, the socket connects to
  // itself (RFC 9293 section 3.5, simultaneous open) and receives its own messages.
  return get_local_address(socket) == address ? FileDescriptor() : std::move(socket);
}

FileDescriptor accept_connection(const FileDescriptor& listener) {
  return FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

void enlarge_socket_buffers(const FileDescriptor& socket) {
  // The first two are capped by net.core.rmem_max and wmem_max; the others need CAP_NET_ADMIN.
  for (const int name : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    set_option(socket, SOL_SOCKET, name, kSocketBufferBytes);
  }
}

std::vector<std::string> list_socket_buffer_problems() {
  std::vector<std::string> problems;
  const FileDescriptor socket = create_socket(SOCK_DGRAM);
  enlarge_socket_buffers(socket);
  for (const auto& [name, setting] :
       {std::pair(SO_RCVBUF, "rmem_max"), std::pair(SO_SNDBUF, "wmem_max")}) {
    int byte_count = 0;  // Linux doubles the value that was set.
    socklen_t size = sizeof(byte_count);
    getsockopt(socket.get(), SOL_SOCKET, name, &byte_count, &size);
    if (byte_count / 2 >= kSocketBufferBytes) continue;
    problems.push_back(
        fmt::format("net.core.{} is {}, so bursts overflow the socket buffers; raise it to {}",
                    setting, byte_count / 2, kSocketBufferBytes));
  }
  return problems;
}

void warn_about_small_socket_buffers() {
  for (const std::string& problem : list_socket_buffer_problems()) spdlog::warn("{}", problem);
}

}  // namespace chainkeeper
