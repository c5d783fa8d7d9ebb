// The API's bearer tokens. etcd and the ClusterSpec each have a copy, so that neither an old disk
// of etcd nor a new cluster undoes a change.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "chainkeeper/time.h"

namespace chainkeeper {

enum class Role : std::uint8_t { kViewer, kProvisioning, kLegal, kAdmin };

struct Token {
  std::string name;
  Role role = Role::kViewer;
  std::string hash;  // SHA-256 of the secret, in hexadecimal.
  Time creation_time;
  Time expiry_time;
  Time revocation_time = kNever;

  // Distinguishes the tokens that have had one name.
  std::string get_id() const { return hash.substr(0, 12); }
  bool is_revoked() const { return revocation_time != kNever; }

  bool operator==(const Token&) const = default;
};

// Returns the union in the order of creation. A token is revoked if either copy says so.
//
// Invariant: a revoked token stays in the result at least until it has expired, so no older copy
// can make it valid again.
std::vector<Token> merge_tokens(std::vector<Token> tokens, const std::vector<Token>& others,
                                Time now);

}  // namespace chainkeeper
