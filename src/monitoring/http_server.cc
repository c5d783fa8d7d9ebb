#include "monitoring/http_server.h"

#include <list>
#include <thread>
#include <utility>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/monotonic_time.h"
#include "net/sockets.h"

namespace chainkeeper {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

constexpr Duration kHttpTransferTimeout = 10s;  // For a whole request, and for a whole response.
constexpr Duration kHttpAcceptRetryDelay = 100ms;

struct HttpConnection {
  explicit HttpConnection(asio::ip::tcp::socket socket) : stream(std::move(socket)) {
    parser.header_limit(HttpServer::kMaxRequestBytes);
  }

  beast::tcp_stream stream;
  beast::flat_buffer buffer{HttpServer::kMaxRequestBytes};
  http::request_parser<http::empty_body> parser;
  bool awaits_response = false;
  std::shared_ptr<const HttpResponse> content;
  http::response<http::span_body<const char>> response;
};

using HttpConnectionPointer = std::shared_ptr<HttpConnection>;

void send_http_response(const HttpConnectionPointer& connection,
                        std::shared_ptr<const HttpResponse> content) {
  connection->awaits_response = false;
  auto& response = connection->response;
  response.result(content->status);
  response.keep_alive(false);
  response.set(http::field::content_type, content->content_type);
  response.content_length(content->body.size());
  if (connection->parser.get().method() != http::verb::head) {
    response.body() = {content->body.data(), content->body.size()};
  }
  connection->content = std::move(content);
  connection->stream.expires_after(kHttpTransferTimeout);
  http::async_write(connection->stream, response, [connection](beast::error_code, std::size_t) {});
}

void send_http_error(const HttpConnectionPointer& connection, unsigned status, std::string text) {
  send_http_response(connection, std::make_shared<HttpResponse>(HttpResponse{
                                     .status = status, .body = std::move(text) + '\n'}));
}

}  // namespace

// All but `make_response_` runs on `socket_thread_`. Only its pending operations own a connection.
class HttpServer::State {
 public:
  State(FileDescriptor listener, std::string path, std::function<HttpResponse()> make_response)
      : path_(std::move(path)),
        make_response_(std::move(make_response)),
        acceptor_(context_, asio::ip::tcp::v4(), listener.release()) {
    accept_connection();
    socket_thread_ = std::jthread([this] { context_.run(); });
  }

  ~State() { context_.stop(); }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](beast::error_code error, asio::ip::tcp::socket socket) {
      if (!error && make_room()) read_request(std::make_shared<HttpConnection>(std::move(socket)));
      // Without a free descriptor the connection stays queued, so a retry would fail at once.
      accept_timer_.expires_after(error ? kHttpAcceptRetryDelay : 0s);
      accept_timer_.async_wait([this](beast::error_code) { accept_connection(); });
    });
  }

  // Returns false if every connection waits for `make_response_`.
  bool make_room() {
    connections_.remove_if([](const auto& connection) { return connection.expired(); });
    if (connections_.size() < kMaxConnectionCount) return true;
    const auto oldest = std::ranges::find_if(
        connections_, [](const auto& connection) { return !connection.lock()->awaits_response; });
    if (oldest == connections_.end()) return false;
    oldest->lock()->stream.close();
    connections_.erase(oldest);
    return true;
  }

  void read_request(const HttpConnectionPointer& connection) {
    connections_.push_back(connection);
    connection->stream.expires_after(kHttpTransferTimeout);
    http::async_read(connection->stream, connection->buffer, connection->parser,
                     [this, connection](beast::error_code error, std::size_t) {
                       if (connection->stream.socket().is_open()) handle_request(connection, error);
                     });
  }

  void handle_request(const HttpConnectionPointer& connection, beast::error_code error) {
    if (error) return send_http_error(connection, 400, error.message());
    const auto& request = connection->parser.get();
    if (request.target().substr(0, request.target().find('?')) != path_ ||
        (request.method() != http::verb::get && request.method() != http::verb::head)) {
      return send_http_error(connection, 404, "expected GET " + path_);
    }
    connection->awaits_response = true;
    waiting_connections_.push_back(connection);
    start_response();
  }

  void start_response() {
    if (waiting_connections_.empty() || !served_connections_.empty()) return;
    served_connections_.swap(waiting_connections_);
    asio::post(response_thread_, [this] {
      auto content = std::make_shared<HttpResponse>();
      try {
        *content = make_response_();
      } catch (const std::exception& error) {
        *content = {.status = 500, .body = error.what()};
      }
      asio::post(context_, [this, content] {
        for (const auto& connection : std::exchange(served_connections_, {})) {
          send_http_response(connection, content);
        }
        start_response();
      });
    });
  }

  std::string path_;
  std::function<HttpResponse()> make_response_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer accept_timer_{context_};
  std::list<std::weak_ptr<HttpConnection>> connections_;    // The oldest is first.
  std::vector<HttpConnectionPointer> served_connections_;   // By the running `make_response_`.
  std::vector<HttpConnectionPointer> waiting_connections_;  // For the next one.
  asio::thread_pool response_thread_{1};
  std::jthread socket_thread_;
};

HttpServer::HttpServer(const SocketAddress& address, std::string path,
                       std::function<HttpResponse()> make_response) {
  FileDescriptor listener = open_stream_listener(address);
  address_ = get_local_address(listener);
  state_ = std::make_unique<State>(std::move(listener), std::move(path), std::move(make_response));
}

HttpServer::~HttpServer() = default;

}  // namespace chainkeeper
