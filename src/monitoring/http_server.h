#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/node_id.h"

namespace chainkeeper {

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain";
  std::string body;
};

// Answers GET and HEAD of one path, once per connection. Its clients are not authenticated, so it
// bounds their bytes, time and descriptors.
class HttpServer {
 public:
  // A further connection replaces the oldest one for which the server is waiting.
  static constexpr std::size_t kMaxConnectionCount = 32;
  static constexpr std::size_t kMaxRequestBytes = 16 << 10;

  // `make_response` runs on a thread of its own, and may block. Requests that arrive meanwhile
  // share its next result. Port 0 selects a free port. Throws std::system_error.
  HttpServer(const SocketAddress& address, std::string path,
             std::function<HttpResponse()> make_response);
  ~HttpServer();

  const SocketAddress& get_address() const { return address_; }

 private:
  class State;

  std::unique_ptr<State> state_;
  SocketAddress address_;
};

}  // namespace chainkeeper
