#include "net/cluster_key.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <fmt/core.h>

#include "base/invariant.h"
#include "chainkeeper/config.h"
#include "net/file_descriptor.h"
#include "net/secret_file.h"

namespace chainkeeper {
namespace {

std::optional<ClusterKey> process_key;

void initialize_sodium() { CHECK_INVARIANT(sodium_init() >= 0, "libsodium cannot initialize"); }

[[noreturn]] void reject_file(const std::filesystem::path& path, std::string_view cause) {
  throw InputError(fmt::format("key file {}: {}", path.string(), cause));
}

}  // namespace

ClusterKey ClusterKey::read_file(const std::filesystem::path& path) {
  initialize_sodium();
  const std::string text = read_secret_file(path, "key file");
  ClusterKey key;
  std::size_t size = 0;
  if (sodium_hex2bin(key.secret_.data(), key.secret_.size(), text.data(), text.size(),
                     " \r\n\xef\xbb\xbf", &size, nullptr) != 0 ||
      size != key.secret_.size()) {
    reject_file(path, "expected 64 hexadecimal digits; `chainkeeper keygen` writes such a file");
  }
  return key;
}

void ClusterKey::generate_file(const std::filesystem::path& path) {
  initialize_sodium();
  ClusterKey key;
  randombytes_buf(key.secret_.data(), key.secret_.size());
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open() || !key.write_text(file.get()) || fsync(file.get()) != 0) {
    reject_file(path, std::generic_category().message(errno));
  }
}

std::filesystem::path ClusterKey::create_inherited_file() const {
  const int descriptor = check_system_call(memfd_create("key", 0), "memfd_create");
  check_system_call(fchmod(descriptor, S_IRUSR), "fchmod");
  check_system_call(write_text(descriptor) ? 0 : -1, "cannot copy the cluster key");
  return fmt::format("/proc/self/fd/{}", descriptor);
}

bool ClusterKey::write_text(int descriptor) const {
  std::array<char, 2 * sizeof(secret_) + 1> text{};
  sodium_bin2hex(text.data(), text.size(), secret_.data(), secret_.size());
  text.back() = '\n';
  return write(descriptor, text.data(), text.size()) == std::ssize(text);
}

AuthenticationTag ClusterKey::compute_tag(Purpose purpose,
                                          std::initializer_list<ByteView> parts) const {
  AuthenticationTag tag{};
  compute_hash(purpose, parts, tag);
  return tag;
}

TrafficSecret ClusterKey::derive_secret(Purpose purpose,
                                        std::initializer_list<ByteView> parts) const {
  TrafficSecret secret{};
  compute_hash(purpose, parts, secret);
  return secret;
}

void ClusterKey::compute_hash(Purpose purpose, std::initializer_list<ByteView> parts,
                              MutableByteView hash) const {
  crypto_generichash_state state;
  crypto_generichash_init(&state, secret_.data(), secret_.size(), hash.size());
  crypto_generichash_update(&state, get_bytes(purpose).data(), sizeof(purpose));
  for (const ByteView part : parts) crypto_generichash_update(&state, part.data(), part.size());
  crypto_generichash_final(&state, hash.data(), hash.size());
}

void set_process_key(const std::optional<ClusterKey>& key) { process_key = key; }

const std::optional<ClusterKey>& get_process_key() { return process_key; }

}  // namespace chainkeeper
