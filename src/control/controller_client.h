#pragma once

#include <functional>
#include <optional>

#include "control/controller_messages.h"
#include "control/etcd_client.h"
#include "net/socket_transport.h"

namespace chainkeeper {

// Parses the result of to_string(NodeId).
std::optional<NodeId> parse_node_id(std::string_view text);

// Returns this host's address, with port 0, on the route to `peer`. It sends nothing.
SocketAddress find_source_address(const SocketAddress& peer);

// A Node for a client that only exchanges messages.
class MessageReceiver final : public Node {
 public:
  using Handler = std::function<void(const NodeId& from, ByteView message)>;

  explicit MessageReceiver(Handler handler) : handle_(std::move(handler)) {}

  bool is_disconnected(const NodeId& peer) const;

  void handle_message(const NodeId& from, ByteView message, MonotonicTime /*now*/) override {
    handle_(from, message);
  }
  void handle_datagram(const SocketAddress& /*from*/, ByteView /*datagram*/,
                       MonotonicTime /*now*/) override {}
  void handle_disconnect(const NodeId& peer, MonotonicTime /*now*/) override {
    disconnected_peers_.push_back(peer);
  }
  MonotonicTime poll(MonotonicTime /*now*/) override { return MonotonicTime::max(); }

 private:
  Handler handle_;
  std::vector<NodeId> disconnected_peers_;
};

// Sends `request`, and returns the first Reply that `is_expected` accepts. Returns nothing at the
// timeout, or if the connection closes.
template <typename Reply, typename Request>
std::optional<Reply> exchange_messages(
    SocketTransport& transport, const NodeId& peer, const Request& request, Duration timeout,
    const std::function<bool(const Reply&)>& is_expected = [](const Reply&) { return true; }) {
  std::optional<Reply> reply;
  MessageReceiver receiver([&](const NodeId& /*from*/, ByteView message) {
    dispatch(message, [&](Reply received) {
      if (!reply && is_expected(received)) reply = std::move(received);
    });
  });
  transport.send_message(peer, request);
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (!reply && !receiver.is_disconnected(peer) && get_monotonic_time() < deadline) {
    transport.run_once(receiver, 10ms);
  }
  return reply;
}

// A blocking client of the elected controller. It follows elections, and retries until `timeout`
// has passed since its construction. Its methods throw InputError for a rejected request, and
// std::runtime_error at the timeout.
class ControllerClient {
 public:
  // `check_progress` is called before each attempt, and may throw to end the wait.
  ControllerClient(
      const EtcdEndpoints& endpoints, Duration timeout,
      std::function<void()> check_progress = [] {});

  // Returns once the order is stored.
  void send_request(const OperatorRequest& request) { call_controller(request); }

  ClusterStatus fetch_status() { return *call_controller(StatusRequest{}).status; }

  // While no controller is elected, also accepts the answer of the one that was elected last.
  ClusterStatus fetch_status_of_acting_controller();

  // Returns the first status for which `is_done` holds. `goal` completes "timed out before".
  ClusterStatus wait_for_status(const std::function<bool(const ClusterStatus&)>& is_done,
                                std::string_view goal);

 private:
  ControlReply call_controller(const OperatorRequest& request);
  ControlReply attempt_call(const ControlRequest& request);
  std::optional<ControlReply> call_last_controller(const ControlRequest& request);
  std::optional<ControlReply> exchange_request(const NodeId& controller,
                                               const ControlRequest& request, Duration timeout);

  EtcdClient etcd_;
  SocketTransport transport_;
  MonotonicTime deadline_;
  std::function<void()> check_progress_;
  NodeId controller_;
  bool accepts_last_controller_ = false;
  std::uint64_t last_request_id_ = 0;
};

}  // namespace chainkeeper
