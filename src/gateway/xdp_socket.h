#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>
#include <xdp/xsk.h>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// A frame, with the kernel's headroom and tailroom, must fit one page.
inline constexpr std::size_t kMaxXdpMtu = 3498;

// An AF_XDP socket on one queue of a device, with a UMEM of its own. It uses zero-copy if the
// driver can.
class XdpSocket {
 public:
  // Throws std::system_error.
  XdpSocket(const std::string& device, std::uint32_t queue_index);
  XdpSocket(const XdpSocket&) = delete;
  XdpSocket& operator=(const XdpSocket&) = delete;

  int get_descriptor() const { return xsk_socket__fd(socket_.get()); }

  // Reads at most `max_count` Ethernet frames, with no system call. Returns the count.
  std::size_t receive_frames(std::size_t max_count,
                             absl::FunctionRef<void(MutableByteView)> handle_frame);

  // Queues a frame and returns its bytes, which the caller fills at once. Returns an empty view,
  // and counts a failure, if the frame exceeds kMaxXdpMtu or the device accepts no more.
  MutableByteView append_frame(std::size_t byte_count);
  void flush();
  bool has_unsent_frames() const { return has_unsent_frames_; }

  // Each returns the number of frames that were lost since its previous call.
  std::uint64_t take_receive_drop_count();
  std::uint64_t take_send_failure_count() { return std::exchange(send_failure_count_, 0); }

 private:
  void reclaim_sent_chunks();

  std::shared_ptr<std::uint8_t> memory_;
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons receive_ring_{};
  xsk_ring_prod send_ring_{};
  xsk_ring_cons completion_ring_{};
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> umem_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> socket_{nullptr, xsk_socket__delete};
  std::vector<std::uint64_t> free_send_offsets_;  // A stack, so that few chunks occupy the cache.
  std::uint32_t unsubmitted_count_ = 0;
  bool has_unsent_frames_ = false;
  std::uint64_t receive_drop_total_ = 0;
  std::uint64_t send_failure_count_ = 0;
};

}  // namespace chainkeeper
