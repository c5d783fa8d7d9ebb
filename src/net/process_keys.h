// The keys of this process, which serves one cluster. They follow the key file, so a rotation
// restarts nothing. All functions are thread-safe, except as noted.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "net/key_ring.h"

namespace chainkeeper {

// Holds a path, never a key.
inline constexpr const char* kKeyFileVariable = "CHAINKEEPER_KEY_FILE";

struct KeyFileLocation {
  std::filesystem::path path;  // Empty if the keys come from no file.
  std::uint64_t id = 0;        // Equal for the processes that follow one file on one kernel.
};

// Reads the file, and follows it from now on. Throws InputError.
void load_process_keys(const std::filesystem::path& path);

// The same for `path`, or else for the file of kKeyFileVariable, if any. Child processes then get
// the keys whatever happens to the file. It changes the environment, so no other thread may exist.
void load_inheritable_keys(const std::filesystem::path& path);

// Sets keys that follow no file.
void set_process_keys(const std::optional<KeyRing>& keys);

std::optional<KeyRing> get_process_keys();
KeyFileLocation get_key_file_location();

// Grows with each change of the keys. An event loop can afford to read it in each iteration.
extern std::atomic<std::uint64_t> process_key_revision;

// Reads the file now. Content that is invalid, or does not follow the current ring, is ignored with
// a warning: a file that is overwritten by mistake must not cut a running process off.
void reload_process_keys();

// Starts the thread that calls reload_process_keys, unless it runs. It does not survive a fork.
void start_key_watcher();

}  // namespace chainkeeper
