#include "collector/event_scanner.h"

#include <algorithm>

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include "base/parallel.h"
#include "chainkeeper/config.h"
#include "collector/line_hash.h"
#include "collector/sealed_file.h"
#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxIndexedLineCount = 4096;

constexpr std::size_t kBlockBytes = std::size_t{1} << 20U;

// Whole lines of one file.
struct LineBlock {
  struct Line {
    std::size_t index = 0;
    std::string_view text;
  };

  std::vector<char> bytes;
  std::size_t line_count = 0;
  std::vector<Line> selected_lines;
  std::vector<std::uint64_t> line_ends;  // These two are for a LineIndex.
  std::vector<LineIndex::Entry> entries;
  std::exception_ptr error;  // Of the line after the first `line_count`.
};

// Returns the line, which is at `offset` of its file, without its hash.
std::string_view verify_line(std::span<char> bytes, std::uint64_t offset, bool is_hashed) {
  const std::string_view line(bytes.data(), bytes.size());
  if (is_line_hash_valid(line, offset) != is_hashed) {
    throw InputError(is_hashed ? "the file is damaged: the line does not match its line_hash"
                               : "the file is damaged: its first line has no line_hash");
  }
  if (is_hashed) return remove_line_hash(bytes);
  // A zeroed disk block joins many lines into one whose start is intact.
  if (line.find('\0') != std::string_view::npos) throw InputError("the line has a NUL byte");
  return line;
}

LineBlock select_lines(std::vector<char> bytes, std::uint64_t offset, bool is_hashed,
                       const LineFilter& is_selected, bool is_indexed = false) {
  LineBlock block{std::move(bytes)};
  try {
    const std::string_view text(block.bytes.data(), block.bytes.size());
    for (std::size_t start = 0; start < text.size(); ++block.line_count) {
      const std::size_t end = text.find('\n', start);
      const std::string_view line =
          verify_line({&block.bytes[start], end - start}, offset + start, is_hashed);
      if (is_selected(line)) block.selected_lines.push_back({block.line_count, line});
      start = end + 1;
      if (!is_indexed) continue;
      block.line_ends.push_back(offset + start);
      visit_line_keys(line, [&](KeyField field, std::string_view value) {
        block.entries.push_back(
            {hash_event_key(field, value), static_cast<std::uint32_t>(block.line_count)});
      });
    }
  } catch (const std::exception&) {
    block.error = std::current_exception();
  }
  return block;
}

// Returns whole lines, or nothing at the end. `partial_line` carries the rest to the next call.
std::vector<char> read_lines(std::istream& file, std::vector<char>& partial_line) {
  std::vector<char> bytes = std::exchange(partial_line, {});
  while (file) {
    const std::size_t offset = bytes.size();
    bytes.resize(offset + kBlockBytes);
    bytes.resize(offset + file.read(&bytes[offset], kBlockBytes).gcount());
    const auto newline = std::find(bytes.rbegin(), bytes.rend() - offset, '\n');
    if (newline == bytes.rend() - offset) continue;
    partial_line.assign(newline.base(), bytes.end());
    bytes.erase(newline.base(), bytes.end());
    return bytes;
  }
  return {};
}

// `first_index` is that of the block's first line in its file.
void visit_block(const std::filesystem::path& path, const LineBlock& block, std::size_t first_index,
                 const LineVisitor& visit) {
  std::size_t index = 0;
  try {
    for (const LineBlock::Line& line : block.selected_lines) {
      index = line.index;
      visit(line.text);
    }
    index = block.line_count;
    if (block.error) std::rethrow_exception(block.error);
  } catch (const std::system_error&) {
    throw;  // From `visit`, and no fault of the line.
  } catch (const std::exception& error) {
    throw InputError(
        fmt::format("{}:{}: {}", path.string(), first_index + index + 1, error.what()));
  }
}

// Scans the lines after those of `skipped`, at which `file` is.
std::uint64_t scan_stream(const std::filesystem::path& path, std::istream& file,
                          const LineIndex& skipped, const LineFilter& is_selected,
                          const LineVisitor& visit, LineIndex* index) {
  std::size_t first_index = skipped.line_offsets.size() - 1;
  const auto consume_block = [&](const LineBlock& block) {
    visit_block(path, block, first_index, visit);
    if (index != nullptr) {
      std::ranges::copy(block.line_ends, std::back_inserter(index->line_offsets));
      for (const auto& [key_hash, line_index] : block.entries)
        index->entries.push_back({key_hash, static_cast<std::uint32_t>(first_index + line_index)});
    }
    first_index += block.line_count;
  };
  OrderedPipeline<LineBlock> pipeline(consume_block, get_cpu_share());
  std::vector<char> partial_line;
  std::uint64_t byte_count = skipped.line_offsets.back();
  bool is_hashed = byte_count > 0;
  for (std::vector<char> bytes; !(bytes = read_lines(file, partial_line)).empty();) {
    const std::uint64_t offset = std::exchange(byte_count, byte_count + bytes.size());
    if (offset == 0) is_hashed = has_line_hash({bytes.begin(), std::ranges::find(bytes, '\n')});
    pipeline.submit_task(
        [&is_selected, offset, is_hashed, index, lines = std::exchange(bytes, {})]() mutable {
          return select_lines(std::move(lines), offset, is_hashed, is_selected,
                              is_hashed && index != nullptr);
        });
  }
  check_system_call(file.bad() ? -1 : 0, "cannot read " + path.string());
  pipeline.drain_results();
  return byte_count;
}

}  // namespace

std::uint64_t scan_event_lines(const std::filesystem::path& path, const LineFilter& is_selected,
                               const LineVisitor& visit, LineIndex* index) {
  return scan_stream(path, *open_event_stream(path), {}, is_selected, visit, index);
}

std::uint64_t scan_indexed_lines(const std::filesystem::path& path, const LineIndex& index,
                                 const std::vector<EventKey>& keys, const LineFilter& is_selected,
                                 const LineVisitor& visit) {
  const std::uint64_t indexed_byte_count = index.line_offsets.back();
  // A collector that restarts removes the lines that it had not committed.
  if (indexed_byte_count == 0 || file_size(path) < indexed_byte_count)
    return scan_event_lines(path, is_selected, visit);
  absl::flat_hash_set<std::uint32_t> key_hashes;
  for (const EventKey& key : keys)
    key_hashes.insert(hash_event_key(key.field, escape_key_value(key.value)));
  std::vector<std::uint32_t> line_indexes{0};
  for (const auto& [key_hash, line_index] : index.entries) {
    if (line_index != line_indexes.back() && key_hashes.contains(key_hash))
      line_indexes.push_back(line_index);
  }
  // A scan uses all CPUs, and needs no system call for each line.
  if (line_indexes.size() > std::max(kMaxIndexedLineCount, index.line_offsets.size() / 16))
    return scan_event_lines(path, is_selected, visit);
  const std::unique_ptr<std::istream> file = open_event_stream(path);
  for (const std::uint32_t line_index : line_indexes) {
    const std::uint64_t offset = index.line_offsets[line_index];
    std::vector<char> bytes(index.line_offsets[line_index + 1] - offset);
    file->seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes));
    check_system_call(file->bad() ? -1 : 0, "cannot read " + path.string());
    bytes.back() = '\n';  // Any other change fails the line's hash.
    visit_block(path, select_lines(std::move(bytes), offset, /*is_hashed=*/true, is_selected),
                line_index, visit);
  }
  file->seekg(static_cast<std::streamoff>(indexed_byte_count));
  return scan_stream(path, *file, index, is_selected, visit, /*index=*/nullptr);
}

}  // namespace chainkeeper
