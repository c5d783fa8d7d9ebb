// Messages between a client and an instance, which reads one function's tables in one partition.
// They bypass the log, so they change no result, and show state that may not be committed yet.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "chainkeeper/subscriber_scan.h"
#include "protocol/types.h"

namespace chainkeeper {

struct SubscriberQuery {
  IpAddress subscriber;  // An AddressPlan::get_subscriber_key.
};

struct PlanQuery {
  std::uint8_t reserved = 0;
};

// To every voter of a partition, before a FunctionQuery.
struct PartitionQuery {
  static constexpr MessageType kType = MessageType::kPartitionQuery;
  std::uint64_t request_id = 0;
  std::uint16_t partition = 0;
};

struct PartitionAnswer {
  static constexpr MessageType kType = MessageType::kPartitionAnswer;
  PartitionQuery query;
  Generation generation = 0;
  std::uint64_t term = 0;
  bool is_leader = false;  // Otherwise the other fields are empty.
  std::vector<NodeId> voters;
  std::vector<NodeId> outgoing_voters;
  BatchIndex committed_batch = 0;
  std::map<std::string, NodeId> active_instances;  // By the name of the segment.
};

struct FunctionQuery {
  static constexpr MessageType kType = MessageType::kFunctionQuery;
  std::uint64_t request_id = 0;
  std::uint16_t partition = 0;
  FunctionId function_id = 0;
  Time time;  // For the function's callback.
  std::variant<SubscriberQuery, PlanQuery, SubscriberScan> question;
  BatchIndex min_batch = 0;  // The instance refuses unless it has finished this one.
};

struct FunctionAnswer {
  static constexpr MessageType kType = MessageType::kFunctionAnswer;
  std::uint64_t request_id = 0;
  std::string error;    // Empty on success.
  std::string content;  // JSON; for a SubscriberScan, the bytes of SubscriberCount values.
  std::optional<std::uint32_t> next_slot;  // The result of Function::scan_subscribers.
};

}  // namespace chainkeeper
