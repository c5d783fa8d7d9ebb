#pragma once

#include <functional>
#include <map>

#include "simulation/control_plane.h"

namespace chainkeeper::simulation {

// Repeats each request to the elected controller until that accepts or rejects it.
class OperatorClient final : public Node {
 public:
  using ReplyHandler = std::function<void(const ControlReply&)>;

  OperatorClient(Process& process, const ControlPlane& control_plane)
      : process_(process), control_plane_(control_plane) {}

  void send_request(OperatorRequest request, ReplyHandler handle_reply = nullptr) {
    requests_[++last_request_id_] = {std::move(request), std::move(handle_reply)};
    process_.wake();
  }

  bool is_idle() const { return requests_.empty(); }

  void handle_message(const NodeId& /*from*/, ByteView message, MonotonicTime /*now*/) override {
    dispatch(message, [&](const ControlReply& reply) {
      if (reply.code == ReplyCode::kUnavailable) return;
      const auto answered = requests_.extract(reply.request_id);
      if (answered && answered.mapped().handle_reply) answered.mapped().handle_reply(reply);
    });
  }
  void handle_datagram(const SocketAddress& /*from*/, ByteView /*datagram*/,
                       MonotonicTime /*now*/) override {}
  void handle_disconnect(const NodeId& /*peer*/, MonotonicTime /*now*/) override {}

  MonotonicTime poll(MonotonicTime now) override {
    const Process* controller = control_plane_.find_elected_controller();
    MonotonicTime deadline = MonotonicTime::max();
    for (auto& [request_id, pending] : requests_) {
      if (now >= pending.send_time) {
        pending.send_time = now + kRetryInterval;
        if (controller != nullptr) {
          process_.send_message(controller->get_id(), ControlRequest{request_id, pending.request});
        }
      }
      deadline = std::min(deadline, pending.send_time);
    }
    return deadline;
  }

 private:
  static constexpr Duration kRetryInterval = 20ms;

  struct PendingRequest {
    OperatorRequest request;
    ReplyHandler handle_reply;
    MonotonicTime send_time;
  };

  Process& process_;
  const ControlPlane& control_plane_;
  std::map<std::uint64_t, PendingRequest> requests_;
  std::uint64_t last_request_id_ = 0;
};

}  // namespace chainkeeper::simulation
