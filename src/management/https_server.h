// An HTTP/1.1 server over TLS whose handlers may block.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <variant>

#include "base/monotonic_time.h"
#include "base/node_id.h"

namespace chainkeeper {

struct HttpsRequest {
  std::string method;
  std::string target;
  std::string client_address;
  std::string authorization;
  std::string if_match;
};

struct HttpsResponse {
  unsigned status = 200;
  std::string json;
  std::map<std::string, std::string> headers;
};

// Its body is {"error": message}.
HttpsResponse make_error_response(unsigned status, std::string_view message);

struct HttpsBody {
  std::string_view text;
  // When the kernel received the request's last byte, however long this process then took. It is
  // the minimum if the client has closed the connection, which hides that time.
  MonotonicTime arrival_time;
};

// The request may send its body.
struct HttpsAdmission {
  std::size_t max_body_byte_count = 0;
  std::function<HttpsResponse(const HttpsBody& body)> respond;
};

// A client that is not admitted gets a bounded number of bytes, seconds and descriptors.
class HttpsServer {
 public:
  struct Options {
    SocketAddress address;  // Port 0 selects a free port.
    std::filesystem::path certificate_path;
    std::filesystem::path key_path;
    // It and HttpsAdmission::respond run on any of many threads, and throw nothing.
    std::function<std::variant<HttpsResponse, HttpsAdmission>(HttpsRequest)> admit_request;
    std::function<void(unsigned status)> count_response;
  };

  // Throws InputError for an unusable certificate or key, and std::system_error.
  explicit HttpsServer(Options options);
  ~HttpsServer();

  const SocketAddress& get_address() const { return address_; }
  // Until then, clients wait in the kernel's queue.
  void start_accepting();

 private:
  class State;

  SocketAddress address_;
  std::unique_ptr<State> state_;
};

}  // namespace chainkeeper
