// A base for tests that call `chainkeeper run` and read its files.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"
#include "chainkeeper/table.h"
#include "cluster/support/program.h"

namespace chainkeeper {

struct TimedPacket {
  Duration offset{};  // From the start of the capture.
  PacketBytes bytes;
};

using CsvRow = std::map<std::string, std::string>;

// The files of one run.
struct RunResult : ProgramResult {
  std::filesystem::path directory;

  Json read_summary() const { return Json::parse(read_file(directory / "summary.json")); }
  std::vector<CsvRow> read_packet_rows() const;
  std::vector<Json> read_events(std::string_view event_type) const;
  std::vector<Json> read_state(std::string_view function, std::string_view table) const;
  std::vector<PacketBytes> read_egress() const;
  std::vector<pid_t> read_pids() const;  // Empty until the cluster is up.
};

// Succeeds if the run exited with 0 and its summary says that it is verified.
testing::AssertionResult is_verified(const RunResult& result);

std::vector<PacketBytes> read_packets(const std::filesystem::path& capture_path);

class RunFixture : public testing::Test {
 protected:
  // These return the path of a file in the test's directory.
  std::string get_path(const std::string& name) const { return directory_.get_path() / name; }
  std::string write_file(const std::string& name, std::string_view content) const;
  std::string write_capture(const std::string& name, const std::vector<TimedPacket>& packets) const;

  // `config` and `faults` are TOML text; `faults` may be empty. Each call has a directory of its
  // own.
  RunResult run_chain(std::string_view config, const std::string& capture_path,
                      std::string_view faults = "", const std::vector<std::string>& flags = {});

  // Returns the command line of run_chain, and sets `result.directory`.
  std::vector<std::string> prepare_run(std::string_view config, const std::string& capture_path,
                                       std::string_view faults,
                                       const std::vector<std::string>& flags, RunResult& result);

 private:
  TemporaryDirectory directory_;
  int run_count_ = 0;
};

}  // namespace chainkeeper
