// `subscriber release`, `subscriber set-plan` and `command`: changes to the state of one address.
#include <string>

#include <fmt/core.h>

#include "base/json_text.h"
#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/subscriber_changes.h"

namespace chainkeeper {
namespace {

struct AddressOptions : OperatorOptions {
  std::string address;
  std::string function;
  std::string argument;  // The plan or the JSON text.
};

// Bad input needs no cluster.
SessionSender connect_for_address(const AddressOptions& options) {
  parse_host_address(options.address);
  return {get_etcd_endpoints(options.cluster), options.get_timeout()};
}

int run_release(const AddressOptions& options) {
  SessionSender sender = connect_for_address(options);
  const Json result = release_subscriber(sender, options.address);
  return print_result(options, result,
                      fmt::format("{} is released.", result.at("address").get<std::string>()));
}

int run_set_plan(const AddressOptions& options) {
  SessionSender sender = connect_for_address(options);
  const Json result = assign_plan(sender, options.address, options.argument, options.function);
  return print_result(options, result,
                      fmt::format("{} has the plan {}.", result.at("address").get<std::string>(),
                                  options.argument));
}

int run_function_command(const AddressOptions& options) {
  const IpAddress address = parse_host_address(options.address);
  const Json command = parse_user_json(options.argument);
  if (options.function.empty()) throw InputError("FUNCTION is empty");
  SessionSender sender = connect_for_address(options);
  const FunctionId function = select_function(sender.get_cluster().chain, "", options.function);
  auto [result, events] = execute_function_command(sender, address, function, command);
  for (const Json& event : events.value_or(std::vector<Json>())) {
    if (!event.contains("error") || !event["error"].is_string()) continue;
    throw InputError(fmt::format("{}: {}", options.function, event["error"].get<std::string>()));
  }
  result["function"] = options.function;
  result["events"] = events ? Json(*events) : Json();
  std::string text = fmt::format("{} has executed the command.", options.function);
  for (const Json& event : result["events"]) text += "\n" + format_json_line(event);
  return print_result(options, result, text);
}

void add_address_option(Command& command, AddressOptions& options) {
  command.add_required_option("ADDRESS", options.address,
                              "An IPv4 address, or an IPv6 subscriber's prefix");
}

}  // namespace

void add_subscriber_commands(Command& program) {
  Command& subscriber =
      program.add_subcommand("subscriber", "Release a subscriber, or set its plan");

  Command& release =
      subscriber.add_subcommand("release", "End an address's state in every function");
  auto& release_options = release.create_options<AddressOptions>();
  add_address_option(release, release_options);
  add_operator_options(release, release_options, 10s,
                       "Run it when the address changes hands. It returns after the commit.");
  release.set_action([&] { return run_release(release_options); });

  Command& set_plan = subscriber.add_subcommand("set-plan", "Give an address a named plan");
  auto& plan_options = set_plan.create_options<AddressOptions>();
  add_address_option(set_plan, plan_options);
  set_plan.add_required_option("PLAN", plan_options.argument, "The name of a plan, or `default`");
  set_plan.add_option("--function NAME", plan_options.function,
                      "The rate limiter, if there are several");
  add_operator_options(set_plan, plan_options, 10s, "The plan lasts until `subscriber release`.");
  set_plan.set_action([&] { return run_set_plan(plan_options); });

  Command& command = program.add_subcommand("command", "Send a command to any function");
  auto& command_options = command.create_options<AddressOptions>();
  command.add_required_option("FUNCTION", command_options.function, "The function's name");
  add_address_option(command, command_options);
  command.add_required_option("JSON", command_options.argument, "The argument of process_command");
  add_operator_options(command, command_options, 10s,
                       "It runs once, in the partition of ADDRESS. Its events are printed.");
  command.set_action([&] { return run_function_command(command_options); });
}

}  // namespace chainkeeper
