// Changes and checks the API's bearer tokens. Only their hashes are stored, which do not depend on
// the cluster key.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "control/api_tokens.h"
#include "control/etcd_client.h"

namespace chainkeeper {

std::string_view get_role_name(Role role);
// Throws InputError.
Role parse_role(std::string_view name);

// These throw EtcdError, and InputError for a refused change. A change returns once etcd has it,
// and with protocol 8 also the store nodes.

// Returns the secret. It replaces an expired token of that name.
std::string create_token(const EtcdEndpoints& etcd, const std::string& name, Role role, Time now,
                         Duration lifetime);
void revoke_token(const EtcdEndpoints& etcd, const std::string& name);
// Merges the copy of a cluster that has stopped into etcd.
void import_tokens(const EtcdEndpoints& etcd, const std::vector<Token>& tokens);
std::vector<Token> list_tokens(const EtcdEndpoints& etcd);

// Merges the two copies of the tokens every second, as is needed after an upgrade, a restore, or
// the loss of etcd's disks.
std::jthread start_token_synchronization(EtcdEndpoints etcd);

// Any thread may call it. Each result comes from a read of etcd that began after the call did, so a
// revocation applies at once. Concurrent calls share a read.
class TokenChecker {
 public:
  explicit TokenChecker(const EtcdEndpoints& endpoints) : etcd_(endpoints) {}

  // `cluster_tokens` is the copy in the ClusterSpec. The result may have expired, and is not
  // revoked. Throws EtcdError.
  std::optional<Token> find_token(std::string_view secret,
                                  const std::vector<Token>& cluster_tokens);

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
