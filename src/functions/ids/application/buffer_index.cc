#include "buffer_index.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace chainkeeper::ids {
namespace {

struct BufferLiteral {
  Buffer buffer = Buffer::kPayload;
  Literal literal;
  BufferPattern::Bounds bounds;
};

// Nearly all messages have one of two values in these buffers.
bool has_standard_values(Buffer buffer) {
  return buffer == Buffer::kHttpMethod || buffer == Buffer::kHttpStatusCode ||
         buffer == Buffer::kHttpStatusMessage || buffer == Buffer::kHttpProtocol;
}

// Most messages have one of a few values in these buffers, so a literal there selects badly.
bool has_common_values(Buffer buffer) {
  return has_standard_values(buffer) || buffer == Buffer::kHttpContentType ||
         buffer == Buffer::kHttpHeaderNames || buffer == Buffer::kHttpConnection ||
         buffer == Buffer::kHttpAccept || buffer == Buffer::kHttpAcceptEncoding ||
         buffer == Buffer::kHttpAcceptLanguage;
}

std::optional<BufferLiteral> choose_buffer_literal(const Rule& rule) {
  std::optional<BufferLiteral> best;
  std::tuple<bool, bool, bool, std::size_t> best_rank;
  for (const BufferSection& section : rule.sections) {
    const auto content = section.pattern.find_prefilter_content();
    if (!content) continue;
    const std::size_t size = content->literal.bytes.size();
    const std::tuple rank(content->is_fast_pattern && size >= kMinSelectiveBytes,
                          size >= kMinSelectiveBytes && !has_common_values(section.buffer),
                          !has_standard_values(section.buffer) &&
                              section.buffer != Buffer::kPayload &&
                              get_progress(section.buffer) < Progress::kBody,
                          size);
    if (rank <= best_rank) continue;
    best = {section.buffer, content->literal, section.pattern.find_bounds(content->literal)};
    best_rank = rank;
  }
  return best;
}

void add_message_rule(const std::optional<BufferLiteral>& choice, std::uint32_t rule_index,
                      Progress progress, bool is_http, MessageRules& rules) {
  if (!choice) return rules.unfiltered_rules.push_back(rule_index);
  const bool is_in_body = is_http && get_progress(choice->buffer) == Progress::kBody;
  if (!is_in_body) {
    auto& [prefilter, has_progress] = rules.by_buffer[choice->buffer];
    prefilter.add_rule(choice->literal, rule_index, choice->bounds);
    has_progress[static_cast<std::size_t>(progress)] = true;
  }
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

void BufferPrefilter::add_rule(Literal literal, std::uint32_t rule_index,
                               BufferPattern::Bounds bounds) {
  literal.bytes.erase(0, literal.bytes.size() - std::min(literal.bytes.size(), kMaxLiteralBytes));
  const auto narrow_bound = [](Position bound) -> std::int32_t {
    return std::clamp<Position>(bound, -1, INT32_MAX);
  };
  pending_literals_[literal].push_back(
      {rule_index, narrow_bound(bounds.literal_end - std::ssize(literal.bytes)),
       narrow_bound(bounds.buffer_size)});
}

void BufferPrefilter::compile() {
  if (pending_literals_.empty()) return;
  std::vector<Literal> literals;
  for (const auto& [literal, entries] : pending_literals_) {
    literals.push_back(literal);
    entries_.insert(entries_.end(), entries.begin(), entries.end());
    entry_offsets_.push_back(entries_.size());
  }
  scanner_.emplace(literals);
  pending_literals_.clear();
}

void BufferPrefilter::select_rules(std::string_view bytes, LiteralHits& scratch,
                                   std::vector<std::uint32_t>& rule_indexes) const {
  if (!scanner_ || bytes.empty()) return;
  scanner_->scan(bytes, scratch);
  for (const LiteralHits::Hit& hit : scratch.get_hits()) {
    for (auto index = entry_offsets_[hit.index]; index < entry_offsets_[hit.index + 1]; ++index) {
      const Entry& entry = entries_[index];
      if (hit.first - bytes.data() <= entry.max_offset &&
          std::ssize(bytes) <= entry.max_buffer_size)
        rule_indexes.push_back(entry.rule_index);
    }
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
      add_message_rule(choice, rule_index, rule.progress, is_http, rules);
    }
  }
}

void BufferIndex::compile() {
  for (auto& by_direction : rules_) {
    for (MessageRules& rules : by_direction) {
      for (auto& [buffer, buffer_rules] : rules.by_buffer) buffer_rules.prefilter.compile();
      rules.body_prefilter.compile();
    }
  }
}

}  // namespace chainkeeper::ids
