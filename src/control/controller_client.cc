#include "control/controller_client.h"

#include <sys/socket.h>

#include <charconv>
#include <thread>

#include <spdlog/spdlog.h>

#include "control/etcd_schema.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

constexpr Duration kReplyTimeout = 2s;
// That controller is usually dead, and its successor about to be elected.
constexpr Duration kLastControllerTimeout = 500ms;
constexpr Duration kWarningDelay = 8s;

// Short waits finish quickly, and long ones put little load on the controller.
void sleep_before_retry(MonotonicTime start_time) {
  std::this_thread::sleep_for(
      std::clamp<Duration>((get_monotonic_time() - start_time) / 20, 5ms, 250ms));
}

}  // namespace

std::optional<NodeId> parse_node_id(std::string_view text) {
  const std::size_t slash = text.find('/');
  const std::optional<SocketAddress> address = resolve_socket_address(text.substr(0, slash));
  if (slash == std::string_view::npos || !address) return std::nullopt;
  NodeId id{.address = *address};
  std::from_chars(text.data() + slash + 1, text.data() + text.size(), id.incarnation, 16);
  return id.is_empty() ? std::nullopt : std::optional(id);
}

SocketAddress find_source_address(const SocketAddress& peer) {
  const FileDescriptor probe(
      check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_in native = to_sockaddr(peer);
  check_system_call(
      connect(probe.get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)),
      "no route to " + to_string(peer));
  return {get_local_address(probe).ip, 0};
}

bool MessageReceiver::is_disconnected(const NodeId& peer) const {
  return contains_node(disconnected_peers_, peer);
}

ControllerClient::ControllerClient(const EtcdEndpoints& endpoints, Duration timeout,
                                   std::function<void()> check_progress)
    : etcd_(endpoints),
      transport_(find_source_address(endpoints.front().address)),
      deadline_(get_monotonic_time() + timeout),
      check_progress_(std::move(check_progress)) {}

ClusterStatus ControllerClient::wait_for_status(
    const std::function<bool(const ClusterStatus&)>& is_done, std::string_view goal) {
  const MonotonicTime start_time = get_monotonic_time();
  while (true) {
    ClusterStatus status = fetch_status();
    if (is_done(status)) return status;
    if (get_monotonic_time() >= deadline_) {
      throw std::runtime_error(fmt::format("timed out before {}", goal));
    }
    sleep_before_retry(start_time);
  }
}

ClusterStatus ControllerClient::fetch_status_of_acting_controller() {
  accepts_last_controller_ = true;
  ClusterStatus status = fetch_status();
  accepts_last_controller_ = false;
  return status;
}

ControlReply ControllerClient::call_controller(const OperatorRequest& request) {
  const ControlRequest message{++last_request_id_, request};
  const MonotonicTime start_time = get_monotonic_time();
  for (bool has_warned = false;;) {
    check_progress_();
    ControlReply reply = attempt_call(message);
    if (reply.status && reply.status->layout) {
      check_active_version(reply.status->layout->protocol_version, get_program_protocols());
    }
    if (reply.code == ReplyCode::kAccepted) return reply;
    if (reply.code == ReplyCode::kRejected) throw InputError(reply.reason);
    controller_ = {};
    if (get_monotonic_time() >= deadline_) throw std::runtime_error(reply.reason);
    if (get_monotonic_time() - start_time > kWarningDelay && !std::exchange(has_warned, true)) {
      spdlog::warn("still trying: {}", reply.reason);
    }
    sleep_before_retry(start_time);
  }
}

ControlReply ControllerClient::attempt_call(const ControlRequest& request) {
  try {
    if (controller_.is_empty()) {
      // One dead endpoint can take the whole timeout, so an attempt includes the others.
      const EtcdEntry entry = read_from_any_endpoint(etcd_, [&] {
        check_key_fingerprint(etcd_);
        return etcd_.read_key(kControllerKey);
      });
      controller_ = decode_etcd_value<NodeId>(entry).value_or(NodeId{});
    }
    if (controller_.is_empty() && accepts_last_controller_) {
      if (auto reply = call_last_controller(request)) return std::move(*reply);
    }
  } catch (const EtcdError& error) {
    return {.code = ReplyCode::kUnavailable, .reason = error.what()};
  }
  if (controller_.is_empty()) {
    return {.code = ReplyCode::kUnavailable, .reason = "no controller is running"};
  }
  std::optional<ControlReply> reply = exchange_request(controller_, request, kReplyTimeout);
  if (reply) return std::move(*reply);
  return {.code = ReplyCode::kUnavailable,
          .reason =
              fmt::format("the controller at {} does not answer", to_string(controller_.address))};
}

std::optional<ControlReply> ControllerClient::call_last_controller(const ControlRequest& request) {
  const auto controller = decode_etcd_value<NodeId>(etcd_.read_key(kLastControllerKey));
  if (!controller) return std::nullopt;
  std::optional<ControlReply> reply =
      exchange_request(*controller, request, kLastControllerTimeout);
  if (!reply || !reply->status) return std::nullopt;
  reply->status->has_elected_controller = false;
  return reply;
}

std::optional<ControlReply> ControllerClient::exchange_request(const NodeId& controller,
                                                               const ControlRequest& request,
                                                               Duration timeout) {
  return exchange_messages<ControlReply>(
      transport_, controller, request, timeout,
      [&](const ControlReply& received) { return received.request_id == request.request_id; });
}

}  // namespace chainkeeper
