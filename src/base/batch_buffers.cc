#include "base/batch_buffers.h"

#include <array>

namespace chainkeeper {

SharedBytes allocate_batch_buffer(std::size_t byte_count) {
  constexpr std::size_t kMinByteCount = std::size_t{32} << 10U;
  thread_local std::array<SharedBytes, 24> buffers;
  if (byte_count >= kMinByteCount && byte_count <= kBatchBufferBytes) {
    for (SharedBytes& buffer : buffers) {
      if (buffer.empty()) buffer = SharedBytes::allocate(kBatchBufferBytes);
      if (buffer.is_unique()) return buffer;
    }
  }
  return SharedBytes::allocate(byte_count);
}

}  // namespace chainkeeper
