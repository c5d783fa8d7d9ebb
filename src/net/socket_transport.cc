#include "net/socket_transport.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <set>

#include <spdlog/spdlog.h>

#include "chainkeeper/config.h"
#include "net/process_keys.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxLostPeerCount = 4096;
constexpr std::size_t kScratchBytes = std::size_t{64} << 10U;
constexpr std::size_t kMaxQueuedBytes = 2 * kMaxMessageBytes;
constexpr std::size_t kMaxHeldMessageCount = 65'536;
constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kHandshakeLogInterval = 10s;
// Applies to the oldest of kMaxUnidentifiedLinkCount links, while another connection waits. One
// without a new greeting gets no time, so that clients without the key cannot fill the listener's
// queue.
constexpr Duration kContendedHandshakeTimeout = 250ms;
// Two peers that connect to each other within this time keep both connections.
constexpr Duration kSimultaneousOpenInterval = 500ms;
constexpr Duration kLinkCheckInterval = 250ms;
constexpr Duration kMaxBackoffDuration = 750ms;
constexpr Duration kMaxOutputDelay = 1ms;
constexpr Duration kMaxYieldDuration = 2ms;  // After that, a loop that yielded is descheduled.
constexpr Duration kMaxPollingTurn = 200us;
constexpr Duration kAcceptRetryDelay = 500ms;
constexpr unsigned long kTimerSlackNanoseconds = 1000;

const SocketAddress& check_exposure(const SocketAddress& address, bool has_key) {
  if (address.ip >> 24U != IN_LOOPBACKNET && !has_key) {
    throw InputError(fmt::format(
        "{} is not a loopback address, so it needs a cluster key: create one with `chainkeeper "
        "keygen FILE`, and pass --key-file FILE to every command",
        to_string(address)));
  }
  return address;
}

// Returns whether the peer's kernel has all output, so that no later message can overtake it.
bool is_output_delivered(const Connection& connection) {
  int byte_count = 0;
  return connection.get_queued_byte_count() == 0 &&
         ioctl(connection.get_descriptor(), SIOCOUTQ, &byte_count) == 0 && byte_count == 0;
}

}  // namespace

SocketTransport::SocketTransport(const SocketAddress& address, bool allows_fault_injection)
    : SocketTransport(address, allows_fault_injection, get_process_keys()) {
  if (keys_) key_revision_ = 0;
  start_key_watcher();
}

SocketTransport::SocketTransport(const SocketAddress& address, bool allows_fault_injection,
                                 std::optional<KeyRing> keys)
    : keys_(std::move(keys)),
      sockets_(open_node_sockets(check_exposure(address, keys_.has_value()))),
      datagrams_(sockets_, keys_ ? &*keys_ : nullptr),
      id_{generate_random_id(), get_local_address(sockets_.listener)},
      allows_fault_injection_(allows_fault_injection),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      scratch_(kScratchBytes) {
  prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
  for (const FileDescriptor* socket :
       {&sockets_.listener, &sockets_.control_datagrams, &sockets_.bulk_datagrams}) {
    set_interest(EPOLL_CTL_ADD, socket->get(), EPOLLIN);
  }
}

void SocketTransport::send_encoded_message(const NodeId& to, const MessageBuffer& message) {
  if (isolation_.blocks_output || to.is_empty()) return;
  const auto found = links_by_peer_.find(to);
  Link* link = found == links_by_peer_.end() ? connect_to(to) : found->second;
  if (link == nullptr) {
    disconnected_peers_.push_back(to);
  } else if (link->handshake.is_complete()) {
    queue_message(*link, message);
  } else if (link->held_messages.size() < kMaxHeldMessageCount &&
             get_monotonic_time() - link->creation_time < kHandshakeTimeout) {
    link->held_messages.emplace_back().append(message);
  } else {
    close_link(*link, true);
  }
}

void SocketTransport::send_encoded_datagram(const SocketAddress& to, ByteView datagram) {
  send_bulk_datagram(to, {datagram});
}

void SocketTransport::send_bulk_datagram(const SocketAddress& to, const BulkDatagram& datagram) {
  if (!isolation_.blocks_output) bundler_.send(to, datagram);
}

StreamStatus SocketTransport::get_stream_status(const NodeId& peer) const {
  StreamStatus status;
  for (const auto& [descriptor, link] : links_) {
    if (link->peer == peer && !link->is_closed) add_socket_status(descriptor, status);
  }
  if (status.received_byte_count > 0) return status;
  // Its connection may be one that this node has had no time to accept or to identify.
  StreamStatus unidentified;
  for (const Link* link : list_unidentified_links())
    add_socket_status(link->connection.get_descriptor(), unidentified);
  pollfd listener{.fd = sockets_.listener.get(), .events = POLLIN};
  status.has_unread_input = unidentified.has_unread_input || ::poll(&listener, 1, 0) > 0;
  return status;
}

void SocketTransport::disconnect(const NodeId& peer) {
  for (const auto& [descriptor, link] : links_) {
    if (link->peer != peer) continue;
    record_lost_peer(*link);
    abort_link(*link);
  }
}

void SocketTransport::set_hang_notices(const std::vector<TaggedDatagram>& notices) {
  if (!hang_notifier_) return;
  std::set<SocketAddress> recipients;
  for (const TaggedDatagram& notice : notices) recipients.insert(notice.recipient);
  datagrams_.set_notice_recipients(std::move(recipients));
  hang_notifier_->set_notices(notices);
}

void SocketTransport::set_keys(const KeyRing& keys) {
  // A silent peer cannot return with a key that has been retired meanwhile.
  if (keys.retired != keys_.value().retired) lost_peers_.clear();
  keys_ = keys;
  datagrams_.set_keys(keys);
  for (const auto& [descriptor, link] : links_) update_link_keys(*link);
}

void SocketTransport::follow_process_keys() {
  if (!key_revision_ || key_revision_ == process_key_revision) return;
  key_revision_ = process_key_revision;
  if (const std::optional<KeyRing> keys = get_process_keys()) set_keys(*keys);
}

template <typename Message>
void SocketTransport::queue_transport_message(Link& link, const Message& message) {
  MessageBuffer buffer;
  buffer.write(Message::kType);
  encode_whole(buffer, message);
  queue_message(link, buffer);
}

void SocketTransport::update_link_keys(Link& link) {
  std::optional<LinkKeys>& link_keys = link.handshake.get_link_keys();
  if (!link_keys || link.is_closed) return;
  if (keys_->find_key(link_keys->get_input_key()) == nullptr) return abort_link(link);
  const std::optional<ChangeLinkKey> change = link_keys->change_output_key(keys_->active);
  if (!change) return;
  queue_transport_message(link, *change);
  if (link.cipher) link.cipher->set_output_secret(link_keys->get_secrets().output);
}

std::set<SocketAddress> SocketTransport::list_peers(MonotonicTime now) const {
  std::set<SocketAddress> peers = datagrams_.list_senders();
  for (const auto& [descriptor, link] : links_) {
    if (link->handshake.is_complete() && now < link->input_time + kPeerListDuration) {
      peers.insert(link->peer.address);
    }
  }
  for (const auto& [address, input_time] : lost_peers_) {
    if (now < input_time + kPeerListDuration) peers.insert(address);
  }
  return peers;
}

void SocketTransport::record_lost_peer(const Link& link) {
  if (!link.handshake.is_complete() || link.is_closed) return;
  lost_peers_[link.peer.address] = link.input_time;
  if (lost_peers_.size() <= kMaxLostPeerCount) return;
  lost_peers_.erase(
      std::ranges::min_element(lost_peers_, {}, [](const auto& entry) { return entry.second; }));
}

void SocketTransport::announce_address(const NodeId& peer) {
  if (!links_by_peer_.contains(peer)) connect_to(peer);
}

void SocketTransport::run_once(Node& node, Duration max_wait) {
  if (hang_notifier_) hang_notifier_->record_progress();
  MonotonicTime now = get_monotonic_time();
  follow_process_keys();
  close_links_after_pause(now);
  if (now >= link_check_time_) abort_stalled_links(now);
  if (now >= peer_check_time_) {
    peer_check_time_ = now + DatagramPort::kRefreshInterval;
    datagrams_.refresh_peers(now);
  }
  while (!quarantine_.empty() && now >= quarantine_.front().release_time) quarantine_.pop_front();
  if (now >= isolation_end_) isolation_.blocks_input = isolation_.blocks_output = false;
  if (now >= accept_retry_time_) {
    accept_retry_time_ = MonotonicTime::max();
    set_interest(EPOLL_CTL_MOD, sockets_.listener.get(), EPOLLIN);
  }
  for (const NodeId& peer : std::exchange(disconnected_peers_, {}))
    node.handle_disconnect(peer, now);
  const MonotonicTime deadline = std::min(node.poll(now), now + max_wait);
  flush();
  destroy_closed_links();
  const MonotonicTime wait_start = get_monotonic_time();
  if (work_start_) busy_time_ += wait_start - *work_start_;

  std::array<epoll_event, 128> events;
  const int event_count = wait_for_events(events, deadline);
  now = get_monotonic_time();
  wait_time_ += now - wait_start;
  const MonotonicTime yield_end = wait_start + (busy_poll_duration_ > 0s ? kMaxYieldDuration : 0s);
  descheduling_meter_.record_iteration(std::min(std::max(deadline, yield_end), now) - wait_start,
                                       now, get_slowdown_tracker());
  // A deadline that has passed already continues the work, as a follower's backlog does.
  work_start_ = event_count > 0 || (work_start_ && deadline <= wait_start) ? std::optional(now)
                                                                           : std::nullopt;
  if (event_count > 0) last_input_time_ = now;
  interruption_time_ = now;
  follow_process_keys();
  for (const epoll_event& event : std::span(events).first(event_count)) {
    // A backlog must neither keep the next node idle, nor make this one look dead.
    interrupt_long_handler([&](const SocketAddress& from, ByteView datagram) {
      node.handle_datagram(from, datagram, datagrams_.get_receive_time());
    });
    handle_event(event, node, now);
  }
}

void SocketTransport::interrupt_long_handler(
    absl::FunctionRef<void(const SocketAddress&, ByteView)> handle) {
  const MonotonicTime now = get_monotonic_time();
  if (now - interruption_time_ <= kMaxOutputDelay) return;
  interruption_time_ = now;
  if (hang_notifier_) hang_notifier_->record_progress();
  receive_datagrams(sockets_.control_datagrams.get(), handle);
  flush();
}

void SocketTransport::handle_event(const epoll_event& event, Node& node, MonotonicTime now) {
  const int descriptor = event.data.fd;
  if (const auto found = links_.find(descriptor); found != links_.end()) {
    if ((event.events & EPOLLOUT) != 0) unflushed_descriptors_.push_back(descriptor);
    if ((event.events & ~EPOLLOUT) != 0) receive_messages(*found->second, node);
  } else if (const auto draining = draining_links_.find(descriptor);
             draining != draining_links_.end()) {
    if (draining->second->connection.discard_input()) return;
    quarantine_pages(draining->second->connection, now);
    draining_links_.erase(draining);
  } else if (descriptor == sockets_.listener.get()) {
    accept_link(now);
  } else if (const auto watcher = watchers_.find(descriptor); watcher != watchers_.end()) {
    watcher->second();
  } else {
    receive_datagrams(descriptor, [&](const SocketAddress& from, ByteView datagram) {
      node.handle_datagram(from, datagram, datagrams_.get_receive_time());
    });
  }
}

void SocketTransport::watch_descriptor(int descriptor, std::function<void()> on_readable) {
  set_interest(EPOLL_CTL_ADD, descriptor, EPOLLIN);
  watchers_[descriptor] = std::move(on_readable);
}

void SocketTransport::unwatch_descriptor(int descriptor) {
  set_interest(EPOLL_CTL_DEL, descriptor, 0);
  watchers_.erase(descriptor);
}

void SocketTransport::flush() {
  bundler_.flush();
  datagrams_.flush();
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
  Link& link = *(links_[descriptor] = std::make_unique<Link>(
                     Connection(std::move(socket), lends_pages_),
                     Handshake(id_, peer, keys_ ? &*keys_ : nullptr, packet_authentication_), peer,
                     get_monotonic_time()));
  link.connection.set_length_checks(keys_.has_value());
  if (accepts_any_protocol_) link.handshake.accept_any_protocol();
  return link;
}

SocketTransport::Link* SocketTransport::connect_to(const NodeId& peer) {
  FileDescriptor socket = start_connection(peer.address);
  if (!socket.is_open()) return nullptr;
  Link& link = add_link(std::move(socket), peer);
  links_by_peer_[peer] = &link;
  queue_message(link, link.handshake.start());
  if (link.handshake.is_complete()) link.connection.allow_large_messages();
  return &link;
}

std::vector<SocketTransport::Link*> SocketTransport::list_unidentified_links() const {
  std::vector<Link*> links;
  for (const auto& [descriptor, link] : links_) {
    if (link->peer.is_empty() && !link->is_closed) links.push_back(link.get());
  }
  return links;
}

// A connection stays queued, so the listener would otherwise end every wait at once.
void SocketTransport::pause_listener(MonotonicTime end_time) {
  set_interest(EPOLL_CTL_MOD, sockets_.listener.get(), 0);
  accept_retry_time_ = end_time;
}

void SocketTransport::accept_link(MonotonicTime now) {
  if (const std::vector<Link*> unidentified = list_unidentified_links();
      unidentified.size() >= kMaxUnidentifiedLinkCount) {
    Link& oldest = *std::ranges::min(unidentified, {}, &Link::creation_time);
    const MonotonicTime deadline = oldest.creation_time + kContendedHandshakeTimeout;
    if (oldest.has_new_greeting && now < deadline) return pause_listener(deadline);
    close_link(oldest, false);
  }
  FileDescriptor socket = accept_connection(sockets_.listener);
  if (socket.is_open()) {
    add_link(std::move(socket), {});
  } else if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
    spdlog::warn("cannot accept a connection: {}", std::generic_category().message(errno));
    pause_listener(now + kAcceptRetryDelay);
  }
}

void SocketTransport::queue_message(Link& link, const MessageBuffer& message) {
  if (link.connection.get_queued_byte_count() == 0) {
    unflushed_descriptors_.push_back(link.connection.get_descriptor());
  }
  if (link.cipher && message.size() > 0) {
    link.cipher->encrypt_message(message, ciphertext_);
    link.connection.queue_message(ciphertext_);
    ciphertext_.clear();
  } else {
    link.connection.queue_message(message);
  }
  if (link.connection.get_queued_byte_count() > kMaxQueuedBytes) {
    spdlog::warn("closing the connection to {}: more than {} bytes wait to be sent",
                 to_string(link.handshake.get_peer()), kMaxQueuedBytes);
    record_lost_peer(link);
    close_link(link, true);
  }
}

void SocketTransport::continue_handshake(Link& link, ByteView message) {
  if (const auto reply = link.handshake.handle_message(message)) queue_message(link, *reply);
  if (const auto nonce = link.handshake.find_client_nonce(); nonce && link.peer.is_empty())
    link.has_new_greeting |= greeting_nonces_.insert_nonce(*nonce);
  if (link.handshake.is_misdirected()) close_link(link, false);
  if (!link.handshake.is_complete()) return;
  link.peer = link.handshake.get_peer();
  link.cipher = link.handshake.take_cipher();
  // A forged receipt would release lent pages early, and expose their next content.
  if (link.cipher) link.connection.disable_lending();
  link.connection.set_length_checks(link.cipher != nullptr);
  link.connection.allow_large_messages();
  update_link_keys(link);
  if (link.is_closed) return;
  lost_peers_.erase(link.peer.address);
  // The peer has abandoned the older connection, whose close a cut may hide for many seconds.
  if (const auto old = links_by_peer_.find(link.peer);
      old != links_by_peer_.end() &&
      link.creation_time - old->second->creation_time > kSimultaneousOpenInterval) {
    close_link(*old->second, false);
  }
  links_by_peer_.try_emplace(link.peer, &link);
  for (const MessageBuffer& held : std::exchange(link.held_messages, {})) queue_message(link, held);
}

// TCP doubles its retransmission timeout, so after a cut it would stay silent for about as long
// again. The next message opens a new connection instead. The kernel of a peer that is only slow or
// paused keeps acknowledging. The node is not notified, because it takes that as a sign of a crash.
void SocketTransport::abort_stalled_links(MonotonicTime now) {
  link_check_time_ = now + kLinkCheckInterval;
  for (const auto& [descriptor, link] : links_) {
    if (link->peer.is_empty() && now - link->creation_time > kHandshakeTimeout) {
      close_link(*link, false);
    }
    const Duration backoff = now - link->backoff_time.value_or(now);
    if (get_backoff_silence(descriptor, link->acknowledged_byte_count) <= backoff) {
      link->backoff_time.reset();
    } else if (backoff >= kMaxBackoffDuration) {
      record_lost_peer(*link);
      abort_link(*link);
    } else {
      link->backoff_time = now - backoff;
    }
  }
}

// The kernel discards the unsent output, unless lent pages keep the socket open.
void SocketTransport::abort_link(Link& link) {
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(link.connection.get_descriptor(), SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
  close_link(link, false);
}

// The link is destroyed later, in run_once, because a handler may be reading from it.
void SocketTransport::close_link(Link& link, bool notifies_node) {
  if (std::exchange(link.is_closed, true)) return;
  closed_descriptors_.push_back(link.connection.get_descriptor());
  const auto found = links_by_peer_.find(link.peer);
  if (found != links_by_peer_.end() && found->second == &link) links_by_peer_.erase(found);
  if (notifies_node && !link.peer.is_empty()) disconnected_peers_.push_back(link.peer);
}

void SocketTransport::destroy_closed_links() {
  for (const int descriptor : closed_descriptors_) {
    auto entry = links_.extract(descriptor);
    if (entry.mapped()->connection.shut_down()) continue;
    set_interest(EPOLL_CTL_MOD, descriptor, EPOLLIN);
    draining_links_.insert(std::move(entry));
  }
  closed_descriptors_.clear();
}

void SocketTransport::quarantine_pages(Connection& connection, MonotonicTime now) {
  connection.take_lent_pages(
      quarantine_.emplace_back(QuarantinedPages{now + 2 * max_pause_}).buffers);
}

void SocketTransport::close_links_after_pause(MonotonicTime now) {
  if (now - std::exchange(last_active_time_, now) <= max_pause_) return;
  for (const auto& [descriptor, link] : links_) {
    if (link->connection.reads_lent_pages()) close_link(*link, true);
  }
}

// Several polling loops may share a CPU. One yields whenever it has no work, and with a backlog
// after each kMaxPollingTurn, since a switch costs as much as a message.
int SocketTransport::wait_for_events(std::span<epoll_event> events, MonotonicTime deadline) {
  for (bool is_idle = false;; is_idle = true) {
    MonotonicTime now = get_monotonic_time();
    if (busy_poll_duration_ > 0s && (is_idle || now >= turn_end_)) {
      sched_yield();
      now = get_monotonic_time();
      turn_end_ = now + kMaxPollingTurn;
    }
    const bool is_polling = now < std::min(deadline, last_input_time_ + busy_poll_duration_);
    const Duration wait =
        is_polling ? Duration::zero() : std::max(deadline - now, Duration::zero());
    const timespec timeout{wait / 1s, (wait % 1s).count()};
    const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
    if (count < 0 && errno == EINTR) return 0;
    if (check_system_call(count, "epoll_pwait2") > 0 || !is_polling) return count;
  }
}

void SocketTransport::set_interest(int operation, int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
}

void SocketTransport::receive_messages(Link& link, Node& node) {
  const bool is_open =
      link.connection.receive([&](MutableByteView message, const SharedBytes* owner) {
        const MonotonicTime now =
            get_monotonic_time();  // After the read, which may have been late.
        close_links_after_pause(now);
        if (link.is_closed) return;
        input_owner_ = owner;
        try {
          handle_link_message(link, message, node, now);
        } catch (const DecodeError& error) {
          // Anybody can connect, and must not be able to fill the log.
          if (!link.peer.is_empty() || now >= next_handshake_log_time_) {
            if (link.peer.is_empty()) next_handshake_log_time_ = now + kHandshakeLogInterval;
            spdlog::warn("closing the connection to {}: {}", to_string(link.handshake.get_peer()),
                         error.what());
          }
          close_link(link, true);
        }
      });
  input_owner_ = nullptr;
  if (!is_open) close_link(link, true);
  if (!link.is_closed && link.connection.is_acknowledgement_due()) queue_message(link, {});
}

void SocketTransport::handle_link_message(Link& link, MutableByteView frame, Node& node,
                                          MonotonicTime now) {
  link.input_time = now;
  if (!link.handshake.is_complete()) return continue_handshake(link, frame);
  const ByteView message = link.cipher ? link.cipher->decrypt_message(frame) : frame;
  // After a simultaneous open, the node with the higher ID moves to its peer's connection. With one
  // for each direction, TCP would acknowledge in packets of its own (journal/link-encryption.md).
  if (const auto sending = links_by_peer_.find(link.peer);
      sending != links_by_peer_.end() && sending->second != &link && link.peer < id_ &&
      std::chrono::abs(link.creation_time - sending->second->creation_time) <=
          kSimultaneousOpenInterval &&
      sending->second->handshake.is_complete() &&
      is_output_delivered(sending->second->connection)) {
    sending->second = &link;
  }
  const bool is_for_transport = dispatch(
      message,
      [&](const InjectIsolation& isolation) {
        if (!allows_fault_injection_) return;
        isolation_ = isolation;
        isolation_end_ = now + std::clamp<Duration>(isolation.duration, 0s, 86'400s);
      },
      [&](const ChangeLinkKey& change) {
        std::optional<LinkKeys>& link_keys = link.handshake.get_link_keys();
        if (!link_keys) throw DecodeError("the peer changes a key, and the connection has none");
        link_keys->change_input_key(change, *keys_);
        if (link.cipher) link.cipher->set_input_secret(link_keys->get_secrets().input);
      },
      [&](const RequestProcessReport& request) {
        queue_transport_message(
            link, make_process_report(keys_ ? &*keys_ : nullptr, list_peers(now), request));
      });
  if (!is_for_transport && !isolation_.blocks_input) node.handle_message(link.peer, message, now);
}

void SocketTransport::receive_datagrams(
    int descriptor, absl::FunctionRef<void(const SocketAddress&, ByteView)> handle) {
  datagrams_.receive(descriptor, scratch_, [&](const SocketAddress& from, ByteView datagram) {
    try {
      if (isolation_.blocks_input) return;
      visit_bundled_datagrams(datagram, [&](ByteView part) { handle(from, part); });
    } catch (const DecodeError& error) {
      spdlog::debug("discarding a datagram: {}", error.what());
    }
  });
}

}  // namespace chainkeeper
