// Selects the few rules with buffer keywords that a message may match.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "../literal_scanner.h"
#include "../rule.h"

namespace chainkeeper::ids {

// The rules whose prefilter literal is in one buffer.
class BufferPrefilter {
 public:
  static constexpr std::size_t kMaxLiteralBytes = LiteralScanner::kMaxLiteralBytes;

  void add_rule(Literal literal, std::uint32_t rule_index, BufferPattern::Bounds bounds = {});
  void compile();

  // Appends the rules whose literal occurs in `bytes` within their bounds. `scratch` is
  // overwritten.
  void select_rules(std::string_view bytes, LiteralHits& scratch,
                    std::vector<std::uint32_t>& rule_indexes) const;

 private:
  struct Entry {
    std::uint32_t rule_index = 0;
    std::int32_t max_offset = 0;  // Of the literal's first occurrence.
    std::int32_t max_buffer_size = 0;
  };

  std::map<Literal, std::vector<Entry>> pending_literals_;  // Empty after compile().
  std::optional<LiteralScanner> scanner_;
  std::vector<Entry> entries_;
  std::vector<std::uint32_t> entry_offsets_{0};  // By literal index, and one more for the end.
};

// Returns whether an HTTP rule has payload keywords, and otherwise only buffers of the head. Those
// keywords also see the body with its codings.
bool matches_raw_body(const Rule& rule);

// The rules for the messages of one protocol in one direction.
struct MessageRules {
  struct BufferRules {
    BufferPrefilter prefilter;
    std::array<bool, 4> has_progress{};  // By Rule::progress.
  };

  std::map<Buffer, BufferRules> by_buffer;
  BufferPrefilter body_prefilter;  // For all buffers that are parts of an HTTP body.
  std::vector<std::uint32_t> unfiltered_rules;
  std::optional<Progress> last_progress;  // The latest that a rule needs. Nothing without rules.
  bool has_raw_body_rules = false;
  bool has_file_name_rules = false;

  bool needs_progress(Progress progress) const { return last_progress >= progress; }
};

class BufferIndex {
 public:
  // `rule` has sections.
  void add_rule(const Rule& rule, std::uint32_t rule_index);

  // Call once, after the last rule was added.
  void compile();

  const MessageRules& get_rules(Application application, bool is_to_server) const {
    if (application == Application::kHttp2) application = Application::kHttp;
    return rules_[static_cast<std::size_t>(application)][is_to_server];
  }

 private:
  std::array<std::array<MessageRules, 2>, kApplicationNames.size()> rules_;
};

}  // namespace chainkeeper::ids
