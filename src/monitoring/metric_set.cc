#include "monitoring/metric_set.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace chainkeeper {
namespace {

std::string escape_label_value(const std::string& value) {
  // One byte of invalid UTF-8 fails the whole scrape. The JSON round trip replaces it by U+FFFD.
  const std::string valid = nlohmann::json::parse(format_json_line(value));
  return absl::StrReplaceAll(valid, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
}

}  // namespace

void MetricSet::add_sample(std::string_view name, std::string_view help, double value,
                           const MetricLabels& labels) {
  const std::string full_name = fmt::format("chainkeeper_{}", name);
  std::string& lines = lines_by_name_[full_name];
  if (lines.empty()) {
    lines = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", full_name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  }
  std::vector<std::string> pairs;
  for (const auto& [label, text] : labels) {
    pairs.push_back(fmt::format("{}=\"{}\"", label, escape_label_value(text)));
  }
  lines += pairs.empty() ? fmt::format("{} {}\n", full_name, value)
                         : fmt::format("{}{{{}}} {}\n", full_name, fmt::join(pairs, ","), value);
}

std::string MetricSet::format_text() const {
  std::string text;
  for (const auto& [name, lines] : lines_by_name_) text += lines;
  return text;
}

}  // namespace chainkeeper
