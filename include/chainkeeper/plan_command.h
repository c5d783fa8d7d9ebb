// The command that `chainkeeper subscriber set-plan` sends to a function.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/config.h"
#include "chainkeeper/context.h"
#include "chainkeeper/host_id.h"

namespace chainkeeper {

struct PlanCommand {
  HostId subscriber{};
  std::string plan_name;
};

// Returns "" unless `command` has a string at `key`.
inline std::string get_command_field(const Json& command, const char* key) {
  const auto field = command.find(key);
  return field != command.end() && field->is_string() ? field->get<std::string>() : "";
}

// Throws InputError unless `command` is {"action": "set_plan", "address": ADDRESS, "plan": NAME},
// with an address of `partition`.
inline PlanCommand parse_plan_command(const Json& command, const AddressPlan& address_plan,
                                      std::uint32_t partition) {
  const auto get_field = [&](const char* key) { return get_command_field(command, key); };
  const std::optional<Prefix> prefix = parse_prefix(get_field("address"));
  if (get_field("action") != "set_plan" || !prefix) {
    throw InputError(R"(expected {"action": "set_plan", "address": ADDRESS, "plan": NAME})");
  }
  if (address_plan.get_partition(prefix->address) != partition) {
    throw InputError(fmt::format("{} is not in partition {}", get_field("address"), partition));
  }
  return {get_subscriber_id(address_plan, prefix->address), get_field("plan")};
}

}  // namespace chainkeeper
