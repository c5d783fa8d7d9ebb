// `block` and `unblock`: an operator's commands to the scan detector.
#include <stdexcept>
#include <string>
#include <vector>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/control_record.h"
#include "cli/operator_options.h"

namespace chainkeeper {
namespace {

struct BlockOptions : OperatorOptions {
  std::string address;
  std::string function;
};

int run_block_command(const BlockOptions& options, const std::string& action) {
  const IpAddress source = get_host_key(parse_host_address(options.address));
  ClusterSession session(get_etcd_endpoints(options.cluster));
  const std::size_t detector =
      select_function(session.cluster.chain, "scan_detector", options.function);
  // The detector needs the whole address of a host behind a NAT64.
  const Json command = {{"action", action}, {"address", options.address}};
  auto [result, events] =
      execute_function_command(session, source, detector, command, options.get_timeout());
  result.update(command);
  for (const Json& event : events.value_or(std::vector<Json>())) {
    if (event.at("event_type") != "scan_command") continue;
    const std::string address = event.at("src_ip");
    result["address"] = address;
    const std::string error = event.value("error", "");
    if (!error.empty()) throw InputError(fmt::format("cannot {} {}: {}", action, address, error));
    return print_result(options, result, fmt::format("{} is {}ed.", address, action));
  }
  throw std::runtime_error("the result of the command was lost; check it with `state`");
}

void add_block_command(Command& program, const std::string& action,
                       const std::string& description) {
  Command& command = program.add_subcommand(action, description);
  auto& options = command.create_options<BlockOptions>();
  command.add_required_option("ADDRESS", options.address, "An IPv4 address, or an IPv6 /64");
  command.add_option("--function NAME", options.function,
                     "The scan detector, if there are several");
  add_operator_options(command, options, 10s,
                       "`state --function scan_detector --table blocks` lists the blocks.");
  command.set_action([&options, action] { return run_block_command(options, action); });
}

}  // namespace

void add_block_commands(Command& program) {
  add_block_command(program, "block",
                    "Drop a source's new flows for the detector's block_duration");
  add_block_command(program, "unblock", "Lift the block of a source");
}

}  // namespace chainkeeper
