#include "transform.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <new>
#include <utility>

#include <fmt/format.h>
#include <zlib.h>

#include "application/digest.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

using Transform = TransformList::Transform;
using LiteralSource = TransformList::LiteralSource;

constexpr std::size_t kMaxTransformCount = 16;
constexpr std::size_t kTransformedBytesPerStep = 8;
constexpr std::int64_t kDefaultInflatedBytes = 1024;
constexpr std::int64_t kMaxTransformOutputBytes = 1 << 20;

void prepend_dot(std::string_view input, std::string& output) { output.append(".").append(input); }

void lowercase_all(std::string_view input, std::string& output) {
  output.resize(input.size());
  std::ranges::transform(input, output.begin(), to_lower);
}

void uppercase_all(std::string_view input, std::string& output) {
  output.resize(input.size());
  std::ranges::transform(input, output.begin(), to_upper);
}

void strip_whitespace(std::string_view input, std::string& output) {
  std::erase_if(output.assign(input), is_whitespace);
}

// Keeps the first character of each run of whitespace.
void compress_whitespace(std::string_view input, std::string& output) {
  std::ranges::unique_copy(input, std::back_inserter(output), [](char first, char second) {
    return is_whitespace(first) && is_whitespace(second);
  });
}

void lowercase_header_names(std::string_view input, std::string& output) {
  bool is_name = true;
  for (char& character : output.assign(input)) {
    if (is_name) character = to_lower(character);
    is_name = character == '\n' || (is_name && character != ':');
  }
}

void strip_pseudo_headers(std::string_view input, std::string& output) {
  while (!input.empty()) {
    const std::size_t length = std::min(input.find('\n'), input.size() - 1) + 1;
    if (!input.starts_with(':')) output.append(input, 0, length);
    input.remove_prefix(length);
  }
}

void decode_form_encoding(std::string_view input, std::string& output) {
  for (std::size_t index = 0; index < input.size(); ++index) {
    const auto byte = input[index] == '%' ? read_hex_byte(input.substr(index + 1)) : std::nullopt;
    output.push_back(byte.value_or(input[index] == '+' ? ' ' : input[index]));
    if (byte) index += 2;
  }
}

void hash_with_md5(std::string_view input, std::string& output) {
  append_digest("MD5", input, output);
}

void hash_with_sha1(std::string_view input, std::string& output) {
  append_digest("SHA1", input, output);
}

void hash_with_sha256(std::string_view input, std::string& output) {
  append_digest("SHA256", input, output);
}

template <void (*apply)(std::string_view, std::string&)>
Transform parse_plain_transform(std::string_view value, const VariableList& /*variables*/) {
  if (!value.empty()) throw_unexpected("no value", value);
  return [](auto input, auto& output, SearchState& /*state*/) { apply(input, output); };
}

// Without a match the buffer stays unchanged, as in Suricata.
Transform parse_pcrexform(std::string_view value, const VariableList& /*variables*/) {
  const Regex regex(remove_quotes(value), "");
  if (regex.count_capture_groups() != 1) throw_unexpected("exactly one capture group", value);
  return [regex](std::string_view input, std::string& output, SearchState& state) {
    output = regex.find_capture(input, state.step_budget).value_or(input);
  };
}

// Returns the key of `xor`, or nothing if the buffer is too short to hold it.
using XorKeySource = std::function<std::string(std::string_view input, const SearchState&)>;

XorKeySource parse_xor_key(std::string_view text, const VariableList& variables) {
  const std::vector<std::string_view> words = split_items(text, " \t");
  if (words[0] == "extract" && words.size() == 3) {
    const std::size_t size = parse_integer(words[1], 1, UINT8_MAX);
    const std::size_t offset = parse_integer(words[2], 0, kMaxOffset);
    return [=](std::string_view input, const SearchState& /*state*/) {
      return std::string(offset + size <= input.size() ? input.substr(offset, size) : "");
    };
  }
  if (words[0] == "var" && (words.size() == 2 || words.size() == 3)) {
    const auto index = variables.parse_operand(words[1]).variable_index;
    if (!index) throw_unexpected("the name of a variable", words[1]);
    const std::int64_t size =
        words.size() == 3 ? parse_integer(words[2], 1, 8) : variables.get_byte_count(*index);
    if (size == 0) throw_unexpected("a byte count after the variable", text);
    return [size, index = *index](std::string_view /*input*/, const SearchState& state) {
      std::string key;
      for (auto count = size; count-- > 0;) {
        key.push_back(static_cast<char>(state.variables[index] >> (8 * count)));
      }
      return key;
    };
  }
  std::string key = decode_hex(remove_quotes(text));
  if (key.empty()) throw_unexpected("a key of at least one byte", text);
  return [key](std::string_view /*input*/, const SearchState& /*state*/) { return key; };
}

Transform parse_xor(std::string_view value, const VariableList& variables) {
  std::size_t offset = 0;
  XorKeySource get_key;
  for (std::string_view item : split_items(value, ",")) {
    if (consume_prefix(item, "offset")) {
      offset = parse_integer(item, 0, kMaxOffset);
    } else {
      get_key = parse_xor_key(item, variables);
    }
  }
  if (!get_key) throw_unexpected("a key", value);
  return [=](std::string_view input, std::string& output, SearchState& state) {
    output = input;
    const std::string key = get_key(input, state);
    for (std::size_t index = offset; !key.empty() && index < output.size(); ++index) {
      output[index] = static_cast<char>(output[index] ^ key[(index - offset) % key.size()]);
    }
  };
}

// If nothing can be decoded the buffer stays unchanged, as in Suricata.
Transform parse_from_base64(std::string_view value, const VariableList& /*variables*/) {
  std::size_t offset = 0;
  std::size_t size = 0;
  std::string_view mode = "rfc4648";
  for (std::string_view item : split_items(value, ",")) {
    if (consume_prefix(item, "offset")) {
      offset = parse_integer(item, 0, UINT16_MAX);
    } else if (consume_prefix(item, "bytes")) {
      size = parse_integer(item, 0, UINT16_MAX);
    } else if (consume_prefix(item, "mode") &&
               (item == "rfc4648" || item == "rfc2045" || item == "strict")) {
      mode = item;
    } else {
      throw_unsupported_argument("from_base64", item);
    }
  }
  return [offset, size, is_strict = mode == "strict", is_mime = mode == "rfc2045"](
             std::string_view input, std::string& output, SearchState& /*state*/) {
    if (offset + size <= input.size()) {
      const std::string_view text = input.substr(offset, size == 0 ? input.size() : size);
      if (decode_base64(text, output, is_mime) < text.size() && is_strict) output.clear();
    }
    if (output.empty()) output = input;
  };
}

// The output ends at `max-size`, or at the first error in the input.
template <int kWindowBits>
Transform parse_inflation(std::string_view value, const VariableList& /*variables*/) {
  std::size_t max_size = kDefaultInflatedBytes;
  if (!value.empty()) {
    if (!consume_prefix(value, "max-size")) throw_unexpected("'max-size N'", value);
    max_size = parse_integer(value, 1, kMaxTransformOutputBytes);
  }
  return [max_size](std::string_view input, std::string& output, SearchState& /*state*/) {
    output.resize(max_size);
    z_stream stream{.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(input.data())),
                    .avail_in = static_cast<uInt>(input.size()),
                    .next_out = reinterpret_cast<Bytef*>(output.data()),
                    .avail_out = static_cast<uInt>(output.size())};
    if (inflateInit2(&stream, kWindowBits) != Z_OK) throw std::bad_alloc();
    const int status = inflate(&stream, Z_FINISH);
    inflateEnd(&stream);
    if (status == Z_MEM_ERROR) throw std::bad_alloc();
    output.resize(stream.total_out);
  };
}

// A negative offset or size counts from the end of the buffer.
Transform parse_subslice(std::string_view value, const VariableList& /*variables*/) {
  std::vector<std::string_view> items = split_items(value, ",");
  const bool truncates = std::erase(items, "truncate") > 0;
  if (items.empty() || items.size() > 2) throw_unexpected("'offset[, size][, truncate]'", value);
  const Position offset = parse_integer(items[0], -kMaxOffset, kMaxOffset);
  const Position size = items.size() == 2 ? parse_integer(items[1], -kMaxOffset, kMaxOffset) : 0;
  return [=](std::string_view input, std::string& output, SearchState& /*state*/) {
    const Position input_size = std::ssize(input);
    Position begin = offset < 0 ? input_size + offset : offset;
    if (truncates) begin = std::max<Position>(begin, 0);
    Position end = size > 0 ? begin + size : input_size + size;
    if (truncates) end = std::min(end, input_size);
    if (begin >= 0 && begin < end && end <= input_size) output = input.substr(begin, end - begin);
  };
}

struct TransformKeyword {
  Transform (*parse)(std::string_view value, const VariableList&) = nullptr;
  LiteralSource literal_source = LiteralSource::kUnknown;
};

const std::map<std::string_view, TransformKeyword>& get_transform_keywords() {
  using enum LiteralSource;
  static const std::map<std::string_view, TransformKeyword> keywords{
      {"dotprefix", {parse_plain_transform<prepend_dot>, kWithoutLeadingDot}},
      {"to_lowercase", {parse_plain_transform<lowercase_all>, kAnyCase}},
      {"to_uppercase", {parse_plain_transform<uppercase_all>, kAnyCase}},
      {"header_lowercase", {parse_plain_transform<lowercase_header_names>, kAnyCase}},
      {"strip_whitespace", {parse_plain_transform<strip_whitespace>}},
      {"compress_whitespace", {parse_plain_transform<compress_whitespace>}},
      {"strip_pseudo_headers", {parse_plain_transform<strip_pseudo_headers>}},
      {"url_decode", {parse_plain_transform<decode_form_encoding>}},
      {"to_md5", {parse_plain_transform<hash_with_md5>}},
      {"to_sha1", {parse_plain_transform<hash_with_sha1>}},
      {"to_sha256", {parse_plain_transform<hash_with_sha256>}},
      {"pcrexform", {parse_pcrexform, kSame}},
      {"subslice", {parse_subslice, kSame}},
      {"xor", {parse_xor}},
      {"from_base64", {parse_from_base64}},
      {"gunzip", {parse_inflation<MAX_WBITS + 16>}},
      {"zlib_deflate", {parse_inflation<MAX_WBITS>}},
  };
  return keywords;
}

}  // namespace

bool TransformList::has_keyword(std::string_view keyword) {
  return get_transform_keywords().contains(keyword);
}

void TransformList::add_transform(std::string_view keyword, std::string_view value,
                                  const VariableList& variables) {
  if (steps_.size() == kMaxTransformCount) {
    throw UnsupportedRule(keyword, fmt::format("more than {} transforms", kMaxTransformCount));
  }
  const TransformKeyword& entry = get_transform_keywords().at(keyword);
  steps_.push_back({entry.parse(value, variables), entry.literal_source});
}

std::string_view TransformList::apply(std::string_view bytes, TransformScratch& scratch,
                                      SearchState& state) const {
  for (std::size_t index = 0; index < steps_.size() && state.step_budget >= 0; ++index) {
    std::string& output = scratch[index % 2];
    output.clear();
    steps_[index].transform(bytes, output, state);
    state.step_budget -= 1 + std::max(bytes.size(), output.size()) / kTransformedBytesPerStep;
    bytes = output;
  }
  return bytes;
}

std::optional<Literal> TransformList::find_input_literal(Literal literal) const {
  for (const Step& step : steps_) {
    if (step.literal_source == LiteralSource::kAnyCase) {
      literal = {to_lowercase(literal.bytes), true};
    } else if (step.literal_source == LiteralSource::kWithoutLeadingDot) {
      if (literal.bytes.starts_with('.')) literal.bytes.erase(0, 1);
    }
    if (step.literal_source == LiteralSource::kUnknown || literal.bytes.empty()) {
      return std::nullopt;
    }
  }
  return literal;
}

std::size_t decode_base64(std::string_view text, std::string& output, bool skips_other_characters) {
  static constexpr auto kValues = [] {
    constexpr std::string_view kAlphabet =
        "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    std::array<std::uint8_t, 256> values{};
    values.fill(UINT8_MAX);
    for (std::uint8_t value = 0; const unsigned char digit : kAlphabet) values[digit] = value++;
    return values;
  }();
  std::uint32_t bits = 0;
  unsigned bit_count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const std::uint8_t value = kValues[static_cast<std::uint8_t>(text[index])];
    if (value == UINT8_MAX) {
      if (text[index] != '=' && !skips_other_characters) return index;
      if (text[index] == '=') bit_count = 0;
      continue;
    }
    bits = (bits << 6U) | value;
    bit_count += 6;
    if (bit_count < 8) continue;
    bit_count -= 8;
    output.push_back(static_cast<char>(bits >> bit_count));
  }
  return text.size();
}

}  // namespace chainkeeper::ids
