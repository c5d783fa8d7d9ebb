#include "net/datagram_port.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "net/node.h"

namespace chainkeeper {
namespace {

using DatagramSize = std::uint16_t;
static_assert(kDatagramTrailerBytes == sizeof(DatagramSize) + sizeof(AuthenticationTag));

constexpr std::size_t kIpAndUdpHeaderBytes = 28;
constexpr std::size_t kMaxSegmentCount = 64;  // UDP_MAX_SEGMENTS of Linux 6.1.
constexpr std::size_t kMaxSegmentBytes = 9216;
constexpr std::size_t kReceiveBufferBytes = 65'536;
constexpr std::size_t kBuffersPerCall = 8;
constexpr std::size_t kMaxBuffersPerReceive = 256;
constexpr std::size_t kMaxDatagramBytesPerReceive = std::size_t{1} << 20U;

// The tag covers both addresses, the size and this many bytes: every header, and all of a control
// datagram. Hashing the packets too would cost more than the four functions together.
constexpr std::size_t kAuthenticatedBytes = 224;

constexpr std::array<std::uint8_t, kMaxSegmentBytes> kPadding{};

struct alignas(cmsghdr) ControlBuffer {
  std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> bytes{};
};

iovec to_iovec(ByteView bytes) { return {const_cast<std::uint8_t*>(bytes.data()), bytes.size()}; }

std::array<std::uint32_t, 4> describe_datagram(const SocketAddress& from, const SocketAddress& to,
                                               ByteView datagram) {
  return {from.ip, to.ip, std::uint32_t{from.port} << 16U | to.port,
          static_cast<std::uint32_t>(datagram.size())};
}

ByteView get_authenticated_part(ByteView datagram) {
  return datagram.first(std::min(datagram.size(), kAuthenticatedBytes));
}

std::size_t get_segment_byte_count(msghdr& header, std::size_t total_byte_count) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_level != SOL_UDP || control->cmsg_type != UDP_GRO) {
    return total_byte_count;
  }
  return std::max(load_unaligned<int>(CMSG_DATA(control)), 1);
}

}  // namespace

DatagramPort::DatagramPort(const NodeSockets& sockets, const ClusterKey* key)
    : sockets_(sockets),
      address_(get_local_address(sockets.listener)),
      key_(key),
      queued_bytes_(kMaxDatagramBytes) {
  check_system_call(set_option(sockets.bulk_datagrams, SOL_UDP, UDP_GRO, 1), "UDP_GRO");
}

std::size_t DatagramPort::get_max_payload_bytes(const SocketAddress& to) {
  const auto [found, is_new] = max_payload_byte_counts_.try_emplace(to.ip);
  if (is_new) found->second = std::min(get_route_mtu(to) - kIpAndUdpHeaderBytes, kMaxDatagramBytes);
  return found->second;
}

void DatagramPort::send(const SocketAddress& to, ByteView datagram) {
  if (datagram[0] < kFirstBulkDatagramType) return send_segments(to, {&datagram, 1});
  const std::size_t segment_byte_count =
      std::max(largest_queued_byte_count_, datagram.size()) + get_trailer_byte_count();
  if (to != queue_destination_ || queued_datagrams_.size() == kMaxSegmentCount ||
      (queued_datagrams_.size() + 1) * segment_byte_count > kMaxDatagramBytes) {
    flush();
  }
  if (datagram.size() + get_trailer_byte_count() >
      std::min(kMaxSegmentBytes, get_max_payload_bytes(to))) {
    flush();
    return send_segments(to, {&datagram, 1});
  }
  queue_destination_ = to;
  queued_bytes_.write_bytes(datagram);
  queued_datagrams_.push_back(queued_bytes_.get_view().last(datagram.size()));
  largest_queued_byte_count_ = std::max(largest_queued_byte_count_, datagram.size());
}

void DatagramPort::flush() {
  if (queued_datagrams_.empty()) return;
  send_segments(queue_destination_, queued_datagrams_);
  queued_bytes_.clear();
  queued_datagrams_.clear();
  largest_queued_byte_count_ = 0;
}

void DatagramPort::send_segments(const SocketAddress& to, std::span<const ByteView> datagrams) {
  const std::size_t padded_byte_count = std::ranges::max(datagrams, {}, &ByteView::size).size();
  std::array<std::array<std::uint8_t, kDatagramTrailerBytes>, kMaxSegmentCount> trailers;
  std::array<iovec, 3 * kMaxSegmentCount> vectors;
  sockaddr_in address = to_sockaddr(to);
  msghdr header{&address, sizeof(address), vectors.data()};
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    const ByteView datagram = datagrams[index];
    store_unaligned(trailers[index].data(), static_cast<DatagramSize>(datagram.size()));
    if (key_ != nullptr) {
      store_unaligned(trailers[index].data() + sizeof(DatagramSize),
                      key_->compute_tag(ClusterKey::Purpose::kDatagram,
                                        {get_bytes(describe_datagram(address_, to, datagram)),
                                         get_authenticated_part(datagram)}));
    }
    vectors[header.msg_iovlen++] = to_iovec(datagram);
    if (index + 1 < datagrams.size() && datagram.size() < padded_byte_count) {
      vectors[header.msg_iovlen++] =
          to_iovec(ByteView(kPadding).first(padded_byte_count - datagram.size()));
    }
    vectors[header.msg_iovlen++] = {trailers[index].data(), get_trailer_byte_count()};
  }
  ControlBuffer control_buffer;
  if (datagrams.size() > 1) {
    header.msg_control = control_buffer.bytes.data();
    header.msg_controllen = CMSG_SPACE(sizeof(std::uint16_t));
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    *control = {CMSG_LEN(sizeof(std::uint16_t)), SOL_UDP, UDP_SEGMENT};
    store_unaligned(CMSG_DATA(control),
                    static_cast<std::uint16_t>(padded_byte_count + get_trailer_byte_count()));
  }
  const bool is_bulk = datagrams[0][0] >= kFirstBulkDatagramType;
  const int descriptor = (is_bulk ? sockets_.bulk_datagrams : sockets_.control_datagrams).get();
  // Segmentation is refused on a device without checksum offload, and after the path MTU has
  // shrunk.
  if (sendmsg(descriptor, &header, 0) < 0 && errno != EAGAIN && datagrams.size() > 1) {
    for (const ByteView& datagram : datagrams) send_segments(to, {&datagram, 1});
  }
}

void DatagramPort::receive(int descriptor, MutableByteView scratch, const Handler& handle) {
  CHECK_INVARIANT(scratch.size() >= kBuffersPerCall * kReceiveBufferBytes, "scratch has {} bytes",
                  scratch.size());
  std::array<mmsghdr, kBuffersPerCall> headers;
  std::array<iovec, kBuffersPerCall> vectors;
  std::array<sockaddr_in, kBuffersPerCall> addresses;
  std::array<ControlBuffer, kBuffersPerCall> controls;
  std::size_t byte_count = 0;
  for (std::size_t total = 0;
       total < kMaxBuffersPerReceive && byte_count < kMaxDatagramBytesPerReceive;
       total += kBuffersPerCall) {
    for (std::size_t index = 0; index < kBuffersPerCall; ++index) {
      vectors[index] = to_iovec(scratch.subspan(index * kReceiveBufferBytes, kReceiveBufferBytes));
      headers[index].msg_hdr = {&addresses[index], sizeof(sockaddr_in),  &vectors[index], 1,
                                &controls[index],  sizeof(ControlBuffer)};
    }
    const int count = recvmmsg(descriptor, headers.data(), headers.size(), 0, nullptr);
    for (int index = 0; index < count; ++index) {
      const ByteView buffer = scratch.subspan(index * kReceiveBufferBytes, headers[index].msg_len);
      const std::size_t step = get_segment_byte_count(headers[index].msg_hdr, buffer.size());
      for (std::size_t offset = 0; offset < buffer.size(); offset += step) {
        receive_segment(from_sockaddr(addresses[index]),
                        buffer.subspan(offset, std::min(step, buffer.size() - offset)), handle);
      }
      byte_count += buffer.size();
    }
    if (count < static_cast<int>(kBuffersPerCall)) return;
  }
}

void DatagramPort::receive_segment(const SocketAddress& from, ByteView segment,
                                   const Handler& handle) const {
  if (segment.size() <= get_trailer_byte_count()) return;
  const ByteView trailer = segment.last(get_trailer_byte_count());
  const std::size_t byte_count = load_unaligned<DatagramSize>(trailer.data());
  if (byte_count == 0 || byte_count > segment.size() - trailer.size()) return;
  const ByteView datagram = segment.first(byte_count);
  if (key_ == nullptr ||
      key_->verify_tag(load_unaligned<AuthenticationTag>(trailer.data() + sizeof(DatagramSize)),
                       ClusterKey::Purpose::kDatagram,
                       {get_bytes(describe_datagram(from, address_, datagram)),
                        get_authenticated_part(datagram)})) {
    handle(from, datagram);
  }
}

std::size_t DatagramPort::get_trailer_byte_count() const {
  return key_ != nullptr ? kDatagramTrailerBytes : sizeof(DatagramSize);
}

}  // namespace chainkeeper
