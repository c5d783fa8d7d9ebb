// One transport session with a destination: TCP, TLS or UDP.
#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/monotonic_time.h"
#include "config/export_config.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// The constructor and the methods block, and throw std::runtime_error once the session has failed.
class ExportConnection {
 public:
  // `check_cancellation` runs during every wait, and throws to end it.
  ExportConnection(const ExportConfig& config, std::function<void()> check_cancellation);

  int get_socket() const { return socket_.get(); }

  void send_messages(std::span<const std::string> messages);

  // Throws if the peer has closed the connection, or an ICMP error has arrived.
  void check_open();

  // These two are not for UDP. A receiver's kernel resets a connection that is closed with unread
  // bytes (RFC 2525 section 2.17), so an orderly close proves that the receiver has read them all.
  void finish_output();
  bool has_peer_read_all();

 private:
  void connect_socket(const ExportConfig& config);
  void start_tls(const ExportConfig& config);
  void send_bytes(std::string_view bytes);
  void limit_rate(std::size_t byte_count);
  void wait_for_socket(short events, MonotonicTime deadline = MonotonicTime::max());
  int call_tls(const std::function<int()>& call, MonotonicTime deadline = MonotonicTime::max());
  void check_socket_error();
  bool has_input_ended();

  bool is_stream_;
  std::uint64_t max_bits_per_second_;
  std::function<void()> check_cancellation_;
  FileDescriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  MonotonicTime next_send_time_;
};

}  // namespace chainkeeper
