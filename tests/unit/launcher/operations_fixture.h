#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include <absl/strings/match.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/table.h"
#include "cluster/support/program.h"

namespace chainkeeper {

// Operates a cluster from `up` through the command line.
class OperationsTest : public testing::Test {
 protected:
  void TearDown() override { run_command({"down", "--discard-state"}); }

  std::string write_config(std::string_view public_prefixes = R"("198.18.0.0/29")") const {
    std::string path = directory.get_path() / "chain.toml";
    std::ofstream(path) << fmt::format(R"(
      cluster.partitions = 4
      network.subscriber_prefixes = ["100.64.0.0/10"]
      function = [{{type = "nat", public_prefixes = [{}]}}, {{type = "scan_detector"}}])",
                                       public_prefixes);
    return path;
  }

  std::vector<std::string> add_directory(std::vector<std::string> arguments) const {
    arguments.push_back("--cluster-dir=" + directory.get_path().string());
    return arguments;
  }

  ProgramResult run_command(const std::vector<std::string>& arguments) const {
    return run_program(add_directory(arguments));
  }

  Json run_json(std::vector<std::string> arguments, int expected_status = 0) const {
    arguments.emplace_back("--json");
    const ProgramResult result = run_command(arguments);
    EXPECT_EQ(result.exit_status, expected_status) << arguments[0] << ": " << result.standard_error;
    return Json::parse(result.standard_output, nullptr, /*allow_exceptions=*/false);
  }

  // Returns the first output of `status` in which the partitions carry traffic. A stall of 50 ms
  // causes an election, during which `status` exits with 1.
  Json wait_for_available_status(std::vector<std::string> flags = {}) const {
    flags.insert(flags.begin(), {"status", "--json"});
    ProgramResult result;
    wait_until([&] {
      result = run_command(flags);
      return result.exit_status != 1;
    });
    EXPECT_EQ(result.exit_status, 0) << result.standard_output << result.standard_error;
    return Json::parse(result.standard_output, nullptr, /*allow_exceptions=*/false);
  }

  bool wait_until_healthy() const {
    return wait_until([&] { return wait_for_available_status()["health"] == "healthy"; });
  }

  // A store node logs each failover and leader change, but no planned move of an instance.
  std::size_t count_logged_failovers() const {
    std::size_t count = 0;
    for (int index = 0; index < 3; ++index) {
      std::ifstream log(directory.get_path() / fmt::format("logs/store-{}.log", index));
      for (std::string line; std::getline(log, line);) {
        if (absl::StrContains(line, "switching to") || absl::StrContains(line, "leading")) ++count;
      }
    }
    return count;
  }

  void expect_refusal(const std::vector<std::string>& arguments, const std::string& cause) const {
    const ProgramResult result = run_command(arguments);
    EXPECT_EQ(result.exit_status, 2) << cause;
    EXPECT_THAT(result.standard_error, testing::HasSubstr(cause));
  }

  std::map<std::string, pid_t> read_pids() const {
    std::map<std::string, pid_t> pids;
    for (const Json& entry : Json::parse(read_file(directory.get_path() / "processes.json"))) {
      pids[entry["name"]] = entry["pid"];
    }
    return pids;
  }

  bool wait_for_output(const std::vector<std::string>& arguments, std::string_view text) const {
    return wait_until(
        [&] { return run_command(arguments).standard_output.find(text) != std::string::npos; });
  }

  TemporaryDirectory directory;
};

}  // namespace chainkeeper
