// The boundary between protocol code and I/O. Real sockets and the simulator both implement it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/codec.h"
#include "base/monotonic_time.h"
#include "base/node_id.h"
#include "net/message_buffer.h"
#include "net/slowdown.h"
#include "net/stream_status.h"

namespace chainkeeper {

// The largest UDP payload, and how much of it the transport may need for itself.
inline constexpr std::size_t kMaxDatagramBytes = 65'507;
inline constexpr std::size_t kDatagramTrailerBytes = 40;
// RFC 791: every host accepts an IP packet of 576 bytes.
inline constexpr std::size_t kBaseDatagramBytes = 576 - 28 - kDatagramTrailerBytes;
inline constexpr std::size_t kMaxDatagramsPerCall = 64;  // UDP_MAX_SEGMENTS of Linux 6.1.
inline constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 20U;

// Datagrams whose first byte is at least this carry traffic. They have their own receive queue, so
// that heartbeats never wait behind them.
inline constexpr std::uint8_t kFirstBulkDatagramType = 128;
// This type carries the messages of a blocked connection. The other bulk types are those of edges.
inline constexpr std::uint8_t kTunnelDatagramType = 130;

constexpr bool is_edge_datagram_type(std::uint8_t type) {
  return type >= kFirstBulkDatagramType && type != kTunnelDatagramType;
}

struct TaggedDatagram {
  SocketAddress recipient;
  SharedBytes bytes;
  std::uint32_t tag = 0;
};

// An event loop that makes no progress for this long, while its process runs, has hung.
inline constexpr Duration kHangTimeout = 250ms;

// A datagram in two parts.
struct BulkDatagram {
  std::size_t size() const { return header.size() + body.size(); }

  ByteView header;
  ByteView body;
  // The transport may pad it to this size, to send it together with larger ones.
  std::size_t max_padded_byte_count = 0;
  bool may_share_packet = false;  // It may wait for the end of the iteration.
};

// Carries some of a node's messages instead of its connections.
class MessageRoute {
 public:
  virtual ~MessageRoute() = default;

  // Returns false if `message` must take the connection.
  virtual bool send_message(const NodeId& to, const MessageBuffer& message) = 0;
};

// Messages usually arrive once and in order, but may be lost, repeated or reordered. A message
// reaches only the incarnation that it names. No method calls back into the Node.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual const NodeId& get_id() const = 0;
  virtual void send_encoded_message(const NodeId& to, const MessageBuffer& message) = 0;
  virtual void send_encoded_datagram(const SocketAddress& to, ByteView datagram) = 0;

  virtual void send_bulk_datagram(const SocketAddress& to, const BulkDatagram& datagram) {
    if (datagram.body.empty()) return send_encoded_datagram(to, datagram.header);
    datagram_.clear();
    datagram_.write_bytes(datagram.header);
    datagram_.write_bytes(datagram.body);
    send_encoded_datagram(to, datagram_.get_view());
  }

  // Returns the largest UDP payload that the route to `to` allows. A larger datagram is lost.
  virtual std::size_t get_max_payload_bytes(const SocketAddress& /*to*/) {
    return kMaxDatagramBytes;
  }

  // Returns the buffer that holds the input being handled, if a node may keep parts of it instead
  // of copying them; otherwise null.
  virtual const SharedBytes* get_input_owner() const { return nullptr; }

  // Returns the time that the event loop has spent on input and on the work that follows from it.
  // Waiting does not count, whether the loop sleeps or polls.
  virtual Duration get_busy_time() const { return {}; }

  // Returns the total of a SendCostMeter.
  virtual Duration get_send_cost() const { return {}; }

  // Returns the time within a handler. It is only for measurements: in a simulation it stands
  // still.
  virtual MonotonicTime read_stopwatch() const { return {}; }

  // Both are as of the start of the current iteration; see slowdown.h.
  const Slowdown& get_slowdown() const { return slowdown_tracker_.get_slowdown(); }
  Duration get_descheduled_time() const { return slowdown_tracker_.get_descheduled_time(); }

  // A handler that may take long calls this often. About once per millisecond it sends the queued
  // output, and passes the control datagrams that have arrived to `handle` instead of the Node.
  virtual void interrupt_long_handler(
      absl::FunctionRef<void(const SocketAddress&, ByteView)> /*handle*/) {}

  // Sends those of `notices` that have the current tag while the event loop hangs, and when it
  // crashes, but not while the process is paused. Replaces the previous notices.
  virtual void set_hang_notices(const std::vector<TaggedDatagram>& /*notices*/) {}
  // Each notice is sent with the 8 bytes of `suffix` appended. Both values are initially 0. This
  // costs no system call.
  virtual void set_hang_tag(std::uint32_t /*tag*/, std::uint64_t /*suffix*/) {}

  // It costs system calls, so it is for a link in doubt.
  virtual StreamStatus get_stream_status(const NodeId& /*peer*/) const { return {}; }

  // Discards the connection to `peer` and the messages that wait for it.
  virtual void disconnect(const NodeId& peer) = 0;

  // `route` may be null.
  void set_message_route(MessageRoute* route) { route_ = route; }

  void route_message(const NodeId& to, const MessageBuffer& message) {
    if (route_ == nullptr || !offer_to_route(to, message)) send_encoded_message(to, message);
  }

  // Sends the byte `Message::kType` and the encoded message.
  template <typename Message>
  void send_message(const NodeId& to, const Message& message) {
    message_.write(Message::kType);
    encode_whole(message_, message);
    route_message(to, message_);
    message_.clear();
  }

  template <typename Datagram>
  void send_datagram(const SocketAddress& to, const Datagram& datagram) {
    datagram_.clear();
    datagram_.write(Datagram::kType);
    encode_whole(datagram_, datagram);
    send_bulk_datagram(to, {.header = datagram_.get_view(),
                            .may_share_packet = requires { Datagram::kMaySharePacket;
  }});
}  // namespace chainkeeper

protected:
// Requires a route. The simulator extends it, to observe what the route takes.
virtual bool offer_to_route(const NodeId& to, const MessageBuffer& message) {
  return route_->send_message(to, message);
}
SlowdownTracker& get_slowdown_tracker() { return slowdown_tracker_; }

private:
SlowdownTracker slowdown_tracker_;
MessageRoute* route_ = nullptr;
MessageBuffer message_;
ByteWriter datagram_;
}
;

// Protocol code: it performs no I/O and reads no clock. The handlers throw DecodeError for
// malformed input, which the caller then discards. The bytes are valid only during the call.
class Node {
 public:
  virtual ~Node() = default;

  // `now` was read after the input, so it never precedes the time at which that was sent.
  virtual void handle_message(const NodeId& from, ByteView message, MonotonicTime now) = 0;
  virtual void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) = 0;

  // The connection to `peer` was refused or closed, so messages may have been lost.
  virtual void handle_disconnect(const NodeId& peer, MonotonicTime now) = 0;

  // Does the work that the input since the previous call made possible. It must be called after
  // each group of inputs, and no later than the time that it returns.
  virtual MonotonicTime poll(MonotonicTime now) = 0;
};

namespace detail {

template <typename Handler>
struct HandledType : HandledType<decltype(&Handler::operator())> {};

template <typename Class, typename Argument>
struct HandledType<void (Class::*)(Argument) const> {
  using Type = std::remove_cvref_t<Argument>;
};

}  // namespace detail

// Decodes a message or datagram and calls the lambda whose parameter has its type. Returns false
// if there is none. Throws DecodeError.
template <typename... Handlers>
bool dispatch(ByteReader reader, const Handlers&... handlers) {
  const auto type = reader.read<std::uint8_t>();
  const auto try_handler = [&]<typename Handler>(const Handler& handler) {
    using Message = typename detail::HandledType<Handler>::Type;
    if (type != static_cast<std::uint8_t>(Message::kType)) return false;
    handler(decode_whole<Message>(reader));
    return true;
  };
  return (try_handler(handlers) || ...);
}

template <typename... Handlers>
bool dispatch(ByteView bytes, const Handlers&... handlers) {
  return dispatch(ByteReader(bytes), handlers...);
}

// Returns a reader that copies only the small SharedBytes fields of the message being handled. A
// small field must not keep a large message alive.
inline ByteReader make_message_reader(const Transport& transport, ByteView message) {
  constexpr std::size_t kMinSliceBytes = std::size_t{16} << 10U;
  return {message, transport.get_input_owner(), std::max(kMinSliceBytes, message.size() / 4)};
}

}  // namespace chainkeeper
