// Clean-up when SIGINT, SIGTERM or SIGHUP ends the process.
#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <optional>

#include "net/file_descriptor.h"

namespace chainkeeper {

// From now on the three signals only call `handler`. Never returns if one has already arrived.
void take_over_interrupts(void (*handler)(int));

// While this object exists, one of the three signals runs `clean_up` in a separate thread, after
// that of any newer object, and then ends the process with the signal's default action.
class InterruptCleanup {
 public:
  explicit InterruptCleanup(std::function<void()> clean_up);
  InterruptCleanup(const InterruptCleanup&) = delete;
  InterruptCleanup& operator=(const InterruptCleanup&) = delete;
  // Never returns if an interrupt is being handled.
  ~InterruptCleanup();

 private:
  std::list<std::function<void()>>::iterator position_;
};

// A new directory under $TMPDIR, removed on destruction or on an interrupt.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  ~TemporaryDirectory() { remove_directory(); }

  const std::filesystem::path& get_path() const { return path_; }

  // Tells the system's cleaner of old files that the directory is in use.
  void prevent_cleanup();

 private:
  void remove_directory() const;

  std::filesystem::path path_;
  FileDescriptor lock_;
  std::optional<InterruptCleanup> cleanup_;
};

}  // namespace chainkeeper
