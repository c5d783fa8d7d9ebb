#include "buffer_index.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace chainkeeper::ids {
namespace {

struct BufferLiteral {
  Buffer buffer = Buffer::kPayload;
  Literal literal;
};

// Most messages have one of a few values in these buffers, so a literal there selects badly.
bool has_common_values(Buffer buffer) {
  return buffer == Buffer::kHttpMethod || buffer == Buffer::kHttpStatusCode ||
         buffer == Buffer::kHttpStatusMessage || buffer == Buffer::kHttpProtocol ||
         buffer == Buffer::kHttpContentType || buffer == Buffer::kHttpHeaderNames ||
         buffer == Buffer::kHttpConnection || buffer == Buffer::kHttpAccept ||
         buffer == Buffer::kHttpAcceptEncoding || buffer == Buffer::kHttpAcceptLanguage;
}

std::optional<BufferLiteral> choose_buffer_literal(const Rule& rule) {
  std::optional<BufferLiteral> best;
  std::tuple<bool, bool, std::size_t> best_rank;
  for (const BufferSection& section : rule.sections) {
    const auto content = section.pattern.find_prefilter_content();
    if (!content) continue;
    const std::size_t size = content->literal.bytes.size();
    const std::tuple rank(content->is_fast_pattern && size >= kMinSelectiveBytes,
                          size >= kMinSelectiveBytes && !has_common_values(section.buffer), size);
    if (rank <= best_rank) continue;
    best = {section.buffer, content->literal};
    best_rank = rank;
  }
  return best;
}

void add_message_rule(const std::optional<BufferLiteral>& choice, std::uint32_t rule_index,
                      bool is_http, MessageRules& rules) {
  if (!choice) return rules.unfiltered_rules.push_back(rule_index);
  const bool is_in_body = is_http && get_progress(choice->buffer) == Progress::kBody;
  if (!is_in_body) rules.prefilters[choice->buffer].add_rule(choice->literal, rule_index);
  if (is_in_body || (is_http && choice->buffer == Buffer::kPayload)) {
    rules.body_prefilter.add_rule(choice->literal, rule_index);
  }
}

}  // namespace

bool matches_raw_body(const Rule& rule) {
  return rule.sections.back().buffer == Buffer::kPayload &&
         std::ranges::all_of(rule.sections, [](const BufferSection& section) {
           return get_progress(section.buffer) < Progress::kBody;
         });
}

void BufferPrefilter::add_rule(Literal literal, std::uint32_t rule_index) {
  literal.bytes.erase(0, literal.bytes.size() - std::min(literal.bytes.size(), kMaxLiteralBytes));
  pending_literals_[std::move(literal)].push_back(rule_index);
}

void BufferPrefilter::compile() {
  if (pending_literals_.empty()) return;
  std::vector<Literal> literals;
  for (auto& [literal, rule_indexes] : pending_literals_) {
    literals.push_back(literal);
    rule_indexes_.push_back(std::move(rule_indexes));
  }
  scanner_.emplace(literals);
  pending_literals_.clear();
}

void BufferPrefilter::select_rules(std::string_view bytes, std::vector<std::uint32_t>& scratch,
                                   std::vector<std::uint32_t>& rule_indexes) const {
  if (!scanner_ || bytes.empty()) return;
  scratch.clear();
  scanner_->scan(bytes, scratch);
  sort_unique(scratch);
  for (const std::uint32_t literal_index : scratch) {
    const auto& found = rule_indexes_[literal_index];
    rule_indexes.insert(rule_indexes.end(), found.begin(), found.end());
  }
}

void BufferIndex::add_rule(const Rule& rule, std::uint32_t rule_index) {
  const std::optional<BufferLiteral> choice = choose_buffer_literal(rule);
  for (std::size_t index = 0; index < rules_.size(); ++index) {
    const auto application = static_cast<Application>(index);
    const bool is_http = application == Application::kHttp;
    if (application == Application::kHttp2 ||
        (rule.applications & (is_http ? kHttpVersions : make_application_set(application))) == 0) {
      continue;
    }
    for (const bool is_to_server : {false, true}) {
      if (rule.is_to_server == !is_to_server) continue;
      MessageRules& rules = rules_[index][is_to_server];
      rules.last_progress = std::max(rules.last_progress, std::optional(rule.progress));
      rules.has_raw_body_rules |= matches_raw_body(rule);
      rules.has_file_name_rules |=
          std::ranges::count(rule.sections, Buffer::kFileName, &BufferSection::buffer) != 0;
      add_message_rule(choice, rule_index, is_http, rules);
    }
  }
}

void BufferIndex::compile() {
  for (auto& by_direction : rules_) {
    for (MessageRules& rules : by_direction) {
      for (auto& [buffer, prefilter] : rules.prefilters) prefilter.compile();
      rules.body_prefilter.compile();
    }
  }
}

}  // namespace chainkeeper::ids
