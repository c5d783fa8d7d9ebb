// The data of SYNs that propose a new connection on the ports of an open one. It joins the new
// stream if the server accepts it (RFC 7413).
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "flow.h"

namespace chainkeeper::ids {

class ProposedSyns {
 public:
  explicit ProposedSyns(BufferStore& buffers) : buffers_(buffers) {}

  // Keeps the inspected payload. Returns false if there is no room, or if an earlier SYN has
  // proposed other bytes for its sequence numbers.
  bool add_syn(const Inspection& inspection);

  // Returns the bytes that the inspected SYN-ACK acknowledges, valid until the next call.
  std::string_view find_accepted_bytes(const Inspection& inspection);

 private:
  BufferStore& buffers_;
  std::vector<char> records_;  // Each is a header and a payload.
};

}  // namespace chainkeeper::ids
