#include "net/key_ring.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <sstream>

#include <fmt/core.h>

#include "chainkeeper/config.h"
#include "net/durable_file.h"
#include "net/secret_file.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxRetiredKeyCount = 32;

[[noreturn]] void reject_key_file(const std::filesystem::path& path, std::string_view cause) {
  throw InputError(fmt::format("key file {}: {}", path.string(), cause));
}

bool write_key_ring(const FileDescriptor& file, const KeyRing& ring) {
  const std::string text = format_key_ring(ring);
  return write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0;
}

// Returns false if the entry is malformed, or a third key.
bool add_ring_entry(const std::string& label, std::string_view value, KeyRing& ring) {
  if (label == "retired") {
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(value.begin(), value.end(), number, 16);
    ring.retired.push_back(KeyFingerprint{number});
    return error == std::errc() && end == value.end();
  }
  if (ring.next || ring.previous || (label != "next" && label != "previous")) return false;
  std::optional<ClusterKey>& key = label == "next" ? ring.next : ring.previous;
  key = ClusterKey::parse_text(value);
  return key && key != ring.active;
}

}  // namespace

std::vector<ClusterKey> KeyRing::list_keys() const {
  std::vector keys{active};
  if (next) keys.push_back(*next);
  if (previous) keys.push_back(*previous);
  return keys;
}

const ClusterKey* KeyRing::find_key(KeyFingerprint fingerprint) const {
  if (next && next->get_fingerprint() == fingerprint) return &*next;
  if (previous && previous->get_fingerprint() == fingerprint) return &*previous;
  return active.get_fingerprint() == fingerprint ? &active : nullptr;
}

bool KeyRing::has_retired(KeyFingerprint fingerprint) const {
  return std::ranges::count(retired, fingerprint) != 0;
}

KeyFingerprint KeyRing::get_first_fingerprint() const {
  return retired.empty() ? previous.value_or(active).get_fingerprint() : retired.front();
}

bool KeyRing::follows_ring(const KeyRing& earlier) const {
  const auto is_known = [&](KeyFingerprint key) { return find_key(key) || has_retired(key); };
  const auto was_retired = [&](KeyFingerprint key) { return earlier.has_retired(key); };
  return std::ranges::any_of(earlier.list_keys(), is_known, &ClusterKey::get_fingerprint) &&
         std::ranges::none_of(list_keys(), was_retired, &ClusterKey::get_fingerprint);
}

std::string KeyRing::format_fingerprints() const {
  std::string text;
  for (const ClusterKey& key : list_keys()) text += to_string(key.get_fingerprint()) + " ";
  text += "/";
  for (const KeyFingerprint key : retired) text += " " + to_string(key);
  return text;
}

KeyRelation KeyRing::compare_with(std::string_view fingerprints) const {
  const auto is_active_there = [&](KeyFingerprint key) {
    return fingerprints.starts_with(to_string(key));
  };
  if ((previous && is_active_there(previous->get_fingerprint())) ||
      std::ranges::any_of(retired, is_active_there)) {
    return KeyRelation::kCurrent;
  }
  const std::size_t position = fingerprints.find(to_string(active.get_fingerprint()));
  if (position == std::string_view::npos) return KeyRelation::kUnrelated;
  const bool accepts_cluster = position == 0 || (next && is_active_there(next->get_fingerprint()));
  return accepts_cluster && position < fingerprints.find('/') ? KeyRelation::kCurrent
                                                              : KeyRelation::kOutdated;
}

void KeyRing::activate_next_key() {
  previous = std::exchange(active, next.value());
  next.reset();
}

void KeyRing::retire_previous_key() {
  retired.push_back(previous.value().get_fingerprint());
  previous.reset();
  if (retired.size() > kMaxRetiredKeyCount) retired.erase(retired.begin() + 1);
}

std::string format_key_ring(const KeyRing& ring) {
  std::string text = ring.active.format_text() + "\n";
  if (ring.next) text += fmt::format("next {}\n", ring.next->format_text());
  if (ring.previous) text += fmt::format("previous {}\n", ring.previous->format_text());
  for (const KeyFingerprint key : ring.retired) text += fmt::format("retired {}\n", to_string(key));
  return text;
}

KeyRing read_key_file(const std::filesystem::path& path) {
  const std::string text = read_secret_file(path, "key file");
  const std::size_t key_end =
      std::min({text.find("next"), text.find("previous"), text.find("retired"), text.size()});
  const auto active = ClusterKey::parse_text(std::string_view(text).substr(0, key_end));
  if (!active) {
    reject_key_file(path,
                    "expected 64 hexadecimal digits; `chainkeeper keygen` writes such a file");
  }
  KeyRing ring{*active};
  std::istringstream entries(text.substr(key_end));
  for (std::string label, value; entries >> label;) {
    if (entries >> value && add_ring_entry(label, value, ring)) continue;
    reject_key_file(path, "the lines after the key are damaged; copy the file from another host");
  }
  return ring;
}

void generate_key_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open() || !write_key_ring(file, {ClusterKey::generate()})) {
    reject_key_file(path, std::generic_category().message(errno));
  }
  sync_directory(std::filesystem::absolute(path).parent_path());
}

void replace_key_file(const std::filesystem::path& path, const KeyRing& ring) {
  const std::filesystem::path target = std::filesystem::weakly_canonical(path);
  std::string partial_path = target.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(partial_path.data(), O_CLOEXEC));
  struct stat status {};
  if (!file.is_open() || stat(target.c_str(), &status) != 0 ||
      fchown(file.get(), status.st_uid, status.st_gid) != 0 ||
      fchmod(file.get(), status.st_mode) != 0 || !write_key_ring(file, ring) ||
      rename(partial_path.c_str(), target.c_str()) != 0) {
    const std::string cause = std::generic_category().message(errno);
    if (file.is_open()) unlink(partial_path.c_str());
    reject_key_file(path, "cannot replace it: " + cause);
  }
  sync_directory(target.parent_path());
}

}  // namespace chainkeeper
