// Keeps the other users of a machine out of a local cluster, with no step by its owner.
#pragma once

#include <filesystem>
#include <optional>
#include <thread>

#include "control/etcd_client.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// Makes `directory` private, and stores in it a certificate for the etcd at `etcd_address` and its
// clients. Unless the process has a cluster key, it also stores one, which is the process's key
// while this object exists. An existing key is kept, so a gateway outlives a planned stop.
class LocalCredentials {
 public:
  LocalCredentials(std::filesystem::path directory, const SocketAddress& etcd_address);
  ~LocalCredentials();

  const EtcdEndpoint& get_etcd_endpoint() const { return etcd_endpoint_; }

 private:
  void serve_directory_path() const;

  std::filesystem::path directory_;
  bool owns_process_key_;
  EtcdEndpoint etcd_endpoint_;
  FileDescriptor listener_;
  std::jthread server_;
};

// Returns the directory of this user's LocalCredentials for `etcd_address`, if they exist.
std::optional<std::filesystem::path> find_credentials_directory(const SocketAddress& etcd_address);

// Makes the key in `directory`, if there is one, the key of a process that has none. Returns the
// endpoint with its certificate. Throws InputError if `directory` belongs to another user.
EtcdEndpoint adopt_credentials(const std::filesystem::path& directory,
                               const SocketAddress& etcd_address);

}  // namespace chainkeeper
