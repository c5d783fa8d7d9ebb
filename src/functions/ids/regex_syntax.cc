#include "regex_syntax.h"

#include <utility>

#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

// PCRE2 has accepted the pattern, which bounds the recursion.
class RegexParser {
 public:
  using enum RegexNode::Kind;

  explicit RegexParser(std::string_view pattern) : rest_(pattern) {}

  bool is_understood() const { return is_understood_ && rest_.empty(); }

  RegexNode parse_alternation() {
    RegexNode alternation{.kind = kAlternation};
    do {
      RegexNode& sequence = alternation.children.emplace_back();
      while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')') {
        parse_quantifiers(sequence.children.emplace_back(parse_atom()));
      }
    } while (consume("|"));
    return std::move(alternation.children.size() == 1 ? alternation.children[0] : alternation);
  }

 private:
  static bool is_one_of(char character, std::string_view characters) {
    return characters.find(character) != std::string_view::npos;
  }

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

  void parse_quantifiers(RegexNode& node) {
    while (!rest_.empty()) {
      if (is_one_of(rest_[0], "?*+")) {
        node.is_optional |= rest_[0] != '+';
        node.is_repeated |= take_character() != '?';
      } else if (rest_.size() > 1 && rest_[0] == '{' && is_one_of(rest_[1], "0123456789, ")) {
        // Any other form is a literal in some versions of PCRE2.
        take_character();
        is_understood_ &= get_digit_value(rest_[0]) < 10;
        node.is_optional |= rest_[0] == '0';
        node.is_repeated = node.has_count = true;
        skip_digits();
        if (consume(",")) skip_digits();
        is_understood_ &= consume("}");
      } else {
        return;
      }
      if (!consume("?")) consume("+");
    }
  }

  void skip_digits() {
    while (!rest_.empty() && get_digit_value(rest_[0]) < 10) take_character();
  }

  RegexNode parse_atom() {
    const std::string_view start = rest_;
    const char character = take_character();
    RegexNode node{.kind = kByte, .byte = character};
    if (character == '(') node = parse_group();
    if (character == '\\') node = parse_escape();
    if (character == '^' || character == '$') node.kind = kAssertion;
    if (character == '[' || character == '.') node.kind = kClass;
    if (character == '[') skip_class();
    node.text = start.substr(0, start.size() - rest_.size());
    return node;
  }

  RegexNode parse_group() {
    const bool is_assertion = consume("?=") || consume("?!") || consume("?<=") || consume("?<!");
    const bool is_unknown = !is_assertion && (consume("?P=") || consume("?i:") || consume("?-i:"));
    if (consume("?P<") || (!rest_.starts_with("?<*") && consume("?<"))) {
      rest_.remove_prefix(rest_.find('>') + 1);
    } else if (!consume("?:") && (rest_.starts_with('?') || rest_.starts_with('*'))) {
      is_understood_ = false;
    }
    RegexNode group = parse_alternation();
    consume(")");
    if (is_assertion || is_unknown) group = {.kind = is_assertion ? kAssertion : kUnknown};
    return group;
  }

  RegexNode parse_escape() {
    const char character = take_character();
    if (const auto index = std::string_view("rntf").find(character);
        index != std::string_view::npos) {
      return {.kind = kByte, .byte = "\r\n\t\f"[index]};
    }
    if (const auto byte = read_hex_byte(rest_); byte && character == 'x') {
      rest_.remove_prefix(2);
      return {.kind = kByte, .byte = *byte};
    }
    if (is_one_of(character, "bBAZz")) return {.kind = kAssertion};
    if (is_one_of(character, "sSdDwWhHvV")) return {.kind = kClass};
    if (get_digit_value(character) < 10) {
      skip_digits();
      return {.kind = kUnknown};
    }
    is_understood_ &= to_lower(character) == to_upper(character);
    return {.kind = kByte, .byte = character};
  }

  void skip_class() {
    consume("^");
    consume("]");
    while (!rest_.empty() && !consume("]")) {
      if (rest_.starts_with("[:")) is_understood_ = false;
      // These escapes quote or hide the characters that follow them.
      if (take_character() == '\\' && is_one_of(take_character(), "QEc")) is_understood_ = false;
    }
  }

  std::string_view rest_;
  bool is_understood_ = true;
};

}  // namespace

std::optional<RegexNode> parse_regex(std::string_view pattern) {
  RegexParser parser(pattern);
  RegexNode root = parser.parse_alternation();
  if (!parser.is_understood()) return std::nullopt;
  if (root.kind == RegexNode::Kind::kSequence) return root;
  return RegexNode{.children = {std::move(root)}};
}

}  // namespace chainkeeper::ids
