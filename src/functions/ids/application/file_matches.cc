#include "file_matches.h"

#include <algorithm>
#include <span>

#include "partial_files.h"

namespace chainkeeper::ids {
namespace {

// Beyond this count, a further match of a rule widens an earlier record.
constexpr std::size_t kMaxFileRecordCount = 256;

bool drops_each_match(const Rule& rule) {
  return rule.action == Action::kDrop && !rule.has_rate_condition();
}

bool changes_flow(const Rule& rule) {
  return rule.action == Action::kPass ||
         (rule.action == Action::kAlert && rule.changes_flow_variables());
}

bool has_flowbit_operation(const Rule& rule, BitOperation operation) {
  return std::ranges::count(rule.flowbits, operation, &Flowbit::operation) != 0;
}

template <typename Predicate>
void erase_matches_if(std::vector<Match>& matches, std::size_t first_index, Predicate is_erased) {
  const auto first = matches.begin() + static_cast<std::ptrdiff_t>(first_index);
  matches.erase(std::remove_if(first, matches.end(), is_erased), matches.end());
}

}  // namespace

void FileMatches::load_records(const BufferOwner& owner, const RangePart& part) {
  buffers_.load(owner, BlobKind::kReportedMatches, records_);
  offsets_ = part.get_range();
  // The matches at the end of a response count for its last byte.
  if (offsets_.is_empty()) --offsets_.begin;
  response_offset_ = part.content.range.begin;
  flow_id_ = part.flow_id;
  first_match_index_ = part.first_match_index;
  later_rule_hashes_.clear();
  end_rule_indexes_.clear();
  if (!part.is_interrupted && !part.bytes.empty()) return;
  for (const Match& match : std::span(matcher_.get_matches()).subspan(first_match_index_)) {
    end_rule_indexes_.push_back(match.rule_index);
  }
}

bool FileMatches::store_records(const BufferOwner& owner) {
  return buffers_.store(owner, BlobKind::kReportedMatches, records_);
}

void FileMatches::erase_records(const RangeSet& offsets) {
  std::erase_if(records_, [&](const Record& record) {
    return record.needs_later_bytes != 0 || offsets.overlaps(record.offsets);
  });
}

void FileMatches::erase_pass_records() {
  std::erase_if(records_, [&](const Record& record) {
    const Rule* rule = find_rule(record);
    return rule != nullptr && rule->action == Action::kPass;
  });
}

// Returns null if a reload has removed the rule.
const Rule* FileMatches::find_rule(const Record& record) const {
  const auto index = rules_.find_stream_rule(record.rule_hash & kRuleKeyMask);
  return index ? &rules_.get_rule(*index) : nullptr;
}

bool FileMatches::has_match(Action action) const {
  return std::ranges::any_of(records_, [&](const Record& record) {
    const Rule* rule = find_rule(record);
    return rule != nullptr && rule->action == action;
  });
}

bool FileMatches::repeats_match(bool needs_later_bytes) const {
  return std::ranges::any_of(records_, [&](const Record& record) {
    return (record.needs_later_bytes != 0) == needs_later_bytes &&
           record.offsets.overlaps(offsets_);
  });
}

bool FileMatches::may_end_drop_match() const {
  return std::ranges::any_of(records_, [&](const Record& record) {
    if (record.needs_later_bytes == 0 || record.offsets.begin >= offsets_.end) return false;
    const Rule* rule = find_rule(record);
    return rule != nullptr && drops_each_match(*rule);
  });
}

void FileMatches::remove_anticipated_matches() {
  erase_matches_if(matcher_.get_matches(), first_match_index_, [&](const Match& match) {
    const Rule& rule = matcher_.get_rule(match);
    return match.repetition == Repetition::kNone && !drops_each_match(rule) &&
           std::ranges::any_of(records_, [&](const Record& record) {
             return record.rule_hash == rule.text_hash && record.needs_later_bytes != 0 &&
                    record.passes_tests != 0 && record.flow_id == flow_id_ &&
                    record.offsets.overlaps({response_offset_, offsets_.begin});
           });
  });
}

// A response records its own drop matches, unless a test of flow variables has failed. It has
// missed the others: a reload has added their rules, or a restored response had not decided them.
void FileMatches::adopt_matches(std::size_t first_index, Range offsets, std::uint64_t flow_id,
                                bool keeps_missed_drops) {
  std::vector<Match>& matches = matcher_.get_matches();
  const auto earlier = std::span(matches).first(first_index).subspan(first_match_index_);
  confirm_records(first_index);
  erase_matches_if(matches, first_index, [&](const Match& match) {
    const Rule& rule = matcher_.get_rule(match);
    if (std::ranges::any_of(records_, [&](const Record& record) {
          return record.rule_hash == rule.text_hash && record.offsets.begin < offsets.end;
        })) {
      return true;
    }
    if (keeps_missed_drops && drops_each_match(rule) && !rule.tests_flow_variables()) {
      return std::ranges::count(earlier, match.rule_index, &Match::rule_index) != 0;
    }
    records_.push_back({rule.text_hash, offsets, flow_id});
    return true;
  });
}

void FileMatches::confirm_records(std::size_t first_index) {
  for (const Match& match : std::span(matcher_.get_matches()).subspan(first_index)) {
    for (Record& record : records_) {
      if (record.rule_hash == matcher_.get_rule(match).text_hash) record.is_provisional = 0;
    }
  }
}

bool FileMatches::takes_effect(const Rule& rule, MatchEnd end) const {
  if (end == MatchEnd::kBeforePart && !drops_each_match(rule)) return false;
  bool has_taken_effect = false;
  for (const Record& record : records_) {
    if (record.rule_hash != rule.text_hash) continue;
    if (record.offsets.overlaps(offsets_) &&
        (end <= MatchEnd::kInPart || record.needs_later_bytes != 0)) {
      return true;
    }
    has_taken_effect |= record.passes_tests != 0;
  }
  return (end == MatchEnd::kInPart || end == MatchEnd::kAfterGap) &&
         (!has_taken_effect || drops_each_match(rule));
}

void FileMatches::filter_matches(std::size_t first_index, MatchEnd end) {
  std::vector<Match>& matches = matcher_.get_matches();
  const auto earlier = std::span(matches).first(first_index).subspan(first_match_index_);
  confirm_records(first_index);
  erase_matches_if(matches, first_index, [&](const Match& match) {
    return std::ranges::count(earlier, match.rule_index, &Match::rule_index) != 0 ||
           !takes_effect(matcher_.get_rule(match), end);
  });
  if (end <= MatchEnd::kInPart) return;
  for (const Match& match : std::span(matches).subspan(first_index)) {
    later_rule_hashes_.push_back(matcher_.get_rule(match).text_hash);
  }
}

void FileMatches::replay_matches() {
  std::vector<Match>& matches = matcher_.get_matches();
  if (matches.size() == first_match_index_) return;
  std::ranges::stable_sort(records_, {}, [](const Record& record) { return record.offsets.begin; });
  Position replayed_count = 0;
  for (Record& record : records_) {
    const auto index = rules_.find_stream_rule(record.rule_hash & kRuleKeyMask);
    const auto current = std::span(matches).subspan(first_match_index_);
    if (!index || std::ranges::count(current, *index, &Match::rule_index) != 0) continue;
    const Rule& rule = rules_.get_rule(*index);
    const bool is_idempotent =
        rule.flow_integers.empty() && !has_flowbit_operation(rule, BitOperation::kToggle);
    const bool is_applied = record.flow_id == flow_id_ || record.replay_flow_id == flow_id_;
    // The order of two matches after the part is unknown, so neither may disable the other.
    const bool may_precede =
        record.offsets.begin < offsets_.end || (!later_rule_hashes_.empty() && is_idempotent &&
                                                !has_flowbit_operation(rule, BitOperation::kUnset));
    if (record.is_provisional != 0 || !changes_flow(rule) || !may_precede ||
        (is_applied && !is_idempotent))
      continue;
    record.replay_flow_id = flow_id_;
    // Positions before kOrigin make RuleActions apply these matches first, and in this order.
    matches.insert(
        matches.begin() + static_cast<std::ptrdiff_t>(first_match_index_) + replayed_count,
        {*index,
         MatchSource::kTransaction,
         {replayed_count, replayed_count + 1},
         {},
         Repetition::kReported});
    ++replayed_count;
  }
}

// Predicts the tests of flow variables as RuleActions orders them: writers precede readers.
void FileMatches::record_matches(std::optional<Position> gap_offset) {
  const std::vector<Match>& matches = matcher_.get_matches();
  if (matches.size() == first_match_index_) return;
  variables_.load(buffers_, matcher_.get_inspection());
  for (const bool is_writer : {true, false}) {
    for (std::size_t index = 0; index < matches.size(); ++index) {
      const Rule& rule = matcher_.get_rule(matches[index]);
      if (rule.changes_flow_variables() != is_writer) continue;
      const bool passes_tests = variables_.passes_tests(rule);
      if (passes_tests) variables_.apply_changes(rule);
      if (index >= first_match_index_ && matches[index].repetition == Repetition::kNone) {
        add_record(rule, passes_tests, gap_offset,
                   std::ranges::count(end_rule_indexes_, matches[index].rule_index) != 0);
      }
    }
  }
}

// They are the last ones, since replay_matches inserts before the part's own.
void FileMatches::remove_later_matches() {
  std::vector<Match>& matches = matcher_.get_matches();
  matches.resize(matches.size() - later_rule_hashes_.size());
}

void FileMatches::add_record(const Rule& rule, bool passes_tests,
                             std::optional<Position> gap_offset, bool is_provisional) {
  // After a drop, the client may request only the bytes of the gap.
  const bool needs_later_bytes =
      gap_offset &&
      (rule.action == Action::kDrop || std::ranges::count(later_rule_hashes_, rule.text_hash) != 0);
  auto record = std::ranges::find_if(records_, [&](const Record& item) {
    return item.rule_hash == rule.text_hash && item.offsets.overlaps(offsets_) &&
           (item.needs_later_bytes != 0 || !needs_later_bytes);
  });
  if (record == records_.end() && records_.size() >= kMaxFileRecordCount) {
    record = std::ranges::find_if(records_, [&](const Record& item) {
      return item.rule_hash == rule.text_hash && (item.needs_later_bytes != 0) == needs_later_bytes;
    });
    if (record != records_.end()) {
      record->offsets = {std::min(record->offsets.begin, offsets_.begin),
                         std::max(record->offsets.end, offsets_.end)};
    }
  }
  if (record == records_.end()) {
    const Range offsets =
        gap_offset && needs_later_bytes ? Range{*gap_offset, *gap_offset + 1} : offsets_;
    record = records_.insert(record, {.rule_hash = rule.text_hash,
                                      .offsets = offsets,
                                      .needs_later_bytes = needs_later_bytes,
                                      .is_provisional = is_provisional});
  }
  record->flow_id = flow_id_;
  record->passes_tests = passes_tests;
}

}  // namespace chainkeeper::ids
