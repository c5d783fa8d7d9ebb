#include "regex_prefix.h"

#include <algorithm>
#include <cctype>

#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxPrefixCount = 64;

struct RegexPrefix {
  std::string bytes;
  bool is_whole =
      false;  // `bytes` is the whole match of its subpattern, so the next may extend it.
};

using RegexPrefixes = std::vector<RegexPrefix>;

RegexPrefixes make_unknown() { return {{}}; }
RegexPrefixes make_literal(std::string bytes) { return {{std::move(bytes), true}}; }

void mark_partial(RegexPrefixes& prefixes) {
  for (RegexPrefix& prefix : prefixes) prefix.is_whole = false;
}

RegexPrefixes concatenate(RegexPrefixes heads, const RegexPrefixes& tails) {
  if (heads.size() * tails.size() > kMaxPrefixCount && heads.size() > 1 && tails.size() > 1) {
    mark_partial(heads);
  }
  RegexPrefixes result;
  for (const RegexPrefix& head : heads) {
    if (!head.is_whole) {
      result.push_back(head);
      continue;
    }
    for (const RegexPrefix& tail : tails)
      result.push_back({head.bytes + tail.bytes, tail.is_whole});
  }
  return result;
}

// A recursive-descent parser that understands literals, groups and alternation. Any other construct
// ends the prefix, and one that could change the meaning of later text voids the whole result.
class PrefixParser {
 public:
  explicit PrefixParser(std::string_view pattern) : rest_(pattern) {}

  bool is_understood() const { return is_understood_ && rest_.empty(); }

  RegexPrefixes parse_alternation() {
    RegexPrefixes prefixes;
    do {
      RegexPrefixes sequence = make_literal("");
      while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')') {
        sequence = concatenate(std::move(sequence), apply_quantifier(parse_atom()));
      }
      prefixes.insert(prefixes.end(), sequence.begin(), sequence.end());
    } while (consume("|"));
    return prefixes;
  }

  // Returns the runs of literal bytes outside groups. The first starts the pattern, and may be
  // empty.
  std::vector<std::string> parse_literal_runs() {
    std::vector<std::string> runs(1);
    while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')') {
      if (consume("{")) {
        rest_.remove_prefix(std::min(rest_.find_first_not_of("0123456789,}"), rest_.size()));
        runs.emplace_back();
        continue;
      }
      const bool is_group = rest_[0] == '(';
      const RegexPrefixes atom = apply_quantifier(parse_atom());
      if (is_group || !atom[0].is_whole) {
        runs.emplace_back();
      } else {
        runs.back() += atom[0].bytes;
      }
    }
    if (!is_understood() || has_escape_argument_) runs.resize(1);
    return runs;
  }

 private:
  bool consume(std::string_view token) {
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }

  char take_character() {
    if (rest_.empty()) return '\0';
    const char character = rest_[0];
    rest_.remove_prefix(1);
    return character;
  }

  RegexPrefixes apply_quantifier(RegexPrefixes atom) {
    if (rest_.starts_with('?') || rest_.starts_with('*') || rest_.starts_with("{0")) {
      return make_unknown();
    }
    if (rest_.starts_with('+') || rest_.starts_with('{')) mark_partial(atom);
    return atom;
  }

  RegexPrefixes parse_atom() {
    const char character = take_character();
    if (character == '(') return parse_group();
    if (character == '\\') return parse_escape();
    if (character == '^') return make_literal("");
    if (character == '[') skip_class();
    if (std::string_view("[.$?*+{").find(character) != std::string_view::npos)
      return make_unknown();
    return make_literal({character});
  }

  RegexPrefixes parse_group() {
    // Neither a back reference nor a group with its own case rule changes the text after it.
    if (consume("?P=") || consume("?i:")) {
      parse_alternation();
      consume(")");
      return make_unknown();
    }
    const bool is_assertion = consume("?=") || consume("?!") || consume("?<=") || consume("?<!");
    if (!is_assertion && (consume("?P<") || consume("?<"))) {
      rest_.remove_prefix(rest_.find('>') + 1);
    } else if (!consume("?:") && (rest_.starts_with('?') || rest_.starts_with('*'))) {
      is_understood_ = false;
    }
    const RegexPrefixes prefixes = parse_alternation();
    consume(")");
    return is_assertion ? make_literal("") : prefixes;
  }

  RegexPrefixes parse_escape() {
    const char character = take_character();
    if (character == 'b') return make_literal("");
    if (character == 'r') return make_literal("\r");
    if (character == 'n') return make_literal("\n");
    if (character == 't') return make_literal("\t");
    if (character == 'x' && rest_.size() >= 2 && get_digit_value(rest_[0]) < 16 &&
        get_digit_value(rest_[1]) < 16) {
      const int high = get_digit_value(take_character());
      return make_literal({static_cast<char>(high * 16 + get_digit_value(take_character()))});
    }
    check_escape(character);
    has_escape_argument_ |=
        std::string_view("0123456789gkNopPx").find(character) != std::string_view::npos;
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ? make_unknown()
                                                                    : make_literal({character});
  }

  // These escapes quote or hide the characters that follow them.
  void check_escape(char character) {
    if (character == 'Q' || character == 'E' || character == 'c') is_understood_ = false;
  }

  void skip_class() {
    consume("^");
    consume("]");
    while (!rest_.empty() && !consume("]")) {
      if (rest_.starts_with("[:")) is_understood_ = false;
      if (take_character() == '\\') check_escape(take_character());
    }
  }

  std::string_view rest_;
  bool is_understood_ = true;
  bool has_escape_argument_ = false;  // Its characters look like literals.
};

}  // namespace

std::vector<std::string> find_regex_prefixes(std::string_view pattern) {
  PrefixParser parser(pattern);
  std::vector<std::string> literals;
  for (RegexPrefix& prefix : parser.parse_alternation()) {
    if (prefix.bytes.empty()) return {};
    literals.push_back(std::move(prefix.bytes));
  }
  if (!parser.is_understood()) return {};
  return literals;
}

std::string find_required_literal(std::string_view pattern) {
  std::vector<std::string> runs = PrefixParser(pattern).parse_literal_runs();
  runs.front().clear();
  return std::ranges::max(runs, {}, &std::string::size);
}

}  // namespace chainkeeper::ids
