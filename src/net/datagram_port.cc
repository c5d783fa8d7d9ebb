#include "net/datagram_port.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <utility>

#include "net/ancillary_data.h"

namespace chainkeeper {
namespace {

using DatagramSize = std::uint16_t;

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

DatagramPort::DatagramPort(const NodeSockets& sockets, const KeyRing* keys)
    : sockets_(sockets), queued_bytes_(kMaxDatagramBytes) {
  if (keys != nullptr) {
    encryptor_.emplace(keys->active, get_local_address(sockets.listener));
    decryptor_.emplace(keys->list_keys(), get_local_address(sockets.listener));
  }
  check_system_call(set_option(sockets.bulk_datagrams, SOL_UDP, UDP_GRO, 1), "UDP_GRO");
}

void DatagramPort::set_keys(const KeyRing& keys) {
  decryptor_->set_keys(keys.list_keys());
  if (!encryptor_->set_key(keys.active)) return;
  unprobed_peers_.insert(notice_recipients_.begin(), notice_recipients_.end());
}

std::set<SocketAddress> DatagramPort::list_senders() const {
  return decryptor_ ? decryptor_->list_senders() : std::set<SocketAddress>();
}

std::size_t DatagramPort::get_max_payload_bytes(const SocketAddress& to) {
  const auto [found, is_new] = max_payload_byte_counts_.try_emplace(to.ip);
  if (is_new) found->second = std::min(get_route_mtu(to) - kIpAndUdpHeaderBytes, kMaxDatagramBytes);
  return found->second;
}

void DatagramPort::refresh_peers(MonotonicTime now) {
  max_payload_byte_counts_.clear();
  if (!encryptor_) return;
  encryptor_->expire_sessions();
  decryptor_->expire_sessions();
  backlog_.drop_idle_queues(now - kRefreshInterval);
  unprobed_peers_.insert(notice_recipients_.begin(), notice_recipients_.end());
}

void DatagramPort::send(const SocketAddress& to, const BulkDatagram& datagram) {
  if (encryptor_ && !encryptor_->has_challenge(to)) {
    backlog_.add_datagram(to, datagram, std::chrono::steady_clock::now());
    unprobed_peers_.insert(to);
    return;
  }
  const std::size_t byte_count = datagram.size() + get_trailer_byte_count();
  const bool is_bulk = datagram.header[0] >= kFirstBulkDatagramType;
  if (!is_bulk || byte_count > kMaxSegmentBytes) {
    if (is_bulk) flush();
    single_datagram_.clear();
    return send_alone(to, append_datagram(to, datagram, single_datagram_));
  }
  // The last datagram is not padded, so its own limit matters only once another follows.
  const std::size_t segment_byte_count = std::max(largest_queued_byte_count_, byte_count);
  if (to != queue_destination_ || segment_byte_count > max_padded_byte_count_ ||
      queued_datagrams_.size() == kMaxDatagramsPerCall ||
      queued_datagrams_.size() * segment_byte_count + byte_count > kMaxDatagramBytes) {
    flush();
  }
  queue_destination_ = to;
  queued_datagrams_.push_back(append_datagram(to, datagram, queued_bytes_));
  largest_queued_byte_count_ = std::max(largest_queued_byte_count_, byte_count);
  max_padded_byte_count_ =
      std::min(max_padded_byte_count_,
               std::max(byte_count, datagram.max_padded_byte_count + get_trailer_byte_count()));
}

void DatagramPort::flush() {
  for (const SocketAddress& peer : unprobed_peers_) send_alone(peer, encryptor_->make_probe(peer));
  unprobed_peers_.clear();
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
    for (const ByteView datagram : queued_datagrams_) send_alone(queue_destination_, datagram);
  }
  queued_bytes_.clear();
  queued_datagrams_.clear();
  largest_queued_byte_count_ = 0;
  max_padded_byte_count_ = kMaxDatagramBytes;
}

// The probes also renew the session of a recipient that has restarted.
void DatagramPort::set_notice_recipients(std::set<SocketAddress> recipients) {
  if (!encryptor_) return;
  notice_recipients_ = std::move(recipients);
  unprobed_peers_.insert(notice_recipients_.begin(), notice_recipients_.end());
}

void DatagramPort::send_notice(const SocketAddress& to, const BulkDatagram& datagram) {
  std::array<std::uint8_t, kBaseDatagramBytes> buffer;
  CHECK_INVARIANT(datagram.size() <= buffer.size(), "a notice has {} bytes", datagram.size());
  std::ranges::copy(datagram.body, std::ranges::copy(datagram.header, buffer.begin()).out);
  const MutableByteView bytes(buffer.data(), datagram.size());
  const std::optional<DatagramTrailer> trailer =
      encryptor_ ? encryptor_->encrypt_notice(to, bytes)
                 : DatagramTrailer{static_cast<DatagramSize>(bytes.size())};
  if (!trailer) return;
  std::array parts{to_iovec(bytes), to_iovec(get_bytes(*trailer).first(get_trailer_byte_count()))};
  sockaddr_in address = to_sockaddr(to);
  const msghdr header{&address, sizeof(address), parts.data(), parts.size()};
  sendmsg(sockets_.control_datagrams.get(), &header, 0);
}

// Returns the datagram with its trailer. To copy the parts and encrypt them in one call is faster
// than to encrypt each part from its source (journal/link-encryption.md).
ByteView DatagramPort::append_datagram(const SocketAddress& to, const BulkDatagram& datagram,
                                       ByteWriter& output) {
  output.write_bytes(datagram.header);
  output.write_bytes(datagram.body);
  const MutableByteView bytes(output.data() + output.size() - datagram.size(), datagram.size());
  if (encryptor_) {
    output.write(encryptor_->encrypt_in_place(to, bytes));
  } else {
    output.write(static_cast<DatagramSize>(bytes.size()));
  }
  return output.get_view().last(bytes.size() + get_trailer_byte_count());
}

void DatagramPort::send_alone(const SocketAddress& to, ByteView bytes) {
  iovec part = to_iovec(bytes);
  send_parts(to, {&part, 1});
}

// Returns false if the kernel refuses the request, and not only has a full buffer.
bool DatagramPort::send_parts(const SocketAddress& to, std::span<iovec> parts,
                              std::size_t segment_byte_count) {
  sockaddr_in address = to_sockaddr(to);
  ControlBuffer control;
  msghdr header{&address, sizeof(address), parts.data(), parts.size(), &control};
  if (segment_byte_count != 0)
    append_ancillary_value<std::uint16_t>(header, SOL_UDP, UDP_SEGMENT, segment_byte_count);
  const std::uint8_t type = *static_cast<const std::uint8_t*>(parts[0].iov_base);
  const bool is_bulk = type >= kFirstBulkDatagramType;
  const int descriptor = (is_bulk ? sockets_.bulk_datagrams : sockets_.control_datagrams).get();
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  const ssize_t byte_count = sendmsg(descriptor, &header, 0);
  if (is_edge_datagram_type(type) && byte_count >= 0)
    send_cost_meter_.record_send(start_time, byte_count);
  if (byte_count >= 0 || errno == EAGAIN) return true;
  // An ICMP error has lowered the route's MTU.
  if (errno == EMSGSIZE) max_payload_byte_counts_.erase(to.ip);
  return false;
}

// One buffer stays in the second-level cache; the several of a `recvmmsg` would not.
void DatagramPort::receive(int descriptor, MutableByteView scratch, const Handler& handle) {
  CHECK_INVARIANT(scratch.size() >= kReceiveBufferBytes, "scratch has {} bytes", scratch.size());
  challenged_session_.reset();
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
    receive_time_ = std::chrono::steady_clock::now();
    const MutableByteView buffer = scratch.first(result);
    const std::size_t step =
        find_ancillary_value<int>(header, SOL_UDP, UDP_GRO).value_or(kReceiveBufferBytes);
    for (std::size_t offset = 0; offset < buffer.size(); offset += step) {
      receive_segment(from_sockaddr(address),
                      buffer.subspan(offset, std::min(step, buffer.size() - offset)), handle);
    }
    byte_count += buffer.size();
  }
}

void DatagramPort::receive_segment(const SocketAddress& from, MutableByteView segment,
                                   const Handler& handle) {
  if (segment.size() <= get_trailer_byte_count()) return;
  const ByteView trailer = segment.last(get_trailer_byte_count());
  const std::size_t byte_count = load_unaligned<DatagramSize>(trailer.data());
  if (byte_count == 0 || byte_count > segment.size() - trailer.size()) return;
  const MutableByteView datagram = segment.first(byte_count);
  if (!decryptor_) return handle(from, datagram);
  const auto fields = load_unaligned<DatagramTrailer>(trailer.data());
  if (fields.channel == DatagramChannel::kChallenge) return handle_challenge(from, fields);
  const DatagramDecryptor::Result result = decryptor_->decrypt_in_place(from, datagram, fields);
  if (result == DatagramDecryptor::Result::kAccepted) {
    if (datagram[0] != kSessionDatagramType) handle(from, datagram);
  } else if (result == DatagramDecryptor::Result::kNeedsChallenge &&
             std::exchange(challenged_session_, fields.session) != fields.session) {
    for (const SessionDatagram& challenge : decryptor_->make_challenges(from, fields)) {
      send_alone(from, challenge);
    }
  }
}

// The probe makes the peer remember the session before its challenge can change.
void DatagramPort::handle_challenge(const SocketAddress& from, const DatagramTrailer& trailer) {
  if (!encryptor_->handle_challenge(from, trailer)) return;
  unprobed_peers_.insert(from);
  for (const DatagramBacklog::Datagram& datagram : backlog_.take_datagrams(from)) {
    send(from, {datagram.bytes.get_view(), {}, datagram.max_padded_byte_count});
  }
}

std::size_t DatagramPort::get_trailer_byte_count() const {
  return encryptor_ ? kDatagramTrailerBytes : sizeof(DatagramSize);
}

}  // namespace chainkeeper
