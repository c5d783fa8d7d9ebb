#pragma once

#include <mutex>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/byte_writer.h"
#include "base/monotonic_time.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// Carries buffers from any thread to one event loop, in order, and reuses them. It may concatenate
// them.
class HandoffQueue {
 public:
  // `max_byte_count` bounds the capacity of the queued buffers. Throws std::system_error.
  explicit HandoffQueue(std::size_t max_byte_count);

  // Is readable from a call of push_buffer or wake_consumer until the next of consume_buffers.
  int get_descriptor() const { return event_.get(); }
  void wake_consumer() const;

  // Leaves `buffer` empty, or returns false and leaves it unchanged if the queue is full.
  // No part of the content has reached the gateway before `arrival_time`.
  bool push_buffer(ByteWriter& buffer, MonotonicTime arrival_time = MonotonicTime::max());

  // While `is_polled`, push_buffer does not wake the consumer.
  void set_polled(bool is_polled);

  // Only for the consumer's thread. `consume` may exchange a buffer for another.
  void consume_buffers(absl::FunctionRef<void(ByteWriter&)> consume);
  // Returns the earliest `arrival_time` of the buffers that consume_buffers is passing on.
  MonotonicTime get_consumed_arrival_time() const { return consumed_arrival_time_; }

 private:
  std::size_t max_byte_count_;
  FileDescriptor event_;
  std::vector<ByteWriter> consumed_buffers_;
  MonotonicTime consumed_arrival_time_;

  std::mutex mutex_;
  std::vector<ByteWriter> queued_buffers_;
  std::size_t queued_byte_count_ = 0;
  MonotonicTime queued_arrival_time_ = MonotonicTime::max();
  std::vector<ByteWriter> free_buffers_;
  bool is_polled_ = false;
};

}  // namespace chainkeeper
