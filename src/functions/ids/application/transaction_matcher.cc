#include "transaction_matcher.h"

#include <algorithm>
#include <functional>

#include "../rule_conditions.h"

namespace chainkeeper::ids {
namespace {

constexpr std::int64_t kStepsPerTransactionMatch = 100;  // To describe, order and report it.
constexpr std::size_t kPrefilteredBytesPerStep = 16;

}  // namespace

void TransactionMatcher::match_transaction(Transaction& transaction, Range range, Progress first,
                                           Progress last) {
  select_candidates(transaction, first, last, /*omits_magic=*/false);
  for (const std::uint32_t rule_index : candidates_) {
    const Rule& rule = rules_.get_rule(rule_index);
    if (rule.progress >= first && rule.progress <= last &&
        std::ranges::all_of(rule.sections, [&](const BufferSection& section) {
          return matches_section(section, transaction);
        })) {
      add_match(rule_index, transaction, range);
    }
  }
}

// Omits the buffers that select only rules of other parts of the message.
void TransactionMatcher::select_candidates(Transaction& transaction, Progress first, Progress last,
                                           bool omits_magic) {
  const MessageRules& rules = get_rules(transaction.get_application());
  candidates_ = rules.unfiltered_rules;
  const Progress last_selected =
      has_application(kHttpVersions, transaction.get_application()) ? Progress::kEnd : last;
  // A message's payload is scanned again for each of its questions or transfers.
  std::size_t byte_count = 0;
  for (const auto& [buffer, buffer_rules] : rules.by_buffer) {
    if (get_progress(buffer) > last) break;
    const auto& [prefilter, has_progress] = buffer_rules;
    if ((omits_magic && buffer == Buffer::kFileMagic) ||
        std::none_of(&has_progress[static_cast<std::size_t>(first)],
                     &has_progress[static_cast<std::size_t>(last_selected)] + 1, std::identity())) {
      continue;
    }
    for (const std::string_view value : load_values(transaction, buffer)) {
      prefilter.select_rules(value, literal_hits_, candidates_);
      byte_count += value.size();
    }
  }
  matcher_.add_parser_steps(std::ssize(candidates_) +
                            static_cast<std::int64_t>(byte_count / kPrefilteredBytesPerStep));
  matcher_.filter_rules(candidates_);
}

void TransactionMatcher::select_body_rules(std::string_view bytes) {
  get_rules(Application::kHttp).body_prefilter.select_rules(bytes, literal_hits_, candidates_);
  matcher_.filter_rules(candidates_);
}

bool TransactionMatcher::matches_section(const BufferSection& section, Transaction& transaction) {
  const auto values = load_values(transaction, section.buffer);
  if (values.empty()) return section.pattern.matches_absent_buffer();
  return std::ranges::any_of(values, [&](std::string_view value) {
    return section.test_value ? section.test_value(value, matcher_.get_inspection().packet.time)
                              : matcher_.matches_pattern(section.pattern, value);
  });
}

std::span<const std::string_view> TransactionMatcher::load_values(Transaction& transaction,
                                                                  Buffer buffer) {
  if (buffer != Buffer::kFileMagic || transaction.has_computed(buffer)) {
    return transaction.get_values(buffer);
  }
  // The least cost is charged first, so that an empty budget stops a message with many files.
  const std::int64_t min_step_count = count_description_steps("");
  const auto charge_file = [&](std::string_view /*data*/) {
    return matcher_.charge_steps(min_step_count);
  };
  if (!std::ranges::all_of(transaction.get_values(Buffer::kFileData), charge_file)) return {};
  const auto descriptions = transaction.get_values(buffer);
  for (const std::string_view description : descriptions) {
    matcher_.charge_steps(count_description_steps(description) - min_step_count);
  }
  return descriptions;
}

void TransactionMatcher::add_match(std::uint32_t rule_index, Transaction& transaction,
                                   Range range) {
  const Rule& rule = rules_.get_rule(rule_index);
  const Inspection& inspection = matcher_.get_inspection();
  const auto other_protocol =
      inspection.packet.protocol == kTcp ? RuleProtocol::kUdp : RuleProtocol::kTcp;
  if (rule.protocol == other_protocol || !matches_conditions(rule, inspection)) return;
  matcher_.add_parser_steps(kStepsPerTransactionMatch);
  Match& match =
      matcher_.get_matches().emplace_back(Match{rule_index, MatchSource::kTransaction, range});
  if (!rule.is_silent) transaction.add_details(match.details);
}

}  // namespace chainkeeper::ids
