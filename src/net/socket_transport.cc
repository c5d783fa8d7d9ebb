#include "net/socket_transport.h"

#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr std::uint64_t kProtocolMagic = 0x0001'5045'454b'4843;  // "CHKEEP", version 1.
constexpr std::size_t kDatagramsPerCall = 8;
constexpr std::size_t kDatagramBufferBytes = 65'536;
// Input from one socket per iteration is bounded, so that one peer cannot delay the others.
constexpr std::size_t kMaxDatagramsPerIteration = 256;
constexpr std::size_t kMaxDatagramBytesPerIteration = std::size_t{1} << 20U;
constexpr std::size_t kMaxQueuedBytes = 2 * kMaxMessageBytes;
constexpr unsigned long kTimerSlackNanoseconds = 1000;

// The first message of a connection.
struct Hello {
  std::uint64_t magic = kProtocolMagic;
  NodeId sender;
  std::uint64_t receiver_incarnation = 0;
};

}  // namespace

SocketTransport::SocketTransport(const SocketAddress& address, bool allows_fault_injection)
    : sockets_(open_node_sockets(address)),
      id_{generate_random_id(), get_local_address(sockets_.listener)},
      allows_fault_injection_(allows_fault_injection),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      scratch_(kDatagramsPerCall * kDatagramBufferBytes) {
  prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
  for (const FileDescriptor* socket :
       {&sockets_.listener, &sockets_.control_datagrams, &sockets_.bulk_datagrams}) {
    set_interest(EPOLL_CTL_ADD, socket->get(), EPOLLIN);
  }
}

void SocketTransport::send_encoded_message(const NodeId& to, const MessageBuffer& message) {
  if (isolation_.blocks_output || to.is_empty()) return;
  const auto found = links_by_peer_.find(to);
  Link* link = found == links_by_peer_.end() ? nullptr : found->second;
  if (link == nullptr) {
    FileDescriptor socket = start_connection(to.address);
    if (!socket.is_open()) {
      disconnected_peers_.push_back(to);
      return;
    }
    link = &add_link(std::move(socket), to);
    MessageBuffer hello;
    encode(hello, Hello{.sender = id_, .receiver_incarnation = to.incarnation});
    link->connection.queue_message(hello);
    unflushed_descriptors_.push_back(link->connection.get_descriptor());
  } else if (link->connection.get_queued_byte_count() == 0) {
    unflushed_descriptors_.push_back(link->connection.get_descriptor());
  }
  link->connection.queue_message(message);
  if (link->connection.get_queued_byte_count() > kMaxQueuedBytes) close_link(*link, true);
}

void SocketTransport::send_encoded_datagram(const SocketAddress& to, ByteView datagram) {
  if (isolation_.blocks_output) return;
  const sockaddr_in address = to_sockaddr(to);
  const FileDescriptor& socket =
      datagram[0] >= kFirstBulkDatagramType ? sockets_.bulk_datagrams : sockets_.control_datagrams;
  // A failure is a lost datagram, which the protocols repair.
  sendto(socket.get(), datagram.data(), datagram.size(), 0,
         reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

void SocketTransport::disconnect(const NodeId& peer) {
  for (const auto& [descriptor, link] : links_) {
    if (link->peer == peer) close_link(*link, false);
  }
}

void SocketTransport::run_once(Node& node, Duration max_wait) {
  MonotonicTime now = get_monotonic_time();
  if (now >= isolation_end_) isolation_.blocks_input = isolation_.blocks_output = false;
  for (const NodeId& peer : std::exchange(disconnected_peers_, {}))
    node.handle_disconnect(peer, now);
  const MonotonicTime deadline = std::min(node.poll(now), now + max_wait);
  flush();
  for (const int descriptor : closed_descriptors_) links_.erase(descriptor);
  closed_descriptors_.clear();

  const Duration wait = std::max(deadline - get_monotonic_time(), Duration::zero());
  const timespec timeout{wait / 1s, (wait % 1s).count()};
  std::array<epoll_event, 128> events;
  const int event_count =
      epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
  if (event_count < 0 && errno == EINTR) return;
  check_system_call(event_count, "epoll_pwait2");

  now = get_monotonic_time();
  for (const epoll_event& event : std::span(events).first(event_count)) {
    const int descriptor = event.data.fd;
    if (const auto found = links_.find(descriptor); found != links_.end()) {
      if ((event.events & EPOLLOUT) != 0) unflushed_descriptors_.push_back(descriptor);
      if ((event.events & ~EPOLLOUT) != 0) receive_messages(*found->second, node, now);
    } else if (descriptor == sockets_.listener.get()) {
      FileDescriptor socket = accept_connection(sockets_.listener);
      if (socket.is_open()) add_link(std::move(socket), {});
    } else if (const auto watcher = watchers_.find(descriptor); watcher != watchers_.end()) {
      watcher->second();
    } else {
      receive_datagrams(descriptor, node, now);
    }
  }
}

void SocketTransport::watch_descriptor(int descriptor, std::function<void()> on_readable) {
  set_interest(EPOLL_CTL_ADD, descriptor, EPOLLIN);
  watchers_[descriptor] = std::move(on_readable);
}

void SocketTransport::flush() {
  for (const int descriptor : unflushed_descriptors_) {
    Link& link = *links_.at(descriptor);
    if (link.is_closed) continue;
    if (!link.connection.flush()) {
      close_link(link, true);
      continue;
    }
    const bool has_backlog = link.connection.get_queued_byte_count() > 0;
    if (std::exchange(link.awaits_writability, has_backlog) != has_backlog) {
      set_interest(EPOLL_CTL_MOD, descriptor, has_backlog ? EPOLLIN | EPOLLOUT : EPOLLIN);
    }
  }
  unflushed_descriptors_.clear();
}

SocketTransport::Link& SocketTransport::add_link(FileDescriptor socket, const NodeId& peer) {
  const int descriptor = socket.get();
  set_interest(EPOLL_CTL_ADD, descriptor, EPOLLIN);
  Link& link = *(links_[descriptor] = std::make_unique<Link>(Connection(std::move(socket)), peer));
  if (!peer.is_empty()) links_by_peer_[peer] = &link;
  return link;
}

// The link is destroyed later, in run_once, because a handler may be reading from it.
void SocketTransport::close_link(Link& link, bool notifies_node) {
  if (std::exchange(link.is_closed, true)) return;
  closed_descriptors_.push_back(link.connection.get_descriptor());
  const auto found = links_by_peer_.find(link.peer);
  if (found != links_by_peer_.end() && found->second == &link) links_by_peer_.erase(found);
  if (notifies_node && !link.peer.is_empty()) disconnected_peers_.push_back(link.peer);
}

void SocketTransport::set_interest(int operation, int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
}

void SocketTransport::receive_messages(Link& link, Node& node, MonotonicTime now) {
  const bool is_open = link.connection.receive(scratch_, [&](ByteView message) {
    if (link.is_closed) return;
    try {
      handle_link_message(link, message, node, now);
    } catch (const DecodeError& error) {
      spdlog::warn("closing the connection to {}: {}", to_string(link.peer), error.what());
      close_link(link, true);
    }
  });
  if (!is_open) close_link(link, true);
}

void SocketTransport::handle_link_message(Link& link, ByteView message, Node& node,
                                          MonotonicTime now) {
  if (link.peer.is_empty()) {
    ByteReader reader(message);
    const auto hello = decode<Hello>(reader);
    if (hello.magic != kProtocolMagic || hello.sender.is_empty()) {
      throw DecodeError("the peer does not use version 1 of the Chainkeeper protocol");
    }
    if (hello.receiver_incarnation != id_.incarnation) return close_link(link, false);
    link.peer = hello.sender;
    links_by_peer_.try_emplace(link.peer, &link);
    return;
  }
  const bool is_injection = dispatch(message, [&](const InjectIsolation& isolation) {
    if (!allows_fault_injection_) return;
    isolation_ = isolation;
    isolation_end_ = now + std::clamp<Duration>(isolation.duration, 0s, 86'400s);
  });
  if (!is_injection && !isolation_.blocks_input) node.handle_message(link.peer, message, now);
}

void SocketTransport::receive_datagrams(int descriptor, Node& node, MonotonicTime now) {
  std::array<mmsghdr, kDatagramsPerCall> headers;
  std::array<iovec, kDatagramsPerCall> vectors;
  std::array<sockaddr_in, kDatagramsPerCall> addresses;
  std::size_t total_count = 0;
  std::size_t total_byte_count = 0;
  while (total_count < kMaxDatagramsPerIteration &&
         total_byte_count < kMaxDatagramBytesPerIteration) {
    for (std::size_t index = 0; index < kDatagramsPerCall; ++index) {
      vectors[index] = {scratch_.data() + index * kDatagramBufferBytes, kDatagramBufferBytes};
      headers[index].msg_hdr = {&addresses[index], sizeof(sockaddr_in), &vectors[index], 1};
    }
    const int count = recvmmsg(descriptor, headers.data(), headers.size(), 0, nullptr);
    for (int index = 0; index < count && !isolation_.blocks_input; ++index) {
      total_byte_count += headers[index].msg_len;
      try {
        node.handle_datagram(
            from_sockaddr(addresses[index]),
            {scratch_.data() + index * kDatagramBufferBytes, headers[index].msg_len}, now);
      } catch (const DecodeError& error) {
        spdlog::debug("discarding a datagram: {}", error.what());
      }
    }
    if (count < static_cast<int>(kDatagramsPerCall)) return;
    total_count += count;
  }
}

}  // namespace chainkeeper
