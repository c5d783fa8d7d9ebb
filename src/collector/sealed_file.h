// Reads a file of sealed_format.h.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <istream>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "collector/event_key.h"
#include "collector/sealed_format.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// The constructor and the methods throw InputError, which names the file, for damage, and
// std::system_error.
class SealedFile {
 public:
  explicit SealedFile(std::filesystem::path path);

  const SealedSummary& get_summary() const { return summary_; }
  // Returns whether an event of `type`, or of any type if that is empty, concerns a time in
  // `range`.
  bool has_events(const TimeInterval& range, std::string_view type = {}) const;

  // Appends an entry for each line with `key`, and rarely for another line.
  void find_entries(const EventKey& key, std::vector<IndexEntry>& entries) const;
  // The same for any of `hashes`, which are results of hash_event_key.
  void find_hashed_entries(std::vector<std::uint32_t> hashes,
                           std::vector<IndexEntry>& entries) const;
  // Calls `visit` with each line, without its hash, of the frames of `entries`, once and in order.
  // Any exception of `visit` but std::system_error becomes an InputError.
  void visit_frame_lines(std::vector<IndexEntry> entries,
                         const std::function<void(std::string_view line)>& visit) const;

  // Reads the whole file.
  void check_integrity() const;

 private:
  std::string read_bytes(std::uint64_t offset, std::uint64_t byte_count) const;
  std::string read_frame(std::uint64_t offset, std::uint64_t byte_count) const;
  std::vector<IndexEntry> read_bucket(std::uint32_t index) const;
  void report_damage(const std::function<void()>& read) const;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::uint64_t byte_count_ = 0;
  SealedSummary summary_;
};

// Returns the content of a plain file, or the plain content of a sealed one. The function and the
// stream throw as SealedFile does.
std::unique_ptr<std::istream> open_event_stream(const std::filesystem::path& path);

}  // namespace chainkeeper
