#include "traffic/run_output.h"

#include "traffic/result_files.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kEgressName = "egress.pcap";
constexpr std::string_view kGeneratedName = "generated.pcap";
constexpr std::string_view kPacketsName = "packets.csv";
constexpr std::string_view kEventsName = "events.jsonl";
constexpr std::string_view kStateName = "state.jsonl";
constexpr std::string_view kSummaryName = "summary.json";

// The results of an earlier run must not pass for those of one that is killed.
std::filesystem::path prepare_directory(const std::filesystem::path& directory,
                                        const std::filesystem::path& input_path) {
  create_output_directory(directory);
  constexpr std::array kNames{kEgressName, kGeneratedName, kPacketsName,
                              kEventsName, kStateName,     kSummaryName};
  std::error_code ignored;
  for (const std::string_view name : kNames) {
    if (std::filesystem::equivalent(directory / name, input_path, ignored)) {
      throw InputError(
          fmt::format("{}: the output would replace the input; choose another "
                      "--output-dir",
                      input_path.string()));
    }
  }
  for (const std::string_view name : kNames) std::filesystem::remove(directory / name, ignored);
  return directory;
}

}  // namespace

RunOutput::RunOutput(const std::filesystem::path& directory,
                     const std::filesystem::path& input_path, const LoadedChain& chain,
                     bool has_nanosecond_times)
    : directory_(prepare_directory(directory, input_path)),
      chain_(chain),
      egress_(directory / kEgressName, has_nanosecond_times),
      generated_(directory / kGeneratedName, has_nanosecond_times),
      record_(get_record_directory(), chain.config.cluster.partition_count) {}

void RunOutput::add_outcome(std::uint32_t partition, const Record& record, const Outcome& outcome,
                            bool is_egress) {
  record_.add_entry(partition, record, outcome);
  if (is_egress) egress_.write_packet(outcome.time, outcome.packet);
  visit_generated_packets(
      outcome, [&](Direction, ByteView packet) { generated_.write_packet(outcome.time, packet); });
}

void RunOutput::flush_packets() {
  egress_.flush();
  generated_.flush();
  record_.flush_packets();
}

void RunOutput::write_results(std::span<const PacketResult> results,
                              const StoreHistory& history) const {
  write_packets_csv(directory_ / kPacketsName, chain_, results);
  write_events_jsonl(directory_ / kEventsName, history);
  write_state_jsonl(directory_ / kStateName, chain_, history.final_snapshots);
}

void RunOutput::write_summary(const Json& summary) const {
  write_summary_json(directory_ / kSummaryName, summary);
}

}  // namespace chainkeeper
