// The matches of a partial file, each with the file offsets of the part that has completed it.
//
// A match takes effect again only when that part is sent again. So a dropped part is dropped each
// time, and each download of a file that is still stored alerts and counts once.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "../flow_variables.h"
#include "body_inspector.h"

namespace chainkeeper::ids {

class FileMatches {
 public:
  // Where a match ends in the file.
  enum class MatchEnd : std::uint8_t {
    kBeforePart,
    kInPart,
    kAfterPart,  // In bytes that were already joined to the file's prefix.
    kAfterGap,   // In bytes that the part joins to the prefix.
  };

  FileMatches(const RuleSet& rules, BufferStore& buffers, Matcher& matcher)
      : rules_(rules), buffers_(buffers), matcher_(matcher) {}

  // The other methods are for the time between these two calls.
  void load_records(const BufferOwner& owner, const RangePart& part);
  bool store_records(const BufferOwner& owner);

  // Erases the records that may depend on the bytes at `offsets`.
  void erase_records(const RangeSet& offsets);

  void erase_pass_records();

  bool has_match(Action action) const;

  // Returns whether the part has completed a match before, with or without later bytes.
  bool repeats_match(bool needs_later_bytes) const;

  // Returns whether the part follows the gap of a drop match, whose end has no record.
  bool may_end_drop_match() const;

  // Removes the part's own matches that the file has had during the same response.
  void remove_anticipated_matches();

  // The next two take the Matcher's matches from `first_index` on, which the file has just had.

  // Records and removes matches at `offsets`, which a response in `flow_id` has had by itself. If
  // `keeps_missed_drops`, a drop match without a record stays as a match of the part.
  void adopt_matches(std::size_t first_index, Range offsets, std::uint64_t flow_id,
                     bool keeps_missed_drops = false);
  // Removes the matches that must not take effect again.
  void filter_matches(std::size_t first_index, MatchEnd end);

  // If the part has a match, adds the recorded ones that pass a flow or change its variables.
  void replay_matches();

  // Records the part's remaining matches. `gap_offset` is set if the part has joined stored later
  // bytes to the prefix, and is then its first new offset.
  void record_matches(std::optional<Position> gap_offset);

  // Removes the part's matches that end after it. Their records stay.
  void remove_later_matches();

 private:
  struct Record {
    std::uint64_t rule_hash = 0;
    Range offsets;  // If `needs_later_bytes`, only the first offset of the gap.
    std::uint64_t flow_id = 0;
    std::uint64_t replay_flow_id = 0;  // Of the latest replay.
    std::uint32_t needs_later_bytes = 0;
    std::uint16_t passes_tests = 1;  // Those of flow variables.
    // The match may hold only for a truncated response. It is replayed once the file has had it.
    std::uint16_t is_provisional = 0;
  };

  const Rule* find_rule(const Record& record) const;
  void confirm_records(std::size_t first_index);
  bool takes_effect(const Rule& rule, MatchEnd end) const;
  void add_record(const Rule& rule, bool passes_tests, std::optional<Position> gap_offset,
                  bool is_provisional);

  const RuleSet& rules_;
  BufferStore& buffers_;
  Matcher& matcher_;
  FlowVariables variables_;
  std::vector<Record> records_;

  // These describe the current part.
  Range offsets_;
  Position response_offset_ = 0;  // Of the first byte of its response.
  std::uint64_t flow_id_ = 0;
  std::size_t first_match_index_ = 0;
  std::vector<std::uint32_t> end_rule_indexes_;   // Of the matches that its response's end decided.
  std::vector<std::uint64_t> later_rule_hashes_;  // Of the matches that end after it.
};

}  // namespace chainkeeper::ids
