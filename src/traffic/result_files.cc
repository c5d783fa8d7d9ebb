#include "traffic/result_files.h"

#include <fmt/compile.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "traffic/output_file.h"
#include "verify/state_listing.h"

namespace chainkeeper {
namespace {

using Status = PacketResult::Status;

std::string_view get_verdict_name(Status status) {
  switch (status) {
    case Status::kUnsent:
      return "unsent";
    case Status::kForwarded:
      return "forward";
    case Status::kDropped:
      return "drop";
    case Status::kInFlight:
    case Status::kLost:
      break;
  }
  return "lost";
}

// RFC 4180 quoting. A spreadsheet would run a field that starts like a formula.
void append_text_field(std::string_view text, fmt::memory_buffer& line) {
  const bool needs_quotes = text.find_first_of(",\"\r\n") != std::string_view::npos;
  if (needs_quotes) line.push_back('"');
  if (text.find_first_of("=+-@\t\r") == 0) line.push_back('\'');
  for (const char character : text) {
    if (character == '"') line.push_back('"');
    line.push_back(character);
  }
  if (needs_quotes) line.push_back('"');
}

void append_row(const LoadedChain& chain, const PacketResult& result, fmt::memory_buffer& line) {
  const fmt::appender output(line);
  fmt::format_to(output, FMT_COMPILE("{},"), result.frame_index);
  if (result.status != Status::kUnsent) fmt::format_to(output, FMT_COMPILE("{}"), result.partition);
  line.push_back(',');
  if (result.sequence) fmt::format_to(output, FMT_COMPILE("{}"), *result.sequence);
  fmt::format_to(output, FMT_COMPILE(",{},"), get_verdict_name(result.status));
  const bool is_dropped = result.status == Status::kDropped;
  if (is_dropped) append_text_field(get_stage_name(chain.config, result.drop_stage), line);
  line.push_back(',');
  if (is_dropped) {
    append_text_field(get_drop_reason_name(chain, result.drop_stage, result.drop_reason), line);
  }
  line.push_back(',');
  const bool is_forwarded = result.status == Status::kForwarded;
  if (is_forwarded) fmt::format_to(output, FMT_COMPILE("{}"), result.egress_index);
  line.push_back(',');
  if (is_dropped || is_forwarded) {
    fmt::format_to(output, FMT_COMPILE("{}"),
                   std::chrono::ceil<std::chrono::microseconds>(result.latency).count());
  }
  line.push_back('\n');
}

// Each event starts with its timestamp, in a form that sorts as text.
std::string_view get_timestamp_field(std::string_view json) {
  return json.substr(0, json.find(','));
}

}  // namespace

void write_packets_csv(const std::filesystem::path& path, const LoadedChain& chain,
                       std::span<const PacketResult> results) {
  OutputFile file(path);
  file.write("input_index,partition,sequence,verdict,function,reason,egress_index,latency_us\n");
  constexpr std::size_t kTaskRowCount = 32'768;
  OrderedPipeline<fmt::memory_buffer> pipeline([&](const fmt::memory_buffer& rows) {
    file.write(std::string_view(rows.data(), rows.size()));
  });
  for (std::size_t first = 0; first < results.size(); first += kTaskRowCount) {
    pipeline.submit_task(
        [&chain, part = results.subspan(first, std::min(kTaskRowCount, results.size() - first))] {
          fmt::memory_buffer rows;
          for (const PacketResult& result : part) append_row(chain, result, rows);
          return rows;
        });
  }
  pipeline.drain_results();
  file.flush();
}

void write_events_jsonl(const std::filesystem::path& path, const StoreHistory& history) {
  std::vector<std::string_view> lines;
  for (const PartitionEvents& log : history.partitions) {
    for (const FunctionEvent& event : log.events) lines.emplace_back(event.json);
  }
  std::ranges::stable_sort(lines, {}, get_timestamp_field);
  OutputFile file(path);
  for (const std::string_view line : lines) {
    file.write(line);
    file.write("\n");
  }
  file.flush();
}

void write_state_jsonl(const std::filesystem::path& path, const LoadedChain& chain,
                       const SnapshotMap& snapshots) {
  OutputFile file(path);
  Time latest_time;
  for (const auto& [group, snapshot] : snapshots) {
    if (!group.is_partition()) continue;
    latest_time = std::max(latest_time, read_summary<PartitionSummary>(snapshot).time);
  }
  OrderedPipeline<TextBlocks> pipeline([&](const TextBlocks& rows) {
    for (const std::string& block : rows.get_blocks()) file.write(block);
  });
  for (std::size_t function = 0; function < chain.types.size(); ++function) {
    for (const auto& entry : snapshots) {
      pipeline.submit_task([&, function] {
        TextBlocks rows;
        StateRowFormatter formatter(chain.config.functions[function].name);
        visit_state_rows(chain, function, entry.first, entry.second, latest_time,
                         [&](std::string_view table, const Json& key, const Json& value) {
                           formatter.append_row(table, key, value, rows.get_open_block());
                         });
        return rows;
      });
    }
    pipeline.drain_results();  // The next function uses the same snapshots.
  }
  file.flush();
}

void write_summary_json(const std::filesystem::path& path, const Json& summary) {
  OutputFile file(path);
  file.write(summary.dump(2, ' ', false, Json::error_handler_t::replace) + '\n');
  file.flush();
}

}  // namespace chainkeeper
