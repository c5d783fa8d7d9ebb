#pragma once

#include <filesystem>

#include "base/node_id.h"
#include "control/etcd_client.h"
#include "launcher/process_group.h"

namespace chainkeeper {

inline constexpr SocketAddress kAnyLoopbackPort{0x7f000001, 0};

// The loopback ports of a single etcd member. They stay reserved while etcd is down, so that it can
// return on them, and so that no other program gets the requests that are meant for it.
class LocalEtcd {
 public:
  LocalEtcd();

  SocketAddress get_address() const;

  // Describes a process that keeps its data in `data_directory`, and starts empty if that is new.
  // With `tls`, both ports admit only the holders of a certificate from its authority.
  ProcessSpec make_process_spec(const std::filesystem::path& data_directory,
                                const EtcdTlsFiles& tls = {}) const;

 private:
  FileDescriptor client_port_;
  FileDescriptor peer_port_;
};

}  // namespace chainkeeper
