// `top` lists the subscribers with the highest current rates.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/management_commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "management/subscriber_queries.h"

namespace chainkeeper {
namespace {

struct TopOptions : OperatorOptions {
  RankingOptions ranking;
};

int run_top(const TopOptions& options) {
  check_ranking_options(options.ranking);
  StatusCache statuses(get_etcd_endpoints(options.cluster), options.get_timeout());
  FunctionQuerier querier(statuses, options.get_timeout());
  const Json result = rank_subscribers(querier, options.ranking);
  if (options.prints_json || result["subscribers"].empty()) {
    return print_result(options, result, "No subscriber has any.");
  }
  const std::string field_name = result["by"];
  TextTable rows{{"SUBSCRIBER", absl::AsciiStrToUpper(absl::StrReplaceAll(
                                    field_name, {{"_per_second", "/s"}, {"_", " "}}))}};
  for (const Json& subscriber : result["subscribers"]) {
    rows.push_back({subscriber["address"], format_cell(subscriber[field_name])});
  }
  print_table(rows);
  return kExitSuccess;
}

}  // namespace

void add_top_command(Command& program) {
  Command& command = program.add_subcommand("top", "List the subscribers with the highest rates");
  auto& options = command.create_options<TopOptions>();
  command.add_option("--by ORDER", options.ranking.order,
                     "bytes (default), new flows or drops per second, or the port blocks held");
  command.add_option("--count N", options.ranking.count, "How many subscribers (default: 20)");
  command.add_option("--interval TIME", options.ranking.interval,
                     "How long to measure a rate (default: 1s)");
  add_operator_options(command, options, 10s, "ORDER is bytes, flows, blocks or drops.");
  command.set_action([&] { return run_top(options); });
}

}  // namespace chainkeeper
