#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/program_version.h"
#include "cli/status_json.h"
#include "cli/status_problems.h"
#include "cli/status_survival.h"

namespace chainkeeper {
namespace {

struct StatusOptions : OperatorOptions {
  std::optional<IpAddress> address;
  bool lists_partitions = false;
};

std::string format_bytes(std::uint64_t byte_count) {
  return fmt::format("{:.1f} MB", byte_count / 1e6);
}

std::uint64_t sum_field(const Json& objects, const char* field) {
  std::uint64_t sum = 0;
  for (const Json& object : objects) sum += object.value(field, std::uint64_t{0});
  return sum;
}

std::string format_chain(const ClusterStatus& status) {
  const std::vector<std::string> function_names = status.config.chain.list_function_names();
  std::vector<std::string> segments;
  for (const SegmentConfig& segment : status.config.chain.segments) {
    const auto names = segment.select_functions(function_names);
    const bool is_own_name = names.size() == 1 && names.front() == segment.name;
    segments.push_back(fmt::format("{}{} x{}", segment.name,
                                   is_own_name ? "" : fmt::format(" ({})", fmt::join(names, ", ")),
                                   status.get_segment(segment.name).placement.instances.size()));
  }
  return fmt::format("{}", fmt::join(segments, " > "));
}

std::string format_versions(const ClusterStatus& status) {
  std::map<std::string, int> counts{{to_string(status.controller_version), 1}};
  for (const NodeStatus& node : status.nodes) {
    if (node.state != NodeState::kDead) ++counts[to_string(node.version)];
  }
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [version, count] : counts)
    parts.push_back(fmt::format("{} x{}", version, count));
  return fmt::format("{}", fmt::join(parts, ", "));
}

void print_overview(const ClusterStatus& cluster, const Json& status) {
  const Json& partitions = status["partitions"];
  std::uint64_t redundant_count = 0;
  for (const Json& groups : {partitions, status["shards"]}) {
    for (const Json& group : groups) redundant_count += group["health"] == "redundant";
  }
  Json stores = Json::array();
  for (const Json& node : status["nodes"]) {
    if (node["role"] == "store") stores.push_back(node);
  }

  print_table(
      {{"Cluster",
        fmt::format("{}, configuration {}{}", format_cell(status["cluster_id"]),
                    format_cell(status["config_version"]),
                    status.contains("pending_config_version") ? ", loading another" : "")},
       {"Health", format_cell(status["health"])},
       {"Chain", format_chain(cluster)},
       {"Version", format_versions(cluster)},
       {"Redundancy",
        fmt::format("{} of {} groups have {} replicas", redundant_count,
                    partitions.size() + status["shards"].size(), format_cell(status["replicas"]))},
       {"Survives", format_survival(status["survives"])},
       {"Load",
        fmt::format("{} packets/s; {} stamped, {} dropped by the chain, {} refused",
                    sum_field(stores, "packets_per_second"), sum_field(partitions, "packets"),
                    sum_field(status["drops"], "packets"), sum_field(stores, "refused_packets"))},
       {"Lag",
        fmt::format("{} packets uncommitted, {} in windows, {} of events uncollected, {} discarded",
                    sum_field(partitions, "lag_packets"),
                    format_bytes(sum_field(partitions, "window_bytes")),
                    format_bytes(sum_field(partitions, "unacknowledged_event_bytes")),
                    sum_field(partitions, "discarded_events"))}});
}

void print_nodes(const Json& nodes, const std::string& role) {
  const bool is_store = role == "store";
  TextTable rows{{is_store ? "STORE NODE" : "INSTANCE", "ADDRESS", "DOMAIN", "STATE",
                  is_store ? "LEADER" : "ACTIVE", is_store ? "FOLLOWER" : "STANDBY", "PACKETS/S",
                  is_store ? "MEMORY" : "FUNCTION"}};
  if (!is_store) rows.front().emplace_back("LOAD");
  rows.front().emplace_back("BUILD");
  for (const Json& node : nodes) {
    if (node["role"] != role) continue;
    std::vector<std::string>& row = rows.emplace_back();
    for (const char* field :
         {"name", "address", "failure_domain", "state", is_store ? "leader_of" : "active_for",
          is_store ? "follower_of" : "standby_for", "packets_per_second"}) {
      row.push_back(format_cell(node[field]));
    }
    row.push_back(is_store ? format_bytes(node["state_bytes"]) : format_cell(node["function"]));
    if (!is_store) row.push_back(format_cell(node["load_percent"]) + "%");
    row.push_back(format_cell(node["build"]).substr(0, 7));
  }
  fmt::print("\n");
  print_table(rows);
}

void print_gateways(const Json& nodes) {
  TextTable rows{{"GATEWAY", "STATE", "PACKETS/S", "PACKETS", "DROPPED", "RESENT", "IN FLIGHT",
                  "MEAN DELAY", "MAX DELAY"}};
  for (const Json& node : nodes) {
    if (node["role"] != "gateway") continue;
    std::uint64_t drop_count = 0;
    for (const Json& count : node.at("gateway_drops")) drop_count += count.get<std::uint64_t>();
    const auto format_delay = [&](const char* field) {
      return fmt::format("{:.1f} ms", node["delay_us"][field].get<double>() / 1000);
    };
    rows.push_back({format_cell(node["name"]), format_cell(node["state"]),
                    format_cell(node["packets_per_second"]), format_cell(node["packets"]),
                    std::to_string(drop_count), format_cell(node.at("resent")),
                    format_cell(node.at("in_flight")), format_delay("mean"), format_delay("max")});
  }
  if (rows.size() == 1) return;
  fmt::print("\n");
  print_table(rows);
}

void print_spare_store_note(const Json& status) {
  const auto is_spare_store = [](const Json& node) {
    return node["role"] == "store" && node["state"] == "spare";
  };
  if (!status.contains("replicas") || std::ranges::none_of(status["nodes"], is_spare_store)) return;
  fmt::print(
      "Store nodes carry load in sets of {}. A spare carries none until it replaces a member or "
      "completes a set.\n",
      format_cell(status["replicas"]));
}

void print_partitions(const Json& partitions, const Json& functions) {
  TextTable rows{{"PARTITION", "HEALTH", "LEADER", "REPLICAS", "PACKETS", "LAG"}};
  for (const Json& function : functions) rows.front().push_back(function["name"]);
  for (const Json& partition : partitions) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const char* field :
         {"partition", "health", "leader", "replicas", "packets", "lag_packets"}) {
      row.push_back(format_cell(partition.value(field, Json())));
    }
    for (const Json& function : functions) {
      const auto path = "/instances"_json_pointer / function["name"].get<std::string>() / "active";
      row.push_back(format_cell(partition.value(path, Json())));
    }
  }
  print_table(rows);
}

void print_status(const ClusterStatus& cluster, const Json& status, bool lists_partitions) {
  if (status.contains("cluster_id")) {
    print_overview(cluster, status);
  } else {
    fmt::print("There is no cluster yet. `chainkeeper init` creates one from these nodes.\n");
  }
  if (!status["problems"].empty()) fmt::print("\n");
  for (const Json& problem : status["problems"]) fmt::print("! {}.\n", format_cell(problem));
  print_nodes(status["nodes"], "store");
  print_spare_store_note(status);
  print_nodes(status["nodes"], "instance");
  print_gateways(status["nodes"]);
  if (!lists_partitions || !status.contains("partitions")) return;
  fmt::print("\n");
  print_partitions(status["partitions"], status["functions"]);
}

int report_address(const StatusOptions& options, const FunctionRegistry& registry) {
  const ClusterStatus status = OperatorSession(options).status;
  const AddressPlan& plan = status.config.plan;
  const std::string address = to_string(*options.address);
  if (!plan.is_subscriber(*options.address) && !plan.find_public_index(*options.address)) {
    throw InputError(address + " is in neither subscriber_prefixes nor public_prefixes");
  }
  const std::uint32_t index = plan.get_partition(*options.address);
  const bool is_affected = std::ranges::binary_search(list_stopped_partitions(status), index);
  const Json json = make_status_json(status, registry);
  Json partition = json["partitions"][index];
  partition.update({{"address", address}, {"affected", is_affected}});
  print_result(options, partition,
               fmt::format("{} is in partition {}, which {}.\n", address, index,
                           is_affected ? "has stopped" : "carries traffic"));
  if (!options.prints_json) print_partitions(Json::array({partition}), json["functions"]);
  return is_affected ? kExitFailure : kExitSuccess;
}

int run_status(const StatusOptions& options, const FunctionRegistry& registry) {
  if (options.address) return report_address(options, registry);
  const ClusterStatus status =
      ControllerClient(get_etcd_endpoints(options.cluster), options.get_timeout())
          .fetch_status_of_acting_controller();
  const Json json = make_status_json(status, registry);
  if (options.prints_json) {
    print_json(json);
  } else {
    print_status(status, json, options.lists_partitions);
  }
  const ClusterHealth health = get_cluster_health(status);
  const bool is_available = health == ClusterHealth::kHealthy || health == ClusterHealth::kDegraded;
  return is_available ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_status_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand("status", "Show health, redundancy, load and lag");
  auto& options = command.create_options<StatusOptions>();
  command.add_option("--address ADDRESS", options.address,
                     "Show only the partition of this subscriber or public address");
  command.add_flag("--partitions", options.lists_partitions, "List every partition too");
  add_operator_options(command, options, 6s,
                       "Succeeds if every partition carries traffic, even with fewer replicas.");
  command.set_action([&] { return run_status(options, registry); });
}

}  // namespace chainkeeper
