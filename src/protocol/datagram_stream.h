#pragma once

#include <cstdint>

#include "net/node.h"
#include "protocol/frame_assembler.h"
#include "protocol/path_mtu.h"
#include "protocol/send_window.h"

namespace chainkeeper {

// Where a DatagramStream sends, and what its owner puts in front of each datagram.
struct StreamOutput {
  Transport& transport;
  SocketAddress peer;
  ByteWriter header;  // A StreamHeader follows it.
  // If it is not empty, it precedes a SegmentHeader in each datagram but the first of a frame.
  ByteWriter continuation_header;
};

// One end of a reliable, ordered stream of frames in each direction, over datagrams that fit the
// path; see stream_headers.h. It has no timer: its owner probes while it waits.
class DatagramStream {
 public:
  explicit DatagramStream(std::uint64_t first_offset = 0) : window_(first_offset) {}

  // `byte_count` is a UDP payload, and includes the transport's trailer.
  void set_max_payload_bytes(std::size_t byte_count);
  std::size_t get_max_payload_bytes() const { return mtu_.get_ceiling() + kDatagramTrailerBytes; }

  bool can_send_frame() const { return window_.is_open(); }
  bool has_frames_in_flight() const { return window_.get_base() < window_.get_end(); }
  // Returns the offset up to which the peer has taken the frames.
  std::uint64_t get_base_offset() const { return window_.get_base(); }
  // Returns the offset after the last frame that was sent.
  std::uint64_t get_end_offset() const { return window_.get_end(); }

  // `frame` starts with room for a FrameSize, and must not change until the peer has taken it.
  void send_frame(SharedBytes frame, MonotonicTime now, StreamOutput& output);
  bool has_lost_segments() const { return window_.has_lost_segments(); }
  // Returns their number.
  std::size_t resend_lost_segments(StreamOutput& output);

  bool is_report_due() const { return is_report_due_; }
  void send_report(bool is_probe, StreamOutput& output);

  // Both throw DecodeError. `datagram_byte_count` includes all headers.
  void handle_datagram(const StreamHeader& header, ByteView body, std::size_t datagram_byte_count,
                       FrameAssembler::FrameHandler handle_frame);
  void handle_segment(const SegmentHeader& header, ByteView segment,
                      std::size_t datagram_byte_count, FrameAssembler::FrameHandler handle_frame);

  // Starts again with a peer that has no state.
  void reset_peer();

 private:
  SendWindow::SentSegment send_segment(const SegmentHeader& header, ByteView bytes, bool is_first,
                                       StreamOutput& output);
  void send_padded_report(LossReport report, bool is_probe, std::size_t byte_count,
                          StreamOutput& output);

  SendWindow window_;
  PathMtu mtu_;
  FrameAssembler assembler_;
  // For the next LossReport.
  std::uint32_t last_serial_ = 0;
  std::uint16_t largest_datagram_byte_count_ = 0;
  bool is_report_due_ = false;
  int unshared_frame_count_ = 0;
};

}  // namespace chainkeeper
