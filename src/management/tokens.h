// The API's bearer tokens. etcd holds only their hashes, which do not depend on the cluster key.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/etcd_client.h"

namespace chainkeeper {

enum class Role : std::uint8_t { kViewer, kProvisioning, kLegal, kAdmin };

std::string_view get_role_name(Role role);
// Throws InputError.
Role parse_role(std::string_view name);

struct Token {
  std::string name;
  Role role = Role::kViewer;
  std::string hash;  // SHA-256 of the secret, in hexadecimal.
  Time creation_time;
  Time expiry_time;

  // Distinguishes the tokens that have had one name.
  std::string get_id() const { return hash.substr(0, 12); }
};

// These throw EtcdError, and InputError for a refused change.

// Returns the secret. It replaces an expired token of that name.
std::string create_token(EtcdClient& etcd, const std::string& name, Role role, Time now,
                         Duration lifetime);
void revoke_token(EtcdClient& etcd, const std::string& name);
std::vector<Token> list_tokens(EtcdClient& etcd);

// Any thread may call it. Each result comes from a read of etcd that began after the call did, so a
// revocation applies at once. Concurrent calls share a read.
class TokenChecker {
 public:
  explicit TokenChecker(const EtcdEndpoints& endpoints) : etcd_(endpoints) {}

  // The result may have expired. Throws EtcdError.
  std::optional<Token> find_token(std::string_view secret);

 private:
  void read_tokens(std::unique_lock<std::mutex>& lock);

  // These two are for the thread that has set `is_reading_`.
  EtcdClient etcd_;
  MonotonicTime next_read_time_;

  std::mutex mutex_;
  bool is_reading_ = false;
  std::condition_variable read_end_;
  std::uint64_t started_read_count_ = 0;
  std::uint64_t finished_read_count_ = 0;
  std::string error_;  // Of the last read.
  std::string text_;   // From which `tokens_` is parsed.
  std::vector<Token> tokens_;
};

}  // namespace chainkeeper
