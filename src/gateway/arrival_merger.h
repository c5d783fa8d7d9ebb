#pragma once

#include <deque>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/byte_writer.h"
#include "base/monotonic_time.h"
#include "runtime/record.h"

namespace chainkeeper {

// Calls `visit` with each of `records`, which are in the cache of another CPU.
void visit_handed_off_records(ByteView records, absl::FunctionRef<void(const Record&)> visit);

// Restores the order of arrival among the packets that several queues of a device have received. A
// record's time is its arrival time. See journal/gateway-arrival-order.md.
class ArrivalMerger {
 public:
  // While the buffers have a larger capacity, the earliest records leave before their watermark.
  static constexpr std::size_t kDefaultMaxByteCount = std::size_t{64} << 20U;

  explicit ArrivalMerger(std::size_t max_byte_count = kDefaultMaxByteCount)
      : max_byte_count_(max_byte_count) {}

  // Takes the buffer of `records`, and leaves an empty one. `input_start` is as in Forwarder.
  void add_records(ByteWriter& records, MonotonicTime input_start);

  // Passes on each second pass, and then the packets that have arrived up to `watermark`, by time.
  // Records with equal times keep their order. `accept` must not call add_records.
  void release_records(MonotonicTime watermark, absl::FunctionRef<void(const Record&)> accept);

  bool has_records() const { return !entries_.empty(); }

  // Each returns MonotonicTime::max() without records. Call get_first_time after release_records.
  MonotonicTime get_input_start() const;
  MonotonicTime get_first_time() const;

 private:
  struct Buffer {
    ByteWriter records;
    MonotonicTime input_start;
    std::size_t held_count = 0;
  };

  struct Entry {
    MonotonicTime time;
    const std::uint8_t* record = nullptr;
    Buffer* buffer = nullptr;
  };

  void free_released_buffers();

  std::size_t max_byte_count_;
  std::size_t byte_count_ = 0;
  std::deque<Buffer> buffers_;
  std::vector<ByteWriter> free_buffers_;
  std::vector<Entry> entries_;
  std::size_t sorted_count_ = 0;  // Of the first entries.
};

}  // namespace chainkeeper
