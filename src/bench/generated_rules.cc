#include "bench/generated_rules.h"

#include <iterator>
#include <string_view>

#include <fmt/format.h>

#include "bench/random.h"

namespace chainkeeper::bench {
namespace {

std::string make_word(Random& random, std::uint32_t length) {
  constexpr std::string_view kAlphabet =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  std::string word(length, ' ');
  for (char& character : word) character = kAlphabet[random.generate_below(kAlphabet.size())];
  return word;
}

std::vector<std::string> make_signatures(Random& random) {
  std::vector<std::string> signatures(kPlantedRuleCount);
  for (std::string& signature : signatures) signature = make_word(random, kPlantedSignatureBytes);
  return signatures;
}

// The keywords are about as frequent as in the Emerging Threats Open rules. The first content has
// at least 8 bytes, so random payload does not match it.
std::string make_payload_options(Random& random) {
  std::string options =
      fmt::format("content:\"{}\";", make_word(random, random.generate_between(8, 24)));
  if (random.generate_fraction() < 0.55) options += " nocase;";
  if (random.generate_fraction() < 0.30) {
    options += fmt::format(" content:\"{}\"; distance:0; within:64;", make_word(random, 6));
  }
  if (random.generate_fraction() < 0.17) {
    options += fmt::format(" pcre:\"/^[a-z0-9]{{4,32}}={}/R\";", make_word(random, 4));
  }
  return options;
}

}  // namespace

std::vector<std::string> make_planted_signatures(std::uint64_t seed) {
  Random random(seed, kRuleStream);
  return make_signatures(random);
}

std::string make_rule_file(std::uint64_t seed, std::uint32_t rule_count) {
  constexpr std::string_view kInbound = "$EXTERNAL_NET any -> $HOME_NET any";
  constexpr std::string_view kOutbound = "$HOME_NET any -> $EXTERNAL_NET any";
  Random random(seed, kRuleStream);
  std::string text;
  std::uint32_t index = 0;
  const auto add_rule = [&](std::string_view protocol, std::string_view endpoints,
                            std::string_view kind, std::string_view options) {
    fmt::format_to(std::back_inserter(text),
                   "alert {} {} (msg:\"{} signature {}\"; {} sid:{}; rev:1;)\n", protocol,
                   endpoints, kind, index, options, kFirstSignatureId + index);
    ++index;
  };
  for (const std::string& signature : make_signatures(random)) {
    add_rule("tcp", kInbound, "Planted", fmt::format("content:\"{}\";", signature));
  }
  while (index < rule_count) {
    const bool is_tcp = random.generate_fraction() < 0.8;
    const bool is_inbound = random.generate_fraction() < 0.5;
    add_rule(is_tcp ? "tcp" : "udp", is_inbound ? kInbound : kOutbound, "Generated",
             (is_tcp ? "flow:established; " : "") + make_payload_options(random));
  }
  return text;
}

}  // namespace chainkeeper::bench
