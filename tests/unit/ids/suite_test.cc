// The cases of Suricata's test suite, from the directories suite/ and suite-2/ of
// CHAINKEEPER_CAPTURES.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <iterator>
#include <map>
#include <regex>
#include <string>
#include <utility>
#include <vector>

#include "config/chain_config.h"
#include "ids_fixture.h"
#include "packet/parser.h"
#include "traffic/capture.h"

namespace chainkeeper::ids_testing {
namespace {

namespace fs = std::filesystem;

struct SuiteOutcome {
  // "passes", "skips_rules", or "differs" and the number of alerts for each check.
  std::string kind;
  std::string details;
};

std::string read_text(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

// Returns the expected outcome of each case that does not pass, by name.
std::map<std::string, std::string> read_exceptions() {
  std::map<std::string, std::string> kinds;
  std::ifstream file(SUITE_EXCEPTIONS_PATH);
  const std::regex entry(R"((\S+) +(differs [0-9,]+|skips_rules) +\S.*)");
  for (std::string line; std::getline(file, line);) {
    if (line.empty() || line.starts_with('#')) continue;
    std::smatch fields;
    EXPECT_TRUE(std::regex_match(line, fields, entry)) << "expected NAME KIND REASON: " << line;
    kinds[fields[1]] = fields[2];
  }
  return kinds;
}

// Sends the packets as `chainkeeper run` does to a chain without a NAT.
void replay_packets(const Capture& capture, const AddressPlan& plan, Harness& harness) {
  Time time = capture.packets.empty() ? capture.end_time : capture.packets[0].time;
  for (const CapturedPacket& captured : capture.packets) {
    harness.advance_time(captured.time - std::exchange(time, captured.time));
    Packet packet;
    parse_packet(captured.get_bytes(), kOut, packet);
    const bool is_outbound = plan.is_subscriber(packet.get_source_address());
    const HarnessResult result =
        harness.send_packet(is_outbound ? kOut : kIn, captured.get_bytes());
    if (result.is_forwarded && is_outbound &&
        plan.is_subscriber(packet.get_destination_address())) {
      harness.send_batch({{kIn, result.bytes, /*is_hairpin=*/true}});
    }
  }
  harness.advance_time(capture.end_time - time);
  harness.finish_capture();
}

// Each key of `fields` is a path such as "alert.gid", and each value is text.
bool has_fields(const Json& event, const Json& fields) {
  return std::ranges::all_of(fields.get<std::map<std::string, std::string>>(), [&](auto& field) {
    std::string path = "/" + field.first;
    std::ranges::replace(path, '.', '/');
    const Json value = event.value(Json::json_pointer(path), Json());
    return (value.is_string() ? value.get<std::string>() : value.dump()) == field.second;
  });
}

SuiteOutcome apply_checks(const Json& checks, const std::vector<Json>& events) {
  std::vector<std::ptrdiff_t> counts;
  std::string text;
  for (const Json& check : checks) {
    const auto count = counts.emplace_back(std::ranges::count_if(events, [&](const Json& event) {
      return event.at("event_type") == "alert" && has_fields(event, check.at("fields"));
    }));
    const int expected_count = check.at("count");
    if (check.at("is_exact") ? count != expected_count : count < expected_count) {
      text += fmt::format("  {}: {} alerts, expected {}\n", check.at("fields").dump(), count,
                          expected_count);
    }
  }
  return {text.empty() ? "passes" : fmt::format("differs {}", fmt::join(counts, ",")), text};
}

SuiteOutcome run_suite_case(const fs::path& directory) try {
  const std::string config = read_text(directory / "chain.toml");
  const Harness::Files files{{"test.rules", read_text(directory / "test.rules")}};
  const LoadedChain chain = load_chain({"chain.toml", config, files}, get_builtin_functions());
  const std::string warnings = fmt::format("  {}\n", fmt::join(chain.warnings, "\n  "));
  if (warnings.find("rule skipped") != std::string::npos) return {"skips_rules", warnings};

  Harness harness(get_builtin_functions(), config, files);
  replay_packets(load_capture(directory / "input.pcap"), chain.config.plan, harness);
  return apply_checks(Json::parse(read_text(directory / "expected.json")), harness.take_events());
} catch (const InputError& error) {
  const std::string message = error.what();
  return {message.find("input.pcap") == std::string::npos ? "skips_rules" : "unreadable", message};
}

// CHAINKEEPER_SUITE_CASES, a regular expression, selects cases and prints their outcomes.
TEST(IdsSuiteTest, EachCasePassesOrHasItsListedOutcome) {
  const char* captures = std::getenv("CHAINKEEPER_CAPTURES");
  if (captures == nullptr) GTEST_SKIP() << "CHAINKEEPER_CAPTURES is not set";
  const char* selection = std::getenv("CHAINKEEPER_SUITE_CASES");
  const std::regex selected_names(selection == nullptr ? "" : selection);
  std::map<std::string, fs::path> directories;
  for (const char* suite : {"suite", "suite-2"}) {
    for (const auto& entry : fs::directory_iterator(fs::path(captures) / suite)) {
      directories[entry.path().filename()] = entry.path();
    }
  }
  const std::map<std::string, std::string> exceptions = read_exceptions();
  for (const auto& [name, kind] : exceptions) EXPECT_TRUE(directories.contains(name)) << name;

  std::map<std::string, int> counts;
  for (const auto& [name, directory] : directories) {
    if (!std::regex_search(name, selected_names)) continue;
    const auto [kind, details] = run_suite_case(directory);
    const std::string expected_kind = exceptions.contains(name) ? exceptions.at(name) : "passes";
    ++counts[kind.substr(0, kind.find(' '))];
    if (kind != expected_kind) {
      ADD_FAILURE() << fmt::format("{} {}, expected: {}\n{}", name, kind, expected_kind, details);
    } else if (selection != nullptr) {
      std::cout << fmt::format("{} {}\n{}\n", name, kind, details);
    }
  }
  EXPECT_FALSE(counts.empty());
  std::cout << Json(counts) << '\n';
}

}  // namespace
}  // namespace chainkeeper::ids_testing
