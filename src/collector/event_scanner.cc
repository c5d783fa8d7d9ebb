#include "collector/event_scanner.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/parallel.h"
#include "chainkeeper/config.h"
#include "collector/line_hash.h"
#include "collector/sealed_file.h"
#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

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
                       const std::function<bool(std::string_view)>& is_selected) {
  LineBlock block{std::move(bytes)};
  try {
    const std::string_view text(block.bytes.data(), block.bytes.size());
    for (std::size_t start = 0; start < text.size(); ++block.line_count) {
      const std::size_t end = text.find('\n', start);
      const std::string_view line =
          verify_line({&block.bytes[start], end - start}, offset + start, is_hashed);
      if (is_selected(line)) block.selected_lines.push_back({block.line_count, line});
      start = end + 1;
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

}  // namespace

std::uint64_t scan_event_lines(const std::filesystem::path& path,
                               const std::function<bool(std::string_view)>& is_selected,
                               const std::function<void(std::string_view)>& visit) {
  std::size_t first_number = 1;
  OrderedPipeline<LineBlock> pipeline([&](const LineBlock& block) {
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
      throw InputError(fmt::format("{}:{}: {}", path.string(), first_number + index, error.what()));
    }
    first_number += block.line_count;
  });
  const std::unique_ptr<std::istream> file = open_event_stream(path);
  std::vector<char> partial_line;
  std::uint64_t byte_count = 0;
  bool is_hashed = false;
  for (std::vector<char> bytes; !(bytes = read_lines(*file, partial_line)).empty();) {
    const std::uint64_t offset = std::exchange(byte_count, byte_count + bytes.size());
    if (offset == 0) is_hashed = has_line_hash({bytes.begin(), std::ranges::find(bytes, '\n')});
    pipeline.submit_task(
        [&is_selected, offset, is_hashed, lines = std::exchange(bytes, {})]() mutable {
          return select_lines(std::move(lines), offset, is_hashed, is_selected);
        });
  }
  check_system_call(file->bad() ? -1 : 0, "cannot read " + path.string());
  pipeline.drain_results();
  return byte_count;
}

}  // namespace chainkeeper
