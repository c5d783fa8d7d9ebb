#include "file_magic.h"

#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <memory>
#include <new>

#include <magic.h>
#include <xxhash.h>

#include "chainkeeper/config.h"

namespace chainkeeper::ids {
namespace {

// Without a path, libmagic would also read files of the user, which differ between hosts.
constexpr const char* kMagicDatabasePath = "/usr/share/misc/magic.mgc";

// libmagic converts some dates through the local time zone, which differs between hosts. The
// environment can be changed safely only before the first thread starts.
[[gnu::constructor]] void select_utc_time_zone() {
  setenv("TZ", "UTC0", /*replace=*/1);  // NOLINT(concurrency-mt-unsafe)
  tzset();
}

auto open_magic_database() {
  std::unique_ptr<magic_set, void (*)(magic_t)> database(
      magic_open(MAGIC_NO_CHECK_COMPRESS | MAGIC_NO_CHECK_ELF), magic_close);
  if (!database) throw std::bad_alloc();
  if (magic_load(database.get(), kMagicDatabasePath) != 0) {
    if (magic_errno(database.get()) == ENOMEM) throw std::bad_alloc();
    throw InputError(std::string("file.magic: libmagic cannot load ") + kMagicDatabasePath);
  }
  return database;
}

}  // namespace

std::uint64_t hash_magic_database() {
  static const std::uint64_t kHash = [] {
    std::ifstream file(kMagicDatabasePath, std::ios::binary);
    std::string block(1 << 16, '\0');
    std::uint64_t hash = 0;
    while (file.read(block.data(), std::ssize(block)).gcount() > 0) {
      hash = XXH3_64bits_withSeed(block.data(), file.gcount(), hash);
    }
    return hash;
  }();
  return kHash;
}

void append_file_description(std::string_view data, std::string& text) {
  thread_local const auto database = open_magic_database();
  data = data.substr(0, kDescribedFileBytes);
  const char* const description = magic_buffer(database.get(), data.data(), data.size());
  if (description == nullptr && magic_errno(database.get()) == ENOMEM) throw std::bad_alloc();
  text += description == nullptr ? "data" : description;
}

}  // namespace chainkeeper::ids
