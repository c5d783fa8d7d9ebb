#include "collector/closed_files.h"

#include <algorithm>
#include <chrono>
#include <fstream>

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "collector/event_files.h"
#include "collector/event_scanner.h"
#include "collector/file_sealer.h"
#include "collector/hashed_file.h"
#include "collector/sealed_file.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr const char* kCollectedFile = "collected";
constexpr const char* kDownloadDirectory = "download";

std::string get_cluster_id(const SealedSummary& summary) {
  return Json::parse(summary.header).at("cluster_id");
}

// Calls `visit` with each sealed file that can be read.
void visit_sealed_files(
    const std::filesystem::path& root,
    const std::function<void(const SealedFileName&, const SealedSummary&)>& visit) {
  for (const std::filesystem::path& directory : add_copy_directories({root})) {
    for (const std::filesystem::path& path : list_event_files(directory)) {
      if (!is_sealed_path(path)) continue;
      try {
        read_unless_removed(path, [&](const std::filesystem::path&) {
          visit({directory == root ? "" : directory.filename(), get_file_number(path)},
                SealedFile(path).get_summary());
        });
      } catch (const std::exception& error) {
        spdlog::warn("{}", error.what());
      }
    }
  }
}

}  // namespace

ClosedFiles::ClosedFiles(std::filesystem::path directory) : directory_(std::move(directory)) {
  remove_all(directory_ / kDownloadDirectory);
  // Without that file, the ranges are those of the present files.
  if (const std::optional<SharedBytes> bytes = read_hashed_file(directory_ / kCollectedFile)) {
    collected_ = decode_from_bytes<CollectedRanges>(*bytes);
  }
  visit_sealed_files(directory_, [&](const SealedFileName&, const SealedSummary& summary) {
    collected_.add_ranges(get_cluster_id(summary), summary.coverage.ranges);
  });
}

void ClosedFiles::record_ranges(const std::string& cluster_id, const PartitionRanges& ranges) {
  collected_.add_ranges(cluster_id, ranges);
  write_hashed_file(directory_ / kCollectedFile, encode_to_bytes(collected_).get_view());
}

bool ClosedFiles::seal_next_file(std::uint32_t open_file_number) {
  for (const std::filesystem::path& path : list_event_files(directory_)) {
    if (get_file_number(path) >= open_file_number || unsealable_files_.contains(path)) continue;
    if (is_sealed_path(path)) {
      // A stop during seal_file leaves the coverage file, which that removes last.
      if (!exists(get_coverage_path(path))) continue;
      const std::filesystem::path plain_path = get_plain_path(directory_, get_file_number(path));
      if (exists(plain_path) &&
          file_size(plain_path) != SealedFile(path).get_summary().coverage.byte_count) {
        continue;
      }
      remove(plain_path);
      remove(get_coverage_path(path));
      continue;
    }
    try {
      add_plain_file(path);
    } catch (const InputError& error) {
      unsealable_files_[path] = error.what();
    }
    return true;
  }
  return false;
}

void ClosedFiles::add_plain_file(const std::filesystem::path& path) {
  const std::optional<Coverage> coverage = find_sealable_coverage(path);
  if (!coverage) {
    unsealable_files_[path] = "";
    return;
  }
  if (coverage->byte_count < file_size(path)) {
    // A backup of an open file can have later lines than its checkpoint. The plain file keeps them,
    // and peers get a sealed copy of the covered ones.
    std::string header;
    std::getline(*open_event_stream(path), header);
    if (!collected_.contains_ranges(Json::parse(header).at("cluster_id"), coverage->ranges)) {
      const std::filesystem::path copy_path =
          get_sealed_path(get_plain_path(get_download_path().parent_path(), 2));
      write_sealed_file(path, *coverage, copy_path);
      move_to_copies(copy_path);
    }
    unsealable_files_[path] = "";
    return;
  }
  seal_file(path, *coverage);
  record_ranges(get_cluster_id(SealedFile(get_sealed_path(path)).get_summary()), coverage->ranges);
}

std::vector<std::string> ClosedFiles::list_damage() const {
  std::vector<std::string> errors;
  for (const auto& [path, error] : unsealable_files_) {
    if (!error.empty() && exists(path)) errors.push_back(error);
  }
  return errors;
}

// The events' time is that of the cluster, so one host's wrong clock does not shorten a file's
// life.
Time ClosedFiles::find_end_time(const std::filesystem::path& path) {
  if (const auto found = end_times_.find(path); found != end_times_.end()) return found->second;
  Time end_time = std::chrono::file_clock::to_sys(last_write_time(path));
  try {
    if (is_sealed_path(path)) {
      const SealedFile file(path);
      if (Json::parse(file.get_summary().header).at("clock") == "live") {
        end_time = {};
        for (const auto& [partition, range] : file.get_summary().coverage.ranges) {
          end_time = std::max(end_time, range.end.time);
        }
      }
    }
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
  return end_times_[path] = end_time;
}

void ClosedFiles::remove_expired_files(std::uint32_t open_file_number, Time cutoff) {
  for (const std::filesystem::path& directory : add_copy_directories({directory_})) {
    for (const std::filesystem::path& path : list_event_files(directory)) {
      if (directory == directory_ && get_file_number(path) >= open_file_number) break;
      if (find_end_time(path) >= cutoff) break;
      spdlog::info("removing {}, which is older than --retention", path.string());
      remove(get_plain_path(directory, get_file_number(path)));
      remove(get_coverage_path(path));
      remove(path);
      end_times_.erase(path);
    }
  }
}

std::vector<SealedFileName> ClosedFiles::list_missing_files(CollectedRanges known) const {
  std::vector<SealedFileName> names;
  visit_sealed_files(directory_, [&](const SealedFileName& name, const SealedSummary& summary) {
    const std::string cluster_id = get_cluster_id(summary);
    if (known.contains_ranges(cluster_id, summary.coverage.ranges)) return;
    known.add_ranges(cluster_id, summary.coverage.ranges);
    names.push_back(name);
  });
  return names;
}

std::filesystem::path ClosedFiles::get_path(const SealedFileName& name) const {
  if (name.copy_directory.find_first_of("/.") != std::string::npos) {
    throw InputError(fmt::format("\"{}\" is no directory of copies", name.copy_directory));
  }
  return get_sealed_path(get_plain_path(name.copy_directory.empty()
                                            ? directory_
                                            : directory_ / kCopiesDirectory / name.copy_directory,
                                        name.number));
}

std::filesystem::path ClosedFiles::get_download_path() const {
  create_directory(directory_ / kDownloadDirectory, directory_);
  return get_sealed_path(get_plain_path(directory_ / kDownloadDirectory, 1));
}

void ClosedFiles::move_to_copies(const std::filesystem::path& download_path) {
  const SealedFile file(download_path);
  file.check_integrity();
  const Coverage& coverage = file.get_summary().coverage;
  // A collector that has restarted on a backup has used some numbers twice.
  SealedFileName name{coverage.collector_id, coverage.file_number};
  for (int count = 2; name.copy_directory.empty() || exists(get_path(name)); ++count) {
    name.copy_directory = fmt::format("{}-{}", coverage.collector_id, count);
  }
  const std::filesystem::path path = get_path(name);
  create_directory(directory_ / kCopiesDirectory, directory_);
  create_directory(path.parent_path(), directory_);
  rename(download_path, path);
  for (const auto& directory : {path.parent_path(), directory_ / kCopiesDirectory, directory_}) {
    sync_directory(directory);
  }
  std::error_code ignored;  // Another download may be in progress.
  remove(download_path.parent_path(), ignored);
  record_ranges(get_cluster_id(file.get_summary()), coverage.ranges);
}

}  // namespace chainkeeper
