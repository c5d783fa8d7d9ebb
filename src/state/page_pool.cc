#include "state/page_pool.h"

#include <array>
#include <cstdint>
#include <iterator>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

namespace chainkeeper {
namespace {

class PagePool {
 public:
  // Takes it from the lowest chunk, so that the others can become empty.
  std::uint8_t* take_page(std::size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    std::set<std::uint8_t*>& open_chunks = open_chunks_[byte_count];
    if (open_chunks.empty()) open_chunks.insert(add_chunk(byte_count));
    std::vector<std::uint8_t*>& free_pages = chunks_.at(*open_chunks.begin()).free_pages;
    std::uint8_t* page = free_pages.back();
    free_pages.pop_back();
    if (free_pages.empty()) open_chunks.erase(open_chunks.begin());
    return page;
  }

  void return_page(MutableByteView page) {
    const std::scoped_lock lock(mutex_);
    const auto chunk = std::prev(chunks_.upper_bound(page.data()));
    std::set<std::uint8_t*>& open_chunks = open_chunks_[page.size()];
    chunk->second.free_pages.push_back(page.data());
    open_chunks.insert(chunk->first);
    if (chunk->second.free_pages.size() < kChunkBytes / page.size() || open_chunks.size() == 1)
      return;
    open_chunks.erase(chunk->first);
    chunks_.erase(chunk);
  }

 private:
  static constexpr std::size_t kChunkBytes = std::size_t{512} << 10U;

  struct alignas(64) ChunkMemory {
    std::array<std::uint8_t, kChunkBytes> bytes;
  };

  struct Chunk {
    std::unique_ptr<ChunkMemory> memory = std::make_unique_for_overwrite<ChunkMemory>();
    std::vector<std::uint8_t*> free_pages;
  };

  std::uint8_t* add_chunk(std::size_t page_byte_count) {
    Chunk chunk;
    std::uint8_t* start = chunk.memory->bytes.data();
    for (std::size_t index = kChunkBytes / page_byte_count; index-- > 0;)
      chunk.free_pages.push_back(start + index * page_byte_count);
    chunks_.emplace(start, std::move(chunk));
    return start;
  }

  std::mutex mutex_;
  std::map<std::uint8_t*, Chunk> chunks_;                       // By address.
  std::map<std::size_t, std::set<std::uint8_t*>> open_chunks_;  // With free pages, by their size.
};

// It is never destroyed, since a static object may hold pages.
PagePool& get_page_pool() {
  static auto* const pool = new PagePool;
  return *pool;
}

}  // namespace

SharedBytes allocate_page(std::size_t byte_count) {
  return SharedBytes::adopt({get_page_pool().take_page(byte_count), byte_count},
                            [](MutableByteView page) { get_page_pool().return_page(page); });
}

}  // namespace chainkeeper
