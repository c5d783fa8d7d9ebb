#include "traffic/run_output.h"

#include "base/parallel.h"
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
  remove_record(directory / RunOutput::kRecordDirectoryName);
  return directory;
}

}  // namespace

RunOutput::RunOutput(const std::filesystem::path& directory,
                     const std::filesystem::path& input_path, const LoadedChain& chain,
                     bool has_nanosecond_times)
    : directory_(prepare_directory(directory, input_path)),
      chain_(chain),
      egress_(directory / kEgressName, has_nanosecond_times),
      generated_(directory / kGeneratedName, has_nanosecond_times) {}

void RunOutput::add_egress_packet(const Outcome& outcome) {
  egress_.write_packet(outcome.time, outcome.packet);
}

void RunOutput::add_generated_packets(const Outcome& outcome) {
  visit_generated_packets(
      outcome, [&](Direction, ByteView packet) { generated_.write_packet(outcome.time, packet); });
}

void RunOutput::write_results(std::span<const PacketResult> results, const StoreHistory& history) {
  const std::array<std::function<void()>, 4> tasks{
      [&] { write_state_jsonl(directory_ / kStateName, chain_, history.final_snapshots); },
      [&] { write_packets_csv(directory_ / kPacketsName, chain_, results); },
      [&] { write_events_jsonl(directory_ / kEventsName, history); },
      [&] {
        egress_.flush();
        generated_.flush();
      }};
  run_in_parallel(tasks.size(), [&](std::size_t index) { tasks[index](); });
}

void RunOutput::write_record(const ReplayLog& log, const RecordedStore& store) const {
  write_record_directory(directory_ / kRecordDirectoryName, log, store);
}

void RunOutput::write_summary(const Json& summary) const {
  write_summary_json(directory_ / kSummaryName, summary);
}

}  // namespace chainkeeper
