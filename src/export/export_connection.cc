#include "export/export_connection.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <thread>

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "net/socket_transport.h"
#include "net/sockets.h"

namespace chainkeeper {
namespace {

constexpr Duration kExportConnectTimeout = 5s;
constexpr int kCancellationIntervalMilliseconds = 100;
// A host that has vanished, or a receiver that reads nothing, fails after this time.
constexpr int kUnacknowledgedTimeoutMilliseconds = 60'000;
constexpr int kKeepaliveSeconds = 10;
constexpr Duration kMaxBurstDuration = 1ms;  // At max_rate.

[[noreturn]] void throw_tls_error(std::string_view context) {
  const unsigned long code = ERR_peek_error();
  const char* reason = ERR_SYSTEM_ERROR(code) ? nullptr : ERR_reason_error_string(code);
  const std::string cause = reason != nullptr ? reason
                            : code != 0 ? std::generic_category().message(ERR_GET_REASON(code))
                                        : "the destination has closed the connection";
  throw std::runtime_error(fmt::format("{}: {}", context, cause));
}

}  // namespace

ExportConnection::ExportConnection(const ExportConfig& config,
                                   std::function<void()> check_cancellation)
    : is_stream_(config.transport != ExportTransport::kUdp),
      max_bits_per_second_(config.max_bits_per_second),
      check_cancellation_(std::move(check_cancellation)),
      tls_(nullptr, SSL_free) {
  connect_socket(config);
  if (is_stream_) {
    set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveSeconds);
    set_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveSeconds);
    set_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMilliseconds);
  } else {
    // Without these, Linux does not report an unreachable host. One fits the socket's family.
    set_option(socket_, IPPROTO_IP, IP_RECVERR, 1);
    set_option(socket_, IPPROTO_IPV6, IPV6_RECVERR, 1);
  }
  if (config.transport == ExportTransport::kTls) start_tls(config);
}

void ExportConnection::connect_socket(const ExportConfig& config) {
  const addrinfo hints{.ai_socktype = is_stream_ ? SOCK_STREAM : SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error =
          getaddrinfo(config.host.c_str(), std::to_string(config.port).c_str(), &hints, &first)) {
    throw std::runtime_error(fmt::format("cannot resolve the host: {}", gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> addresses(first, freeaddrinfo);
  for (const addrinfo* address = first;; address = address->ai_next) {
    try {
      socket_ = FileDescriptor(check_system_call(
          socket(address->ai_family, address->ai_socktype | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
          "socket"));
      if (connect(socket_.get(), address->ai_addr, address->ai_addrlen) != 0 &&
          errno != EINPROGRESS) {
        check_system_call(-1, "connect");
      }
      wait_for_socket(POLLOUT, get_monotonic_time() + kExportConnectTimeout);
      return check_socket_error();
    } catch (const std::system_error&) {
      if (address->ai_next == nullptr) throw;
    }
  }
}

// The files are read for each connection, so a renewed certificate needs no reload.
void ExportConnection::start_tls(const ExportConfig& config) {
  ERR_clear_error();
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context(SSL_CTX_new(TLS_client_method()),
                                                             SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if ((config.ca_path.empty()
           ? SSL_CTX_set_default_verify_paths(context.get())
           : SSL_CTX_load_verify_file(context.get(), config.ca_path.c_str())) != 1) {
    throw_tls_error("ca_file " + config.ca_path);
  }
  if (!config.key_path.empty()) {
    if (SSL_CTX_use_certificate_chain_file(context.get(), config.certificate_path.c_str()) != 1) {
      throw_tls_error("cert_file " + config.certificate_path);
    }
    if (SSL_CTX_use_PrivateKey_file(context.get(), config.key_path.c_str(), SSL_FILETYPE_PEM) !=
        1) {
      throw_tls_error("key_file " + config.key_path);
    }
  }
  tls_.reset(SSL_new(context.get()));
  SSL_set_fd(tls_.get(), socket_.get());
  if (SSL_set1_host(tls_.get(), config.host.c_str()) != 1) throw_tls_error("the host name");
  // RFC 6066 section 3 allows no address as the server name.
  if (!parse_address(config.host)) SSL_set_tlsext_host_name(tls_.get(), config.host.c_str());
  call_tls([&] { return SSL_connect(tls_.get()); }, get_monotonic_time() + kExportConnectTimeout);
}

void ExportConnection::send_messages(std::span<const std::string> messages) {
  if (is_stream_ && max_bits_per_second_ == 0) return send_bytes(absl::StrJoin(messages, ""));
  for (const std::string& message : messages) {
    limit_rate(message.size());
    send_bytes(message);
  }
}

void ExportConnection::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        tls_ ? call_tls([&] { return SSL_write(tls_.get(), bytes.data(), std::ssize(bytes)); })
             : send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && would_block()) {
      wait_for_socket(POLLOUT);
    } else {
      bytes.remove_prefix(check_system_call(count, "the connection has failed"));
    }
  }
}

void ExportConnection::limit_rate(std::size_t byte_count) {
  if (max_bits_per_second_ == 0) return;
  MonotonicTime now = get_monotonic_time();
  for (; next_send_time_ > now + kMaxBurstDuration; now = get_monotonic_time()) {
    check_cancellation_();
    std::this_thread::sleep_for(std::min<Duration>(
        next_send_time_ - now, std::chrono::milliseconds(kCancellationIntervalMilliseconds)));
  }
  next_send_time_ = std::max(next_send_time_, now - kMaxBurstDuration) +
                    Duration(8'000'000'000 * byte_count / max_bits_per_second_);
}

void ExportConnection::check_open() {
  check_socket_error();
  if (is_stream_ && has_input_ended()) {
    throw std::runtime_error("the destination has closed the connection");
  }
}

void ExportConnection::finish_output() {
  // RFC 5425 section 4.4. The result 0 says that the peer's close_notify is still to come.
  if (tls_) call_tls([&] { return SSL_shutdown(tls_.get()) < 0 ? -1 : 1; });
  check_system_call(shutdown(socket_.get(), SHUT_WR), "the connection has failed");
}

// The peer's FIN alone may have crossed the last bytes, which it then does not acknowledge.
bool ExportConnection::has_peer_read_all() {
  const bool has_ended = has_input_ended();
  int unacknowledged_byte_count = 0;
  check_system_call(ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_byte_count), "SIOCOUTQ");
  check_socket_error();
  return has_ended && unacknowledged_byte_count == 0;
}

void ExportConnection::wait_for_socket(short events, MonotonicTime deadline) {
  for (pollfd request{socket_.get(), events};
       poll(&request, 1, kCancellationIntervalMilliseconds) <= 0;) {
    check_cancellation_();
    if (get_monotonic_time() >= deadline) {
      throw std::system_error(ETIMEDOUT, std::generic_category(), "cannot connect");
    }
  }
}

// Repeats `call` until its result is positive, and returns that.
int ExportConnection::call_tls(const std::function<int()>& call, MonotonicTime deadline) {
  while (true) {
    ERR_clear_error();
    const int result = call();
    if (result > 0) return result;
    const int error = SSL_get_error(tls_.get(), result);
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) {
      wait_for_socket(error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, deadline);
    } else if (const long verdict = SSL_get_verify_result(tls_.get()); verdict != X509_V_OK) {
      throw std::runtime_error(fmt::format("the destination's certificate is refused: {}",
                                           X509_verify_cert_error_string(verdict)));
    } else {
      throw_tls_error("TLS");
    }
  }
}

void ExportConnection::check_socket_error() {
  int error = 0;
  socklen_t size = sizeof(error);
  check_system_call(getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size), "SO_ERROR");
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "the connection has failed");
  }
}

// Neither format has replies, so the only input is TLS's session tickets and alerts.
bool ExportConnection::has_input_ended() {
  std::array<char, 16 << 10> ignored;
  const ssize_t count = recv(socket_.get(), ignored.data(), ignored.size(), 0);
  if (count < 0 && would_block()) return false;
  return check_system_call(count, "the connection has failed") == 0;
}

}  // namespace chainkeeper
