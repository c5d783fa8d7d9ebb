#include "state_options.h"

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include <xxhash.h>

#include "payload_options.h"

namespace chainkeeper::ids {
namespace {

constexpr std::int64_t kMaxStateSeconds = 365 * 24 * 3600;
constexpr std::uint32_t kDefaultXbitSeconds = 30;
constexpr std::uint32_t kHostbitSeconds = 300;

std::uint64_t hash_variable_name(std::string_view name) {
  return XXH3_64bits(name.data(), name.size());
}

BitOperation parse_bit_operation(std::string_view text) {
  return parse_choice<BitOperation>(text, {"isset", "isnotset", "set", "unset", "toggle"});
}

// Returns whether `value` is the pseudo-operation "noalert".
bool parse_noalert(std::string_view value, Rule& rule) {
  rule.is_silent |= value == "noalert";
  return value == "noalert";
}

void add_host_bit(const HostBit& bit, Rule& rule) {
  if (rule.host_bits.size() == kMaxHostBitCount) {
    throw UnsupportedRule("xbits", fmt::format("a rule may have at most {}", kMaxHostBitCount));
  }
  rule.host_bits.push_back(bit);
}

void set_threshold(std::string_view keyword, const Threshold& threshold, Rule& rule) {
  if (rule.threshold)
    throw UnsupportedRule(keyword, "a rule may have only one threshold or filter");
  rule.threshold = threshold;
}

}  // namespace

void parse_flowbits(std::string_view value, Rule& rule) {
  if (parse_noalert(value, rule)) return;
  const std::vector<std::string_view> items = split_items(value, ",");
  if (items.size() != 2) throw_unexpected("'operation,name' or 'noalert'", value);
  Flowbit flowbit{parse_bit_operation(items[0])};
  if (items[1].find('&') != std::string_view::npos) {
    throw UnsupportedRule("flowbits", "the operator '&' is not supported");
  }
  for (const std::string_view name : split_items(items[1], "|")) {
    flowbit.name_hashes.push_back(hash_variable_name(name));
  }
  rule.flowbits.push_back(std::move(flowbit));
}

void parse_flowint(std::string_view value, Rule& rule) {
  using enum FlowInteger::Operation;
  const std::vector<std::string_view> items = split_items(value, ",");
  const std::string_view operation = items.size() > 1 ? items[1] : "";
  const bool is_unary = operation == "isset" || operation == "notset" || operation == "isnotset";
  if (items.size() != (is_unary ? 2 : 3)) {
    throw_unexpected("'name,isset', 'name,notset' or 'name,operator,operand'", value);
  }
  FlowInteger integer{.name_hash = static_cast<std::uint32_t>(hash_variable_name(items[0]))};
  if (is_unary) {
    integer.operation = operation == "isset" ? kIsSet : kIsNotSet;
  } else if (operation == "=") {
    integer.operation = kAssign;
  } else if (operation == "+" || operation == "-") {
    integer.operation = operation == "+" ? kAdd : kSubtract;
  } else {
    integer.operation = kCompare;
    integer.comparison = parse_choice<Comparison>(operation, {"==", "!=", "<", "<=", ">", ">="});
  }
  if (!is_unary) {
    integer.is_operand_variable = get_digit_value(items[2][0]) > 9;
    integer.operand = integer.is_operand_variable ? hash_variable_name(items[2])
                                                  : parse_integer(items[2], 0, UINT32_MAX);
  }
  rule.flow_integers.push_back(integer);
}

void parse_xbits(std::string_view value, Rule& rule) {
  if (parse_noalert(value, rule)) return;
  std::vector<std::string_view> items = split_items(value, ",");
  const bool has_lifetime = items.size() == 4 && consume_prefix(items[3], "expire");
  if (items.size() != (has_lifetime ? 4 : 3) || !consume_prefix(items[2], "track")) {
    throw_unexpected("'operation,name,track HOSTS[,expire SECONDS]' or 'noalert'", value);
  }
  HostBit bit{.name_hash = hash_variable_name(items[1]),
              .lifetime_seconds = kDefaultXbitSeconds,
              .operation = parse_bit_operation(items[0]),
              .track = parse_choice<HostBit::Track>(items[2], {"ip_src", "ip_dst", "ip_pair"})};
  if (has_lifetime) bit.lifetime_seconds = parse_integer(items[3], 1, kMaxStateSeconds);
  add_host_bit(bit, rule);
}

void parse_hostbits(std::string_view value, Rule& rule) {
  if (parse_noalert(value, rule)) return;
  std::vector<std::string_view> items = split_items(value, ",");
  if (items.size() == 2) items.emplace_back("src");
  if (items.size() != 3) throw_unexpected("'operation,name[,src|dst]' or 'noalert'", value);
  add_host_bit({.name_hash = hash_variable_name(items[1]),
                .lifetime_seconds = kHostbitSeconds,
                .operation = parse_bit_operation(items[0]),
                .track = parse_choice<HostBit::Track>(items[2], {"src", "dst"})},
               rule);
}

Threshold parse_rate(std::string_view value, bool is_filter) {
  Threshold threshold{.type = Threshold::Type::kDetectionFilter};
  bool has_type = is_filter;
  bool has_track = false;
  const std::string arguments = to_lowercase(value);
  for (const std::string_view item : split_items(arguments, ",")) {
    const auto [name, argument] = split_first_word(item);
    if (name == "type" && !is_filter) {
      threshold.type =
          parse_choice<Threshold::Type>(argument, {"limit", "threshold", "both", "backoff"});
      has_type = true;
    } else if (name == "track") {
      threshold.track = parse_choice<Threshold::Track>(
          argument, {"by_src", "by_dst", "by_both", "by_rule", "by_flow"});
      has_track = true;
    } else if (name == "count") {
      threshold.count = parse_integer(argument, 1, UINT32_MAX - 1);
    } else if (name == "seconds") {
      threshold.seconds = parse_integer(argument, 1, kMaxStateSeconds);
    } else if (name == "multiplier") {
      threshold.multiplier = parse_integer(argument, 2, UINT32_MAX);
    } else {
      throw UnsupportedRule(is_filter ? "detection_filter" : "threshold",
                            fmt::format("the argument {} is not supported", quote_text(item)));
    }
  }
  if (threshold.type == Threshold::Type::kBackoff) {
    if (threshold.track != Threshold::Track::kByFlow || threshold.count == 0 ||
        threshold.multiplier == 0 || threshold.seconds != 0) {
      throw_unexpected("'type backoff' with 'track by_flow', count and multiplier", value);
    }
  } else if (!has_type || !has_track || threshold.count == 0 || threshold.seconds == 0 ||
             threshold.multiplier != 0) {
    throw_unexpected(is_filter ? "track, count and seconds" : "type, track, count and seconds",
                     value);
  }
  return threshold;
}

void parse_threshold(std::string_view value, Rule& rule) {
  set_threshold("threshold", parse_rate(value, /*is_filter=*/false), rule);
}

void parse_detection_filter(std::string_view value, Rule& rule) {
  set_threshold("detection_filter", parse_rate(value, /*is_filter=*/true), rule);
}

}  // namespace chainkeeper::ids
