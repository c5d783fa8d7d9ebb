#pragma once

#include <sys/epoll.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "net/connection.h"
#include "net/datagram_bundler.h"
#include "net/datagram_port.h"
#include "net/descheduling_meter.h"
#include "net/handshake.h"
#include "net/hang_notifier.h"
#include "net/node.h"
#include "net/nonce_history.h"
#include "net/process_report.h"
#include "net/sockets.h"

namespace chainkeeper {

// Asks a SocketTransport that allows fault injection to discard its traffic for a time.
struct InjectIsolation {
  static constexpr std::uint8_t kType = 0;
  Duration duration{};
  bool blocks_input = true;
  bool blocks_output = true;
};

// A single-threaded event loop. Messages travel on one TCP connection per peer, and all messages
// that one iteration queues for a peer share one write.
class SocketTransport final : public Transport {
 public:
  // Bounds the descriptors that clients without the key can take.
  static constexpr std::size_t kMaxUnidentifiedLinkCount = 256;

  // Listens on `address`, which peers must be able to reach; port 0 selects a free port. The node
  // gets a new incarnation. It follows the keys of the process, if that has any, and talks only to
  // peers that use one of them. Throws InputError if `address` is not on loopback and there is no
  // key, and std::system_error.
  explicit SocketTransport(const SocketAddress& address, bool allows_fault_injection = false);
  // The same with keys that only set_keys changes.
  SocketTransport(const SocketAddress& address, bool allows_fault_injection,
                  std::optional<KeyRing> keys);
  SocketTransport(const SocketTransport&) = delete;
  SocketTransport& operator=(const SocketTransport&) = delete;

  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId& to, const MessageBuffer& message) override;
  void send_encoded_datagram(const SocketAddress& to, ByteView datagram) override;
  void send_bulk_datagram(const SocketAddress& to, const BulkDatagram& datagram) override;
  std::size_t get_max_payload_bytes(const SocketAddress& to) override {
    return datagrams_.get_max_payload_bytes(to);
  }
  const SharedBytes* get_input_owner() const override { return input_owner_; }
  Duration get_busy_time() const override { return busy_time_; }
  Duration get_send_cost() const override { return datagrams_.get_send_cost(); }
  MonotonicTime read_stopwatch() const override { return std::chrono::steady_clock::now(); }
  // Returns the time that run_once has spent asleep or polling.
  Duration get_wait_time() const { return wait_time_; }
  StreamStatus get_stream_status(const NodeId& peer) const override;
  void interrupt_long_handler(
      absl::FunctionRef<void(const SocketAddress&, ByteView)> handle) override;
  void disconnect(const NodeId& peer) override;
  void set_hang_notices(const std::vector<TaggedDatagram>& notices) override;
  void set_hang_tag(std::uint32_t tag, std::uint64_t suffix) override {
    if (hang_notifier_) hang_notifier_->set_tag(tag, suffix);
  }

  // Output then uses the active key. The peers that have proved none of `keys` lose their
  // connections and sessions. Requires a transport with keys.
  void set_keys(const KeyRing& keys);

  // Makes `peer` list this transport in its ProcessReport.
  void announce_address(const NodeId& peer);
  // Returns ProcessReport::peers.
  std::set<SocketAddress> list_peers(MonotonicTime now) const;

  // Without this, set_hang_notices has no effect. The caller must be the event loop's thread.
  void enable_hang_notices() { hang_notifier_.emplace(datagrams_); }

  // Polls `node`, writes its output, waits for input until the node's deadline or at most
  // `max_wait`, and passes the input to the node.
  void run_once(Node& node, Duration max_wait);

  // Makes run_once poll instead of sleeping until no input has arrived for `duration`. Waking a
  // sleeping process costs the sender about as much as the message itself.
  void set_busy_poll_duration(Duration duration) { busy_poll_duration_ = duration; }

  // Makes new connections send large output without copying it. The process must ignore SIGPIPE,
  // and must not destroy this object while a peer may still read.
  void enable_zero_copy() { lends_pages_ = true; }

  // For a node. Its new connections to other nodes are plaintext after their handshake, unless
  // either setting protects that link.
  void set_packet_authentication(PacketAuthentication setting) { packet_authentication_ = setting; }

  // A failed connection does not prove that its peer has stopped reading. So lent pages are kept
  // for twice this time afterwards, and a loop that was paused for longer closes its connections to
  // lenders. All processes on one kernel need the same value.
  void set_max_pause(Duration duration) { max_pause_ = duration; }

  // Leaves a stalled connection to TCP instead of replacing it, for a protocol that repeats
  // nothing.
  void keep_stalled_links() { link_check_time_ = MonotonicTime::max(); }

  // As in Handshake, for the connections that it accepts from now on.
  void accept_any_protocol() { accepts_any_protocol_ = true; }

  // Calls `on_readable` from run_once whenever `descriptor` is readable.
  void watch_descriptor(int descriptor, std::function<void()> on_readable);
  // Not from within run_once.
  void unwatch_descriptor(int descriptor);

  // Writes the queued messages. run_once does this too.
  void flush();

 private:
  struct Link {
    Connection connection;
    Handshake handshake;
    NodeId peer;  // Empty until the handshake of an accepted connection is complete.
    MonotonicTime creation_time;
    std::vector<MessageBuffer> held_messages;   // Until the handshake is complete.
    std::optional<MonotonicTime> backoff_time;  // The peer has acknowledged nothing since then.
    std::uint64_t acknowledged_byte_count = 0;  // At the last check.
    std::unique_ptr<StreamCipher> cipher;       // Null during the handshake, and for plaintext.
    MonotonicTime input_time;
    bool has_new_greeting = false;  // The peer's first message has the key, and is no replay.
    bool awaits_writability = false;
    bool is_closed = false;
  };

  struct QuarantinedPages {
    MonotonicTime release_time;
    std::vector<MessageBuffer> buffers;
  };

  Link& add_link(FileDescriptor socket, const NodeId& peer);
  Link* connect_to(const NodeId& peer);
  void accept_link(MonotonicTime now);
  void pause_listener(MonotonicTime end_time);
  std::vector<Link*> list_unidentified_links() const;
  void queue_message(Link& link, const MessageBuffer& message);
  void continue_handshake(Link& link, ByteView message);
  void follow_process_keys();
  void update_link_keys(Link& link);
  template <typename Message>
  void queue_transport_message(Link& link, const Message& message);
  void record_lost_peer(const Link& link);
  void destroy_closed_links();
  void quarantine_pages(Connection& connection, MonotonicTime now);
  void close_links_after_pause(MonotonicTime now);
  void abort_stalled_links(MonotonicTime now);
  void abort_link(Link& link);
  void close_link(Link& link, bool notifies_node);
  int wait_for_events(std::span<epoll_event> events, MonotonicTime deadline);
  void handle_event(const epoll_event& event, Node& node, MonotonicTime now);
  void set_interest(int operation, int descriptor, std::uint32_t events);
  void receive_messages(Link& link, Node& node);
  void handle_link_message(Link& link, MutableByteView frame, Node& node, MonotonicTime now);
  void receive_datagrams(int descriptor,
                         absl::FunctionRef<void(const SocketAddress&, ByteView)> handle);

  std::optional<KeyRing> keys_;
  std::optional<std::uint64_t> key_revision_;  // Only if `keys_` follow those of the process.
  NodeSockets sockets_;
  DatagramPort datagrams_;
  DatagramBundler bundler_{std::bind_front(&DatagramPort::send, &datagrams_)};
  std::optional<HangNotifier> hang_notifier_;
  NodeId id_;
  ReportedAddress reported_address_{id_.address};
  bool allows_fault_injection_;
  FileDescriptor epoll_;
  absl::flat_hash_map<int, std::unique_ptr<Link>> links_;  // By descriptor.
  absl::flat_hash_map<NodeId, Link*> links_by_peer_;       // The link that is used for sending.
  absl::flat_hash_map<int, std::unique_ptr<Link>> draining_links_;  // Closed, with lent pages.
  std::deque<QuarantinedPages> quarantine_;
  // The time of the last input from each peer whose connection this side has given up.
  std::map<SocketAddress, MonotonicTime> lost_peers_;
  Duration max_pause_ = 60s;
  MonotonicTime last_active_time_ = std::chrono::steady_clock::now();
  std::vector<int> unflushed_descriptors_;
  std::vector<int> closed_descriptors_;
  std::vector<NodeId> disconnected_peers_;
  std::map<int, std::function<void()>> watchers_;
  std::vector<std::uint8_t> scratch_;
  MessageBuffer ciphertext_;  // Empty between calls; it only keeps its memory.
  InjectIsolation isolation_{.blocks_input = false, .blocks_output = false};
  Duration busy_time_{};
  Duration wait_time_{};
  DeschedulingMeter descheduling_meter_;
  std::optional<MonotonicTime> work_start_;  // The time since then is not yet in busy_time_.
  MonotonicTime turn_end_;                   // When a polling loop must yield its CPU.
  MonotonicTime isolation_end_;
  MonotonicTime link_check_time_;
  MonotonicTime peer_check_time_;
  MonotonicTime next_handshake_log_time_;
  NonceHistory greeting_nonces_;
  MonotonicTime accept_retry_time_ = MonotonicTime::max();  // Until then the listener is ignored.
  bool lends_pages_ = false;
  bool accepts_any_protocol_ = false;
  std::optional<PacketAuthentication> packet_authentication_;
  const SharedBytes* input_owner_ = nullptr;
  Duration busy_poll_duration_{};
  MonotonicTime last_input_time_;
  MonotonicTime interruption_time_;  // The last interruption of handlers, or the end of the wait.
};

inline MonotonicTime get_monotonic_time() { return std::chrono::steady_clock::now(); }

}  // namespace chainkeeper
