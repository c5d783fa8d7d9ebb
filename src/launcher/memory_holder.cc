#include "launcher/memory_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstddef>

#include "net/file_descriptor.h"

namespace chainkeeper {

#ifdef CHAINKEEPER_SANITIZE  // The sanitizers know only threads and separate processes.

void start_memory_holder() {}

#else

namespace {

// It shares its parent's thread-local storage, so it makes only plain system calls.
int hold_memory(void* pipe_descriptor) {
  syscall(SYS_dup3, *static_cast<int*>(pipe_descriptor), STDIN_FILENO, 0);
  syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0);
  syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  char byte = 0;
  return static_cast<int>(syscall(SYS_read, STDIN_FILENO, &byte, 1));
}

}  // namespace

// Linux releases a process's files from the highest descriptor down, so the pipe ends after the
// sockets.
void start_memory_holder() {
  static std::array<int, 2> pipe_descriptors{};
  alignas(16) static std::array<std::byte, std::size_t{64} << 10U> stack;
  check_system_call(pipe2(pipe_descriptors.data(), O_CLOEXEC), "pipe2");
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);  // The child runs no handler.
  const int child = clone(hold_memory, stack.end(), CLONE_VM, pipe_descriptors.data());
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  check_system_call(child, "cannot start the memory holder");
  close(pipe_descriptors[0]);
}

#endif

}  // namespace chainkeeper
