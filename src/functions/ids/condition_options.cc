#include "condition_options.h"

#include <algorithm>
#include <initializer_list>
#include <limits>

#include <fmt/format.h>
#include <xxhash.h>

#include "payload_options.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

constexpr std::int64_t kMaxNumber = std::numeric_limits<std::uint32_t>::max();
constexpr std::int64_t kMaxThresholdSeconds = 365 * 24 * 3600;

// Returns the enumerator whose value is the index of `text` in `names`.
template <typename Enum>
Enum parse_choice(std::string_view text, std::initializer_list<std::string_view> names) {
  const auto* found = std::ranges::find(names, text);
  if (found == names.end())
    throw_unexpected(fmt::format("one of {}", fmt::join(names, ", ")), text);
  return static_cast<Enum>(found - names.begin());
}

std::uint8_t parse_flag_letters(std::string_view letters) {
  std::uint8_t flags = 0;
  for (const char letter : letters) {
    if (letter == '0') continue;
    // "1" and "2" are the old names of CWR and ECE.
    const char name = letter == '1' ? 'C' : (letter == '2' ? 'E' : to_upper(letter));
    const std::size_t bit = std::string_view("FSRPAUEC").find(name);
    if (bit == std::string_view::npos) throw_unexpected("TCP flags from FSRPAUEC120", letters);
    flags |= 1U << bit;
  }
  return flags;
}

void parse_rate(std::string_view keyword, std::string_view value, Rule& rule) {
  const bool is_filter = keyword == "detection_filter";
  Threshold threshold{.type = Threshold::Type::kDetectionFilter};
  bool has_type = is_filter;
  bool has_track = false;
  for (const std::string_view item : split_items(value, ",")) {
    const auto [name, argument] = split_first_word(item);
    if (name == "type" && !is_filter) {
      threshold.type = parse_choice<Threshold::Type>(argument, {"limit", "threshold", "both"});
      has_type = true;
    } else if (name == "track") {
      threshold.track = parse_choice<Threshold::Track>(
          argument, {"by_src", "by_dst", "by_rule", "by_both", "by_flow"});
      has_track = true;
    } else if (name == "count") {
      threshold.count = parse_integer(argument, 1, kMaxNumber - 1);
    } else if (name == "seconds") {
      threshold.seconds = parse_integer(argument, 1, kMaxThresholdSeconds);
    } else {
      throw UnsupportedRule(keyword,
                            fmt::format("the argument {} is not supported", quote_text(item)));
    }
  }
  if (!has_type || !has_track || threshold.count == 0 || threshold.seconds == 0) {
    throw_unexpected(is_filter ? "track, count and seconds" : "type, track, count and seconds",
                     value);
  }
  if (rule.threshold)
    throw UnsupportedRule(keyword, "a rule may have only one threshold or filter");
  if (rule.action == Action::kPass) throw UnsupportedRule(keyword, "not supported in a pass rule");
  rule.threshold = threshold;
}

}  // namespace

NumberTest parse_number_test(std::string_view value) {
  if (const std::size_t split = value.find("<>"); split != std::string_view::npos) {
    const std::int64_t lower_bound = parse_integer(value.substr(0, split), 0, kMaxNumber);
    return {Comparison::kGreater, lower_bound,
            parse_integer(value.substr(split + 2), lower_bound, kMaxNumber)};
  }
  const std::size_t length = std::min(value.find_first_not_of("<>=!"), value.size());
  const std::string_view operation = value.substr(0, length);
  return {parse_comparison(operation.empty() ? "=" : (operation == "!" ? "!=" : operation)),
          parse_integer(value.substr(length), 0, kMaxNumber)};
}

void parse_flow(std::string_view value, Rule& rule) {
  const auto set_once = [&](std::optional<bool>& option, bool setting) {
    if (option == !setting) throw_unexpected("arguments that do not contradict each other", value);
    option = setting;
  };
  if (value.empty()) throw_unexpected("at least one argument", value);
  for (const std::string_view item : split_items(value, ",")) {
    if (item == "to_server" || item == "from_client") {
      set_once(rule.is_to_server, true);
    } else if (item == "to_client" || item == "from_server") {
      set_once(rule.is_to_server, false);
    } else if (item == "established" || item == "not_established") {
      set_once(rule.is_established, item == "established");
    } else if (item == "only_stream") {
      rule.sees_only_stream = true;
    } else if (item == "no_stream") {
      rule.sees_only_packets = true;
    } else if (item != "stateless") {
      throw UnsupportedRule("flow",
                            fmt::format("the argument {} is not supported", quote_text(item)));
    }
  }
}

void parse_flags(std::string_view value, Rule& rule) {
  const std::vector<std::string_view> items = split_items(value, ",");
  if (items.empty() || items.size() > 2)
    throw_unexpected("'flags' or 'flags,ignored_flags'", value);
  FlagsTest test;
  std::string letters(items[0]);
  if (std::erase(letters, '+') > 0) test.mode = FlagsTest::Mode::kAll;
  if (std::erase(letters, '*') > 0) test.mode = FlagsTest::Mode::kAny;
  if (std::erase(letters, '!') > 0) test.mode = FlagsTest::Mode::kNotAll;
  test.flags = parse_flag_letters(trim_spaces(letters));
  if (items.size() == 2) test.ignored_flags = parse_flag_letters(items[1]);
  rule.flags_tests.push_back(test);
  rule.sees_only_packets = true;
}

void parse_stream_size(std::string_view value, Rule& rule) {
  const std::vector<std::string_view> items = split_items(value, ",");
  if (items.size() != 3) throw_unexpected("'stream,operator,size'", value);
  rule.stream_size_tests.push_back(
      {parse_choice<StreamSizeTest::Streams>(items[0], {"client", "server", "both", "either"}),
       {parse_comparison(items[1]), parse_integer(items[2], 0, kMaxNumber)}});
}

void parse_flowbits(std::string_view value, Rule& rule) {
  if (value == "noalert") {
    rule.is_silent = true;
    return;
  }
  const std::vector<std::string_view> items = split_items(value, ",");
  if (items.size() != 2) throw_unexpected("'operation,name' or 'noalert'", value);
  Flowbit flowbit{
      parse_choice<Flowbit::Operation>(items[0], {"isset", "isnotset", "set", "unset", "toggle"})};
  if (items[1].find('&') != std::string_view::npos) {
    throw UnsupportedRule("flowbits", "the operator '&' is not supported");
  }
  for (const std::string_view name : split_items(items[1], "|")) {
    flowbit.name_hashes.push_back(XXH3_64bits(name.data(), name.size()));
  }
  rule.flowbits.push_back(std::move(flowbit));
}

void parse_threshold(std::string_view value, Rule& rule) { parse_rate("threshold", value, rule); }

void parse_detection_filter(std::string_view value, Rule& rule) {
  parse_rate("detection_filter", value, rule);
}

}  // namespace chainkeeper::ids
