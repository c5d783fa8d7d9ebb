#include "protocol/datagram_stream.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace chainkeeper {
namespace {

// It leaves room for the header of a frame after the longest header of a datagram.
constexpr std::size_t kMinStreamPayloadBytes = 210 + kDatagramTrailerBytes;
// After a loss this many frames share no packet. The path may drop large ones, which PathMtu cannot
// learn from the sizes of their parts.
constexpr int kUnsharedFrameCount = 1024;
// A queue drops the datagrams of one system call (UDP_SEGMENT) together, so a long run may never
// fit one that other streams keep filled. A short datagram after this many ends the run.
constexpr std::size_t kMaxResentRunLength = 8;

}  // namespace

void DatagramStream::set_max_payload_bytes(std::size_t byte_count) {
  mtu_.set_ceiling(std::clamp(byte_count, kMinStreamPayloadBytes, kMaxDatagramBytes) -
                   kDatagramTrailerBytes);
}

void DatagramStream::send_frame(SharedBytes frame, MonotonicTime now, StreamOutput& output) {
  CHECK_INVARIANT(frame.size() > sizeof(FrameSize) && frame.size() <= kMaxFrameBytes,
                  "frame has {} bytes", frame.size());
  store_unaligned(frame.get_mutable_data(), static_cast<FrameSize>(frame.size()));
  const std::uint64_t frame_offset = window_.get_end();
  window_.send_frame(
      std::move(frame), [&](std::uint64_t offset, std::uint32_t serial, ByteView bytes) {
        return send_segment({offset, serial}, bytes, /*is_first=*/offset == frame_offset, output);
      });
  if (unshared_frame_count_ > 0) --unshared_frame_count_;
  for (const std::size_t byte_count : mtu_.take_probe_sizes(now)) {
    send_padded_report({}, /*is_probe=*/true, byte_count, output);
  }
  if (!window_.is_open()) send_report(/*is_probe=*/true, output);
}

std::size_t DatagramStream::resend_lost_segments(StreamOutput& output) {
  std::size_t count = 0;
  unshared_frame_count_ = kUnsharedFrameCount;
  window_.resend_lost_segments([&](std::uint64_t offset, std::uint32_t serial, ByteView bytes) {
    const SendWindow::SentSegment sent =
        send_segment({offset, serial}, bytes, /*is_first=*/false, output);
    if (++count % kMaxResentRunLength == 0) send_report(/*is_probe=*/false, output);
    return sent;
  });
  // This small datagram reveals a repeated loss after one round trip.
  send_report(/*is_probe=*/true, output);
  return count;
}

SendWindow::SentSegment DatagramStream::send_segment(const SegmentHeader& header, ByteView bytes,
                                                     bool is_first, StreamOutput& output) {
  const bool is_continuation = !is_first && !output.continuation_header.empty();
  ByteWriter& writer = is_continuation ? output.continuation_header : output.header;
  const std::size_t owner_byte_count = writer.size();
  if (!is_continuation)
    encode(writer, StreamFeedback{window_.get_base(), assembler_.get_received()});
  encode(writer, header);
  const std::size_t max_byte_count = mtu_.get_max_datagram_bytes();
  const ByteView segment = bytes.first(std::min(bytes.size(), max_byte_count - writer.size()));
  const auto datagram_byte_count = static_cast<std::uint16_t>(writer.size() + segment.size());
  const bool may_share_packet = is_first && is_edge_datagram_type(writer.data()[0]) &&
                                unshared_frame_count_ == 0 &&
                                datagram_byte_count <= max_byte_count / 2;
  output.transport.send_bulk_datagram(
      output.peer, {writer.get_view(), segment, max_byte_count, may_share_packet});
  writer.truncate(owner_byte_count);
  return {segment.size(), datagram_byte_count};
}

void DatagramStream::send_report(bool is_probe, StreamOutput& output) {
  is_report_due_ = false;
  send_padded_report(
      {last_serial_, std::exchange(largest_datagram_byte_count_, 0), assembler_.list_gaps()},
      is_probe, 0, output);
}

void DatagramStream::send_padded_report(LossReport report, bool is_probe, std::size_t byte_count,
                                        StreamOutput& output) {
  ByteWriter& writer = output.header;
  const std::size_t owner_byte_count = writer.size();
  encode(writer, StreamHeader{{window_.get_base(), assembler_.get_received(), std::move(report)},
                              {window_.get_end(), window_.take_serial(), is_probe}});
  const std::vector<std::uint8_t> padding(byte_count - std::min(byte_count, writer.size()));
  output.transport.send_bulk_datagram(output.peer, {writer.get_view(), padding, PathMtu::kBaseBytes,
                                                    /*may_share_packet=*/byte_count == 0});
  writer.truncate(owner_byte_count);
}

void DatagramStream::handle_datagram(const StreamHeader& header, ByteView body,
                                     std::size_t datagram_byte_count,
                                     FrameAssembler::FrameHandler handle_frame) {
  const StreamFeedback& feedback = header.feedback;
  window_.acknowledge_frames(feedback.received);
  if (feedback.report) {
    mtu_.record_report(feedback.report->largest_datagram_byte_count,
                       window_.mark_lost_segments(feedback.received, *feedback.report));
  }
  assembler_.skip_frames(feedback.base);
  handle_segment(header.segment, feedback.report ? ByteView() : body, datagram_byte_count,
                 handle_frame);
}

void DatagramStream::handle_segment(const SegmentHeader& header, ByteView segment,
                                    std::size_t datagram_byte_count,
                                    FrameAssembler::FrameHandler handle_frame) {
  last_serial_ = header.serial;
  largest_datagram_byte_count_ =
      std::max<std::size_t>(largest_datagram_byte_count_, datagram_byte_count);
  assembler_.add_segment(header.offset, segment, handle_frame);
  is_report_due_ |= header.is_probe || (!segment.empty() && assembler_.has_gap());
}

void DatagramStream::reset_peer() {
  window_.discard_frames();
  mtu_ = {};
  assembler_ = {};
  last_serial_ = 0;
  largest_datagram_byte_count_ = 0;
}

}  // namespace chainkeeper
