#include "net/process_keys.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <mutex>
#include <thread>

#include <spdlog/spdlog.h>

#include "base/monotonic_time.h"
#include "chainkeeper/config.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr Duration kKeyReloadInterval = 200ms;
// In a child process, "COPY SOURCE": the value of kKeyFileVariable that names its parent's copy of
// the keys, and the file that the parent follows.
constexpr const char* kKeySourceVariable = "CHAINKEEPER_KEY_SOURCE";

struct ProcessKeyState {
  std::mutex mutex;  // Never held during file I/O, because event loops take it.
  std::optional<KeyRing> keys;
  KeyFileLocation location;
  int copy_descriptor = -1;  // Children inherit it.
  std::string reload_error;
  bool has_watcher = false;
};

// The watcher outlives the destructors of static objects.
ProcessKeyState& get_key_state() {
  static ProcessKeyState* const state = [] {
    pthread_atfork([] { state->mutex.lock(); }, [] { state->mutex.unlock(); },
                   [] {
                     state->has_watcher = false;
                     state->mutex.unlock();
                   });
    return new ProcessKeyState;
  }();
  return *state;
}

// A replacement changes the file's inode, but not that of its directory.
KeyFileLocation locate_key_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::weakly_canonical(path, error);
  struct stat directory {};
  stat(target.parent_path().c_str(), &directory);
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return {path,
          hash_bytes(get_text_bytes(fmt::format("{} {} {} {}", boot_id, directory.st_dev,
                                                directory.st_ino, target.filename().c_str())))};
}

FileDescriptor copy_keys_to_memory(const KeyRing& keys) {
  FileDescriptor file(check_system_call(memfd_create("key", MFD_CLOEXEC), "memfd_create"));
  check_system_call(fchmod(file.get(), S_IRUSR), "fchmod");
  write_at(file, 0, get_text_bytes(format_key_ring(keys)), "cannot copy the cluster key");
  return file;
}

void store_process_keys(const std::optional<KeyRing>& keys, KeyFileLocation location) {
  ProcessKeyState& state = get_key_state();
  const std::scoped_lock lock(state.mutex);
  state.keys = keys;
  state.location = std::move(location);
  ++process_key_revision;
}

void adopt_key_file(ProcessKeyState& state) {
  const std::uint64_t revision = process_key_revision;
  const std::filesystem::path path = get_key_file_location().path;
  // A pipe can be read only once, and a local cluster removes its files as it stops.
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) return;
  KeyRing keys = read_key_file(path);
  const std::scoped_lock lock(state.mutex);
  if (revision != process_key_revision || keys == state.keys) return;
  if (!keys.follows_ring(state.keys.value())) {
    throw InputError(fmt::format(
        "key file {}: it has an unrelated or a retired key; change keys with `chainkeeper key`",
        path.string()));
  }
  if (state.copy_descriptor >= 0) {
    check_system_call(dup2(copy_keys_to_memory(keys).get(), state.copy_descriptor), "dup2");
  }
  state.keys = std::move(keys);
  state.reload_error.clear();
  ++process_key_revision;
}

}  // namespace

std::atomic<std::uint64_t> process_key_revision = 1;

void load_process_keys(const std::filesystem::path& path) {
  store_process_keys(read_key_file(path), locate_key_file(path));
  start_key_watcher();
}

void load_inheritable_keys(const std::filesystem::path& path) {
  const auto get_variable = [](const char* name) {
    const char* value = std::getenv(name);
    return std::string(value == nullptr ? "" : value);
  };
  const std::string file = path.empty() ? get_variable(kKeyFileVariable) : path.string();
  if (file.empty()) return;
  const std::string inherited = get_variable(kKeySourceVariable);
  const bool is_copy = inherited.starts_with(file + " ");
  const std::string source =
      is_copy ? inherited.substr(file.size() + 1) : std::filesystem::absolute(file).string();
  const KeyRing keys = read_key_file(file);
  store_process_keys(keys, locate_key_file(source));
  const int descriptor = check_system_call(dup(copy_keys_to_memory(keys).get()), "dup");
  get_key_state().copy_descriptor = descriptor;
  const std::string copy = fmt::format("/proc/self/fd/{}", descriptor);
  setenv(kKeyFileVariable, copy.c_str(), 1);
  setenv(kKeySourceVariable, fmt::format("{} {}", copy, source).c_str(), 1);
  if (is_copy) reload_process_keys();  // The parent may not have read the last change yet.
  start_key_watcher();
}

void set_process_keys(const std::optional<KeyRing>& keys) { store_process_keys(keys, {}); }

std::optional<KeyRing> get_process_keys() {
  const std::scoped_lock lock(get_key_state().mutex);
  return get_key_state().keys;
}

KeyFileLocation get_key_file_location() {
  const std::scoped_lock lock(get_key_state().mutex);
  return get_key_state().location;
}

void reload_process_keys() {
  ProcessKeyState& state = get_key_state();
  try {
    adopt_key_file(state);
  } catch (const std::runtime_error& error) {
    std::unique_lock lock(state.mutex);
    if (std::exchange(state.reload_error, error.what()) == error.what()) return;
    lock.unlock();
    spdlog::warn("keeping the current keys: {}", error.what());
  }
}

void start_key_watcher() {
  ProcessKeyState& state = get_key_state();
  const std::scoped_lock lock(state.mutex);
  if (state.location.path.empty() || std::exchange(state.has_watcher, true)) return;
  std::thread([] {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    while (true) {
      std::this_thread::sleep_for(kKeyReloadInterval);
      reload_process_keys();
    }
  }).detach();
}

}  // namespace chainkeeper
