#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace chainkeeper {

using MetricLabels = std::vector<std::pair<std::string_view, std::string>>;

// Samples in Prometheus's text format, version 0.0.4.
class MetricSet {
 public:
  // The metric is "chainkeeper_" + `name`. It is a counter if `name` ends with "_total", and
  // otherwise a gauge.
  void add_sample(std::string_view name, std::string_view help, double value,
                  const MetricLabels& labels = {});

  std::string format_text() const;

 private:
  // The format requires the lines of one metric to be adjacent.
  std::map<std::string, std::string> lines_by_name_;
};

}  // namespace chainkeeper
