#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/replay_support.h"

namespace chainkeeper {
namespace {

struct VerifyArguments {
  std::filesystem::path directory;
  bool prints_json = false;
};

// Accepts the output directory of `run` or `replay`, or the record in it.
std::filesystem::path find_record(const std::filesystem::path& directory) {
  std::filesystem::path nested = directory / RunOutput::kRecordDirectoryName;
  std::error_code ignored;
  if (std::filesystem::is_directory(nested, ignored)) return nested;
  if (has_record(directory)) return directory;
  throw InputError(fmt::format("{}: no record is there; `replay` and `run --record` write one",
                               directory.string()));
}

std::uint64_t count_stamped_records(const SnapshotMap& snapshots) {
  std::uint64_t count = 0;
  for (const auto& [group, snapshot] : snapshots) {
    if (group.is_partition()) count += read_summary<PartitionSummary>(snapshot).next_sequence;
  }
  return count;
}

int verify_directory(const VerifyArguments& arguments, const FunctionRegistry& registry) {
  const std::filesystem::path directory = find_record(arguments.directory);
  const RecordedStore store = read_recorded_store(directory);
  LoadedChain chain = load_chain(store.bundle, registry);
  if (!store.functions.empty()) copy_function_ids(store.functions, chain.config.functions);
  bind_tables(chain, store.table_layouts);
  const VerificationResult result =
      verify_record(directory, store, chain,
                    make_verifier_options(count_stamped_records(store.history.final_snapshots) -
                                          count_stamped_records(store.history.initial_snapshots)));
  if (arguments.prints_json) {
    Json output{{"verified", result.is_verified()},
                {"packets", result.record_count},
                {"events", result.event_count},
                {"shared_operations", result.operation_count}};
    if (result.violation) output["error"] = *result.violation;
    print_json(output);
  } else if (result.is_verified()) {
    fmt::print("verified: {} packets, {} events, {} shared operations and the final state\n",
               result.record_count, result.event_count, result.operation_count);
  }
  if (result.is_verified()) return kExitSuccess;
  fmt::print(stderr, "error: {}\n", *result.violation);
  return kExitFailure;
}

}  // namespace

void add_verify_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "verify", "Check a record against a re-execution without replication; needs no cluster");
  auto& arguments = command.create_options<VerifyArguments>();
  command.add_required_option("DIR", arguments.directory,
                              "The output directory of `replay` or `run --record`");
  command.add_flag("--json", arguments.prints_json, "Print the result as JSON");
  command.set_footer("Exit status: 0 if verified; 1 if a promise was broken; 2 for bad input.");
  command.set_action([&arguments, &registry] { return verify_directory(arguments, registry); });
}

}  // namespace chainkeeper
