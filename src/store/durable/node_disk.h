#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include <absl/functional/function_ref.h>

#include "disk/disk.h"
#include "disk/image.h"
#include "protocol/control_messages.h"

namespace chainkeeper {

// The files of a store node: an image for each group, the cluster's description, and the list of
// the directory's holders. An image outlives the replica and the process that wrote it, until a
// later one replaces it or the group no longer needs it.
class NodeDisk {
 public:
  // Reads the files. With a null `disk` the node has none.
  NodeDisk(disk::Disk* disk, const NodeId& self);

  bool is_present() const { return disk_ != nullptr; }

  // Returns whether `node` held this directory on this host, and so has ended.
  bool has_predecessor(const NodeId& node) const {
    return std::ranges::count(predecessors_, node.incarnation) > 0;
  }

  // Returns the latest one that was read or saved.
  const ClusterDocument& get_document() const { return document_; }
  void save_document(const ClusterDocument& document);
  // The files of the previous cluster remain, unless `layout` restores that one.
  void join_cluster(const ClusterLayout& layout);

  // These return null if there is none. The second includes the writes that are not flushed.
  const ImageReport* find_flushed_image(const GroupId& group) const;
  const ImageReport* find_latest_image(const GroupId& group) const;
  // Returns whether the latest image of a partition has `version`.
  bool has_config_version(const GroupId& group, ConfigVersion version) const;
  // Blocks. Returns nothing, and marks the file as damaged, if it cannot be read.
  std::optional<disk::Image> read_image(const GroupId& group);
  void mark_damaged(const GroupId& group, std::string_view cause);

  // Returns false if an earlier write has failed, or if too many appended bytes wait. The size of
  // a pending image does not count, because a false result makes the caller write another.
  bool can_append(const GroupId& group) const;
  // Returns false while too many bytes wait, and after a failure until a probe has succeeded.
  bool can_replace(const GroupId& group) const;
  // Starts that probe if it is due. Encoding an image stops the event loop, and a probe does not.
  void probe_failed_file(const GroupId& group);
  // Requires one of those. `header` is that of the file, which only WriteKind::kReplace writes.
  // Returns the number of bytes.
  std::size_t write_image(const GroupId& group, disk::WriteKind kind,
                          const disk::ImageHeader& header, const disk::Update& update);
  void remove_images(absl::FunctionRef<bool(const ImageReport&)> predicate);

  // Calls `handle_flush` for each group whose flushed image has advanced. Returns whether the
  // controller should get a report soon.
  bool poll(MonotonicTime now, absl::FunctionRef<void(const GroupId&)> handle_flush);
  DiskReport make_report() const;

 private:
  struct File {
    std::optional<ImageReport> flushed;
    std::optional<ImageReport> latest;
    ConfigVersion config_version{};  // Of `latest`.
    std::size_t pending_byte_count = 0;
    std::size_t pending_append_byte_count = 0;  // A part of the former.
    std::string error;                          // Until it is replaced.
    bool is_damaged = false;
    bool needs_probe = false;
    std::size_t image_byte_count = 0;  // Of the last WriteKind::kReplace.
    MonotonicTime retry_time;
  };

  struct PendingWrite {
    bool is_obsolete = false;  // Its result no longer matters.
    disk::WriteKind kind = disk::WriteKind::kAppend;
    std::size_t byte_count = 0;
    MonotonicTime time;
    std::optional<ImageReport> image;  // Absent for the files `cluster` and `holders`.
    bool is_for_holders = false;
    std::uint64_t document_revision = 0;
  };

  std::string get_file_name(const GroupId& group) const;
  const File* find_file(const GroupId& group) const;
  void read_cluster();
  void read_images();
  std::string find_alarm() const;
  void register_holder(const NodeId& self, bool trusts_predecessors);
  void write_cluster(const std::string& file_name);
  std::size_t submit_write(std::string file_name, PendingWrite write,
                           std::vector<SharedBytes> frames);
  void remove_file(const std::string& name);
  void handle_result(const PendingWrite& write, const disk::WriteResult& result);

  disk::Disk* disk_;
  ClusterDocument document_;  // Its cluster_id is that of the files.
  std::uint64_t flushed_revision_ = 0;
  std::vector<std::uint64_t> predecessors_;
  disk::StoredHolders holders_;
  File holders_file_;
  File cluster_file_;
  std::map<GroupId, File> files_;
  std::deque<PendingWrite> pending_writes_;
  std::uint64_t written_byte_count_ = 0;
  std::uint64_t flush_count_ = 0;
  MonotonicTime now_;
};

}  // namespace chainkeeper
