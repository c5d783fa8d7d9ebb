#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Runs writes in order on a thread of its own, so that a full pipe or a stalled disk never stops an
// event loop. All methods are thread-safe.
class BackgroundWriter {
 public:
  // While `max_byte_count` bytes wait, further writes are dropped.
  explicit BackgroundWriter(std::size_t max_byte_count);
  BackgroundWriter(const BackgroundWriter&) = delete;
  BackgroundWriter& operator=(const BackgroundWriter&) = delete;
  // Does not wait: the thread ends after the last write.
  ~BackgroundWriter();

  // `write` holds `byte_count` bytes, and may throw. Returns false if it is dropped.
  bool post_write(std::size_t byte_count, std::function<void()> write);
  bool post_text(int descriptor, std::string text);

  // Returns whether all writes have ended within `timeout`.
  bool wait_for_writes(Duration timeout) const;

  // Counts the writes that were dropped or that threw.
  std::uint64_t get_lost_count() const;
  // Rethrows the first exception of a write.
  void throw_if_failed() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace chainkeeper
