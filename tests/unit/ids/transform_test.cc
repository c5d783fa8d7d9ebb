// The transforms, and the other keywords that need a buffer.
#include <gtest/gtest.h>

#include <string_view>

#include "functions/ids/literal_search.h"
#include "functions/ids/payload_options.h"
#include "functions/ids/rule_syntax.h"

namespace chainkeeper::ids {
namespace {

using namespace std::string_view_literals;

BufferPattern parse_pattern(std::string_view text, VariableList& variables) {
  PayloadOptions options(variables);
  for (const RuleOption& option : split_options(text))
    options.add_option(option.keyword, option.value);
  return options.take_pattern();
}

BufferPattern parse_pattern(std::string_view text) {
  VariableList variables;
  return parse_pattern(text, variables);
}

// Also checks that a match has the pattern's prefilter literal.
bool matches_options(std::string_view options, std::string_view buffer) {
  const BufferPattern pattern = parse_pattern(options);
  TransformScratch scratch;
  SearchState state{.step_budget = 10'000};
  const bool is_match = pattern.matches_buffer(buffer, /*is_open=*/false, scratch, state);
  if (const auto content = pattern.find_prefilter_content(); content && is_match) {
    EXPECT_NE(find_literal(buffer, content->literal), std::string_view::npos) << options;
  }
  return is_match;
}

TEST(IdsTransformTest, TransformsTheBuffer) {
  struct TransformCase {
    std::string_view transform;
    std::string_view input;
    std::string_view expected_content;
  };
  const std::vector<TransformCase> cases{
      {"dotprefix", "a.example", ".a.example"},
      {"to_lowercase", "AbC\xc4", "abc|c4|"},
      {"to_uppercase; dotprefix", "AbC", ".ABC"},
      {"header_lowercase", "Host: A:B\r\nX-Y: Z", "host: A:B|0d0a|x-y: Z"},
      {"strip_pseudo_headers", ":path: /\r\nhost: a\r\n:x", "host: a|0d0a|"},
      {"strip_whitespace", " a\t\r\nb\v", "ab"},
      {"compress_whitespace", "a\t  b  c", "a|09|b c"},
      {"url_decode", "a+b%2Fc%zz%4", "a b/c%zz%4"},
      {"to_md5", "abc", "|900150983cd24fb0d6963f7d28e17f72|"},
      {"to_sha1", "abc", "|a9993e364706816aba3e25717850c26c9cd0d89d|"},
      {"to_sha256", "abc", "|ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad|"},
      {R"x(pcrexform:"id=(\d+)")x", "a?id=42&b", "42"},
      {R"x(pcrexform:"id=(\d+)")x", "other", "other"},
      {R"(xor:"2001")", "ABCD", "aCcE"},
      {"xor:offset 1, extract 1 0", " AB", " ab"},
      {"xor:extract 1 3", " AB", " AB"},
      {"from_base64", "ZXZpbA== YQ", "evil"},
      {"from_base64:offset 2, bytes 4", "v=ZXZpbA", "evi"},
      {"from_base64:mode rfc2045", "ZX\r\nZp bA", "evil"},
      {"from_base64:mode strict", "ZXZp!", "ZXZp!"},
      {"zlib_deflate", "\x78\x01\x01\x04\0\xfb\xffmail"sv, "mail"},
      {"gunzip:max-size 3", "\x1f\x8b\x08\0\0\0\0\0\0\x03\x01\x04\0\xfb\xffmail"sv, "mai"},
      {"subslice:1, -1", "abcd", "bc"},
      {"subslice:-9, 2, truncate", "abcd", "ab"},
  };
  for (const auto& [transform, input, content] : cases) {
    const std::string options = std::string(transform) + "; content:\"" + std::string(content) +
                                "\"; startswith; endswith;";
    EXPECT_TRUE(matches_options(options, input)) << options;
  }
  EXPECT_TRUE(matches_options("subslice:2, 3; bsize:0;", "abcd"));
}

TEST(IdsTransformTest, AppliesATransformOnlyToTheKeywordsAfterIt) {
  const auto* options = R"(content:"a b"; bsize:3; strip_whitespace; content:"ab"; bsize:2;)";
  EXPECT_TRUE(matches_options(options, "a b"));
  EXPECT_FALSE(matches_options(options, "ab "));
  EXPECT_TRUE(matches_options(R"(content:".a"; dotprefix;)", "a"));
}

TEST(IdsTransformTest, TakesTheKeyFromAVariableOfAnotherBuffer) {
  VariableList variables;
  const BufferPattern first = parse_pattern("byte_extract:2,0,key;", variables);
  const BufferPattern second = parse_pattern(R"(xor:var key; content:"aC";)", variables);
  TransformScratch scratch;
  SearchState state{.step_budget = 100};
  EXPECT_TRUE(first.matches_buffer("\x20\x01", false, scratch, state));
  EXPECT_TRUE(second.matches_buffer("AB", false, scratch, state));
  EXPECT_FALSE(second.matches_buffer("aC", false, scratch, state));
}

TEST(IdsTransformTest, MatchesAnAbsentBufferOnlyOnRequest) {
  EXPECT_FALSE(parse_pattern(R"(content:!"a";)").matches_absent_buffer());
  EXPECT_TRUE(parse_pattern("absent;").matches_absent_buffer());
  EXPECT_FALSE(matches_options("absent;", ""));
  EXPECT_TRUE(matches_options(R"(absent:or_else; content:"a";)", "a"));
  EXPECT_FALSE(parse_pattern(R"(absent:or_else; content:"a";)").find_prefilter_content());
}

}  // namespace
}  // namespace chainkeeper::ids
