#include "net/stream_status.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>

#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

// The kernel's tcp_info. That of glibc is shorter, and <linux/tcp.h> conflicts with its header.
struct ExtendedTcpInfo {
  tcp_info base;
  std::uint64_t pacing_rate;
  std::uint64_t max_pacing_rate;
  std::uint64_t bytes_acked;
  std::uint64_t bytes_received;
  std::uint32_t segs_out;
  std::uint32_t segs_in;
  std::uint32_t notsent_bytes;
  std::array<std::uint32_t, 20> unused_fields;
  std::uint32_t snd_wnd;  // Since Linux 5.4.
};
static_assert(sizeof(tcp_info) == 104 && offsetof(ExtendedTcpInfo, snd_wnd) == 228);

ExtendedTcpInfo read_tcp_info(int descriptor) {
  ExtendedTcpInfo info{};
  socklen_t size = sizeof(info);
  check_system_call(getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size), "TCP_INFO");
  return info;
}

}  // namespace

Duration get_backoff_silence(int descriptor, std::uint64_t& acknowledged_byte_count) {
  const ExtendedTcpInfo info = read_tcp_info(descriptor);
  const bool has_progress =
      std::exchange(acknowledged_byte_count, info.bytes_acked) != info.bytes_acked;
  if (info.base.tcpi_retransmits == 0 && info.base.tcpi_probes == 0) return {};
  if (info.base.tcpi_state == TCP_SYN_SENT) return Duration::max();
  // The peer's own small segments refresh tcpi_last_ack_recv, also while all large ones are lost.
  if (info.base.tcpi_retransmits > 0 && info.snd_wnd > 0 && !has_progress) return Duration::max();
  return std::chrono::milliseconds(info.base.tcpi_last_ack_recv);
}

void add_socket_status(int descriptor, StreamStatus& status) {
  const ExtendedTcpInfo info = read_tcp_info(descriptor);
  int unread_byte_count = 0;
  check_system_call(ioctl(descriptor, SIOCINQ, &unread_byte_count), "SIOCINQ");
  status.received_byte_count += info.bytes_received;
  status.has_unread_input |= unread_byte_count > 0;
  // Output that fits the peer's window and is still unsent has no route. TCP does not count it as
  // unacknowledged.
  const bool is_held_locally = info.notsent_bytes > 0 &&
                               info.snd_wnd >= std::min(info.notsent_bytes, info.base.tcpi_snd_mss);
  status.is_acknowledged |=
      info.base.tcpi_state == TCP_ESTABLISHED && info.base.tcpi_unacked == 0 && !is_held_locally;
}

}  // namespace chainkeeper
