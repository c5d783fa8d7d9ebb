#include "control/api_tokens.h"

#include <algorithm>
#include <chrono>
#include <tuple>

namespace chainkeeper {
namespace {

// Both copies have a revocation by then, so the token does not return as an expired one.
constexpr Duration kMinRevocationRetention = std::chrono::days(7);

}  // namespace

std::vector<Token> merge_tokens(std::vector<Token> tokens, const std::vector<Token>& others,
                                Time now) {
  tokens.insert(tokens.end(), others.begin(), others.end());
  std::ranges::sort(tokens, {}, [](const Token& token) {
    return std::tie(token.creation_time, token.hash, token.revocation_time);
  });
  tokens.erase(std::ranges::unique(tokens, {}, &Token::hash).begin(), tokens.end());
  std::erase_if(tokens, [&](const Token& token) {
    return std::max(token.expiry_time, token.revocation_time) < now - kMinRevocationRetention;
  });
  return tokens;
}

}  // namespace chainkeeper
