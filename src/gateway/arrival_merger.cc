#include "gateway/arrival_merger.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/prefetch.h"

namespace chainkeeper {

void visit_handed_off_records(ByteView records, absl::FunctionRef<void(const Record&)> visit) {
  constexpr std::size_t kPrefetchBytes = 1536;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const Record record = read_record(reader);
    if (const ByteView rest = reader.get_remaining();
        rest.size() >= kPrefetchBytes + record.body.size()) {
      prefetch_range(rest.subspan(kPrefetchBytes, record.body.size()));
    }
    visit(record);
  }
}

void ArrivalMerger::add_records(ByteWriter& records, MonotonicTime input_start) {
  Buffer& buffer = buffers_.emplace_back(Buffer{{}, input_start});
  // Nearly empty buffers would otherwise reach the limit during a short stall of another thread.
  if (byte_count_ > max_byte_count_ / 4) {
    buffer.records = ByteWriter(records.size());
    buffer.records.write_bytes(records.get_view());
  } else {
    if (!free_buffers_.empty()) {
      buffer.records = std::move(free_buffers_.back());
      free_buffers_.pop_back();
    }
    std::swap(buffer.records, records);
  }
  records.clear();
  byte_count_ += buffer.records.capacity();
  // A timestamp on another clock, as in a time namespace, must not hold a packet.
  const MonotonicTime now = std::chrono::steady_clock::now();
  visit_handed_off_records(buffer.records.get_view(), [&](const Record& record) {
    const MonotonicTime time = record.kind == RecordKind::kHairpinPacket
                                   ? MonotonicTime::min()
                                   : std::min(MonotonicTime{record.time.time_since_epoch()}, now);
    entries_.push_back({time, record.body.data() - kRecordHeaderBytes, &buffer});
    ++buffer.held_count;
  });
}

void ArrivalMerger::release_records(MonotonicTime watermark,
                                    absl::FunctionRef<void(const Record&)> accept) {
  const auto unsorted = entries_.begin() + static_cast<std::ptrdiff_t>(sorted_count_);
  std::ranges::stable_sort(unsorted, entries_.end(), {}, &Entry::time);
  std::ranges::inplace_merge(entries_, unsorted, {}, &Entry::time);
  auto entry = entries_.begin();
  for (; entry != entries_.end() && (entry->time <= watermark || byte_count_ > max_byte_count_);
       ++entry) {
    const ByteView records = entry->buffer->records.get_view();
    ByteReader reader(records.subspan(entry->record - records.data()));
    accept(read_record(reader));
    if (--entry->buffer->held_count == 0) free_released_buffers();
  }
  entries_.erase(entries_.begin(), entry);
  sorted_count_ = entries_.size();
}

void ArrivalMerger::free_released_buffers() {
  constexpr std::size_t kMaxReusedBufferCount = 64;
  for (; !buffers_.empty() && buffers_.front().held_count == 0; buffers_.pop_front()) {
    byte_count_ -= buffers_.front().records.capacity();
    if (free_buffers_.size() < kMaxReusedBufferCount)
      free_buffers_.push_back(std::move(buffers_.front().records));
  }
}

MonotonicTime ArrivalMerger::get_input_start() const {
  MonotonicTime start = MonotonicTime::max();
  for (const Buffer& buffer : buffers_) {
    if (buffer.held_count != 0) start = std::min(start, buffer.input_start);
  }
  return start;
}

MonotonicTime ArrivalMerger::get_first_time() const {
  return entries_.empty() ? MonotonicTime::max()
                          : std::min(entries_.front().time, get_input_start());
}

}  // namespace chainkeeper
