// The shared order in about 4 bytes for each entry. A long benchmark logs hundreds of millions.
#pragma once

#include <string>
#include <vector>

#include "runtime/event.h"

namespace chainkeeper {

// The SharedOrder entries of one partition, function, phase and shard, in log order. Each is stored
// as its differences from the one before. `batch_end_time` is kept only for the complete phase.
struct OrderStream {
  SharedOrder last_entry;  // Initially only the function, the phase and the shard are set.
  std::vector<std::string> chunks;

  bool accepts_entry(const SharedOrder& entry) const {
    return entry.function_id == last_entry.function_id && entry.phase == last_entry.phase &&
           entry.shard == last_entry.shard;
  }
  void append_entry(const SharedOrder& entry);
};

// Returns an empty stream that accepts `entry`.
inline OrderStream make_order_stream(const SharedOrder& entry) {
  return {{entry.function_id, entry.phase, entry.shard}};
}

class OrderReader {
 public:
  // `stream` must outlive the reader.
  explicit OrderReader(const OrderStream& stream)
      : chunks_(stream.chunks), entry_(make_order_stream(stream.last_entry).last_entry) {}

  // Moves to the next entry, or returns false at the end. Throws DecodeError.
  bool read_next();
  const SharedOrder& get_entry() const { return entry_; }

 private:
  std::span<const std::string> chunks_;  // Those after `reader_`.
  ByteReader reader_{ByteView{}};
  SharedOrder entry_;
};

// Merges the streams of one shard by position.
class ShardOrder {
 public:
  struct Cursor {
    std::uint32_t partition = 0;
    OrderReader reader;

    const SharedOrder& get_entry() const { return reader.get_entry(); }
  };

  void add_stream(std::uint32_t partition, const OrderStream& stream);

  // Returns the cursor of the entry with the lowest position, or null at the end.
  const Cursor* find_first() const { return heap_.empty() ? nullptr : &heap_.front(); }
  void remove_first();

 private:
  void reinsert_last_cursor();

  std::vector<Cursor> heap_;
};

}  // namespace chainkeeper
