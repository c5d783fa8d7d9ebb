// Replicated values of variable length.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <vector>

#include "chainkeeper/bytes.h"
#include "chainkeeper/table.h"

namespace chainkeeper {

// Maps a key to a byte string, which is stored as rows of `kChunkBytes` bytes. Only changed words
// are replicated, so appending is cheap and rewriting equal bytes is free. An absent value and an
// empty one are the same.
//
// Values do not expire: erase them in the expiry handler of the row that owns them.
// TableOptions::max_row_count bounds the chunks of all values together.
template <PlainData Key, std::size_t kChunkBytes = 100>
class BlobTable {
  static_assert(kChunkBytes > 0 && kChunkBytes % sizeof(std::uint32_t) == 0);

  using ChunkKey = std::array<std::uint8_t, sizeof(Key) + sizeof(std::uint32_t)>;
  struct Chunk {
    std::uint32_t value_byte_count = 0;  // Set only in the first chunk.
    std::array<std::uint8_t, kChunkBytes> bytes{};
  };

 public:
  BlobTable(TableSetup& setup, std::string_view name, TableOptions options = {})
      : chunks_(setup, name, options), max_row_count_(options.max_row_count) {}

  // Returns the size of the rows that hold a value of `byte_count` bytes.
  static constexpr std::size_t count_storage_bytes(std::size_t byte_count) {
    return count_chunks(byte_count) *
           (detail::kWordBytes + detail::round_up_to_words(sizeof(ChunkKey)) +
            detail::round_up_to_words(sizeof(Chunk)));
  }

  std::size_t get_chunk_count() const { return chunks_.get_row_count(); }

  std::size_t get_byte_count(const Key& key) const {
    const Chunk* first = chunks_.peek(make_chunk_key(key, 0));
    return first == nullptr ? 0 : first->value_byte_count;
  }

  // Replaces `elements` with the value, without any final partial element.
  template <PlainData Element>
  void read(const Key& key, std::vector<Element>& elements) const {
    elements.resize(get_byte_count(key) / sizeof(Element));
    const std::size_t byte_count = elements.size() * sizeof(Element);
    load_chunks(key, 1, count_chunks(byte_count));
    auto* destination = reinterpret_cast<std::uint8_t*>(elements.data());
    for (std::size_t offset = 0; offset < byte_count; offset += kChunkBytes) {
      const Chunk* chunk = chunks_.peek(make_chunk_key(key, offset / kChunkBytes));
      std::memcpy(destination + offset, chunk->bytes.data(),
                  std::min(kChunkBytes, byte_count - offset));
    }
  }

  // Returns false, and changes nothing, if the table has no room. `value` is shorter than 4 GiB.
  bool write(const Key& key, ByteView value) {
    const std::size_t old_chunk_count = count_chunks(get_byte_count(key));
    const std::size_t new_chunk_count = count_chunks(value.size());
    if (new_chunk_count > old_chunk_count &&
        chunks_.get_row_count() + new_chunk_count - old_chunk_count > max_row_count_) {
      return false;
    }
    load_chunks(key, old_chunk_count, new_chunk_count);
    for (std::size_t index = 0; index < new_chunk_count; ++index) {
      const ByteView rest = value.subspan(index * kChunkBytes);
      Chunk chunk{.value_byte_count = index == 0 ? static_cast<std::uint32_t>(value.size()) : 0};
      std::memcpy(chunk.bytes.data(), rest.data(), std::min(kChunkBytes, rest.size()));
      *chunks_.find_or_insert(make_chunk_key(key, index)) = chunk;
    }
    for (std::size_t index = new_chunk_count; index < old_chunk_count; ++index) {
      chunks_.find(make_chunk_key(key, index)).erase();
    }
    return true;
  }

  void erase(const Key& key) { write(key, {}); }

  // Starts loading the first chunk into the CPU cache.
  void prefetch(const Key& key) { chunks_.prefetch(make_chunk_key(key, 0)); }

 private:
  static constexpr std::size_t count_chunks(std::size_t byte_count) {
    return (byte_count + kChunkBytes - 1) / kChunkBytes;
  }

  // Overlaps the cache misses of the chunks from `begin_index` to before `end_index`.
  void load_chunks(const Key& key, std::size_t begin_index, std::size_t end_index) const {
    if (begin_index + 1 >= end_index) return;
    for (std::size_t index = begin_index; index < end_index; ++index) {
      chunks_.prefetch(make_chunk_key(key, index));
    }
    chunks_.load_prefetched_rows();
  }

  static ChunkKey make_chunk_key(const Key& key, std::size_t index) {
    ChunkKey chunk_key{};
    store_unaligned(chunk_key.data(), key);
    store_unaligned(chunk_key.data() + sizeof(Key), static_cast<std::uint32_t>(index));
    return chunk_key;
  }

  Table<ChunkKey, Chunk> chunks_;
  std::size_t max_row_count_;
};

}  // namespace chainkeeper
