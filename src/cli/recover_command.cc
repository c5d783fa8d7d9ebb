#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator_options.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

struct RecoverOptions : OperatorOptions {
  bool accepts_loss = false;
  bool accepts_outdated_state = false;
};

bool is_halted(const GroupStatus& group) {
  return group.partition && (group.partition->is_halted || group.partition->awaits_build());
}

std::string describe_empty_restart(const GroupStatus& group) {
  return group.group.is_partition()
             ? "restarts empty. It loses all its state and its uncollected events: its "
               "subscribers' connections break, and their public ports are allocated again"
             : "restarts empty. It loses all its shared state, such as counters and blocks";
}

// Only the survivor's own time is certain: the group may have run on where no controller saw it.
std::string describe_survivor(const GroupStatus& group) {
  const std::string time =
      format_time(std::chrono::floor<std::chrono::seconds>(group.survivor_time));
  if (group.survivor_lag >= 1s) {
    return fmt::format("the state of {}, on a replica that was silent for the group's last {} s",
                       time, std::chrono::ceil<std::chrono::seconds>(group.survivor_lag).count());
  }
  return fmt::format("the state of {}, on {}", time,
                     group.is_survivor_replaced
                         ? "a replica that it had replaced"
                         : "its most advanced surviving replica, which may have been cut off or "
                           "replaced long before the others failed");
}

std::string describe_loss(const GroupStatus& group, bool accepts_outdated_state) {
  if (is_halted(group)) {
    return "is halted, and runs its uncommitted batches again. Their shared operations may count "
           "twice";
  }
  if (!group.has_survivor) return describe_empty_restart(group);
  if (group.is_survivor_replaced && !accepts_outdated_state) {
    return fmt::format("{}. With --accept-outdated-state it restarts instead from {}",
                       describe_empty_restart(group), describe_survivor(group));
  }
  if (group.is_survivor_on_disk) {
    return fmt::format(
        "restarts from the durable tables of {}, on the most advanced disk that is back. Its "
        "connections break, and every later change is undone, also a confirmed one",
        format_time(std::chrono::floor<std::chrono::seconds>(group.survivor_time)));
  }
  return fmt::format(
      "restarts from {}. Every later change is undone, also those of operators' commands{}",
      describe_survivor(group),
      group.group.is_partition() ? ", and NAT mappings that remote hosts have already seen"
                                 : ". Operations that depend on their results may count twice");
}

bool has_restarted(const ClusterStatus& status, const RecoverRequest& request) {
  return std::ranges::all_of(status.groups, [&](const GroupStatus& group) {
    const auto lost = request.lost_generations.find(group.group);
    return lost == request.lost_generations.end() ||
           (group.generation > lost->second && !group.leader.is_empty());
  });
}

int run_recover(const RecoverOptions& options) {
  OperatorSession session(options);
  RecoverRequest request{.accepts_replaced_replicas = options.accepts_outdated_state};
  Json result = {{"recovered", false}, {"groups", Json::array()}};
  std::map<std::string, std::vector<std::string>> names_by_loss;
  for (const GroupStatus& group : session.status.groups) {
    if (group.health != GroupHealth::kLost && !is_halted(group)) continue;
    request.lost_generations[group.group] = group.generation;
    const std::string name = session.status.layout->format_group(group.group);
    const std::string loss = describe_loss(group, options.accepts_outdated_state);
    result["groups"].push_back(
        {{"group", name}, {"surviving_replicas", group.replica_count}, {"loss", loss}});
    names_by_loss[loss].push_back(name);
  }
  if (names_by_loss.empty())
    return print_result(options, result, "No group has lost its majority.");

  std::string text;
  for (const auto& [loss, names] : names_by_loss) {
    text += fmt::format("{}:\n  Each {}.\n\n", fmt::join(names, ", "), loss);
  }
  if (!options.accepts_loss) {
    print_result(options, result,
                 text +
                     "Nothing has changed. If the missing store nodes are only paused or cut off, "
                     "bring them back instead: that loses nothing.\nOtherwise make sure that they "
                     "have stopped, and run `recover --accept-data-loss`.");
    return kExitFailure;
  }
  session.client.send_request(request);
  session.client.wait_for_status(
      [&](const ClusterStatus& status) { return has_restarted(status, request); },
      "every recovered group had a leader");
  result["recovered"] = true;
  return print_result(options, result,
                      text + fmt::format("Recovered {} groups.", request.lost_generations.size()));
}

}  // namespace

void add_recover_command(Command& program) {
  Command& command = program.add_subcommand(
      "recover", "Restart the groups that have lost their majority, or are halted");
  auto& options = command.create_options<RecoverOptions>();
  command.add_flag("--accept-data-loss", options.accepts_loss, "Restart the groups");
  command.add_flag("--accept-outdated-state", options.accepts_outdated_state,
                   "Prefer a replica that its group had replaced to an empty restart");
  add_operator_options(command, options, 60s,
                       "Without --accept-data-loss it only says what would be lost, and fails if "
                       "any group needs recovery.");
  command.set_action([&] { return run_recover(options); });
}

}  // namespace chainkeeper
