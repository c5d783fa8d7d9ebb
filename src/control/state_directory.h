// The files of a cluster's saved state.
//
// `manifest` names the set, and replacing it completes a save. Each group has a file
// ID.partition-N.cksnapshot or ID.FUNCTION-shard-N.cksnapshot. `id` tells the directory from a
// copy. `consumed`, and DIRECTORY.consumed beside the directory, list the sets that a cluster may
// have run past; an ID enters both before that cluster can take a packet.
//
// In the encoding of base/codec.h, a manifest or snapshot is "CKSTATE\n", the 32-bit format
// version, the SavedSetId, a body, and the XXH3-64 of all preceding bytes. The manifest's body is a
// StoredLayout and the later fields of Manifest. A snapshot's body is the function's index in the
// chain (1 byte; 255 for a partition), the group index (2 bytes) and a list of SnapshotPiece:
//   kSummary   The first piece.
//   kPage      A table's next 256 rows, as in memory. A free row is all zeros.
//   kInternal  With table index 2, a partition's list of disk::StoredGateway. Format 2 has none.
// A restore finds each table by its name, phase and sizes. Drop counters are not saved.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "control/cluster_spec.h"
#include "net/file_descriptor.h"
#include "protocol/snapshot.h"

namespace chainkeeper {

// Threads may read or write this many at once. Each holds a second copy of its group meanwhile.
inline constexpr std::size_t kMaxConcurrentSnapshotFileCount = 8;

// Also covers the layout of pages, the hash of subscribers to partitions, and that of shard keys.
inline constexpr std::uint32_t kSavedStateFormatVersion = 3;
inline constexpr std::uint32_t kMinSavedStateFormatVersion = 2;

// One pause of one cluster, or one backup of it.
struct SavedSetId {
  std::uint64_t cluster_id = 0;
  PauseRevision pause_revision = 0;  // Of a backup: twice its Unix time in milliseconds.

  static SavedSetId for_backup(std::uint64_t cluster_id, Time time) {
    return {cluster_id, 2 * static_cast<std::uint64_t>(time.time_since_epoch() / 1ms)};
  }

  bool is_backup() const { return !is_paused(pause_revision); }

  friend bool operator==(const SavedSetId&, const SavedSetId&) = default;
};

std::string to_string(const SavedSetId& id);

struct Manifest {
  SavedSetId id;
  ClusterLayout layout;
  PackedBundle bundle;  // The configuration that every partition used.
  TableLayouts table_layouts;
  std::map<GroupId, Generation> generations;             // Only those above 0.
  std::map<std::string, std::uint32_t> instance_counts;  // By segment. Format 2 has none.
};

// Holds at most one complete set. Methods throw InputError, which names the file, for bad content,
// and std::system_error for failed I/O.
class StateDirectory {
 public:
  explicit StateDirectory(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }

  // Creates the directory, and excludes other saves until the result is closed.
  FileDescriptor acquire_lock() const;

  // Tells this directory from another one at the same path, such as a copy on another host. The
  // first creates the ID if necessary, and needs the lock.
  std::uint64_t create_directory_id() const;
  std::optional<std::uint64_t> find_directory_id() const;

  bool has_manifest() const;
  // Returns whether there is a manifest or any snapshot.
  bool has_files() const;

  // Returns nothing unless there is an intact manifest.
  std::optional<SavedSetId> find_set_id() const;

  // Returns the ID of an intact set of that cluster, unless it is outdated. It may still be an
  // outdated copy, which only the cluster's pause revision tells.
  std::optional<SavedSetId> find_unconsumed_set(std::uint64_t cluster_id) const;

  Manifest read_manifest() const;
  Snapshot read_snapshot(const Manifest& manifest, const GroupId& group) const;

  void write_snapshot(const Manifest& manifest, const GroupId& group, Snapshot snapshot) const;
  // Completes the set, and then removes the snapshots of any other.
  void write_manifest(const Manifest& manifest) const;
  void remove_manifest() const;
  // Removes the snapshots that do not belong to the manifest's set.
  void remove_unlisted_snapshots() const;

  // A set is consumed once a cluster may have run past it. The mark is durable on return.
  void mark_consumed(const SavedSetId& id) const;
  bool is_consumed(const SavedSetId& id) const;
  bool is_outdated(const SavedSetId& id) const { return id.is_backup() || is_consumed(id); }
  // Throws unless both lists of consumed sets are writable. Creates them, and reserves disk space.
  void check_can_mark_consumed() const;

  // Removes the set, whatever its condition.
  void discard_set() const;

 private:
  std::filesystem::path get_snapshot_path(const Manifest& manifest, const GroupId& group) const;
  std::vector<std::filesystem::path> list_snapshot_files() const;
  std::vector<std::filesystem::path> list_consumed_files() const;

  std::filesystem::path path_;
};

}  // namespace chainkeeper
