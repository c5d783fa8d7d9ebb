#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/byte_writer.h"
#include "protocol/stream_headers.h"

namespace chainkeeper {

// The receiving side of a DatagramStream: joins segments, which arrive in any order, into frames.
class FrameAssembler {
 public:
  // Gets a frame without its size field. Returns false to refuse it, which makes it a gap again.
  // If it throws, the frame counts as taken.
  using FrameHandler = absl::FunctionRef<bool(ByteView frame)>;

  std::uint64_t get_received() const { return received_; }
  bool has_gap() const { return !early_segments_.empty(); }
  // The last gap is unbounded, unless there are too many.
  std::vector<StreamGap> list_gaps() const;

  // Gives up the frames before `offset`.
  void skip_frames(std::uint64_t offset);

  // Passes each frame that is now complete to `handle_frame`. Throws DecodeError.
  void add_segment(std::uint64_t offset, ByteView segment, FrameHandler handle_frame);

 private:
  std::uint64_t get_next_offset() const { return received_ + partial_frame_.size(); }
  void append_segment(std::uint64_t offset, ByteView segment, FrameHandler handle_frame);

  std::uint64_t received_ = 0;
  ByteWriter partial_frame_;
  std::map<std::uint64_t, SharedBytes> early_segments_;  // By offset.
  std::size_t early_byte_count_ = 0;
};

}  // namespace chainkeeper
