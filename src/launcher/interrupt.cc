#include "launcher/interrupt.h"

#include <fcntl.h>
#include <semaphore.h>
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <thread>

namespace chainkeeper {
namespace {

struct Registry {
  std::mutex mutex;
  std::list<std::function<void()>> callbacks;  // The newest is first.
};

sem_t interrupt_semaphore;
std::atomic<int> received_signal;

void handle_signal(int signal) {
  received_signal = signal;
  sem_post(&interrupt_semaphore);
}

void set_interrupt_handler(void (*handler)(int)) {
  std::signal(SIGINT, handler);
  std::signal(SIGTERM, handler);
  // nohup ignores SIGHUP.
  if (std::signal(SIGHUP, handler) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);
}

void wait_for_interrupt(Registry& registry) {
  while (sem_wait(&interrupt_semaphore) != 0) {
  }
  const std::scoped_lock lock(registry.mutex);
  for (const auto& clean_up : registry.callbacks) clean_up();
  std::signal(received_signal, SIG_DFL);
  std::raise(received_signal);
}

// The registry and its thread last until the process ends.
Registry& get_registry() {
  static Registry* const registry = [] {
    auto* created = new Registry;
    sem_init(&interrupt_semaphore, 0, 0);
    std::thread(wait_for_interrupt, std::ref(*created)).detach();
    set_interrupt_handler(handle_signal);
    return created;
  }();
  return *registry;
}

}  // namespace

void take_over_interrupts(void (*handler)(int)) {
  {
    const std::scoped_lock lock(get_registry().mutex);
    set_interrupt_handler(handler);
  }
  while (received_signal != 0) pause();
}

InterruptCleanup::InterruptCleanup(std::function<void()> clean_up) {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  position_ = registry.callbacks.insert(registry.callbacks.begin(), std::move(clean_up));
}

InterruptCleanup::~InterruptCleanup() {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.callbacks.erase(position_);
}

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "chainkeeper-XXXXXX";
  check_system_call(mkdtemp(path.data()) == nullptr ? -1 : 0, "cannot create " + path);
  path_ = path;
  cleanup_.emplace([this] { remove_directory(); });
}

// systemd-tmpfiles skips a locked directory, however old its files are (tmpfiles.d(5), "Age").
void TemporaryDirectory::prevent_cleanup() {
  lock_ = FileDescriptor(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  flock(lock_.get(), LOCK_SH | LOCK_NB);
}

void TemporaryDirectory::remove_directory() const {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace chainkeeper
