// The data of segments that a receiver should discard, such as those with a bad checksum. It is
// kept out of the stream, so that it cannot hide a valid segment, until it is acknowledged.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "matcher.h"

namespace chainkeeper::ids {

// Each method applies to the stream of the inspected packet.
class UnconfirmedBytes {
 public:
  explicit UnconfirmedBytes(BufferStore& buffers) : buffers_(buffers) {}

  // Keeps the payload if it continues the stream. `rule_hashes` has the Rule::text_hash of each
  // match that the segment has had by itself.
  void add_segment(Inspection& inspection, bool has_bad_checksum,
                   const std::vector<std::uint64_t>& rule_hashes);

  // Removes the kept bytes. Returns them, valid until the next call, unless a valid segment has
  // taken their positions.
  std::string_view take_bytes(const Inspection& inspection);

  // Marks the matches in the latest result of take_bytes that its segments have already had, and
  // removes those that apply to single packets.
  void mark_reported_matches(Matcher& matcher);

 private:
  void load(const Inspection& inspection);

  BufferStore& buffers_;
  std::vector<Position> begin_;  // At most one element.
  std::vector<char> bytes_;
  std::vector<std::uint64_t> rule_hashes_;
};

}  // namespace chainkeeper::ids
