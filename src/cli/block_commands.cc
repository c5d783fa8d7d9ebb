// `block` and `unblock`: an operator's commands to the scan detector.
#include <string>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/subscriber_changes.h"

namespace chainkeeper {
namespace {

struct BlockOptions : OperatorOptions {
  std::string address;
  std::string function;
};

int run_block_command(const BlockOptions& options, const std::string& action) {
  parse_host_address(options.address);  // Bad input needs no cluster.
  SessionSender sender(get_etcd_endpoints(options.cluster), options.get_timeout());
  const Json result = change_block(sender, action, options.address, options.function);
  return print_result(options, result,
                      fmt::format("{} is {}ed.", result.at("address").get<std::string>(), action));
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
