#include "cli/gateway_forget_command.h"

#include <set>
#include <string>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/operator_options.h"
#include "control/controller_client.h"
#include "net/socket_transport.h"
#include "protocol/edge_status.h"

namespace chainkeeper {
namespace {

// The leaders report a gateway that has just exited as silent within this time.
constexpr Duration kSilenceReportTimeout = 4s;

struct ForgetOptions : OperatorOptions {
  std::string name;
};

std::set<std::uint64_t> list_silent_incarnations(const ClusterStatus& status,
                                                 const std::string& name) {
  std::set<std::uint64_t> incarnations;
  for (const GroupStatus& group : status.groups) {
    if (!group.partition) continue;
    for (const SilentGateway& gateway : group.partition->silent_gateways) {
      if (gateway.name == name) incarnations.insert(gateway.incarnation);
    }
  }
  return incarnations;
}

// A set that was saved in this pause has the gateway, and its restore would register it again.
void check_not_paused(const ClusterStatus& status) {
  if (!is_paused(status.pause_revision)) return;
  throw InputError("the cluster is paused; forget the gateway after `resume` or the restore");
}

int run_gateway_forget(const ForgetOptions& options) {
  OperatorSession session(options);
  std::set<std::uint64_t> incarnations;
  const MonotonicTime deadline = get_monotonic_time() + kSilenceReportTimeout;
  const ClusterStatus first_status = session.client.wait_for_status(
      [&](const ClusterStatus& status) {
        check_not_paused(status);
        incarnations = list_silent_incarnations(status, options.name);
        return !incarnations.empty() || get_monotonic_time() >= deadline;
      },
      "the gateway was silent");
  if (incarnations.empty()) {
    throw InputError(fmt::format(
        "no silent gateway is registered as '{}'. Stop it first; `status` lists the silent ones",
        options.name));
  }
  SocketTransport transport(find_source_address(first_status.nodes.at(0).id.address));
  MessageReceiver receiver([](const NodeId& /*from*/, ByteView /*message*/) {});
  // A leader that has not reported the gateway yet must have time to get the request too.
  const MonotonicTime min_end_time = get_monotonic_time() + kEdgeSilenceTimeout;
  session.client.wait_for_status(
      [&](const ClusterStatus& status) {
        check_not_paused(status);
        const std::set<std::uint64_t> remaining = list_silent_incarnations(status, options.name);
        incarnations.insert(remaining.begin(), remaining.end());
        bool has_all_reports = true;
        for (const GroupStatus& group : status.groups)
          has_all_reports &= !group.group.is_partition() || group.partition.has_value();
        for (const NodeStatus& node : status.nodes) {
          if (node.role != NodeRole::kStore || node.state == NodeState::kDead) continue;
          for (const std::uint64_t incarnation : incarnations) {
            transport.send_datagram(node.id.address,
                                    ForgetGateway{status.layout->cluster_id, incarnation});
          }
        }
        // An encrypted datagram leaves only once the receiver's challenge has been read.
        transport.run_once(receiver, 10ms);
        transport.flush();
        return has_all_reports && remaining.empty() && get_monotonic_time() >= min_end_time;
      },
      "every partition had forgotten the gateway");
  return print_result(options, {{"forgotten", options.name}},
                      fmt::format("{} is no longer registered", options.name));
}

}  // namespace

void add_gateway_forget_command(Command& gateway) {
  Command& command = gateway.add_subcommand("forget", "Unregister a gateway that will not return");
  auto& options = command.create_options<ForgetOptions>();
  command.add_required_option("NAME", options.name, "The gateway's name in `status`");
  add_operator_options(command, options, 15s,
                       "Remove its routes first: the answers that they lose count as failed "
                       "attempts from now on. A gateway that returns registers again.");
  command.set_action([&options] { return run_gateway_forget(options); });
}

}  // namespace chainkeeper
