#include "gateway/handoff_queue.h"

#include <sys/eventfd.h>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxFreeBufferCount = 64;

}  // namespace

HandoffQueue::HandoffQueue(std::size_t max_byte_count)
    : max_byte_count_(max_byte_count),
      event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

void HandoffQueue::wake_consumer() const { eventfd_write(event_.get(), 1); }

bool HandoffQueue::push_buffer(ByteWriter& buffer, MonotonicTime arrival_time) {
  std::unique_lock lock(mutex_);
  const bool needs_wake_up = queued_buffers_.empty() && !is_polled_;
  // Nearly empty buffers would otherwise fill the queue during a short stall of the consumer.
  const bool is_merged =
      queued_byte_count_ > max_byte_count_ / 4 &&
      queued_buffers_.back().size() + buffer.size() <= queued_buffers_.back().capacity();
  const bool has_capacity = is_merged || queued_byte_count_ < max_byte_count_;
  queued_arrival_time_ = std::min(queued_arrival_time_, arrival_time);
  if (is_merged) {
    queued_buffers_.back().write_bytes(buffer.get_view());
  } else if (has_capacity) {
    queued_byte_count_ += buffer.capacity();
    queued_buffers_.push_back(std::exchange(buffer, {}));
    if (!free_buffers_.empty()) {
      buffer = std::move(free_buffers_.back());
      free_buffers_.pop_back();
    }
  }
  lock.unlock();
  if (has_capacity) buffer.clear();
  if (needs_wake_up) wake_consumer();
  return has_capacity;
}

void HandoffQueue::set_polled(bool is_polled) {
  const std::lock_guard lock(mutex_);
  is_polled_ = is_polled;
  if (!is_polled && !queued_buffers_.empty()) wake_consumer();
}

void HandoffQueue::consume_buffers(absl::FunctionRef<void(ByteWriter&)> consume) {
  eventfd_t wake_count = 0;
  eventfd_read(event_.get(), &wake_count);
  {
    const std::lock_guard lock(mutex_);
    consumed_buffers_.swap(queued_buffers_);
    queued_byte_count_ = 0;
    consumed_arrival_time_ = std::exchange(queued_arrival_time_, MonotonicTime::max());
  }
  for (ByteWriter& buffer : consumed_buffers_) consume(buffer);
  {
    const std::lock_guard lock(mutex_);
    for (ByteWriter& buffer : consumed_buffers_) {
      if (free_buffers_.size() < kMaxFreeBufferCount) free_buffers_.push_back(std::move(buffer));
    }
  }
  consumed_buffers_.clear();
}

}  // namespace chainkeeper
