#include "management/https_server.h"

#include <netinet/tcp.h>

#include <list>
#include <thread>
#include <utility>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "base/monotonic_time.h"
#include "chainkeeper/config.h"
#include "net/sockets.h"

namespace chainkeeper {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;

constexpr std::size_t kMaxHttpsConnectionCount = 512;
// A connection runs one handler at a time, so no request waits for the threads of blocked ones.
constexpr std::size_t kHandlerThreadCount = kMaxHttpsConnectionCount;
constexpr std::size_t kMaxHeaderBytes = 8 << 10;
// For the handshake with the first header, for each later header, and for a small body.
constexpr Duration kTransferTimeout = 5s;
constexpr std::size_t kMinBodyBytesPerSecond = 1 << 20;
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kAcceptRetryDelay = 100ms;

using RequestParser = http::request_parser<http::string_body>;

struct HttpsConnection {
  HttpsConnection(asio::ip::tcp::socket socket, asio::ssl::context& tls)
      : stream(std::move(socket), tls) {
    buffer.reserve(buffer.max_size());
  }

  beast::tcp_stream& get_tcp_stream() { return beast::get_lowest_layer(stream); }
  void set_transfer_deadline(std::size_t body_byte_count) {
    get_tcp_stream().expires_after(kTransferTimeout +
                                   1s * (body_byte_count / kMinBodyBytesPerSecond));
  }

  beast::ssl_stream<beast::tcp_stream> stream;
  beast::flat_buffer buffer{2 * kMaxHeaderBytes};
  bool is_evictable = true;   // It awaits a header, or lingers.
  bool was_admitted = false;  // With any request.
};

asio::ssl::context make_tls_context(const HttpsServer::Options& options) {
  asio::ssl::context tls(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(tls.native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  const auto check_file = [](const beast::error_code& error, const char* flag, const auto& path) {
    if (!error) return;
    throw InputError(std::string(flag) + " " + path.string() + ": " +
                     (exists(path) ? error.message() : "no such file"));
  };
  beast::error_code error;
  check_file(tls.use_certificate_chain_file(options.certificate_path, error), "--cert-file",
             options.certificate_path);
  check_file(tls.use_private_key_file(options.key_path, asio::ssl::context::pem, error),
             "--tls-key-file", options.key_path);
  if (SSL_CTX_check_private_key(tls.native_handle()) != 1) {
    throw InputError("--tls-key-file is not the key of --cert-file");
  }
  return tls;
}

HttpsResponse describe_parse_error(const beast::error_code& error) {
  if (error == http::error::header_limit || error == http::error::buffer_overflow) {
    return make_error_response(431,
                               "the header has over " + std::to_string(kMaxHeaderBytes) + " bytes");
  }
  return make_error_response(400, "the request is not valid HTTP: " + error.message());
}

MonotonicTime get_arrival_time(int socket) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  tcp_info info{};
  socklen_t size = sizeof(info);
  check_system_call(getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size), "TCP_INFO");
  return info.tcpi_state == TCP_ESTABLISHED ? now - info.tcpi_last_data_recv * 1ms
                                            : MonotonicTime::min();
}

// A close with unread input resets the connection, and the client could lose the response.
awaitable<void> close_gracefully(HttpsConnection& connection) {
  connection.is_evictable = true;
  beast::tcp_stream& stream = connection.get_tcp_stream();
  stream.expires_after(kLingerTimeout);
  beast::error_code error;
  co_await connection.stream.async_shutdown(asio::redirect_error(use_awaitable, error));
  stream.socket().shutdown(asio::socket_base::shutdown_send);
  connection.buffer.clear();
  while (true) {
    co_await stream.async_read_some(connection.buffer.prepare(kMaxHeaderBytes), use_awaitable);
  }
}

}  // namespace

HttpsResponse make_error_response(unsigned status, std::string_view message) {
  return {status, format_json_line({{"error", message}})};
}

// All but the handlers runs on `socket_thread_`. A failed read or write throws, which ends the
// connection's coroutine.
class HttpsServer::State {
 public:
  State(Options options, FileDescriptor listener)
      : options_(std::move(options)),
        tls_(make_tls_context(options_)),
        acceptor_(context_, asio::ip::tcp::v4(), listener.release()) {}

  ~State() { context_.stop(); }

  void start_accepting() {
    asio::co_spawn(context_, accept_connections(), asio::detached);
    socket_thread_ = std::jthread([this] { context_.run(); });
  }

 private:
  awaitable<void> accept_connections() {
    asio::steady_timer timer(context_);
    while (true) {
      beast::error_code error;
      auto socket = co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        timer.expires_after(kAcceptRetryDelay);
        co_await timer.async_wait(use_awaitable);
      } else if (make_room()) {
        const auto connection = std::make_shared<HttpsConnection>(std::move(socket), tls_);
        connections_.push_back(connection);
        asio::co_spawn(context_, serve_connection(connection), asio::detached);
      }
    }
  }

  // Evicts the oldest waiting connection, and preferably one that has shown no valid token.
  bool make_room() {
    connections_.remove_if([](const auto& connection) { return connection.expired(); });
    if (connections_.size() < kMaxHttpsConnectionCount) return true;
    const auto victim = std::ranges::min_element(connections_, {}, [](const auto& entry) {
      const auto connection = entry.lock();
      return std::pair(!connection->is_evictable, connection->was_admitted);
    });
    if (!victim->lock()->is_evictable) return false;
    victim->lock()->get_tcp_stream().close();
    connections_.erase(victim);
    return true;
  }

  awaitable<void> serve_connection(std::shared_ptr<HttpsConnection> connection) {
    connection->get_tcp_stream().socket().set_option(asio::ip::tcp::no_delay(true));
    connection->set_transfer_deadline(0);
    co_await connection->stream.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    while (co_await serve_request(*connection)) {
      connection->is_evictable = true;
      beast::flat_buffer& buffer = connection->buffer;
      if (buffer.size() == 0) {
        connection->get_tcp_stream().expires_after(kIdleTimeout);
        buffer.commit(co_await connection->stream.async_read_some(buffer.prepare(kMaxHeaderBytes),
                                                                  use_awaitable));
      }
      connection->set_transfer_deadline(0);
    }
    co_await close_gracefully(*connection);
  }

  // Returns whether another request may follow.
  awaitable<bool> serve_request(HttpsConnection& connection) {
    RequestParser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(UINT64_MAX);  // The admission sets the limit.
    beast::error_code error;
    co_await http::async_read_header(connection.stream, connection.buffer, parser,
                                     asio::redirect_error(use_awaitable, error));
    if (error && (!parser.got_some() || error == beast::error::timeout)) co_return false;
    HttpsResponse content = describe_parse_error(error);
    if (!error) content = co_await answer_request(connection, parser);
    options_.count_response(content.status);
    const bool keeps_alive = parser.is_done() && connection.was_admitted && parser.keep_alive();
    http::response<http::string_body> response;
    response.result(content.status);
    response.keep_alive(keeps_alive);
    response.set(http::field::content_type, "application/json");
    response.set(http::field::cache_control, "no-store");
    for (const auto& [name, value] : content.headers) response.set(name, value);
    response.body() = std::move(content.json) + '\n';
    response.prepare_payload();
    if (parser.get().method() == http::verb::head) response.body().clear();
    connection.set_transfer_deadline(response.body().size());
    co_await http::async_write(connection.stream, response, use_awaitable);
    co_return keeps_alive;
  }

  awaitable<HttpsResponse> answer_request(HttpsConnection& connection, RequestParser& parser) {
    connection.is_evictable = false;
    const auto& header = parser.get();
    const HttpsRequest request{
        header.method_string(), header.target(),
        connection.get_tcp_stream().socket().remote_endpoint().address().to_string(),
        header[http::field::authorization], header[http::field::if_match]};
    auto verdict = co_await call_handler([&] { return options_.admit_request(request); });
    if (auto* refusal = std::get_if<HttpsResponse>(&verdict)) co_return std::move(*refusal);
    const auto& admission = std::get<HttpsAdmission>(verdict);
    connection.was_admitted = true;
    const std::size_t limit = admission.max_body_byte_count;
    const beast::error_code error = co_await read_body(connection, parser, limit);
    if (error == http::error::body_limit) {
      co_return make_error_response(413, "the body has over " + std::to_string(limit) + " bytes");
    }
    if (error) co_return describe_parse_error(error);
    const HttpsBody body{header.body(),
                         get_arrival_time(connection.get_tcp_stream().socket().native_handle())};
    co_return co_await call_handler([&] { return admission.respond(body); });
  }

  static awaitable<beast::error_code> read_body(HttpsConnection& connection, RequestParser& parser,
                                                std::size_t max_byte_count) {
    if (parser.is_done()) co_return beast::error_code{};
    const std::size_t byte_count = parser.content_length().value_or(max_byte_count);
    if (byte_count > max_byte_count) co_return http::error::body_limit;
    parser.body_limit(max_byte_count);
    connection.set_transfer_deadline(byte_count);
    if (beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      const http::response<http::empty_body> response(http::status::continue_, 11);
      co_await http::async_write(connection.stream, response, use_awaitable);
    }
    beast::error_code error;
    co_await http::async_read(connection.stream, connection.buffer, parser,
                              asio::redirect_error(use_awaitable, error));
    co_return error;
  }

  template <typename Handler>
  static awaitable<std::invoke_result_t<Handler>> wrap_handler(Handler handler) {
    co_return handler();
  }

  template <typename Handler>
  awaitable<std::invoke_result_t<Handler>> call_handler(Handler handler) {
    return asio::co_spawn(handler_threads_, wrap_handler(std::move(handler)), use_awaitable);
  }

  Options options_;
  asio::ssl::context tls_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;
  std::list<std::weak_ptr<HttpsConnection>> connections_;  // The oldest is first.
  asio::thread_pool handler_threads_{kHandlerThreadCount};
  std::jthread socket_thread_;
};

HttpsServer::HttpsServer(Options options) {
  FileDescriptor listener = open_stream_listener(options.address);
  address_ = get_local_address(listener);
  state_ = std::make_unique<State>(std::move(options), std::move(listener));
}

HttpsServer::~HttpsServer() = default;

void HttpsServer::start_accepting() { state_->start_accepting(); }

}  // namespace chainkeeper
