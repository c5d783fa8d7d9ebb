#include "store/durable/node_disk.h"

#include <algorithm>
#include <cstdlib>
#include <set>

#include <spdlog/spdlog.h>

#include "base/protocol_version.h"

namespace chainkeeper {
namespace {

using disk::WriteKind;

constexpr const char* kClusterFileName = "cluster";
constexpr const char* kHoldersFileName = "holders";
// Beyond those that wrote an image.
constexpr std::size_t kMaxPredecessorCount = 16;
// Of one file. A replica whose disk is further behind writes a new image once it has caught up.
constexpr std::size_t kMaxPendingBytes = std::size_t{128} << 20U;
constexpr Duration kWriteRetryInterval = 1s;
// A failed image delays the next by one more interval for each of these. That bounds the share of
// time for encoding images, also if the probes succeed.
constexpr std::size_t kRetryBytes = std::size_t{16} << 20U;
constexpr Duration kSlowWriteDuration = 2s;

std::string get_file_prefix(std::uint64_t cluster_id) {
  return fmt::format("{:016x}-", cluster_id);
}

std::optional<std::uint64_t> find_cluster_id(const std::string& file_name) {
  const std::uint64_t cluster_id = std::strtoull(file_name.c_str(), nullptr, 16);
  if (!file_name.starts_with(get_file_prefix(cluster_id))) return std::nullopt;
  return cluster_id;
}

// The caller must compare `file_name` with the name of the result.
GroupId parse_group(const std::string& file_name) {
  std::vector<unsigned long> numbers;
  for (std::size_t dash = file_name.find('-'); dash != std::string::npos;
       dash = file_name.find('-', dash + 1)) {
    numbers.push_back(std::strtoul(&file_name[dash + 1], nullptr, 10));
  }
  if (numbers.size() == 4) return GroupId::for_shard(numbers[1], numbers[3]);
  return GroupId::for_partition(numbers.empty() ? 0 : numbers.back());
}

ImageReport describe_image(const GroupId& group, const disk::ImageHeader& header,
                           const disk::Mark& mark) {
  return {group,       header.generation,  header.is_complete,   header.writers,
          mark.index,  mark.change_index,  mark.common_index,    mark.membership_index,
          mark.voters, mark.other_members, mark.checkpoint.time, mark.collector_ids};
}

// Returns nothing if there is no such file. Throws std::runtime_error.
template <typename Content>
std::optional<Content> read_single_frame(const disk::FileSystem& files, const std::string& name) {
  if (std::ranges::count(files.list_files(), name) == 0) return std::nullopt;
  const std::vector<SharedBytes> frames = disk::read_frames(files.read_file(name));
  if (frames.empty()) throw DecodeError("it has no frame");
  return decode_from_bytes<Content>(frames.front());
}

// The file has no protocol version, so that a program of any protocol can read it.
std::string remove_protocol_magic(ByteView document) {
  return std::string(
      get_text(document.subspan(std::min(document.size(), sizeof(get_protocol_magic())))));
}

SharedBytes add_protocol_magic(const std::string& description) {
  if (description.empty()) return {};
  const std::string document = std::string(get_text(get_bytes(get_protocol_magic()))) + description;
  return SharedBytes::copy_from(get_text_bytes(document));
}

template <typename... Contents>
std::vector<SharedBytes> encode_frames(const Contents&... contents) {
  std::vector<SharedBytes> frames;
  (frames.push_back(encode_to_bytes(contents)), ...);
  return frames;
}

}  // namespace

NodeDisk::NodeDisk(disk::Disk* disk, const NodeId& self) : disk_(disk) {
  if (disk_ == nullptr) return;
  bool is_cluster_known = true;
  try {
    read_cluster();
  } catch (const std::runtime_error& error) {
    spdlog::error("ignoring the files of {}: {}: {}", disk_->get_files().get_path(),
                  kClusterFileName, error.what());
    is_cluster_known = false;
  }
  read_images();
  // A predecessor without an image would seem to have written none.
  register_holder(self, /*trusts_predecessors=*/is_cluster_known);
}

void NodeDisk::read_cluster() {
  const auto stored = read_single_frame<disk::StoredCluster>(disk_->get_files(), kClusterFileName);
  if (!stored) return;
  document_ = {stored->cluster_id, stored->revision, add_protocol_magic(stored->description)};
  flushed_revision_ = stored->revision;
}

void NodeDisk::read_images() {
  for (const std::string& name : disk_->get_files().list_files()) {
    const GroupId group = parse_group(name);
    if (name != get_file_name(group)) continue;
    if (const std::optional<disk::Image> image = read_image(group)) {
      files_[group].flushed = files_[group].latest =
          describe_image(group, image->header, image->mark);
      files_[group].config_version = ConfigVersion{image->mark.config_version};
    }
  }
}

// It writes before the node runs, so that every incarnation that joins a group is in the list. If
// that fails, the disk counts as failed until poll has repeated it.
void NodeDisk::register_holder(const NodeId& self, bool trusts_predecessors) {
  disk::FileSystem& files = disk_->get_files();
  holders_ = {files.get_directory_id(), self.address.ip};
  files.announce_holder(self.incarnation);
  try {
    const auto stored = read_single_frame<disk::StoredHolders>(files, kHoldersFileName);
    if (stored && trusts_predecessors && stored->directory_id == holders_.directory_id &&
        stored->host_ip == holders_.host_ip && !stored->incarnations.empty()) {
      if (files.is_holder_running(stored->incarnations.back()))
        throw std::runtime_error("its last holder still runs, so the directory is a copy");
      predecessors_ = stored->incarnations;
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("ignoring {}/{}: {}", files.get_path(), kHoldersFileName, error.what());
  }
  std::set<std::uint64_t> writers;
  for (const auto& [group, file] : files_) {
    for (const NodeId& writer : file.flushed->writers) writers.insert(writer.incarnation);
  }
  std::ptrdiff_t surplus = std::ssize(predecessors_) - std::ptrdiff_t{kMaxPredecessorCount};
  std::erase_if(predecessors_, [&](std::uint64_t incarnation) {
    return surplus-- > 0 && !writers.contains(incarnation);
  });
  holders_.incarnations = predecessors_;
  holders_.incarnations.push_back(self.incarnation);
  const disk::WriteRequest request{kHoldersFileName, WriteKind::kReplace, encode_frames(holders_)};
  holders_file_.error = disk::FrameWriter(files).execute_requests({&request, 1}).front().error;
  if (!holders_file_.error.empty()) spdlog::error("{}", holders_file_.error);
}

void NodeDisk::save_document(const ClusterDocument& document) {
  document_ = document;
  if (is_present()) write_cluster(kClusterFileName);
}

void NodeDisk::write_cluster(const std::string& file_name) {
  submit_write(
      file_name, {.kind = WriteKind::kReplace, .document_revision = document_.revision},
      encode_frames(disk::StoredCluster{document_.cluster_id, document_.revision,
                                        remove_protocol_magic(document_.content.get_view())}));
}

void NodeDisk::join_cluster(const ClusterLayout& layout) {
  const std::uint64_t previous_id = document_.cluster_id;
  if (previous_id == layout.cluster_id) return;
  if (!is_present()) return save_document({layout.cluster_id});
  const bool keeps_previous = previous_id != 0 && previous_id != layout.restored_cluster_id;
  if (keeps_previous) {
    spdlog::warn("{} keeps the files of cluster {:016x} until this node joins a third one",
                 disk_->get_files().get_path(), previous_id);
    write_cluster(get_file_prefix(previous_id) + kClusterFileName);
  }
  for (PendingWrite& write : pending_writes_) write.is_obsolete |= !write.is_for_holders;
  files_.clear();
  flushed_revision_ = 0;
  save_document({layout.cluster_id});
  try {
    read_images();
    for (const std::string& name : disk_->get_files().list_files()) {
      const std::optional<std::uint64_t> id = find_cluster_id(name);
      if (id == layout.restored_cluster_id ||
          (id && keeps_previous && id != previous_id && id != layout.cluster_id)) {
        remove_file(name);
      }
    }
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
}

std::string NodeDisk::get_file_name(const GroupId& group) const {
  return get_file_prefix(document_.cluster_id) +
         (group.is_partition()
              ? fmt::format("partition-{}", group.index)
              : fmt::format("function-{}-shard-{}", group.function_id, group.index));
}

const NodeDisk::File* NodeDisk::find_file(const GroupId& group) const {
  const auto found = files_.find(group);
  return found == files_.end() ? nullptr : &found->second;
}

const ImageReport* NodeDisk::find_flushed_image(const GroupId& group) const {
  const File* file = find_file(group);
  return file != nullptr && file->flushed ? &*file->flushed : nullptr;
}

const ImageReport* NodeDisk::find_latest_image(const GroupId& group) const {
  const File* file = find_file(group);
  return file != nullptr && file->latest ? &*file->latest : nullptr;
}

bool NodeDisk::has_config_version(const GroupId& group, ConfigVersion version) const {
  const File* file = find_file(group);
  return file != nullptr && file->config_version == version;
}

std::optional<disk::Image> NodeDisk::read_image(const GroupId& group) {
  try {
    return disk::decode_image(
        disk::read_frames(disk_->get_files().read_file(get_file_name(group))));
  } catch (const std::runtime_error& error) {
    mark_damaged(group, error.what());
    return std::nullopt;
  }
}

void NodeDisk::mark_damaged(const GroupId& group, std::string_view cause) {
  File& file = files_[group];
  file.flushed = file.latest = ImageReport{group};
  file.error = fmt::format("cannot use {}/{}: {}", disk_->get_files().get_path(),
                           get_file_name(group), cause);
  file.is_damaged = true;
  spdlog::error("{}", file.error);
}

bool NodeDisk::can_append(const GroupId& group) const {
  const File* file = find_file(group);
  return file != nullptr && file->error.empty() &&
         file->pending_append_byte_count < kMaxPendingBytes;
}

bool NodeDisk::can_replace(const GroupId& group) const {
  const File* file = find_file(group);
  return file == nullptr || (file->pending_byte_count < kMaxPendingBytes && !file->needs_probe &&
                             (file->error.empty() || file->pending_byte_count == 0));
}

void NodeDisk::probe_failed_file(const GroupId& group) {
  const auto found = files_.find(group);
  if (found == files_.end()) return;
  File& file = found->second;
  if (!file.needs_probe || now_ < file.retry_time || file.pending_byte_count > 0) return;
  file.retry_time = MonotonicTime::max();
  disk_->submit_request({get_file_name(group), WriteKind::kProbe, {}, file.image_byte_count});
  pending_writes_.push_back({.kind = WriteKind::kProbe, .time = now_, .image = file.latest});
}

std::size_t NodeDisk::write_image(const GroupId& group, WriteKind kind,
                                  const disk::ImageHeader& header, const disk::Update& update) {
  File& file = files_[group];
  file.latest = describe_image(group, header, update.mark);
  file.config_version = ConfigVersion{update.mark.config_version};
  const std::size_t byte_count = submit_write(
      get_file_name(group), {.kind = kind, .image = file.latest},
      kind == WriteKind::kReplace ? encode_frames(header, update) : encode_frames(update));
  file.pending_byte_count += byte_count;
  if (kind == WriteKind::kReplace) {
    file.image_byte_count = byte_count;
  } else {
    file.pending_append_byte_count += byte_count;
  }
  return byte_count;
}

void NodeDisk::remove_images(absl::FunctionRef<bool(const ImageReport&)> predicate) {
  std::erase_if(files_, [&](const auto& entry) {
    if (!predicate(*entry.second.latest)) return false;
    for (PendingWrite& write : pending_writes_) {
      write.is_obsolete |= write.image && write.image->group == entry.first;
    }
    remove_file(get_file_name(entry.first));
    return true;
  });
}

void NodeDisk::remove_file(const std::string& name) {
  submit_write(name, {.is_obsolete = true, .kind = WriteKind::kRemove}, {});
}

std::size_t NodeDisk::submit_write(std::string file_name, PendingWrite write,
                                   std::vector<SharedBytes> frames) {
  for (const SharedBytes& frame : frames) write.byte_count += frame.size();
  write.time = now_;
  written_byte_count_ += write.byte_count;
  disk_->submit_request({std::move(file_name), write.kind, std::move(frames)});
  return pending_writes_.emplace_back(std::move(write)).byte_count;
}

bool NodeDisk::poll(MonotonicTime now, absl::FunctionRef<void(const GroupId&)> handle_flush) {
  if (disk_ == nullptr) return false;
  now_ = now;
  const std::uint64_t previous_revision = flushed_revision_;
  for (const disk::WriteResult& result : disk_->take_results()) {
    const PendingWrite write = std::move(pending_writes_.front());
    pending_writes_.pop_front();
    if (write.is_obsolete) continue;
    handle_result(write, result);
    if (write.image && write.kind != WriteKind::kAppend) handle_flush(write.image->group);
  }
  if (!cluster_file_.error.empty() && now >= cluster_file_.retry_time) {
    cluster_file_.retry_time = MonotonicTime::max();
    write_cluster(kClusterFileName);
  }
  if (!holders_file_.error.empty() && now >= holders_file_.retry_time) {
    holders_file_.retry_time = MonotonicTime::max();
    submit_write(kHoldersFileName, {.kind = WriteKind::kReplace, .is_for_holders = true},
                 encode_frames(holders_));
  }
  return flushed_revision_ != previous_revision;
}

void NodeDisk::handle_result(const PendingWrite& write, const disk::WriteResult& result) {
  File& other_file = write.is_for_holders ? holders_file_ : cluster_file_;
  File& file = write.image ? files_.at(write.image->group) : other_file;
  if (write.image) file.pending_byte_count -= write.byte_count;
  if (write.kind != WriteKind::kReplace) file.pending_append_byte_count -= write.byte_count;
  if (!result.error.empty()) {
    if (file.error.empty()) spdlog::error("{}", result.error);
    if (file.error.empty() || write.kind == WriteKind::kReplace) file.error = result.error;
    file.is_damaged = false;
    file.needs_probe = true;
    const auto pause_count =
        static_cast<int>(write.kind == WriteKind::kReplace ? write.byte_count / kRetryBytes : 0);
    file.retry_time = now_ + (1 + pause_count) * kWriteRetryInterval;
  } else if (write.kind == WriteKind::kProbe) {
    file.needs_probe = false;
  } else if (write.kind != WriteKind::kAppend) {
    ++flush_count_;
    if (write.kind == WriteKind::kReplace) {
      file.error.clear();
      file.needs_probe = false;
    }
    file.flushed = write.image;
    flushed_revision_ = std::max(flushed_revision_, write.document_revision);
  }
}

std::string NodeDisk::find_alarm() const {
  for (const auto& [group, file] : files_) {
    if (!file.error.empty()) return file.error;
  }
  if (pending_writes_.empty() || now_ - pending_writes_.front().time < kSlowWriteDuration) {
    return holders_file_.error.empty() ? cluster_file_.error : holders_file_.error;
  }
  return fmt::format("a write to {} has taken over {} s", disk_->get_files().get_path(),
                     kSlowWriteDuration / 1s);
}

DiskReport NodeDisk::make_report() const {
  if (disk_ == nullptr) return {};
  DiskReport report{
      .is_present = true,
      .cluster_id = document_.cluster_id,
      .document_revision = flushed_revision_,
      .predecessors = predecessors_,
      .condition = {/*has_failed=*/!holders_file_.error.empty() || !cluster_file_.error.empty(),
                    find_alarm(), written_byte_count_, flush_count_}};
  for (const auto& [group, file] : files_) {
    if (file.flushed) report.images.push_back(*file.flushed);
    report.condition.has_failed |= !file.error.empty() && !file.is_damaged;
  }
  return report;
}

}  // namespace chainkeeper
