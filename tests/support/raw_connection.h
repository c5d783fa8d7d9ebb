#pragma once

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <string_view>

#include "base/node_id.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// A blocking TCP connection that follows no protocol.
class RawConnection {
 public:
  explicit RawConnection(const SocketAddress& address)
      : socket_(check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")) {
    const sockaddr_in native{
        .sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
    check_system_call(
        connect(socket_.get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)),
        "connect");
  }

  // Returns false once the peer has reset the connection.
  bool send_text(std::string_view text) const {
    return send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text);
  }

  // Returns whether the peer has not closed its end.
  bool is_open() const {
    pollfd request{.fd = socket_.get(), .events = POLLRDHUP};
    return poll(&request, 1, 0) == 0;
  }

 private:
  FileDescriptor socket_;
};

}  // namespace chainkeeper
