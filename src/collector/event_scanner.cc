#include "collector/event_scanner.h"

#include <algorithm>
#include <fstream>

#include <fmt/core.h>
#include <xxhash.h>

#include "base/parallel.h"
#include "chainkeeper/config.h"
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
  LineChecksum checksum;
  std::exception_ptr error;  // Of the line after the first `line_count`.
};

LineBlock select_lines(std::vector<char> bytes, std::size_t checked_byte_count,
                       const std::function<bool(std::string_view)>& is_selected) {
  LineBlock block{std::move(bytes)};
  block.checksum.add_lines({block.bytes.data(), checked_byte_count});
  try {
    for (std::string_view rest(block.bytes.data(), block.bytes.size()); !rest.empty();
         ++block.line_count) {
      const std::string_view line = rest.substr(0, rest.find('\n'));
      // A zeroed disk block joins many lines into one whose start is intact.
      if (line.find('\0') != std::string_view::npos) throw InputError("the line has a NUL byte");
      if (is_selected(line)) block.selected_lines.push_back({block.line_count, line});
      rest.remove_prefix(line.size() + 1);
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

void LineChecksum::add_lines(std::string_view lines) {
  byte_count += lines.size();
  while (!lines.empty()) {
    const std::size_t line_byte_count = std::min(lines.find('\n'), lines.size() - 1) + 1;
    sum += XXH3_64bits(lines.data(), line_byte_count);
    lines.remove_prefix(line_byte_count);
  }
}

std::uint64_t scan_event_lines(const std::filesystem::path& path,
                               const std::function<bool(std::string_view)>& is_selected,
                               const std::function<void(std::string_view)>& visit,
                               const LineChecksum& expected) {
  std::uint64_t sum = 0;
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
    sum += block.checksum.sum;
  });
  std::ifstream file(path);
  check_system_call(file ? 0 : -1, "cannot read " + path.string());
  std::vector<char> partial_line;
  std::uint64_t byte_count = 0;
  for (std::vector<char> bytes; !(bytes = read_lines(file, partial_line)).empty();) {
    const std::size_t checked_byte_count = std::min<std::uint64_t>(
        bytes.size(), expected.byte_count - std::min(expected.byte_count, byte_count));
    byte_count += bytes.size();
    pipeline.submit_task(
        [&is_selected, checked_byte_count, lines = std::exchange(bytes, {})]() mutable {
          return select_lines(std::move(lines), checked_byte_count, is_selected);
        });
  }
  check_system_call(file.bad() ? -1 : 0, "cannot read " + path.string());
  pipeline.drain_results();
  if (byte_count >= expected.byte_count && sum != expected.sum) {
    throw InputError(fmt::format(
        "{} is damaged: its checksum differs from that in its coverage file", path.string()));
  }
  return byte_count;
}

void read_unless_removed(const std::filesystem::path& path, const std::function<void()>& read) {
  try {
    read();
  } catch (const std::exception&) {
    if (exists(symlink_status(path))) throw;
  }
}

}  // namespace chainkeeper
