#include "gateway/arrival_log.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "chainkeeper/packet.h"

namespace chainkeeper {
namespace {

// Covers the lengths, the identification and the transport checksum of an ordinary packet.
constexpr std::size_t kFingerprintBytes = 64;
constexpr std::size_t kRingFrameBytes = 256;
constexpr std::size_t kRingBlockBytes = std::size_t{64} << 10U;
constexpr std::size_t kFramesPerBlock = kRingBlockBytes / kRingFrameBytes;

std::uint64_t compute_fingerprint(ByteView packet) {
  return hash_bytes(packet.first(std::min(packet.size(), kFingerprintBytes)));
}

template <typename Value>
void set_log_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  check_system_call(setsockopt(socket.get(), level, name, &value, sizeof(value)),
                    "cannot configure the packet socket for arrival times");
}

}  // namespace

ArrivalLog::ArrivalLog(const std::string& device, std::size_t capacity)
    : socket_(check_system_call(
          socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0),
          "cannot record the arrival times of " + device + ", which needs CAP_NET_RAW")),
      frame_count_((capacity + kFramesPerBlock - 1) / kFramesPerBlock * kFramesPerBlock) {
  // The packets that a gateway reads are the device's outgoing ones.
  std::array<sock_filter, 4> filter{{
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, PACKET_OUTGOING},
      {BPF_RET | BPF_K, 0, 0, kFingerprintBytes},
      {BPF_RET | BPF_K, 0, 0, 0},
  }};
  set_log_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{filter.size(), filter.data()});
  set_log_option(socket_, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2});
  set_log_option(socket_, SOL_PACKET, PACKET_RX_RING,
                 tpacket_req{kRingBlockBytes, static_cast<unsigned>(frame_count_ / kFramesPerBlock),
                             kRingFrameBytes, static_cast<unsigned>(frame_count_)});
  const std::size_t byte_count = frame_count_ * kRingFrameBytes;
  void* memory = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, socket_.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map the ring of arrival times");
  ring_ = {static_cast<std::uint8_t*>(memory), [=](void* start) { munmap(start, byte_count); }};
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_ALL),
                            .sll_ifindex = static_cast<int>(if_nametoindex(device.c_str()))};
  check_system_call(
      bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "cannot bind a packet socket to " + device);
}

std::optional<MonotonicTime> ArrivalLog::find_arrival_time(ByteView packet, Cursor& cursor) {
  const std::uint64_t fingerprint = compute_fingerprint(packet);
  const std::lock_guard lock(mutex_);
  read_ring();
  const auto unread_count = std::min<std::size_t>(end_ - cursor, entries_.size());
  const auto entry = std::ranges::find(entries_.end() - static_cast<std::ptrdiff_t>(unread_count),
                                       entries_.end(), fingerprint, &Entry::fingerprint);
  if (entry == entries_.end()) return std::nullopt;
  cursor = end_ - (entries_.end() - entry) + 1;
  return entry->time;
}

ArrivalLog::Cursor ArrivalLog::get_end() {
  const std::lock_guard lock(mutex_);
  read_ring();
  return end_;
}

void ArrivalLog::read_ring() {
  const auto get_header = [this](Cursor index) -> tpacket2_hdr& {
    return *reinterpret_cast<tpacket2_hdr*>(ring_.get() + index % frame_count_ * kRingFrameBytes);
  };
  Cursor ring_end = end_;
  while (ring_end < end_ + frame_count_ &&
         (std::atomic_ref(get_header(ring_end).tp_status).load() & TP_STATUS_USER) != 0) {
    ++ring_end;
  }
  if (ring_end != end_) converter_.read_clocks();
  for (; end_ < ring_end; ++end_) {
    tpacket2_hdr& header = get_header(end_);
    const ByteView headers(reinterpret_cast<const std::uint8_t*>(&header) + header.tp_net,
                           header.tp_snaplen);
    if (entries_.size() == 2 * frame_count_) entries_.pop_front();
    entries_.push_back({compute_fingerprint(headers),
                        converter_.convert_timestamp({header.tp_sec, header.tp_nsec})});
    std::atomic_ref(header.tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
  }
}

}  // namespace chainkeeper
