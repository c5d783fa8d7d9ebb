#include "launcher/supervisor.h"

#include <spdlog/spdlog.h>

#include "control/controller_client.h"

namespace chainkeeper {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kRequestTimeout = 120s;

// The supervisor has a transport of its own, so these can reuse the controller's message types.
struct StartInstances {
  static constexpr MessageType kType = ControlRequest::kType;
  std::uint8_t function_index = 0;
  std::uint32_t count = 0;
};

struct StartedInstances {
  static constexpr MessageType kType = ControlReply::kType;
  std::vector<NodeId> instances;
  std::string error;
};

StartedInstances start_instances(LocalCluster& cluster, const StartInstances& request) {
  StartedInstances reply;
  try {
    const std::uint32_t count = std::min(request.count, kMaxLocalInstanceCount);
    for (const LocalProcess& process : cluster.start_instances(request.function_index, count)) {
      reply.instances.push_back(process.id);
    }
  } catch (const std::exception& error) {
    reply.error = error.what();
  }
  return reply;
}

}  // namespace

void run_supervisor(const LoadedChain& chain, const ClusterDirectory& directory,
                    LocalClusterOptions options,
                    const std::function<void(const SocketAddress& etcd)>& handle_ready) {
  const InterruptCleanup cleanup([&] { directory.remove_runtime_files(); });
  options.log_directory = directory.get_log_directory();
  options.processes_path = directory.get_processes_path();
  LocalCluster cluster(chain, options);
  cluster.start_collector(directory.get_events_directory());
  SocketTransport transport(kAnyLoopbackPort);
  directory.write_endpoints({cluster.get_etcd_endpoints().front().address, transport.get_id()});
  handle_ready(cluster.get_etcd_endpoints().front().address);

  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    dispatch(message, [&](const StartInstances& request) {
      transport.send_message(from, start_instances(cluster, request));
    });
  });
  for (std::size_t logged_count = 0;;) {
    transport.run_once(receiver, kCheckInterval);
    const std::vector<std::string> crashes = cluster.get_crashes();
    for (; logged_count < crashes.size(); ++logged_count)
      spdlog::error("{}", crashes[logged_count]);
    cluster.restart_process("collector");
  }
}

std::vector<NodeId> request_instances(const NodeId& supervisor, std::uint8_t function_index,
                                      std::uint32_t count) {
  SocketTransport transport(kAnyLoopbackPort);
  const auto reply = exchange_messages<StartedInstances>(
      transport, supervisor, StartInstances{function_index, count}, kRequestTimeout);
  if (!reply) throw std::runtime_error("the supervisor of the local cluster does not answer");
  if (!reply->error.empty()) throw std::runtime_error(reply->error);
  return reply->instances;
}

}  // namespace chainkeeper
