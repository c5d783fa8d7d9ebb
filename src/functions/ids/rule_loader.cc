#include "rule_loader.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include <fmt/format.h>

#include "rule_archive.h"
#include "rule_parser.h"
#include "rule_syntax.h"
#include "threshold_config.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxSummarizedCauseCount = 20;

EndpointParser make_endpoint_parser(ConfigReader& table,
                                    const std::vector<Prefix>& subscriber_prefixes) {
  EndpointParser::Variables variables;
  for (const std::string& name : table.get_keys()) variables[name] = table.get_string(name, "");
  EndpointParser parser(subscriber_prefixes, std::move(variables));
  for (const std::string& name : table.get_keys()) {
    try {
      parser.check_variable(name);
    } catch (const RuleSyntaxError& error) {
      table.reject(name, error.what());
    }
  }
  return parser;
}

// Tells a malformed rule from other text, such as the error page of a failed download.
bool resembles_rule(const RuleLine& line) {
  const std::string text = to_lowercase(line.text);
  return text.find("sid:") != std::string::npos || text.find(" -> ") != std::string::npos ||
         trim_spaces(text).starts_with("alert ");
}

// Returns a warning if a stage of `rule` may need more stream bytes than `match_span`, so that its
// longest matches are missed. Throws UnsupportedRule if that would cause false matches instead.
std::optional<std::string> check_match_span(const Rule& rule, Position match_span) {
  std::optional<std::string> warning;
  if (!rule.matches_streams()) return warning;
  for (const Chain& chain : rule.payload_plan.chains) {
    for (const Stage& stage : chain.stages) {
      const Position span = stage.retained_lookbehind + stage.span;
      if (span <= match_span) continue;
      warning = fmt::format("the rule reads up to {} stream bytes, and match_span is {}", span,
                            match_span);
      if (chain.is_negated || std::ranges::any_of(stage.checks, &PayloadCheck::is_negated)) {
        throw UnsupportedRule("content", *warning);
      }
    }
  }
  return warning;
}

class RuleLoader {
 public:
  RuleLoader(ConfigReader& config, const std::vector<Prefix>& subscriber_prefixes,
             Position match_span)
      : config_(config),
        match_span_(match_span),
        endpoints_(make_endpoint_parser(config.get_table("variables"), subscriber_prefixes)) {}

  // Returns whether `file` has any rule, valid or not.
  bool load_file(const ConfigFile& file) {
    const std::vector<RuleLine> lines = split_rule_lines(file.content);
    if (!lines.empty() && std::ranges::none_of(lines, resembles_rule)) {
      config_.reject("rules", fmt::format("{}:{}: expected a file of rules, found {}", file.path,
                                          lines[0].line_number, quote_text(lines[0].text)));
    }
    for (const RuleLine& line : lines) {
      const std::string location = fmt::format("{}:{}", file.path, line.line_number);
      try {
        add_rule(parse_rule(line.text, endpoints_), location);
      } catch (const UnsupportedRule& error) {
        record_skip(location, error.get_quoted_keyword(), error.what());
      } catch (const RuleSyntaxError& error) {
        record_skip(location, "malformed", error.what());
        if (!first_syntax_error_) first_syntax_error_ = location + ": " + error.what();
      }
    }
    return !lines.empty();
  }

  std::vector<Rule> take_rules() {
    if (rules_.empty() && first_syntax_error_) {
      config_.reject("rules", *first_syntax_error_ + "; no rule could be loaded");
    }
    apply_threshold_files(config_, endpoints_, rules_);
    warn_about_unset_flowbits();
    const std::size_t skipped_count = summarize_skips();
    config_.warn("rules", fmt::format("{} rules loaded, {} skipped", rules_.size(), skipped_count));
    config_.record_item_count("rules", rules_.size());
    return std::move(rules_);
  }

 private:
  // Of the rules with one gid and sid, the first with the highest rev is kept.
  void add_rule(Rule rule, std::string location) {
    if (const auto warning = check_match_span(rule, match_span_)) {
      config_.warn("rules", fmt::format("{}: {}; longer matches are missed", location, *warning));
    }
    const auto [entry, is_new] = indexes_.emplace(rule.signature.get_key(), rules_.size());
    const std::size_t index = entry->second;
    if (is_new) {
      rules_.push_back(std::move(rule));
      locations_.push_back(std::move(location));
      return;
    }
    if (rule.signature.revision > rules_[index].signature.revision) {
      rules_[index] = std::move(rule);
      std::swap(locations_[index], location);
    }
    const Signature& kept = rules_[index].signature;
    record_skip(location, "duplicate sid",
                fmt::format("'sid': {} is already used at {}, with rev {}", kept.id,
                            locations_[index], kept.revision));
  }

  void record_skip(std::string_view location, std::string_view cause, std::string_view message) {
    ++skip_counts_[std::string(cause)];
    config_.warn("rules", fmt::format("{}: rule skipped: {}", location, message));
  }

  void warn_about_unset_flowbits() {
    using enum Flowbit::Operation;
    std::unordered_set<std::uint64_t> settable_bits;
    for (const Rule& rule : rules_) {
      for (const Flowbit& bit : rule.flowbits) {
        if (bit.operation != kSet && bit.operation != kToggle) continue;
        settable_bits.insert(bit.name_hashes.begin(), bit.name_hashes.end());
      }
    }
    const auto is_never_set = [&](const Flowbit& bit) {
      return bit.operation == kIsSet && std::ranges::none_of(bit.name_hashes, [&](auto hash) {
               return settable_bits.contains(hash);
             });
    };
    for (std::size_t index = 0; index < rules_.size(); ++index) {
      if (std::ranges::none_of(rules_[index].flowbits, is_never_set)) continue;
      config_.warn("rules",
                   locations_[index] +
                       ": the rule can match in no new flow: it tests a flowbit that no rule sets");
    }
  }

  // Warns with the most frequent causes, and returns the number of skipped rules.
  std::size_t summarize_skips() {
    std::multimap<std::size_t, std::string_view, std::greater<>> causes;
    for (const auto& [cause, count] : skip_counts_) causes.emplace(count, cause);
    std::vector<std::string> items;
    std::size_t total_count = 0;
    std::size_t other_count = 0;
    for (const auto& [count, cause] : causes) {
      total_count += count;
      if (items.size() < kMaxSummarizedCauseCount) {
        items.push_back(fmt::format("{} {}", count, cause));
      } else {
        other_count += count;
      }
    }
    if (other_count > 0) items.push_back(fmt::format("{} other", other_count));
    if (total_count > 0) {
      config_.warn("rules", fmt::format("skipped by cause: {}", fmt::join(items, ", ")));
    }
    return total_count;
  }

  ConfigReader& config_;
  Position match_span_;
  EndpointParser endpoints_;
  std::vector<Rule> rules_;
  std::vector<std::string> locations_;                      // Parallel to rules_.
  std::unordered_map<std::uint64_t, std::size_t> indexes_;  // By Signature::get_key.
  std::map<std::string, std::size_t> skip_counts_;          // By cause.
  std::optional<std::string> first_syntax_error_;
};

}  // namespace

std::vector<Rule> load_rules(ConfigReader& config, const std::vector<Prefix>& subscriber_prefixes,
                             Position match_span) {
  const std::vector<ConfigFile> files = config.get_files("rules");
  if (files.empty()) config.reject("rules", "expected a list with at least one rule file");
  RuleLoader loader(config, subscriber_prefixes, match_span);
  for (const ConfigFile& file : files) {
    bool has_rules = false;
    if (const auto members = extract_rule_files(file, config)) {
      for (const ConfigFile& member : *members) has_rules |= loader.load_file(member);
    } else {
      has_rules = loader.load_file(file);
    }
    if (!has_rules) config.warn("rules", file.path + " is empty, or has only comments");
  }
  return loader.take_rules();
}

}  // namespace chainkeeper::ids
