#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

namespace chainkeeper {

// Returns `result`, or throws std::system_error with errno if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view description) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), std::string(description));
  return result;
}

// Returns whether errno says only that a non-blocking call must be repeated later.
inline bool would_block() { return errno == EAGAIN || errno == EINTR; }

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }
  // The caller must close the result.
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

}  // namespace chainkeeper
