// Reads the files of an EventArchive, plain or sealed, on every CPU.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "base/parallel.h"
#include "collector/event_files.h"
#include "collector/event_key.h"

namespace chainkeeper {

// Faster than std::string_view::find for JSON, in which the first character of `part` is frequent.
inline bool contains_text(std::string_view text, std::string_view part) {
  return memmem(text.data(), text.size(), part.data(), part.size()) != nullptr;
}

// Where the lines of each key are in the first part of a plain file with line hashes.
struct LineIndex {
  struct Entry {
    std::uint32_t key_hash = 0;
    std::uint32_t line_index = 0;
  };

  std::vector<std::uint64_t> line_offsets{0};  // The last one ends that part.
  std::deque<Entry> entries;                   // In the order of the lines.
};

using LineFilter = std::function<bool(std::string_view line)>;
using LineVisitor = std::function<void(std::string_view line)>;

// Calls `visit` in this thread, in the order of collection, with each line that `is_selected`
// accepts. That runs in several threads at once. A last line without a newline is left out, because
// the collector may be writing it. Throws InputError, with the file and the line number, for an
// exception of either function, other than std::system_error. Returns the size of the whole lines.
// A NUL byte or a wrong line hash is an InputError too. The functions get lines without that field.
// It fills `index`, if that is not null.
std::uint64_t scan_event_lines(const std::filesystem::path& path, const LineFilter& is_selected,
                               const LineVisitor& visit, LineIndex* index = nullptr);

// The same, but of the lines in `index` it reads only the first, and those that may have a key.
std::uint64_t scan_indexed_lines(const std::filesystem::path& path, const LineIndex& index,
                                 const std::vector<EventKey>& keys, const LineFilter& is_selected,
                                 const LineVisitor& visit);

// Calls `read` with each of `paths` that still exists, and `consume` with the results, in order and
// in this thread. It reads sealed files on get_cpu_share() CPUs, while it consumes earlier results;
// scan_event_lines divides a plain one among them.
template <typename Result>
void read_event_files(const std::vector<std::filesystem::path>& paths,
                      const std::function<Result(const std::filesystem::path&)>& read,
                      const std::function<void(Result&&)>& consume) {
  constexpr std::ptrdiff_t kMaxUnconsumedCount = 256;
  const auto read_group = [&](auto first, auto end) {
    std::vector<Result> results;
    for (; first != end; ++first) {
      read_unless_removed(
          *first, [&](const std::filesystem::path& path) { results.push_back(read(path)); });
    }
    return results;
  };
  const auto consume_group = [&](std::vector<Result> results) {
    for (Result& result : results) consume(std::move(result));
  };
  const auto cpu_count = static_cast<std::ptrdiff_t>(get_cpu_share());
  OrderedPipeline<std::vector<Result>> pipeline(consume_group, cpu_count);
  const std::ptrdiff_t group_size =
      std::max<std::ptrdiff_t>(std::min(std::ssize(paths), kMaxUnconsumedCount) / cpu_count, 1);
  for (auto first = paths.begin(), end = first; first != paths.end(); first = end) {
    end =
        std::find_if_not(first, first + std::min(group_size, paths.end() - first), is_sealed_path);
    if (end == first) ++end;
    if (cpu_count > 1 && is_sealed_path(*first)) {
      pipeline.submit_task([&read_group, first, end] { return read_group(first, end); });
      continue;
    }
    pipeline.drain_results();
    consume_group(read_group(first, end));
  }
  pipeline.drain_results();
}

}  // namespace chainkeeper
