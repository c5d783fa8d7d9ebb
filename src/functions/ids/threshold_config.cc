#include "threshold_config.h"

#include <cstdint>
#include <map>
#include <ranges>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "rule_syntax.h"
#include "state_options.h"

namespace chainkeeper::ids {
namespace {

constexpr std::string_view kThresholdFilesKey = "threshold_files";

using RulesBySignature = std::map<std::uint64_t, Rule*>;
using RuleRange = std::ranges::subrange<RulesBySignature::const_iterator>;

// Removes "NAME VALUE," from the start of `arguments`, and returns the value.
std::string_view take_named_argument(std::string_view& arguments, std::string_view name) {
  if (!consume_prefix(arguments, name)) throw_unexpected(fmt::format("'{}'", name), arguments);
  const std::string_view value = arguments.substr(0, arguments.find(','));
  arguments.remove_prefix(value.size());
  consume_prefix(arguments, ",");
  return trim_spaces(value);
}

// A `sig_id` of 0 selects every rule of the generator, or every rule if `gen_id` is 0 too.
RuleRange select_signatures(const RulesBySignature& rules, const Signature& signature) {
  const std::uint64_t key = signature.get_key();
  if (key == 0) return rules;
  const RuleRange selected{rules.lower_bound(key),
                           rules.upper_bound(signature.id == 0 ? key | UINT32_MAX : key)};
  if (selected.empty()) {
    throw RuleSyntaxError(
        fmt::format("no rule has gid {} and sid {}", signature.generator_id, signature.id));
  }
  return selected;
}

void apply_suppression(std::string_view arguments, RuleRange rules, EndpointParser& endpoints) {
  if (arguments.empty()) {
    for (const auto& [key, rule] : rules) rule->is_silent = true;
    return;
  }
  const auto track = parse_choice<Suppression::Track>(take_named_argument(arguments, "track"),
                                                      {"by_src", "by_dst", "by_either"});
  if (!consume_prefix(arguments, "ip")) throw_unexpected("'ip'", arguments);
  const Suppression suppression{track, endpoints.parse_endpoint(arguments, "any").addresses};
  for (const auto& [key, rule] : rules) rule->suppressions.push_back(suppression);
}

void apply_threshold_line(std::string_view line, const RulesBySignature& rules,
                          EndpointParser& endpoints) {
  auto [command, arguments] = split_first_word(trim_spaces(line.substr(0, line.find('#'))));
  if (command != "suppress" && command != "threshold" && command != "event_filter") {
    throw_unexpected("suppress, threshold or event_filter", command);
  }
  Signature signature;
  signature.generator_id = parse_integer(take_named_argument(arguments, "gen_id"), 0, UINT32_MAX);
  signature.id = parse_integer(take_named_argument(arguments, "sig_id"), 0, UINT32_MAX);
  const RuleRange selected = select_signatures(rules, signature);
  if (command == "suppress") return apply_suppression(arguments, selected, endpoints);
  const Threshold threshold = parse_rate(arguments, /*is_filter=*/false);
  for (const auto& [key, rule] : selected) {
    // Only a line that names the rule replaces its own threshold.
    if (rule->action != Action::kPass && (signature.id != 0 || !rule->threshold)) {
      rule->threshold = threshold;
    }
  }
}

}  // namespace

void apply_threshold_files(ConfigReader& config, EndpointParser& endpoints,
                           std::vector<Rule>& rules) {
  const std::vector<ConfigFile> files = config.get_files(kThresholdFilesKey);
  if (files.empty()) return;
  RulesBySignature rules_by_signature;
  for (Rule& rule : rules) rules_by_signature[rule.signature.get_key()] = &rule;
  for (const ConfigFile& file : files) {
    for (const RuleLine& line : split_rule_lines(file.content)) {
      const auto warn = [&](const std::exception& error) {
        config.warn(kThresholdFilesKey, fmt::format("{}:{}: line skipped: {}", file.path,
                                                    line.line_number, error.what()));
      };
      try {
        apply_threshold_line(line.text, rules_by_signature, endpoints);
      } catch (const RuleSyntaxError& error) {
        warn(error);
      } catch (const UnsupportedRule& error) {
        warn(error);
      }
    }
  }
}

}  // namespace chainkeeper::ids
