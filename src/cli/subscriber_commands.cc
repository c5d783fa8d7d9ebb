// `subscriber release`, `subscriber set-plan` and `command`: changes to the state of one address.
#include <string>

#include <fmt/core.h>

#include "base/json_text.h"
#include "cli/commands.h"
#include "cli/control_record.h"
#include "cli/operator_options.h"

namespace chainkeeper {
namespace {

struct AddressOptions : OperatorOptions {
  std::string address;
  std::string function;
  std::string argument;  // The plan or the JSON text.
};

// `text` is valid for parse_host_address.
void require_subscriber(const ClusterSession& session, const std::string& text) {
  const AddressPlan& plan = session.cluster.plan;
  const Prefix prefix = parse_prefix(text).value();
  if (!plan.is_subscriber(prefix.address)) {
    throw InputError(fmt::format("{} is not in subscriber_prefixes", to_string(prefix.address)));
  }
  if (prefix.length >= plan.get_subscriber_prefix(prefix.address).length) return;
  throw InputError(fmt::format("{} has several subscribers, such as {}", text,
                               plan.format_subscriber(prefix.address)));
}

int run_release(const AddressOptions& options) {
  const IpAddress address = parse_host_address(options.address);
  ClusterSession session(get_etcd_endpoints(options.cluster));
  require_subscriber(session, options.address);
  const IpAddress subscriber = session.cluster.plan.get_subscriber_key(address);
  const std::string name = session.cluster.plan.format_subscriber(address);
  Json result =
      execute_control_record(session, subscriber, {RecordKind::kRelease, {}, get_bytes(subscriber)},
                             options.get_timeout())
          .stamp;
  result.update({{"action", "release"}, {"address", name}});
  return print_result(options, result, fmt::format("{} is released.", name));
}

int run_set_plan(const AddressOptions& options) {
  const IpAddress address = parse_host_address(options.address);
  ClusterSession session(get_etcd_endpoints(options.cluster));
  require_subscriber(session, options.address);
  const std::string subscriber = session.cluster.plan.format_subscriber(address);
  const std::size_t limiter =
      select_function(session.cluster.chain, "rate_limiter", options.function);
  const Json command = {
      {"action", "set_plan"}, {"address", subscriber}, {"plan", options.argument}};
  Json result =
      execute_function_command(session, address, limiter, command, options.get_timeout()).stamp;
  // The NAT's pools can depend on the plan too.
  if (const FunctionConfig& first = session.cluster.chain.functions.front(); first.type == "nat") {
    execute_function_command(session, address, first.id, command, options.get_timeout());
  }
  result.update(command);
  return print_result(options, result,
                      fmt::format("{} has the plan {}.", subscriber, options.argument));
}

Json parse_command_json(const std::string& text) {
  // Printing a value recurses once for each level.
  constexpr int kMaxDepth = 64;
  try {
    return Json::parse(text, [](int depth, Json::parse_event_t, Json&) {
      if (depth > kMaxDepth)
        throw InputError(fmt::format("JSON: has over {} levels", int{kMaxDepth}));
      return true;
    });
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("JSON: {}", error.what()));
  }
}

int run_function_command(const AddressOptions& options) {
  const IpAddress address = parse_host_address(options.address);
  const Json command = parse_command_json(options.argument);
  if (options.function.empty()) throw InputError("FUNCTION is empty");
  ClusterSession session(get_etcd_endpoints(options.cluster));
  const std::size_t function = select_function(session.cluster.chain, "", options.function);
  auto [result, events] =
      execute_function_command(session, address, function, command, options.get_timeout());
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
