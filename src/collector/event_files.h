// The names of the files in a collector's directory.
//
//   events-N.jsonl      The open file. A new one follows a gap, a `recover` or a new cluster.
//   coverage-N.json     The complete part of each partition's log in that file (coverage.h).
//                       Without it, a plain file counts up to each partition's last event.
//   events-N.jsonl.zst  A closed file, with its coverage and an index (sealed_format.h).
//   copies/ID/          The sealed files of the collector with that ID.
//   flushed.json        Evidence against old disks of store nodes. It may be deleted.
//   checkpoint          The collector's ID and position. exports/ has the exports' cursors.
//   collected           What the directory has ever had. Without it, removed files are copied anew.
//
// The fields of the lines that no function emits:
//   A first line         timestamp (wall clock), file, collector_id, cluster_id, clock, partitions,
//                        and the IPv4 public_prefixes and subscriber_prefixes.
//   cluster_start        previous_cluster_id. After a restore: restored_from, restored_at,
//                        outdated, and saved_partitions (generation, next_sequence, time).
//   file_start           generations by partition; follows_gap; previous_bytes and
//                        previous_tail_hash of the file that it continues.
//   partition_recovered  The new generation and its first sequence. The log is unchanged before
//                        kept_sequence, at kept_until in kept_generation. The stamps from there to
//                        `sequence` are the survivor's, and their events follow.
//   chain_changed        functions, first_sequence, removed_types.
//   build_changed        segment, build, and that build's first sequence.
//   clock_offset         offset_seconds: stamp time minus the median wall clock, every 10 s.
//   packets_delayed      since, until, edge_timeout_seconds, repeated. before_stamp: records
//                        waited in an edge instead. second_pass: one had passed the NAT before.
//   timer_backlog        Only of protocol 6: overdue timers ran from `since`, and no packet was
//                        stamped before `until`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

namespace chainkeeper {

// The subdirectory that has one directory of copied files for each other collector.
inline constexpr const char* kCopiesDirectory = "copies";

std::filesystem::path get_plain_path(const std::filesystem::path& directory, std::uint32_t number);
// These take the path of an event file, whether plain or sealed.
std::uint32_t get_file_number(const std::filesystem::path& event_path);
bool is_sealed_path(const std::filesystem::path& event_path);
std::filesystem::path get_sealed_path(const std::filesystem::path& event_path);
std::filesystem::path get_coverage_path(const std::filesystem::path& event_path);

// These throw InputError if a directory does not exist.

// Returns the files of `directory`, oldest first. A sealed file hides the plain one of its number.
std::vector<std::filesystem::path> list_event_files(const std::filesystem::path& directory);
std::vector<std::filesystem::path> list_coverage_files(const std::filesystem::path& directory);
// Returns the highest number of any file, or 0.
std::uint32_t find_last_file_number(const std::filesystem::path& directory);
// Returns each of `directories`, followed by its directories of copies.
std::vector<std::filesystem::path> add_copy_directories(
    const std::vector<std::filesystem::path>& directories);

// Calls `read` with a listed path, and ignores its exception if that no longer exists: old files
// can be removed at any time. If the collector has sealed the file instead, it calls `read` again
// with the new path.
void read_unless_removed(const std::filesystem::path& path,
                         const std::function<void(const std::filesystem::path&)>& read);

}  // namespace chainkeeper
