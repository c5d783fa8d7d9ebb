#include "verify/order_stream.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr std::size_t kOrderChunkBytes = 60'000;

// LEB128: 7 bits in each byte, the lowest first.
void append_varint(std::uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7U) output.push_back(static_cast<char>(value | 0x80U));
  output.push_back(static_cast<char>(value));
}

std::uint64_t read_varint(ByteReader& reader) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = reader.read<std::uint8_t>();
    value |= (byte & 0x7fU) << shift;
    if (byte < 0x80) return value;
  }
  throw DecodeError("a number in the shared order has more than 64 bits");
}

// The differences wrap around, so every value can be stored.
std::uint64_t to_unsigned(Time time) { return time.time_since_epoch().count(); }

void append_time(Time time, Time previous, std::string& output) {
  append_varint(to_unsigned(time) - to_unsigned(previous), output);
}

Time read_time(ByteReader& reader, Time previous) {
  return Time(Duration(static_cast<std::int64_t>(to_unsigned(previous) + read_varint(reader))));
}

std::uint64_t get_cursor_position(const ShardOrder::Cursor& cursor) {
  return cursor.get_entry().first_position;
}

}  // namespace

void OrderStream::append_entry(const SharedOrder& entry) {
  if (chunks.empty() || chunks.back().size() >= kOrderChunkBytes) chunks.emplace_back();
  std::string& output = chunks.back();
  const bool has_step = entry.clock_step != Duration::zero();
  append_varint(
      std::uint64_t{entry.operation_count} * 4 + (has_step ? 2 : 0) + (entry.time ? 1 : 0), output);
  if (has_step) append_varint(entry.clock_step.count(), output);
  append_varint(entry.first_position - last_entry.first_position, output);
  append_varint(entry.batch_next_sequence - last_entry.batch_next_sequence, output);
  if (entry.time) append_time(*entry.time, last_entry.time.value_or(Time()), output);
  if (entry.phase == Phase::kComplete) {
    append_time(entry.batch_end_time, last_entry.batch_end_time, output);
  }
  last_entry = entry;
}

bool OrderReader::read_next() {
  for (; reader_.is_at_end(); chunks_ = chunks_.subspan(1)) {
    if (chunks_.empty()) return false;
    reader_ = ByteReader(get_text_bytes(chunks_.front()));
  }
  const std::uint64_t count_and_flags = read_varint(reader_);
  entry_.operation_count = count_and_flags / 4;
  entry_.clock_step = Duration((count_and_flags & 2U) != 0 ? read_varint(reader_) : 0);
  entry_.first_position += read_varint(reader_);
  entry_.batch_next_sequence += read_varint(reader_);
  entry_.time = (count_and_flags & 1U) == 0
                    ? std::nullopt
                    : std::optional(read_time(reader_, entry_.time.value_or(Time())));
  if (entry_.phase == Phase::kComplete) {
    entry_.batch_end_time = read_time(reader_, entry_.batch_end_time);
  }
  return true;
}

void ShardOrder::add_stream(std::uint32_t partition, const OrderStream& stream) {
  heap_.push_back({partition, OrderReader(stream)});
  reinsert_last_cursor();
}

void ShardOrder::remove_first() {
  std::ranges::pop_heap(heap_, std::greater(), get_cursor_position);
  reinsert_last_cursor();
}

// Advances the last cursor, which is outside the heap, and inserts or discards it.
void ShardOrder::reinsert_last_cursor() {
  if (heap_.back().reader.read_next()) {
    std::ranges::push_heap(heap_, std::greater(), get_cursor_position);
  } else {
    heap_.pop_back();
  }
}

}  // namespace chainkeeper
