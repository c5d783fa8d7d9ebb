#include "protocol/frame_assembler.h"

#include <algorithm>

#include "base/byte_reader.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxEarlyBytes = kMaxStreamWindowBytes + kMaxFrameBytes;
constexpr std::size_t kEarlySegmentOverheadBytes = 128;

std::size_t read_frame_size(ByteView first_bytes) {
  const std::size_t byte_count = ByteReader(first_bytes).read<FrameSize>();
  if (byte_count <= kMaxFrameBytes) return byte_count;
  throw DecodeError(
      fmt::format("a frame has {} bytes, expected at most {}", byte_count, kMaxFrameBytes));
}

}  // namespace

std::vector<StreamGap> FrameAssembler::list_gaps() const {
  std::vector<StreamGap> gaps;
  std::uint64_t start = get_next_offset();
  const auto add_gap = [&](std::uint64_t end) {
    gaps.push_back({static_cast<std::uint32_t>(start - received_),
                    static_cast<std::uint32_t>(end - received_)});
  };
  for (const auto& [offset, segment] : early_segments_) {
    if (offset > start) add_gap(offset);
    if (gaps.size() == kMaxReportedGapCount) return gaps;
    start = std::max(start, offset + segment.size());
  }
  add_gap(received_ + UINT32_MAX);
  return gaps;
}

void FrameAssembler::skip_frames(std::uint64_t offset) {
  if (offset <= received_) return;
  received_ = offset;
  partial_frame_ = {};
}

void FrameAssembler::add_segment(std::uint64_t offset, ByteView segment,
                                 FrameHandler handle_frame) {
  if (offset <= get_next_offset()) {
    append_segment(offset, segment, handle_frame);
  } else if (!segment.empty() && offset - received_ < kMaxEarlyBytes &&
             early_byte_count_ < kMaxEarlyBytes && !early_segments_.contains(offset)) {
    early_segments_.emplace(offset, SharedBytes::copy_from(segment));
    early_byte_count_ += segment.size() + kEarlySegmentOverheadBytes;
  }
  while (has_gap() && early_segments_.begin()->first <= get_next_offset()) {
    const auto early = early_segments_.extract(early_segments_.begin());
    early_byte_count_ -= early.mapped().size() + kEarlySegmentOverheadBytes;
    append_segment(early.key(), early.mapped().get_view(), handle_frame);
  }
}

// A segment lies within one frame. A frame that fits one segment is not copied.
void FrameAssembler::append_segment(std::uint64_t offset, ByteView segment,
                                    FrameHandler handle_frame) {
  const std::uint64_t known_byte_count = get_next_offset() - offset;
  if (known_byte_count >= segment.size()) return;
  ByteView frame = segment.subspan(known_byte_count);
  const std::size_t byte_count =
      read_frame_size(partial_frame_.empty() ? frame : partial_frame_.get_view());
  if (partial_frame_.size() + frame.size() > byte_count) {
    partial_frame_ = {};
    throw DecodeError(fmt::format("a segment exceeds its frame of {} bytes", byte_count));
  }
  ByteWriter owner;
  if (frame.size() < byte_count) {
    partial_frame_.reserve(byte_count);
    partial_frame_.write_bytes(frame);
    if (partial_frame_.size() < byte_count) return;
    owner = std::exchange(partial_frame_, {});
    frame = owner.get_view();
  }
  received_ += byte_count;
  if (!handle_frame(frame.subspan(sizeof(FrameSize)))) received_ -= byte_count;
}

}  // namespace chainkeeper
