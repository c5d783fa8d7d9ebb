// Messages between a client and an instance, which reads one function's tables in one partition.
// They bypass the log, so they change no result, and show state that may not be committed yet.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>

#include "chainkeeper/subscriber_scan.h"
#include "protocol/types.h"

namespace chainkeeper {

struct SubscriberQuery {
  IpAddress subscriber;  // An AddressPlan::get_subscriber_key.
};

struct PlanQuery {
  std::uint8_t reserved = 0;
};

struct FunctionQuery {
  static constexpr MessageType kType = MessageType::kFunctionQuery;
  std::uint64_t request_id = 0;
  std::uint16_t partition = 0;
  FunctionId function_id = 0;
  Time time;  // For the function's callback.
  std::variant<SubscriberQuery, PlanQuery, SubscriberScan> question;
};

struct FunctionAnswer {
  static constexpr MessageType kType = MessageType::kFunctionAnswer;
  std::uint64_t request_id = 0;
  std::string error;    // Empty on success.
  std::string content;  // JSON; for a SubscriberScan, the bytes of SubscriberCount values.
  std::optional<std::uint32_t> next_slot;  // The result of Function::scan_subscribers.
};

}  // namespace chainkeeper
