#pragma once

#include <cstddef>
#include <vector>

namespace chainkeeper {

// A growable array that never moves more than one chunk, so that growth causes no pause.
template <typename T>
class ChunkedVector {
 public:
  std::size_t size() const { return size_; }

  T& operator[](std::size_t index) { return chunks_[index / kChunkSize][index % kChunkSize]; }
  const T& operator[](std::size_t index) const {
    return chunks_[index / kChunkSize][index % kChunkSize];
  }

  void push_back(const T& value) {
    if (size_ / kChunkSize == chunks_.size()) chunks_.emplace_back();
    chunks_[size_++ / kChunkSize].push_back(value);
  }

 private:
  static constexpr std::size_t kChunkSize = 1024;

  std::vector<std::vector<T>> chunks_;
  std::size_t size_ = 0;
};

}  // namespace chainkeeper
