// A blocking client for the JSON gateway of etcd 3.4 and later.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/monotonic_time.h"
#include "base/node_id.h"

namespace chainkeeper {

// The paths of PEM files.
struct EtcdTlsFiles {
  std::string ca_path;           // Empty for the system's certificate authorities.
  std::string certificate_path;  // Empty, as is key_path, for no client certificate.
  std::string key_path;
};

struct EtcdEndpoint {
  // Plain HTTP.
  EtcdEndpoint(const SocketAddress& plain_address) : address(plain_address) {}

  SocketAddress address;
  std::string tls_host;  // If not empty, selects HTTPS. The server's certificate must name it.
  EtcdTlsFiles tls_files;
};

using EtcdEndpoints = std::vector<EtcdEndpoint>;

// etcd was unreachable or refused the request. A write may have taken effect nevertheless.
class EtcdError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// No connection was made, so the request has cost etcd nothing.
class EtcdConnectionError : public EtcdError {
 public:
  using EtcdError::EtcdError;
};

struct EtcdEntry {
  std::optional<std::string> value;  // Absent if the key does not exist.
  std::int64_t mod_revision = 0;     // 0 if the key does not exist.
  std::int64_t store_revision = 0;   // Of the whole store, when it was read.
};

struct EtcdPut {
  std::string key;
  std::string value;
  std::int64_t lease = 0;
};

// The writes happen together, and only if every guard holds.
struct EtcdTransaction {
  std::vector<std::pair<std::string, std::string>> expected_values;
  std::vector<std::pair<std::string, std::int64_t>> expected_mod_revisions;  // 0: absent.
  std::vector<EtcdPut> puts;
  std::vector<std::string> deleted_prefixes;
};

// Each method throws EtcdError. After a failure the next request goes to the next endpoint.
class EtcdClient {
 public:
  static constexpr Duration kRequestTimeout = 2s;

  // Throws InputError if a client certificate or its key is unusable.
  explicit EtcdClient(const EtcdEndpoints& endpoints);
  ~EtcdClient();

  std::size_t get_endpoint_count() const;

  EtcdEntry read_key(const std::string& key, Duration timeout = kRequestTimeout);
  // Returns them in order.
  std::vector<std::string> list_keys(const std::string& prefix);

  // Returns false if a guard failed.
  bool commit_transaction(const EtcdTransaction& transaction);

  std::int64_t grant_lease(std::chrono::seconds time_to_live);
  // Returns false if the lease no longer exists.
  bool renew_lease(std::int64_t lease);
  void revoke_lease(std::int64_t lease);

  // Passes each value that `key` gets after `store_revision` to `handle_entry`; a deletion is no
  // value. Returns after `idle_timeout` without one, or once etcd or the connection ends the watch.
  // The latter counts as a failure of the endpoint.
  void watch_key(const std::string& key, std::int64_t store_revision, Duration idle_timeout,
                 const std::function<void(const EtcdEntry&)>& handle_entry);

  // Makes the request that another thread is waiting for end now.
  void cancel_request();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Returns the result of `read`, which uses `etcd`. Tries each endpoint once.
template <typename Reader>
auto read_from_any_endpoint(const EtcdClient& etcd, const Reader& read) {
  for (std::size_t attempt = 1;; ++attempt) {
    try {
      return read();
    } catch (const EtcdError&) {
      if (attempt == etcd.get_endpoint_count()) throw;
    }
  }
}

}  // namespace chainkeeper
