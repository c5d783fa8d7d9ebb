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

  // Keeps the payload, unless it is known. `rule_hashes` has the Rule::text_hash of each
  // match that the segment has had by itself.
  void add_segment(Inspection& inspection, bool has_bad_checksum,
                   const std::vector<std::uint64_t>& rule_hashes);

  // Removes and returns the first run of kept bytes that starts before `end`, without the positions
  // that valid segments have taken. It is valid until the next call, and empty if there is none.
  Window take_bytes(const Inspection& inspection, Position end);

  // Marks the matches in the latest result of take_bytes that its segments have already had, and
  // removes those that apply to single packets.
  void mark_reported_matches(const Inspection& inspection, Matcher& matcher);

  // Returns whether the inspected payload equals kept or held bytes, which have had their alerts.
  bool repeats_bytes(const Inspection& inspection);

  // Returns whether the inspected valid segment overlaps kept bytes that may have had matches. Must
  // precede its reassembly, which mark_retransmitted_matches then follows.
  bool retransmits_matches(const Inspection& inspection);
  void mark_retransmitted_matches(const Inspection& inspection, Matcher& matcher);

 private:
  void load(const Inspection& inspection);
  bool store(const Inspection& inspection);

  BufferStore& buffers_;
  RangeSet ranges_;
  RangeSet held_;
  std::vector<char> bytes_;       // Those of ranges_, one after the other.
  std::vector<Position> bounds_;  // The stored form of ranges_, without the last end.
  std::vector<char> taken_bytes_;
  std::vector<std::uint64_t> rule_hashes_;
};

}  // namespace chainkeeper::ids
