#include "gateway/batched_udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "net/ancillary_data.h"
#include "net/node.h"
#include "net/socket_transport.h"
#include "net/sockets.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kReceiveSlotCount = 32;
// One more cache line than 64 KiB, so that the slots do not share their cache sets.
constexpr std::size_t kReceiveSlotBytes = 65'536 + 64;
constexpr std::size_t kSendBufferBytes = std::size_t{256} << 10U;
constexpr std::size_t kMaxRunCount = 64;
constexpr std::size_t kMaxRunDatagrams = 64;  // UDP_MAX_SEGMENTS in Linux before 6.9.

// What one mmsghdr points to.
struct MessageParts {
  msghdr get_header(std::size_t control_byte_count) {
    return {&address, sizeof(address), &data, 1, control.data(), control_byte_count};
  }

  sockaddr_in address;
  iovec data;
  alignas(cmsghdr)
      std::array<std::uint8_t, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control;
};

}  // namespace

BatchedUdpSocket::BatchedUdpSocket(const SocketAddress& address)
    : BatchedUdpSocket(open_shared_datagram_socket(address)) {}

BatchedUdpSocket::BatchedUdpSocket(FileDescriptor socket) : socket_(std::move(socket)) {
  check_system_call(set_option(socket_, SOL_UDP, UDP_GRO, 1), "UDP_GRO");
  check_system_call(set_option(socket_, IPPROTO_IP, IP_RECVTOS, 1), "IP_RECVTOS");
  check_system_call(set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO),
                    "IP_MTU_DISCOVER");
}

void BatchedUdpSocket::enable_timestamps() {
  check_system_call(set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1), "SO_TIMESTAMPNS");
}

std::size_t BatchedUdpSocket::receive_datagrams(std::size_t max_count,
                                                const DatagramHandler& handle_datagram) {
  receive_buffer_.resize(kReceiveSlotCount * kReceiveSlotBytes);
  std::array<MessageParts, kReceiveSlotCount> parts;
  std::array<mmsghdr, kReceiveSlotCount> messages;
  std::size_t datagram_count = 0;
  while (datagram_count < max_count) {
    for (std::size_t index = 0; index < kReceiveSlotCount; ++index) {
      parts[index].data = {&receive_buffer_[index * kReceiveSlotBytes], kReceiveSlotBytes};
      messages[index].msg_hdr = parts[index].get_header(parts[index].control.size());
    }
    const int count = recvmmsg(socket_.get(), messages.data(), messages.size(), 0, nullptr);
    if (count <= 0) break;
    converter_.read_clocks();
    for (int index = 0; index < count; ++index) {
      msghdr& header = messages[index].msg_hdr;
      arrival_time_.reset();
      if (const auto stamp = find_ancillary_value<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS)) {
        arrival_time_ = converter_.convert_timestamp(*stamp);
      }
      // The kernel joins only datagrams with equal ECN fields.
      const std::size_t segment_byte_count =
          find_ancillary_value<int>(header, SOL_UDP, UDP_GRO).value_or(kReceiveSlotBytes);
      const auto ecn = static_cast<Ecn>(
          find_ancillary_value<std::uint8_t>(header, IPPROTO_IP, IP_TOS).value_or(0) & kEcnMask);
      MutableByteView rest(&receive_buffer_[index * kReceiveSlotBytes], messages[index].msg_len);
      do {
        const MutableByteView datagram = rest.first(std::min(rest.size(), segment_byte_count));
        rest = rest.subspan(datagram.size());
        ++datagram_count;
        handle_datagram(from_sockaddr(parts[index].address), ecn, datagram);
      } while (!rest.empty());
    }
    if (count < std::ssize(messages)) break;
  }
  return datagram_count;
}

// SO_RXQ_OVFL would save this call, but its control message causes an oops in Linux 7.3 with
// CONFIG_HARDENED_USERCOPY.
std::uint64_t BatchedUdpSocket::take_receive_drop_count() {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  check_system_call(getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size),
                    "SO_MEMINFO");
  return values[SK_MEMINFO_DROPS] - std::exchange(receive_drop_total_, values[SK_MEMINFO_DROPS]);
}

bool BatchedUdpSocket::Run::can_append(std::size_t datagram_byte_count) const {
  return datagram_byte_count <= segment_byte_count &&
         byte_count == datagram_count * segment_byte_count && datagram_count < kMaxRunDatagrams &&
         byte_count + datagram_byte_count <= kMaxDatagramBytes;
}

MutableByteView BatchedUdpSocket::append_datagram(const SocketAddress& to, std::size_t byte_count,
                                                  Ecn ecn) {
  auto queue = std::ranges::find(send_queues_, to, &SendQueue::to);
  if (queue == send_queues_.end()) queue = send_queues_.insert(queue, {to});
  std::vector<Run>& runs = queue->runs;
  if (runs.empty() || runs.back().ecn != ecn || !runs.back().can_append(byte_count)) {
    if (runs.size() == kMaxRunCount || queue->bytes.size() >= kSendBufferBytes) flush_queue(*queue);
    runs.push_back({queue->bytes.size(), byte_count, ecn});
  }
  runs.back().byte_count += byte_count;
  ++runs.back().datagram_count;
  return {queue->bytes.extend(byte_count), byte_count};
}

void BatchedUdpSocket::flush() {
  for (SendQueue& queue : send_queues_) flush_queue(queue);
}

void BatchedUdpSocket::flush_queue(SendQueue& queue) {
  send_runs(queue, queue.runs);
  queue.runs.clear();
  queue.bytes.clear();
}

void BatchedUdpSocket::send_runs(SendQueue& queue, std::span<const Run> runs) {
  std::array<MessageParts, kMaxRunCount> parts;
  std::array<mmsghdr, kMaxRunCount> messages;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const Run& run = runs[index];
    parts[index] = {to_sockaddr(queue.to), {queue.bytes.data() + run.offset, run.byte_count}};
    msghdr& header = messages[index].msg_hdr;
    header = parts[index].get_header(0);
    if (run.datagram_count > 1) {
      append_ancillary_value<std::uint16_t>(header, SOL_UDP, UDP_SEGMENT, run.segment_byte_count);
    }
    if (run.ecn != Ecn::kNotEct) {
      append_ancillary_value(header, IPPROTO_IP, IP_TOS, static_cast<int>(run.ecn));
    }
  }
  for (std::size_t index = 0; index < runs.size();) {
    const int count = sendmmsg(socket_.get(), &messages[index], runs.size() - index, 0);
    // The call stops before a message that fails, and reports the error when that one is first.
    if (count <= 0) handle_failed_run(queue, runs[index]);
    index += std::max(count, 1);
  }
}

// Linux refuses UDP_SEGMENT with EIO on an IPsec route and, before 6.11, on a device without
// checksum offload. EMSGSIZE or EINVAL, by its version, means that the segments exceed the MTU,
// which the last one may not.
void BatchedUdpSocket::handle_failed_run(SendQueue& queue, const Run& run) {
  if (run.datagram_count == 1 || (errno != EIO && errno != EINVAL && errno != EMSGSIZE)) {
    send_failure_count_ += run.datagram_count;
    return;
  }
  for (std::size_t offset = 0; offset < run.byte_count; offset += run.segment_byte_count) {
    const std::size_t byte_count = std::min(run.segment_byte_count, run.byte_count - offset);
    send_runs(queue, std::array{Run{run.offset + offset, byte_count, run.ecn, byte_count, 1}});
  }
}

// With SO_REUSEPORT the kernel could choose the port of another socket, and divert its datagrams.
FileDescriptor open_send_only_socket(std::uint32_t ip) {
  FileDescriptor result(
      check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  enlarge_socket_buffers(result);
  set_option(result, SOL_SOCKET, SO_RCVBUF, 0);
  const sockaddr_in address = to_sockaddr({ip, 0});
  check_system_call(
      bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "cannot bind a VXLAN source port");
  return result;
}

Route find_route(std::uint32_t source_ip, const SocketAddress& peer) {
  const FileDescriptor socket = open_send_only_socket(source_ip);
  const sockaddr_in address = to_sockaddr(peer);
  check_system_call(
      connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "cannot find a route to " + to_string(peer));
  int mtu = 0;
  socklen_t size = sizeof(mtu);
  check_system_call(getsockopt(socket.get(), IPPROTO_IP, IP_MTU, &mtu, &size), "IP_MTU");
  return {get_local_address(socket).ip, static_cast<std::size_t>(mtu)};
}

}  // namespace chainkeeper
