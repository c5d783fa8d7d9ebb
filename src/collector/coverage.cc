#include "collector/coverage.h"

#include <fstream>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "collector/event_query.h"
#include "collector/line_hash.h"
#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

Json format_position(const EventPosition& position) {
  return {position.generation, position.batch, position.next_sequence, format_time(position.time)};
}

EventPosition parse_position(const Json& fields) {
  return {fields.at(0), fields.at(1), fields.at(2), parse_time(fields.at(3).get<std::string>())};
}

}  // namespace

std::string format_coverage(const Coverage& coverage) {
  Json partitions = Json::array();
  for (const auto& [partition, range] : coverage.ranges) {
    partitions.push_back({{"partition", partition},
                          {"from", format_position(range.start)},
                          {"until", format_position(range.end)}});
  }
  Json document{{"collector_id", coverage.collector_id},
                {"file", coverage.file_number},
                {"bytes", coverage.byte_count},
                {"partitions", std::move(partitions)}};
  if (!coverage.first_line_hash.empty()) document["first_line_hash"] = coverage.first_line_hash;
  if (!coverage.tail_hash.empty()) document["tail_hash"] = coverage.tail_hash;
  return add_line_hashes(document.dump() + '\n', /*offset=*/0);
}

Coverage read_coverage(const std::filesystem::path& path) {
  try {
    std::ifstream file(path);
    check_system_call(file ? 0 : -1, "cannot read the file");
    const std::string text(std::istreambuf_iterator<char>(file), {});
    const Json document = Json::parse(text);
    // Commit 2b51db1 wrote neither field.
    if ((document.contains("line_hash") || document.contains("first_line_hash")) &&
        !is_line_hash_valid(text.substr(0, text.find('\n')), /*offset=*/0)) {
      throw InputError("the file is damaged: it does not match its line_hash");
    }
    Coverage coverage{document.at("collector_id"), document.at("file"), document.at("bytes")};
    for (const Json& range : document.at("partitions")) {
      coverage.ranges[range.at("partition")] = {parse_position(range.at("from")),
                                                parse_position(range.at("until"))};
    }
    coverage.first_line_hash = document.value("first_line_hash", "");
    coverage.tail_hash = document.value("tail_hash", "");
    return coverage;
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace chainkeeper
