#include "cli/subscriber_changes.h"

#include <fmt/core.h>

namespace chainkeeper {

IpAddress parse_subscriber(const AddressPlan& plan, const std::string& text) {
  const IpAddress address = parse_host_address(text);
  if (!plan.is_subscriber(address)) {
    throw InputError(fmt::format("{} is not in subscriber_prefixes", to_string(address)));
  }
  if (parse_prefix(text)->length >= plan.get_subscriber_prefix(address).length) return address;
  throw InputError(
      fmt::format("{} has several subscribers, such as {}", text, plan.format_subscriber(address)));
}

Json change_block(RecordSender& sender, const std::string& action, const std::string& address,
                  const std::string& function_name, const Json& audit) {
  const IpAddress source = get_host_key(parse_host_address(address));
  const FunctionId detector =
      select_function(sender.get_cluster().chain, "scan_detector", function_name);
  // A remote address is blocked in a shard, whose disks can have that before the partition's have
  // the command's record.
  if (const AddressPlan& plan = sender.get_cluster().plan;
      !audit.is_null() && !plan.is_subscriber(source)) {
    write_audit_record(sender, plan.get_partition(source), audit);
  }
  // The detector needs the whole address of a host behind a NAT64.
  const Json command = {{"action", action}, {"address", address}};
  auto [result, events] = execute_function_command(sender, source, detector, command, audit);
  result.update(command);
  for (const Json& event : events.value_or(std::vector<Json>())) {
    if (event.at("event_type") != "scan_command") continue;
    const std::string name = event.at("src_ip");
    result["address"] = name;
    const std::string error = event.value("error", "");
    if (!error.empty()) throw InputError(fmt::format("cannot {} {}: {}", action, name, error));
    return result;
  }
  throw std::runtime_error("the result of the command was lost; check it with `state`");
}

Json assign_plan(RecordSender& sender, const std::string& address, const std::string& plan,
                 const std::string& function_name, const Json& audit) {
  const RunningCluster& cluster = sender.get_cluster();
  const IpAddress subscriber = parse_subscriber(cluster.plan, address);
  const FunctionId limiter = select_function(cluster.chain, "rate_limiter", function_name);
  const Json command = {{"action", "set_plan"},
                        {"address", cluster.plan.format_subscriber(subscriber)},
                        {"plan", plan}};
  // The NAT observes the command, and needs the name to know whether the limiter accepts it.
  Json named_command = command;
  named_command["function"] =
      std::ranges::find(cluster.chain.functions, limiter, &FunctionConfig::id)->name;
  Json result = execute_function_command(sender, subscriber, limiter, named_command, audit).stamp;
  // An instance of version 0.2.0 observes no command.
  if (const FunctionConfig& first = cluster.chain.functions.front();
      first.type == "nat" && cluster.access.layout.protocol_version < 8) {
    execute_function_command(sender, subscriber, first.id, command);
  }
  result.update(command);
  return result;
}

Json release_subscriber(RecordSender& sender, const std::string& address, const Json& audit) {
  const AddressPlan& plan = sender.get_cluster().plan;
  const IpAddress subscriber = plan.get_subscriber_key(parse_subscriber(plan, address));
  const std::uint32_t partition = plan.get_partition(subscriber);
  if (!audit.is_null()) write_audit_record(sender, partition, audit);
  Json result =
      execute_control_record(sender, partition, {RecordKind::kRelease, {}, get_bytes(subscriber)})
          .stamp;
  result.update({{"action", "release"}, {"address", plan.format_subscriber(subscriber)}});
  return result;
}

}  // namespace chainkeeper
