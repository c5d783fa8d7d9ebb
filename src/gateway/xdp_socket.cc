#include "gateway/xdp_socket.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <fmt/core.h>

#include "base/invariant.h"
#include "base/prefetch.h"
#include "gateway/ethernet.h"
#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

// The kernel drops a frame that exceeds its chunk, and the device's MTU can rise at any time.
constexpr std::size_t kChunkBytes = 4096;
// Each covers a stall of 8 ms at 1 Mpps.
constexpr std::uint32_t kReceiveChunkCount = 8192;
constexpr std::uint32_t kSendChunkCount = 8192;
// Frames are sent while they are still in the cache.
constexpr std::uint32_t kMaxUnsubmittedCount = 64;

std::shared_ptr<std::uint8_t> map_memory(std::size_t byte_count) {
  void* memory =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot allocate the AF_XDP buffers");
  madvise(memory, byte_count, MADV_HUGEPAGE);
  return {static_cast<std::uint8_t*>(memory), [=](void* start) { munmap(start, byte_count); }};
}

}  // namespace

XdpSocket::XdpSocket(const std::string& device, std::uint32_t queue_index)
    : memory_(map_memory((kReceiveChunkCount + kSendChunkCount) * kChunkBytes)) {
  // The kernel releases the entries of the fill ring late, so that ring has twice the chunks'
  // count.
  const xsk_umem_config umem_config{
      .fill_size = 2 * kReceiveChunkCount, .comp_size = kSendChunkCount, .frame_size = kChunkBytes};
  xsk_umem* umem = nullptr;
  errno =
      -xsk_umem__create(&umem, memory_.get(), (kReceiveChunkCount + kSendChunkCount) * kChunkBytes,
                        &fill_ring_, &completion_ring_, &umem_config);
  check_system_call(-errno,
                    "cannot register AF_XDP buffers, which needs CAP_NET_RAW and CAP_IPC_LOCK");
  umem_.reset(umem);

  std::uint32_t first = 0;
  xsk_ring_prod__reserve(&fill_ring_, kReceiveChunkCount, &first);
  for (std::uint32_t index = 0; index < kReceiveChunkCount; ++index) {
    *xsk_ring_prod__fill_addr(&fill_ring_, first + index) = index * kChunkBytes;
  }
  xsk_ring_prod__submit(&fill_ring_, kReceiveChunkCount);
  for (std::uint32_t index = 0; index < kSendChunkCount; ++index) {
    free_send_offsets_.push_back((kReceiveChunkCount + index) * kChunkBytes);
  }

  const xsk_socket_config config{.rx_size = kReceiveChunkCount,
                                 .tx_size = kSendChunkCount,
                                 .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                 .bind_flags = XDP_USE_NEED_WAKEUP};
  xsk_socket* socket = nullptr;
  errno = -xsk_socket__create(&socket, device.c_str(), queue_index, umem, &receive_ring_,
                              &send_ring_, &config);
  check_system_call(
      -errno, fmt::format("cannot bind an AF_XDP socket to queue {} of {}", queue_index, device));
  socket_.reset(socket);
}

std::size_t XdpSocket::receive_frames(std::size_t max_count,
                                      absl::FunctionRef<void(MutableByteView)> handle_frame) {
  constexpr std::uint32_t kPrefetchDistance = 2;
  constexpr std::uint32_t kHeaderPrefetchDistance = 8;
  constexpr std::size_t kHeaderBytes = 128;
  std::uint32_t first = 0;
  std::uint32_t first_fill = 0;
  const std::uint32_t count = xsk_ring_cons__peek(&receive_ring_, max_count, &first);
  const std::uint32_t reserved_count = xsk_ring_prod__reserve(&fill_ring_, count, &first_fill);
  CHECK_INVARIANT(reserved_count == count, "the fill ring has no room for {} chunks", count);
  const auto get_frame = [&](std::uint32_t index) {
    const xdp_desc& frame = *xsk_ring_cons__rx_desc(&receive_ring_, first + index);
    return MutableByteView{memory_.get() + frame.addr, frame.len};
  };
  for (std::uint32_t index = 0; index < count; ++index) {
    if (index + kHeaderPrefetchDistance < count) {
      prefetch_range({get_frame(index + kHeaderPrefetchDistance).data(), kHeaderBytes});
    }
    if (index + kPrefetchDistance < count) prefetch_range(get_frame(index + kPrefetchDistance));
    const MutableByteView frame = get_frame(index);
    handle_frame(frame);
    *xsk_ring_prod__fill_addr(&fill_ring_, first_fill + index) = frame.data() - memory_.get();
  }
  xsk_ring_cons__release(&receive_ring_, count);
  xsk_ring_prod__submit(&fill_ring_, count);
  // linux/if_xdp.h: a driver that has found the fill ring empty sleeps until a poll().
  if (xsk_ring_prod__needs_wakeup(&fill_ring_) != 0) {
    pollfd request{.fd = get_descriptor(), .events = POLLIN};
    poll(&request, 1, /*timeout=*/0);
  }
  return count;
}

MutableByteView XdpSocket::append_frame(std::size_t byte_count) {
  if (unsubmitted_count_ == kMaxUnsubmittedCount || free_send_offsets_.empty()) flush();
  std::uint32_t index = 0;
  if (byte_count > sizeof(EthernetHeader) + kMaxXdpMtu || free_send_offsets_.empty() ||
      xsk_ring_prod__reserve(&send_ring_, 1, &index) == 0) {
    ++send_failure_count_;
    return {};
  }
  const std::uint64_t offset = free_send_offsets_.back();
  free_send_offsets_.pop_back();
  *xsk_ring_prod__tx_desc(&send_ring_, index) = {offset, static_cast<std::uint32_t>(byte_count)};
  ++unsubmitted_count_;
  return {memory_.get() + offset, byte_count};
}

void XdpSocket::flush() {
  has_unsent_frames_ = false;
  if (free_send_offsets_.size() == kSendChunkCount) return;
  xsk_ring_prod__submit(&send_ring_, std::exchange(unsubmitted_count_, 0));
  // In copy mode one call sends at most 32 frames. What a busy device leaves waits for the next
  // flush.
  std::uint32_t free_count = xsk_prod_nb_free(&send_ring_, kSendChunkCount);
  while (!has_unsent_frames_ && free_count < kSendChunkCount &&
         xsk_ring_prod__needs_wakeup(&send_ring_) != 0) {
    if (send(get_descriptor(), nullptr, 0, MSG_DONTWAIT) == 0) break;
    if (errno == EBUSY) ++send_failure_count_;  // The device has dropped a frame.
    const std::uint32_t previous_count =
        std::exchange(free_count, xsk_prod_nb_free(&send_ring_, kSendChunkCount));
    has_unsent_frames_ = free_count == previous_count;
  }
  reclaim_sent_chunks();
}

void XdpSocket::reclaim_sent_chunks() {
  std::uint32_t first = 0;
  const std::uint32_t count = xsk_ring_cons__peek(&completion_ring_, kSendChunkCount, &first);
  for (std::uint32_t index = 0; index < count; ++index) {
    free_send_offsets_.push_back(*xsk_ring_cons__comp_addr(&completion_ring_, first + index));
  }
  xsk_ring_cons__release(&completion_ring_, count);
  CHECK_INVARIANT(free_send_offsets_.size() <= kSendChunkCount, "{} of {} send chunks are free",
                  free_send_offsets_.size(), kSendChunkCount);
}

std::uint64_t XdpSocket::take_receive_drop_count() {
  xdp_statistics statistics{};
  socklen_t size = sizeof(statistics);
  check_system_call(getsockopt(get_descriptor(), SOL_XDP, XDP_STATISTICS, &statistics, &size),
                    "XDP_STATISTICS");
  const std::uint64_t total = statistics.rx_dropped + statistics.rx_ring_full;
  return total - std::exchange(receive_drop_total_, total);
}

}  // namespace chainkeeper
