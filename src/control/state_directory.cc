#include "control/state_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>

#include <fmt/core.h>

#include "control/stored_layout.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kMagic = "CKSTATE\n";
constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);
constexpr const char* kManifestFile = "manifest";
constexpr const char* kDirectoryIdFile = "id";
constexpr std::size_t kMaxMarkBytes = 64;

struct StoredManifest {
  SavedSetId id;
  StoredLayout layout;
  PackedBundle bundle;
  TableLayouts table_layouts;
  std::map<GroupId, Generation> generations;
};

struct SnapshotHeader {
  SavedSetId id;
  GroupId group;
};

GroupId to_stored_group(const ClusterLayout& layout, const GroupId& group) {
  if (group.is_partition()) return group;
  return GroupId::for_shard(find_function_index(layout.functions, group.function_id).value(),
                            group.index);
}

template <typename... Parts>
void write_checked_file(const std::filesystem::path& path, const Parts&... parts) {
  ByteWriter content;
  content.write_bytes(get_text_bytes(kMagic));
  content.write(kSavedStateFormatVersion);
  (encode(content, parts), ...);
  content.write<std::uint64_t>(XXH3_64bits(content.data(), content.size()));
  std::filesystem::create_directories(path.parent_path());
  replace_file_durably(path, content.get_view());
}

// Returns `decode_body(reader, format_version)`.
template <typename Decoder>
auto read_checked_file(const std::filesystem::path& path, Decoder decode_body) {
  if (!std::filesystem::exists(path)) throw InputError(fmt::format("{} is missing", path.string()));
  const SharedBytes bytes = SharedBytes::allocate(std::filesystem::file_size(path));
  std::ifstream file(path, std::ios::binary);
  file.read(reinterpret_cast<char*>(bytes.get_mutable_data()), bytes.size());
  check_system_call(file ? 0 : -1, "cannot read " + path.string());
  try {
    // Each page gets an aligned allocation of its own, because the reader has only a view.
    ByteReader reader(bytes.get_view());
    if (get_text(reader.read_bytes(kMagic.size())) != kMagic)
      throw DecodeError("its signature is wrong");
    const auto version = reader.read<std::uint32_t>();
    if (version < kMinSavedStateFormatVersion || version > kSavedStateFormatVersion) {
      throw InputError(fmt::format("{} has format version {}, and this program reads only {} to {}",
                                   path.string(), version, kMinSavedStateFormatVersion,
                                   kSavedStateFormatVersion));
    }
    const std::size_t checked_byte_count = bytes.size() - kChecksumBytes;
    if (load_unaligned<std::uint64_t>(bytes.data() + checked_byte_count) !=
        XXH3_64bits(bytes.data(), checked_byte_count)) {
      throw DecodeError("its checksum is wrong");
    }
    return decode_body(reader, version);
  } catch (const DecodeError& error) {
    throw InputError(fmt::format("{} is damaged: {}", path.string(), error.what()));
  }
}

bool is_listed(const std::filesystem::path& path, const SavedSetId& id) {
  if (!std::filesystem::exists(path)) return false;
  std::ifstream file(path);
  check_system_call(file ? 0 : -1, "cannot read " + path.string());
  // A power loss can leave a part of an earlier line in front of the ID.
  for (std::string line; file >> line;) {
    if (line.ends_with(to_string(id))) return true;
  }
  return false;
}

}  // namespace

std::string to_string(const SavedSetId& id) {
  return fmt::format("{:016x}-{}", id.cluster_id, id.pause_revision);
}

StateDirectory::StateDirectory(const std::filesystem::path& path)
    : path_(std::filesystem::absolute(path).lexically_normal()) {
  if (!path_.has_filename()) path_ = path_.parent_path();
}

FileDescriptor StateDirectory::acquire_lock() const {
  std::filesystem::create_directories(path_);
  FileDescriptor directory(check_system_call(open(path_.c_str(), O_RDONLY | O_CLOEXEC),
                                             "cannot open " + path_.string()));
  if (flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(
        fmt::format("another `save` or `down` is writing to {}, or a `resume`", path_.string()));
  }
  return directory;
}

std::uint64_t StateDirectory::create_directory_id() const {
  if (!find_directory_id()) {
    replace_file_durably(path_ / kDirectoryIdFile,
                         get_text_bytes(fmt::format("{}\n", generate_random_id())));
  }
  return find_directory_id().value();
}

// A copy has the same random number, and almost certainly another inode.
std::optional<std::uint64_t> StateDirectory::find_directory_id() const {
  const std::filesystem::path path = path_ / kDirectoryIdFile;
  std::uint64_t number = 0;
  struct stat status {};
  if (!(std::ifstream(path) >> number) || stat(path.c_str(), &status) != 0) return std::nullopt;
  return number ^ status.st_ino;
}

bool StateDirectory::has_manifest() const { return std::filesystem::exists(path_ / kManifestFile); }

bool StateDirectory::has_files() const { return has_manifest() || !list_snapshot_files().empty(); }

std::optional<SavedSetId> StateDirectory::find_set_id() const {
  try {
    return read_manifest().id;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

std::optional<SavedSetId> StateDirectory::find_unconsumed_set(std::uint64_t cluster_id) const {
  try {
    const Manifest manifest = read_manifest();
    if (manifest.id.cluster_id != cluster_id || is_outdated(manifest.id)) return std::nullopt;
    for (const GroupId& group : manifest.layout.list_groups()) read_snapshot(manifest, group);
    return manifest.id;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

Manifest StateDirectory::read_manifest() const {
  return read_checked_file(path_ / kManifestFile, [](ByteReader& reader, std::uint32_t version) {
    const auto stored = decode<StoredManifest>(reader);
    Manifest manifest{stored.id, from_stored_layout(stored.layout), stored.bundle,
                      stored.table_layouts, stored.generations};
    if (version >= 3) manifest.instance_counts = decode<decltype(manifest.instance_counts)>(reader);
    return manifest;
  });
}

Snapshot StateDirectory::read_snapshot(const Manifest& manifest, const GroupId& group) const {
  const std::filesystem::path path = get_snapshot_path(manifest, group);
  auto [header, snapshot] = read_checked_file(path, [](ByteReader& reader, std::uint32_t) {
    return decode<std::pair<SnapshotHeader, Snapshot>>(reader);
  });
  if (header.id != manifest.id) {
    throw InputError(fmt::format("{} belongs to set {}, and the manifest to set {}", path.string(),
                                 to_string(header.id), to_string(manifest.id)));
  }
  if (header.group != group) {
    throw InputError(fmt::format("{} holds another group than {}", path.string(),
                                 manifest.layout.format_group(group)));
  }
  return std::move(snapshot);
}

// A set names each function by its index in the chain, which is its ID in the restored cluster.
void StateDirectory::write_snapshot(const Manifest& manifest, const GroupId& group,
                                    Snapshot snapshot) const {
  for (SnapshotPiece& piece : snapshot) {
    if (piece.kind != PieceKind::kPage) continue;
    piece.function_id = find_function_index(manifest.layout.functions, piece.function_id).value();
  }
  write_checked_file(get_snapshot_path(manifest, group),
                     SnapshotHeader{manifest.id, to_stored_group(manifest.layout, group)},
                     snapshot);
}

void StateDirectory::write_manifest(const Manifest& manifest) const {
  StoredManifest stored{manifest.id, to_stored_layout(manifest.layout), manifest.bundle,
                        manifest.table_layouts};
  for (const auto& [group, generation] : manifest.generations) {
    stored.generations[to_stored_group(manifest.layout, group)] = generation;
  }
  write_checked_file(path_ / kManifestFile, stored, manifest.instance_counts);
  sync_directory(path_.parent_path());
  remove_unlisted_snapshots();
}

void StateDirectory::remove_manifest() const {
  std::filesystem::remove(path_ / kManifestFile);
  sync_directory(path_);
}

void StateDirectory::remove_unlisted_snapshots() const {
  const std::optional<SavedSetId> id = find_set_id();
  for (const std::filesystem::path& path : list_snapshot_files()) {
    if (!id || !path.filename().string().starts_with(to_string(*id) + "."))
      std::filesystem::remove(path);
  }
}

void StateDirectory::mark_consumed(const SavedSetId& id) const {
  for (const std::filesystem::path& path : list_consumed_files()) {
    // A repeated mark needs no space.
    write_durably(path, O_APPEND, 0,
                  get_text_bytes(is_listed(path, id) ? "" : to_string(id) + "\n"));
    sync_directory(path.parent_path());
  }
}

void StateDirectory::check_can_mark_consumed() const {
  for (const std::filesystem::path& path : list_consumed_files())
    reserve_space(path, kMaxMarkBytes);
}

bool StateDirectory::is_consumed(const SavedSetId& id) const {
  return std::ranges::any_of(list_consumed_files(), [&](const std::filesystem::path& path) {
    return is_listed(path, id);
  });
}

void StateDirectory::discard_set() const {
  if (!has_files()) return;
  if (const std::optional<SavedSetId> id = find_set_id()) mark_consumed(*id);
  remove_manifest();
  remove_unlisted_snapshots();
  sync_directory(path_);
}

// The name has the set's ID, so that a save never overwrites the previous set before it is
// complete.
std::filesystem::path StateDirectory::get_snapshot_path(const Manifest& manifest,
                                                        const GroupId& group) const {
  std::string name = manifest.layout.format_group(group);
  std::ranges::replace(name, ' ', '-');
  return path_ / fmt::format("{}.{}.cksnapshot", to_string(manifest.id), name);
}

std::vector<std::filesystem::path> StateDirectory::list_snapshot_files() const {
  std::vector<std::filesystem::path> paths;
  if (!std::filesystem::is_directory(path_)) return paths;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(path_)) {
    if (path.extension() == ".cksnapshot" || path.string().ends_with(".cksnapshot.partial"))
      paths.push_back(path);
  }
  return paths;
}

// The first moves with the directory. The second stays when a backup replaces the directory.
std::vector<std::filesystem::path> StateDirectory::list_consumed_files() const {
  return {path_ / "consumed", path_.string() + ".consumed"};
}

}  // namespace chainkeeper
