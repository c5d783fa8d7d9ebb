#include "cluster/support/run_fixture.h"

#include <fstream>
#include <sstream>

#include <fmt/core.h>

#include "traffic/capture.h"
#include "traffic/capture_writer.h"

namespace chainkeeper {
namespace {

constexpr Time kCaptureStart{1'700'000'000s};

std::vector<std::string> split_text(const std::string& text, char separator) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, separator);) parts.push_back(part);
  return parts;
}

// Returns the lines of a file that have the keys and values of `filter`.
std::vector<Json> read_json_lines(const std::filesystem::path& path, const Json& filter) {
  std::vector<Json> lines;
  for (const std::string& text : split_text(read_file(path), '\n')) {
    Json line = Json::parse(text);
    Json merged = line;
    merged.update(filter);
    if (merged == line) lines.push_back(std::move(line));
  }
  return lines;
}

}  // namespace

std::vector<CsvRow> RunResult::read_packet_rows() const {
  const std::vector<std::string> lines = split_text(read_file(directory / "packets.csv"), '\n');
  const std::vector<std::string> columns = split_text(lines.at(0), ',');
  std::vector<CsvRow> rows;
  for (const std::string& line : std::span(lines).subspan(1)) {
    const std::vector<std::string> fields = split_text(line + ',', ',');
    EXPECT_EQ(fields.size(), columns.size()) << line;
    CsvRow& row = rows.emplace_back();
    for (std::size_t index = 0; index < columns.size(); ++index)
      row[columns[index]] = fields.at(index);
  }
  return rows;
}

std::vector<Json> RunResult::read_events(std::string_view event_type) const {
  return read_json_lines(directory / "events.jsonl", {{"event_type", event_type}});
}

std::vector<Json> RunResult::read_state(std::string_view function, std::string_view table) const {
  return read_json_lines(directory / "state.jsonl", {{"function", function}, {"table", table}});
}

std::vector<PacketBytes> RunResult::read_egress() const {
  return read_packets(directory / "egress.pcap");
}

std::vector<pid_t> RunResult::read_pids() const {
  const std::string text = read_file(directory / "processes.json");
  std::vector<pid_t> pids;
  for (const Json& process : text.empty() ? Json::array() : Json::parse(text)) {
    pids.push_back(process.at("pid"));
  }
  return pids;
}

testing::AssertionResult is_verified(const RunResult& result) {
  if (result.exit_status == 0 && result.read_summary().at("verified") == true) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << "exit status " << result.exit_status << "\n"
                                     << result.standard_output << result.standard_error;
}

std::vector<PacketBytes> read_packets(const std::filesystem::path& capture_path) {
  const Capture capture = load_capture(capture_path);
  std::vector<PacketBytes> packets;
  packets.reserve(capture.packets.size());
  for (const CapturedPacket& packet : capture.packets) {
    packets.emplace_back(packet.data, packet.data + packet.byte_count);
  }
  return packets;
}

std::string RunFixture::write_file(const std::string& name, std::string_view content) const {
  std::ofstream(get_path(name)) << content;
  return get_path(name);
}

std::string RunFixture::write_capture(const std::string& name,
                                      const std::vector<TimedPacket>& packets) const {
  CaptureWriter writer(get_path(name), /*has_nanosecond_times=*/true);
  for (const TimedPacket& packet : packets) {
    writer.write_packet(kCaptureStart + packet.offset, packet.bytes);
  }
  writer.flush();
  return get_path(name);
}

RunResult RunFixture::run_chain(std::string_view config, const std::string& capture_path,
                                std::string_view faults, const std::vector<std::string>& flags) {
  RunResult result;
  static_cast<ProgramResult&>(result) =
      run_program(prepare_run(config, capture_path, faults, flags, result));
  return result;
}

std::vector<std::string> RunFixture::prepare_run(std::string_view config,
                                                 const std::string& capture_path,
                                                 std::string_view faults,
                                                 const std::vector<std::string>& flags,
                                                 RunResult& result) {
  result.directory = get_path(fmt::format("output{}", ++run_count_));
  std::vector<std::string> arguments{
      "run",          "--config",      write_file("chain.toml", config), "--input", capture_path,
      "--output-dir", result.directory};
  if (!faults.empty()) {
    arguments.insert(arguments.end(), {"--faults", write_file("faults.toml", faults)});
  }
  arguments.insert(arguments.end(), flags.begin(), flags.end());
  return arguments;
}

}  // namespace chainkeeper
