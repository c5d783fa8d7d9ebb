// Cuts, reorders and retransmits random streams, and compares the alerts with a model that sees
// each stream whole.
#include <gtest/gtest.h>

#include <random>

#include "flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

// A small alphabet makes partial and overlapping matches frequent.
constexpr std::string_view kAlphabet = "aaabbbcAB";

// One part of a rule. The first part, and one that is not relative, may match anywhere.
struct Part {
  std::string literal;
  bool ignores_case = false;
  bool is_relative = false;
  int distance = 0;
  int within = 0;         // 0 for none.
  bool is_regex = false;  // Written as a pcre.
};

using ModelRule = std::vector<Part>;

bool matches_at(const Part& part, std::string_view text, std::size_t start) {
  return std::ranges::equal(
      text.substr(start, part.literal.size()), part.literal, [&](char left, char right) {
        return part.ignores_case ? std::tolower(left) == std::tolower(right) : left == right;
      });
}

// Returns the earliest end of an occurrence that starts at or after `first`, or npos. It tracks the
// set of all possible ends of each part.
std::size_t find_occurrence_end(const ModelRule& rule, std::string_view text, std::size_t first) {
  std::size_t occurrence_end = 0;
  std::vector<std::size_t> ends;
  for (const Part& part : rule) {
    if (!part.is_relative && !ends.empty()) occurrence_end = std::max(occurrence_end, ends.front());
    std::vector<std::size_t> next_ends;
    for (std::size_t start = first; start < text.size(); ++start) {
      const std::size_t end = start + part.literal.size();
      const auto follows = [&](std::size_t previous) {
        return start >= previous + part.distance &&
               (part.within == 0 || end <= previous + part.distance + part.within);
      };
      if (matches_at(part, text, start) &&
          (!part.is_relative || std::ranges::any_of(ends, follows)))
        next_ends.push_back(end);
    }
    if (next_ends.empty()) return std::string_view::npos;
    ends = std::move(next_ends);
  }
  return std::max(occurrence_end, ends.front());
}

int count_occurrences(const ModelRule& rule, std::string_view text) {
  int count = 0;
  for (std::size_t end = 0; (end = find_occurrence_end(rule, text, end)) != std::string_view::npos;)
    ++count;
  return count;
}

std::string format_options(const ModelRule& rule) {
  std::string options;
  for (const Part& part : rule) {
    if (part.is_regex) {
      // The class keeps some patterns from having a literal prefix.
      const std::string head = part.literal.size() % 2 == 0 ? fmt::format("[{}]", part.literal[0])
                                                            : part.literal.substr(0, 1);
      options += fmt::format("pcre:\"/{}{}/{}{}\";", head, part.literal.substr(1),
                             part.ignores_case ? "i" : "", part.is_relative ? "R" : "");
      continue;
    }
    options += fmt::format("content:\"{}\";{}", part.literal, part.ignores_case ? "nocase;" : "");
    if (part.is_relative) options += fmt::format("distance:{};", part.distance);
    if (part.within != 0) options += fmt::format("within:{};", part.within);
  }
  return options;
}

class Scenario {
 public:
  explicit Scenario(std::uint32_t seed) : random_(seed) {
    for (int sid = 1; sid <= 8; ++sid) {
      rules_.push_back(draw_rule());
      rule_text_ += make_rule("tcp", format_options(rules_.back()), sid);
    }
  }

  // Returns the number of alerts.
  int run_with_reordering() {
    SCOPED_TRACE(rule_text_);
    Detector detector(rule_text_, {.settings = kUnlimitedAlerts});
    int alert_count = 0;
    for (std::uint16_t port = 1; port <= 6; ++port) {
      Connection connection{{kClient.address, port}};
      connection.initial_sequences = {static_cast<std::uint32_t>(-draw(0, 300)),
                                      static_cast<std::uint32_t>(random_())};
      if (draw(0, 3) > 0) connection.open(detector);
      AlertCounts expected;
      std::vector<HarnessInput> segments;
      for (const Direction direction : {kOut, kIn}) {
        const std::string text = draw_stream();
        add_occurrences(text, expected);
        cut_stream(connection, direction, text, segments);
      }
      send_segments(detector, std::move(segments));
      alert_count += check_alerts(detector, expected);
    }
    EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 0);
    EXPECT_EQ(detector.sum_counter("inspected_bytes"), stream_byte_count_);
    detector.advance_time(std::chrono::hours(3));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
    return alert_count;
  }

  // Loses segments, with a limit that makes the detector skip some of the gaps. Each run of bytes
  // between two gaps must then match as a stream of its own. Returns the number of alerts.
  int run_with_loss() {
    SCOPED_TRACE(rule_text_);
    Detector detector(
        rule_text_,
        {.settings = kUnlimitedAlerts + fmt::format("max_out_of_order_bytes = {}",
                                                    std::array{0, 100, 1000, 99999}[draw(0, 3)])});
    Connection connection;
    if (draw(0, 3) > 0) connection.open(detector);
    AlertCounts expected;
    for (int run_count = 0; run_count < 30; ++run_count) {
      const std::string text = draw_stream();
      add_occurrences(text, expected);
      connection.write(detector, kOut, text, draw(1, 100));
      connection.make_next_segment(kOut, draw_text(draw(1, 20)));
      if (draw(0, 1) == 0) detector.send(connection.make_next_segment(kIn, ""));
      if (draw(0, 4) == 0) detector.fail_over();
    }
    return check_alerts(detector, expected);
  }

 private:
  void add_occurrences(std::string_view text, AlertCounts& counts) const {
    for (std::size_t index = 0; index < rules_.size(); ++index) {
      if (const int count = count_occurrences(rules_[index], text)) counts[index + 1] += count;
    }
  }

  static int check_alerts(Detector& detector, const AlertCounts& expected) {
    EXPECT_EQ(detector.take_alerts(), expected);
    int alert_count = 0;
    for (const auto& [sid, count] : expected) alert_count += count;
    return alert_count;
  }

  int draw(int minimum, int maximum) {
    return minimum + static_cast<int>(random_() % (maximum - minimum + 1));
  }

  std::string draw_text(int size) {
    std::string text(size, ' ');
    for (char& character : text) character = kAlphabet[draw(0, kAlphabet.size() - 1)];
    return text;
  }

  ModelRule draw_rule() {
    ModelRule rule(draw(1, 3));
    for (Part& part : rule) {
      part.literal = draw_text(draw(0, 2) == 0 ? draw(8, 30) : draw(2, 7));
      part.ignores_case = draw(0, 2) == 0;
      part.is_relative = &part != rule.data() && draw(0, 3) > 0;
      part.is_regex = draw(0, 4) == 0;
      if (!part.is_relative || part.is_regex) continue;
      part.distance = draw(0, 5);
      part.within = draw(0, 1) == 0 ? 0 : static_cast<int>(part.literal.size()) + draw(0, 25);
    }
    return rule;
  }

  // Mixes random bytes with whole and truncated literals of the rules.
  std::string draw_stream() {
    std::string text;
    for (int count = draw(1, 12); count > 0; --count) {
      for (const Part& part : rules_[draw(0, rules_.size() - 1)]) {
        text += draw_text(draw(0, 10)) +
                part.literal.substr(0, part.literal.size() - (draw(0, 5) == 0 ? 1 : 0));
      }
    }
    stream_byte_count_ += text.size();
    return text;
  }

  void cut_stream(const Connection& connection, Direction direction, std::string_view text,
                  std::vector<HarnessInput>& segments) {
    const int max_size = std::array{1, 4, 20, 200}[draw(0, 3)];
    const int retransmission_percent = draw(0, 1) * 20;
    for (int offset = 0; offset < std::ssize(text);) {
      const int size = draw(1, max_size);
      segments.push_back(connection.make_segment(direction, offset, text.substr(offset, size)));
      if (draw(0, 99) < retransmission_percent) {
        const int repeated_offset = std::max(0, offset - draw(0, 30));
        segments.push_back(connection.make_segment(direction, repeated_offset,
                                                   text.substr(repeated_offset, draw(1, 60))));
      }
      offset += size;
    }
  }

  void send_segments(Detector& detector, std::vector<HarnessInput> segments) {
    const int max_displacement = std::array{0, 0, 3, 30, 1000}[draw(0, 4)];
    const int last_index = static_cast<int>(segments.size()) - 1;
    for (int index = 0; index < last_index; ++index) {
      std::swap(segments[index],
                segments[draw(index, std::min(index + max_displacement, last_index))]);
    }
    for (auto next = segments.begin(); next != segments.end();) {
      const auto end = next + std::min<std::ptrdiff_t>(draw(1, 20), segments.end() - next);
      for (const HarnessResult& result : detector.send_batch({next, end}))
        EXPECT_TRUE(result.is_forwarded);
      next = end;
      if (draw(0, 4) == 0) detector.fail_over();
    }
  }

  std::mt19937 random_;
  std::vector<ModelRule> rules_;
  std::string rule_text_;
  std::size_t stream_byte_count_ = 0;
};

void run_seeds(int (Scenario::*run)()) {
  const char* seed_count_text = std::getenv("CHAINKEEPER_IDS_SEEDS");
  const int seed_count = seed_count_text != nullptr ? std::stoi(seed_count_text) : 100;
  int alert_count = 0;
  for (int seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    alert_count += (Scenario(seed).*run)();
  }
  EXPECT_GT(alert_count, 50 * seed_count);
}

TEST(IdsStreamPropertyTest, I7FindsEachOccurrenceOnceHoweverTheStreamArrives) {
  run_seeds(&Scenario::run_with_reordering);
}

TEST(IdsStreamPropertyTest, I8FindsEachOccurrenceBetweenGapsOnce) {
  run_seeds(&Scenario::run_with_loss);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
