#include "rule_loader.h"

#include <string>
#include <unordered_map>
#include <utility>

#include <fmt/format.h>

#include "rule_parser.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

EndpointParser::Variables read_variables(ConfigReader& table) {
  EndpointParser::Variables variables;
  for (const std::string& name : table.get_keys()) variables[name] = table.get_string(name, "");
  return variables;
}

}  // namespace

std::vector<Rule> load_rules(ConfigReader& config, const std::vector<Prefix>& subscriber_prefixes,
                             Position match_span) {
  const std::vector<ConfigFile> files = config.get_files("rules");
  if (files.empty()) config.reject("rules", "expected a list with at least one rule file");
  EndpointParser endpoints(subscriber_prefixes, read_variables(config.get_table("variables")));
  std::vector<Rule> rules;
  std::unordered_map<std::uint64_t, std::string> signature_locations;
  std::size_t skipped_count = 0;
  for (const ConfigFile& file : files) {
    for (const RuleLine& line : split_rule_lines(file.content)) {
      const std::string location = fmt::format("{}:{}", file.path, line.line_number);
      try {
        Rule rule = parse_rule(line.text, endpoints, match_span);
        const auto [first, is_new] =
            signature_locations.emplace(rule.signature.get_key(), location);
        if (!is_new) {
          throw UnsupportedRule(
              "sid", fmt::format("{} is already used at {}", rule.signature.id, first->second));
        }
        rules.push_back(std::move(rule));
      } catch (const UnsupportedRule& error) {
        ++skipped_count;
        config.warn("rules", fmt::format("{}: rule skipped: {}", location, error.what()));
      } catch (const RuleSyntaxError& error) {
        config.reject("rules", fmt::format("{}: {}", location, error.what()));
      }
    }
  }
  config.warn("rules", fmt::format("{} rules loaded, {} skipped", rules.size(), skipped_count));
  return rules;
}

}  // namespace chainkeeper::ids
