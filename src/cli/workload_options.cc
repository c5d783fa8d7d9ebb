#include "cli/workload_options.h"

#include <charconv>
#include <cstdlib>
#include <cstring>
#include <fstream>

#include <fmt/format.h>

#include "chainkeeper/config.h"
#include "cli/output.h"

namespace chainkeeper {

namespace {

void write_file(const std::filesystem::path& path, const std::string& content) {
  std::ofstream file(path, std::ios::binary);
  if (!(file << content << std::flush)) {
    throw InputError(fmt::format("{}: cannot write: {}", path.string(), std::strerror(errno)));
  }
}

// Returns `path`, or else the first of STEM-2.EXTENSION and so on, unless it has other content.
std::filesystem::path choose_unused_path(const std::filesystem::path& path,
                                         const std::string& content) {
  std::filesystem::path candidate = path;
  for (int number = 2; std::filesystem::exists(candidate); ++number) {
    std::ifstream file(candidate, std::ios::binary);
    if (std::filesystem::is_regular_file(candidate) &&
        std::ranges::equal(content, std::ranges::subrange(std::istreambuf_iterator<char>(file),
                                                          std::default_sentinel))) {
      break;
    }
    candidate.replace_filename(
        fmt::format("{}-{}{}", path.stem().string(), number, path.extension().string()));
  }
  return candidate;
}

}  // namespace

void add_workload_options(Command& command, WorkloadFlags& flags, std::string_view default_flows) {
  command.add_option("--workload NAME", flags.name,
                     "operator (default), mobile, small, connections or shared; for `bench` also "
                     "reattach or sessions");
  command.add_option("--flows N", flags.flow_count,
                     fmt::format("Live flows; default {}", default_flows));
  command.add_option("--seed N", flags.seed,
                     "Selects the traffic and the generated rules; default 1");
  command.add_option("--rules FILE", flags.rules_path,
                     "IDS rules; default: 5000 generated rules, or for `mobile` the public rules "
                     "in $CHAINKEEPER_CAPTURES");
  command.add_option("--nat64-percent N", flags.nat64_percent,
                     "The share of the IPv4 flows that pass NAT64; default 0");
}

std::filesystem::path choose_rules_path(const WorkloadFlags& flags) {
  if (!flags.rules_path.empty() || bench::parse_workload(flags.name) != bench::Workload::kMobile) {
    return flags.rules_path;
  }
  const char* directory = std::getenv("CHAINKEEPER_CAPTURES");
  if (directory != nullptr && *directory != '\0') {
    return std::filesystem::path(directory) / "rules/et-open-2024-04.rules.gz";
  }
  print_warnings({"`mobile` runs with generated rules; give a public rule set with --rules"});
  return {};
}

bench::TrafficOptions make_traffic_options(const WorkloadFlags& flags,
                                           std::uint64_t default_flow_count) {
  const std::uint64_t flow_count = flags.flow_count.value_or(default_flow_count);
  check_range("--flows", flow_count, 1, bench::kMaxFlowCount);
  bench::TrafficOptions options{bench::parse_workload(flags.name), flow_count, flags.seed};
  options.nat64_percent =
      static_cast<std::uint8_t>(check_range("--nat64-percent", flags.nat64_percent, 0, 100));
  if (options.nat64_percent != 0 && (options.workload == bench::Workload::kSmall ||
                                     options.workload == bench::Workload::kShared)) {
    throw InputError(fmt::format("--nat64-percent does not apply to the workload {}", flags.name));
  }
  return options;
}

void write_chain_files(const ConfigBundle& bundle, const std::filesystem::path& path) {
  ConfigBundle renamed = bundle;
  for (const auto& [name, content] : bundle.files) {
    if (name.starts_with('/')) continue;  // The file of --rules stays where it is.
    const std::filesystem::path chosen = choose_unused_path(path.parent_path() / name, content);
    write_file(chosen, content);
    bench::rename_rule_file(renamed, name, chosen.filename());
  }
  write_file(path, renamed.text);
}

void check_different_files(std::string_view output_flag, const std::filesystem::path& output_path,
                           std::string_view other_flag, const std::filesystem::path& other_path) {
  std::error_code missing;
  if (output_path.empty() || !std::filesystem::equivalent(output_path, other_path, missing)) return;
  throw InputError(fmt::format("{} would overwrite {}, the file of {}", output_flag,
                               other_path.string(), other_flag));
}

bench::Layout choose_layout(const std::string& name,
                            const std::vector<std::string>& instance_counts,
                            bench::Layout default_layout) {
  if (name == "combined") return bench::Layout::kCombined;
  if (name == "separate") return bench::Layout::kSeparate;
  if (!name.empty())
    throw InputError(fmt::format("--layout: '{}' is not combined or separate", name));
  const auto names_function = [](const std::string& text) {
    return text.find('=') != std::string::npos;
  };
  return std::ranges::any_of(instance_counts, names_function) ? bench::Layout::kSeparate
                                                              : default_layout;
}

void apply_instance_count(const std::string& text, bench::ChainOptions& options) {
  std::map<std::string, std::uint32_t>& counts = options.instance_counts;
  const std::size_t separator = text.find('=');
  const std::string function = separator == std::string::npos ? "" : text.substr(0, separator);
  const char* end = text.data() + text.size();
  std::uint32_t count = 0;
  const bool is_number = std::from_chars(text.data() + (separator + 1), end, count).ptr == end;
  if (!is_number || count == 0 || (!function.empty() && !counts.contains(function))) {
    throw InputError(fmt::format(
        "--instances: '{}' is not N or FUNCTION=N, with N above 0 and a function of the workload",
        text));
  }
  for (auto& [name, function_count] : counts) {
    if (function.empty() || name == function || options.layout == bench::Layout::kCombined)
      function_count = count;
  }
}

double check_range(std::string_view flag, double value, double minimum, double maximum) {
  if (value < minimum || value > maximum) {
    throw InputError(
        fmt::format("{}: {} is outside the range from {} to {}", flag, value, minimum, maximum));
  }
  return value;
}

}  // namespace chainkeeper
