#include "net/datagram_port.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "net/ancillary_data.h"

namespace chainkeeper {
namespace {

using DatagramSize = std::uint16_t;
static_assert(kDatagramTrailerBytes == sizeof(DatagramSize) + sizeof(AuthenticationTag));

constexpr std::size_t kIpAndUdpHeaderBytes = 28;
constexpr std::size_t kMaxSegmentBytes = 9216;
constexpr std::size_t kReceiveBufferBytes = 65'536;
constexpr std::size_t kMaxBuffersPerReceive = 256;
constexpr std::size_t kMaxDatagramBytesPerReceive = std::size_t{1} << 20U;

constexpr std::array<std::uint8_t, kMaxSegmentBytes> kPadding{};

struct alignas(cmsghdr) ControlBuffer {
  std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> bytes{};
};

iovec to_iovec(ByteView bytes) { return {const_cast<std::uint8_t*>(bytes.data()), bytes.size()}; }

}  // namespace

DatagramPort::DatagramPort(const NodeSockets& sockets, const ClusterKey* key)
    : sockets_(sockets),
      address_(get_local_address(sockets.listener)),
      queued_bytes_(kMaxDatagramBytes) {
  if (key != nullptr) key_.emplace(*key);
  check_system_call(set_option(sockets.bulk_datagrams, SOL_UDP, UDP_GRO, 1), "UDP_GRO");
}

std::size_t DatagramPort::get_max_payload_bytes(const SocketAddress& to) {
  const auto [found, is_new] = max_payload_byte_counts_.try_emplace(to.ip);
  if (is_new) found->second = std::min(get_route_mtu(to) - kIpAndUdpHeaderBytes, kMaxDatagramBytes);
  return found->second;
}

void DatagramPort::send(const SocketAddress& to, const BulkDatagram& datagram) {
  const std::size_t byte_count = datagram.size() + get_trailer_byte_count();
  const bool is_bulk = datagram.header[0] >= kFirstBulkDatagramType;
  if (!is_bulk || byte_count > kMaxSegmentBytes) {
    if (is_bulk) flush();
    std::array<std::uint8_t, kDatagramTrailerBytes> trailer;
    write_trailer(to, datagram, trailer.data());
    std::array parts{to_iovec(datagram.header), to_iovec(datagram.body),
                     iovec{trailer.data(), get_trailer_byte_count()}};
    send_parts(to, parts);
    return;
  }
  // The last datagram is not padded, so its own limit matters only once another follows.
  const std::size_t segment_byte_count = std::max(largest_queued_byte_count_, byte_count);
  if (to != queue_destination_ || segment_byte_count > max_padded_byte_count_ ||
      queued_datagrams_.size() == kMaxDatagramsPerCall ||
      queued_datagrams_.size() * segment_byte_count + byte_count > kMaxDatagramBytes) {
    flush();
  }
  queue_destination_ = to;
  queued_bytes_.write_bytes(datagram.header);
  queued_bytes_.write_bytes(datagram.body);
  write_trailer(to, datagram, queued_bytes_.extend(get_trailer_byte_count()));
  queued_datagrams_.push_back(queued_bytes_.get_view().last(byte_count));
  largest_queued_byte_count_ = std::max(largest_queued_byte_count_, byte_count);
  max_padded_byte_count_ =
      std::min(max_padded_byte_count_,
               std::max(byte_count, datagram.max_padded_byte_count + get_trailer_byte_count()));
}

void DatagramPort::flush() {
  if (queued_datagrams_.empty()) return;
  // Datagrams that need no padding are contiguous, and share one part.
  std::array<iovec, 2 * kMaxDatagramsPerCall> parts;
  std::size_t part_count = 0;
  ByteView rest = queued_bytes_.get_view();
  for (const ByteView datagram : std::span(queued_datagrams_).first(queued_datagrams_.size() - 1)) {
    if (datagram.size() == largest_queued_byte_count_) continue;
    const std::size_t byte_count = datagram.last(get_trailer_byte_count()).data() - rest.data();
    parts[part_count++] = to_iovec(rest.first(byte_count));
    parts[part_count++] =
        to_iovec(ByteView(kPadding).first(largest_queued_byte_count_ - datagram.size()));
    rest = rest.subspan(byte_count);
  }
  parts[part_count++] = to_iovec(rest);
  // Segmentation is refused on a device without checksum offload, and above the route's MTU.
  if (queued_datagrams_.size() == 1 ||
      !send_parts(queue_destination_, std::span(parts).first(part_count),
                  largest_queued_byte_count_)) {
    for (const ByteView datagram : queued_datagrams_) {
      iovec part = to_iovec(datagram);
      send_parts(queue_destination_, {&part, 1});
    }
  }
  queued_bytes_.clear();
  queued_datagrams_.clear();
  largest_queued_byte_count_ = 0;
  max_padded_byte_count_ = kMaxDatagramBytes;
}

void DatagramPort::send_at_once(const SocketAddress& to, const BulkDatagram& datagram) const {
  std::array<std::uint8_t, kDatagramTrailerBytes> trailer;
  write_trailer(to, datagram, trailer.data());
  std::array parts{to_iovec(datagram.header), to_iovec(datagram.body),
                   iovec{trailer.data(), get_trailer_byte_count()}};
  sockaddr_in address = to_sockaddr(to);
  const msghdr header{&address, sizeof(address), parts.data(), parts.size()};
  sendmsg(sockets_.control_datagrams.get(), &header, 0);
}

void DatagramPort::write_trailer(const SocketAddress& to, const BulkDatagram& datagram,
                                 std::uint8_t* trailer) const {
  store_unaligned(trailer, static_cast<DatagramSize>(datagram.size()));
  if (!key_) return;
  store_unaligned(trailer + sizeof(DatagramSize), key_->compute_tag(address_, to, datagram));
}

// Returns false if the kernel refuses the request, and not only has a full buffer.
bool DatagramPort::send_parts(const SocketAddress& to, std::span<iovec> parts,
                              std::size_t segment_byte_count) {
  sockaddr_in address = to_sockaddr(to);
  ControlBuffer control;
  msghdr header{&address, sizeof(address), parts.data(), parts.size(), &control};
  if (segment_byte_count != 0)
    append_ancillary_value<std::uint16_t>(header, SOL_UDP, UDP_SEGMENT, segment_byte_count);
  const bool is_bulk =
      *static_cast<const std::uint8_t*>(parts[0].iov_base) >= kFirstBulkDatagramType;
  const int descriptor = (is_bulk ? sockets_.bulk_datagrams : sockets_.control_datagrams).get();
  if (sendmsg(descriptor, &header, 0) >= 0 || errno == EAGAIN) return true;
  // An ICMP error has lowered the route's MTU.
  if (errno == EMSGSIZE) max_payload_byte_counts_.erase(to.ip);
  return false;
}

// One buffer stays in the second-level cache; the several of a `recvmmsg` would not.
void DatagramPort::receive(int descriptor, MutableByteView scratch, const Handler& handle) {
  CHECK_INVARIANT(scratch.size() >= kReceiveBufferBytes, "scratch has {} bytes", scratch.size());
  std::size_t byte_count = 0;
  for (std::size_t buffer_count = 0;
       buffer_count < kMaxBuffersPerReceive && byte_count < kMaxDatagramBytesPerReceive;
       ++buffer_count) {
    iovec vector = to_iovec(scratch);
    sockaddr_in address{};
    ControlBuffer control;
    msghdr header{&address, sizeof(address), &vector, 1, &control, sizeof(control)};
    const ssize_t result = recvmsg(descriptor, &header, 0);
    if (result < 0) return;
    const ByteView buffer = scratch.first(result);
    const std::size_t step =
        find_ancillary_value<int>(header, SOL_UDP, UDP_GRO).value_or(kReceiveBufferBytes);
    for (std::size_t offset = 0; offset < buffer.size(); offset += step) {
      receive_segment(from_sockaddr(address),
                      buffer.subspan(offset, std::min(step, buffer.size() - offset)), handle);
    }
    byte_count += buffer.size();
  }
}

void DatagramPort::receive_segment(const SocketAddress& from, ByteView segment,
                                   const Handler& handle) const {
  if (segment.size() <= get_trailer_byte_count()) return;
  const ByteView trailer = segment.last(get_trailer_byte_count());
  const std::size_t byte_count = load_unaligned<DatagramSize>(trailer.data());
  if (byte_count == 0 || byte_count > segment.size() - trailer.size()) return;
  const ByteView datagram = segment.first(byte_count);
  if (!key_ ||
      key_->verify_tag(load_unaligned<AuthenticationTag>(trailer.data() + sizeof(DatagramSize)),
                       from, address_, datagram)) {
    handle(from, datagram);
  }
}

std::size_t DatagramPort::get_trailer_byte_count() const {
  return key_ ? kDatagramTrailerBytes : sizeof(DatagramSize);
}

}  // namespace chainkeeper
