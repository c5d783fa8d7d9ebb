#include "export/udp_host.h"

#include <netdb.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include "net/file_descriptor.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr Duration kHostProbeInterval = 2s;
// It allows for one lost SYN, which Linux repeats after 1 s and again after 3 s.
constexpr Duration kMaxHostAnswerDelay = 2s;
// Above the 3 s after which ARP reports a dead host.
constexpr Duration kHostProbeTimeout = 4s;
constexpr int kStopCheckMilliseconds = 50;

// Returns false if `deadline` or a stop request comes first. A negative `socket` is never writable.
bool wait_until_writable(int socket, MonotonicTime deadline, const std::stop_token& stop_token) {
  for (pollfd request{socket, POLLOUT}; poll(&request, 1, kStopCheckMilliseconds) <= 0;) {
    if (stop_token.stop_requested() || get_monotonic_time() >= deadline) return false;
  }
  return true;
}

// Unlike an ICMP echo, TCP needs no privilege, and its resets have no rate limit.
HostReachability probe_host(const sockaddr_storage& address, const std::stop_token& stop_token) {
  const MonotonicTime start_time = get_monotonic_time();
  const FileDescriptor probe(
      socket(address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  int error =
      connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0
          ? 0
          : errno;
  if (error == EINPROGRESS) {
    if (!wait_until_writable(probe.get(), start_time + kHostProbeTimeout, stop_token)) {
      return HostReachability::kSilent;
    }
    socklen_t size = sizeof(error);
    getsockopt(probe.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  }
  if (error != 0 && error != ECONNREFUSED) return HostReachability::kUnreachable;
  return get_monotonic_time() - start_time <= kMaxHostAnswerDelay ? HostReachability::kAnswering
                                                                  : HostReachability::kSilent;
}

// `get_name` is getsockname or getpeername.
std::pair<sockaddr_storage, std::string> read_socket_address(int socket,
                                                             decltype(&getsockname) get_name) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  check_system_call(get_name(socket, address, &size), "cannot read the socket's address");
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(address, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return {storage, text.data()};
}

}  // namespace

void UdpHost::start_probes(const sockaddr_storage& address) {
  thread_ = std::jthread([this, address](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const HostReachability reachability = probe_host(address, stop_token);
      record_reachability(reachability, get_monotonic_time());
      wait_until_writable(-1, get_monotonic_time() + kHostProbeInterval, stop_token);
    }
  });
}

// A firewall may drop or reject every probe, so only a change is evidence.
void UdpHost::record_reachability(HostReachability reachability, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  has_answered_ |= reachability == HostReachability::kAnswering;
  if (std::exchange(reachability_, reachability).value_or(reachability) != reachability) {
    add_failure(/*is_outage=*/true, now);
  }
}

void UdpHost::record_failure(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  add_failure(/*is_outage=*/reachability_ != HostReachability::kAnswering, now);
}

void UdpHost::add_failure(bool is_outage, MonotonicTime now) {
  ++(is_outage ? failure_counts_.outage_count : failure_counts_.error_count);
  next_retry_time_ = std::max(next_retry_time_, now + kRetryInterval);
}

HostFailureCounts UdpHost::get_failure_counts() const {
  const std::lock_guard lock(mutex_);
  return failure_counts_;
}

bool UdpHost::is_down() const {
  const std::lock_guard lock(mutex_);
  return has_answered_ && reachability_ != HostReachability::kAnswering;
}

MonotonicTime UdpHost::reserve_retry_time(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  const MonotonicTime time = std::max(next_retry_time_, now);
  next_retry_time_ = time + kRetryInterval;
  return time;
}

std::shared_ptr<UdpHost> UdpHostTable::find_host(int socket) {
  const auto [address, name] = read_socket_address(socket, getpeername);
  const std::lock_guard lock(mutex_);
  std::erase_if(hosts_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<UdpHost> host = hosts_[name].lock();
  if (host) return host;
  hosts_[name] = host = std::make_shared<UdpHost>();
  if (name == read_socket_address(socket, getsockname).second) {
    host->record_reachability(HostReachability::kAnswering, {});  // It is the collector's own.
  } else {
    host->start_probes(address);
  }
  return host;
}

}  // namespace chainkeeper
