#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "state/table_set.h"
#include "verify/history.h"

namespace chainkeeper {

// Collects text in blocks, because a string of several hundred megabytes grows by copying.
class TextBlocks {
 public:
  // Returns the block to which the caller appends the next line.
  std::string& get_open_block() {
    if (blocks_.empty() || blocks_.back().size() >= kBlockBytes - kLineBytes) {
      blocks_.emplace_back().reserve(kBlockBytes);
    }
    return blocks_.back();
  }
  const std::vector<std::string>& get_blocks() const { return blocks_; }

 private:
  static constexpr std::size_t kBlockBytes = std::size_t{256} << 10U;
  static constexpr std::size_t kLineBytes = 2048;

  std::vector<std::string> blocks_;
};

// Calls `visit` for each listed row that one function has in the snapshot of `group`. A shard is
// shown as of `latest_time`, the latest time of any partition, because its own time stands still
// between operations. An empty `table_name` selects every table. One thread at a time may use a
// snapshot. Throws DecodeError.
void visit_state_rows(const LoadedChain& chain, std::size_t function_index, const GroupId& group,
                      const Snapshot& snapshot, Time latest_time, const RowVisitor& visit,
                      std::string_view table_name = {});

struct TableSize {
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
};

// Adds each table that one function has in the snapshot of `group` to `sizes`, by its name. This
// includes the rows that are not listed. Throws DecodeError.
void add_table_sizes(const LoadedChain& chain, std::size_t function_index, const GroupId& group,
                     const Snapshot& snapshot, std::map<std::string, TableSize>& sizes);

// Appends rows as JSON objects with `function`, `key`, `table` and `value`, one to a line.
class StateRowFormatter {
 public:
  explicit StateRowFormatter(std::string_view function_name);

  void append_row(std::string_view table, const Json& key, const Json& value, std::string& text);

 private:
  std::string prefix_;  // Precedes the key.
  std::string table_;
  std::string infix_;  // Separates the key and the value in the rows of `table_`.
};

}  // namespace chainkeeper
