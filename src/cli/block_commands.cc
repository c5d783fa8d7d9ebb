// `block` and `unblock`: an operator's commands to the scan detector.
#include <limits>
#include <map>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/operator_options.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kDetectorType = "scan_detector";
constexpr Duration kAcknowledgementTime = 30ms;

struct BlockOptions : OperatorOptions {
  std::string address;
  std::string function;
};

IpAddress parse_source(const std::string& text) {
  const std::optional<Prefix> prefix = parse_prefix(text);
  if (prefix && (prefix->length == 128 || (prefix->length == 64 && !prefix->address.is_ipv4()))) {
    return get_host_key(prefix->address);
  }
  throw InputError(fmt::format("\"{}\" is not one IP address or one IPv6 /64", text));
}

std::size_t find_detector(const ClusterLayout& layout, const std::string& name) {
  std::vector<std::size_t> matches;
  for (std::size_t index = 0; index < layout.functions.size(); ++index) {
    const FunctionConfig& function = layout.functions[index];
    if (function.type == kDetectorType && (name.empty() || function.name == name)) {
      matches.push_back(index);
    }
  }
  if (matches.size() > 1) throw InputError("the chain has several scan detectors; use --function");
  if (!matches.empty()) return matches.front();
  throw InputError(fmt::format("the chain has no {}{}", kDetectorType,
                               name.empty() ? "" : fmt::format(" named \"{}\"", name)));
}

// Returns the `error` of the command's scan_command event, or "" if it has none.
std::string execute_command(ClusterSession& session, std::uint32_t partition, ByteView body,
                            Duration timeout) {
  // Only the events of `partition` matter, and the collector may acknowledge them first.
  std::vector<EventReader::Cursor> cursors(session.cluster.plan.partition_count,
                                           EventPosition{std::numeric_limits<Generation>::max()});
  cursors[partition] = EventPosition{};
  std::map<std::uint64_t, std::string> errors;  // By sequence.
  EventReader& reader = session.client.get_event_reader();
  reader.start(
      [&](std::uint32_t origin, const LoggedEvent& logged) {
        const auto* event = std::get_if<FunctionEvent>(&logged);
        if (origin != partition || event == nullptr) return;
        if (event->json.find(R"("event_type":"scan_command")") == std::string::npos) return;
        const Json fields = Json::parse(event->json);
        errors[fields.at("sequence")] = fields.value("error", "");
      },
      cursors);

  std::optional<Outcome> outcome;
  EdgeClient& edge = session.client.get_edge();
  edge.set_outcome_handler([&](std::uint32_t, const Outcome& received) { outcome = received; });
  edge.submit_record(partition, {RecordKind::kCommand, {}, body});
  edge.flush();
  const auto is_done = [&] {
    return outcome && (outcome->verdict == Verdict::kLost || errors.contains(outcome->sequence) ||
                       reader.has_read_up_to(partition, outcome->sequence + 1, outcome->time));
  };
  session.run_until(is_done, timeout, "the command was confirmed; it may still take effect");
  // The partition keeps the outcome until the edge has acknowledged it.
  session.run_for(kAcknowledgementTime);
  if (outcome->verdict == Verdict::kLost || !errors.contains(outcome->sequence)) {
    throw std::runtime_error("the result of the command was lost; check it with `state`");
  }
  return errors.at(outcome->sequence);
}

int run_block_command(const BlockOptions& options, const std::string& action) {
  const IpAddress source = parse_source(options.address);
  const std::string address = format_host_key(source);
  ClusterSession session(get_etcd_endpoints(options.cluster));
  const Json command = {{"action", action}, {"address", address}};
  const std::vector<std::uint8_t> body = make_command_body(
      find_detector(session.cluster.access.layout, options.function), command.dump());
  const std::string error =
      execute_command(session, session.cluster.plan.get_partition(source), body, options.timeout);
  if (!error.empty()) throw InputError(fmt::format("cannot {} {}: {}", action, address, error));
  return print_result(options, command, fmt::format("{} is {}ed.", address, action));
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
