// Requests to the supervisor of a local cluster. It has a transport of its own, so these can reuse
// the types of other messages. Every later program may send them, so none may change.
#pragma once

#include "control/controller_messages.h"

namespace chainkeeper {

struct StartInstances {
  static constexpr MessageType kType = ControlRequest::kType;
  std::string segment;
  std::uint32_t count = 0;
};

struct SupervisorReply {
  static constexpr MessageType kType = ControlReply::kType;
  std::vector<NodeId> ids;
  std::string error;
};

// The reply has no ID if the cluster has changed, so that the process must keep running.
struct RestartProcess {
  static constexpr MessageType kType = MessageType::kRequestReport;
  std::string name;
  std::vector<NodeId> ended_ids;  // No other store node or instance may have ended.
  bool must_be_drained = false;
};

// Starts etcd and the controllers again, if they have exited.
struct StartControlPlane {
  static constexpr MessageType kType = MessageType::kLimitReports;
};

// The reply has the nodes that have ended, including those that RestartProcess has replaced.
struct ListEndedNodes {
  static constexpr MessageType kType = MessageType::kSetVoters;
};

struct CheckLibraries {
  static constexpr MessageType kType = MessageType::kSetPauseRevision;
};

struct StopProcesses {
  static constexpr MessageType kType = MessageType::kNodeReport;
  std::vector<NodeId> ids;
};

struct SetExecutable {
  static constexpr MessageType kType = MessageType::kJoinCluster;
  std::string path;
};

}  // namespace chainkeeper
