#include "launcher/supervisor.h"

#include <fstream>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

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

struct StartedProcesses {
  static constexpr MessageType kType = ControlReply::kType;
  std::vector<NodeId> ids;
  std::string error;
};

struct RestartProcess {
  static constexpr MessageType kType = MessageType::kRequestReport;
  std::string name;
};

StartedProcesses restart_process(LocalCluster& cluster, const RestartProcess& request) {
  const auto list_named = [&] {
    std::vector<LocalProcess> processes = cluster.list_processes();
    std::erase_if(processes,
                  [&](const LocalProcess& process) { return process.spec.name != request.name; });
    return processes;
  };
  try {
    cluster.kill_processes(list_named());
    cluster.restart_process(request.name);
  } catch (const std::exception& error) {
    return {.error = error.what()};
  }
  StartedProcesses reply;
  for (const LocalProcess& process : list_named()) reply.ids.push_back(process.id);
  return reply;
}

template <typename Request>
std::vector<NodeId> call_supervisor(const NodeId& supervisor, const Request& request) {
  SocketTransport transport(kAnyLoopbackPort);
  const auto reply =
      exchange_messages<StartedProcesses>(transport, supervisor, request, kRequestTimeout);
  if (!reply) throw std::runtime_error("the supervisor of the local cluster does not answer");
  if (!reply->error.empty()) throw std::runtime_error(reply->error);
  return reply->ids;
}

StartedProcesses start_instances(LocalCluster& cluster, const StartInstances& request) {
  StartedProcesses reply;
  try {
    const std::uint32_t count = std::min(request.count, kMaxLocalInstanceCount);
    for (const LocalProcess& process : cluster.start_instances(request.function_index, count)) {
      reply.ids.push_back(process.id);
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
    dispatch(
        message,
        [&](const StartInstances& request) {
          transport.send_message(from, start_instances(cluster, request));
        },
        [&](const RestartProcess& request) {
          transport.send_message(from, restart_process(cluster, request));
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
  return call_supervisor(supervisor, StartInstances{function_index, count});
}

NodeId request_restart(const NodeId& supervisor, const std::string& name) {
  const std::vector<NodeId> ids = call_supervisor(supervisor, RestartProcess{name});
  if (ids.empty()) throw std::runtime_error(fmt::format("`up` did not start {}", name));
  return ids.front();
}

std::vector<std::string> list_process_names(const ClusterDirectory& directory) {
  std::vector<std::string> names;
  for (const nlohmann::json& process :
       nlohmann::json::parse(std::ifstream(directory.get_processes_path()))) {
    names.push_back(process.at("name"));
  }
  return names;
}

}  // namespace chainkeeper
