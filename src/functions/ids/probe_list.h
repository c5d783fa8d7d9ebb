// Selects the rules that have no selective literal, by the bytes at fixed offsets.
#pragma once

#include <bitset>
#include <cstdint>
#include <vector>

#include "stage_search.h"

namespace chainkeeper::ids {

using RuleIndexes = std::vector<std::uint32_t>;

struct Probe {
  // Every match has the up to 8 bytes of `guard` at `guard_offset`, comparing only the bits of
  // `guard_mask`. The first byte is the least significant.
  std::uint64_t guard = 0;
  std::uint64_t guard_mask = 0;
  std::uint16_t guard_offset = 0;
  std::uint32_t rule_index = 0;
  // The probe applies only to a window that begins at a smaller offset.
  Position start_limit = 1;
  Position size_limit = kUnbounded;  // And ends at a smaller one.

  // Takes the guard from the first content of `chain`, if its position is fixed.
  void set_guard(const Chain& chain);

  bool tests_first_byte() const { return guard_mask != 0 && guard_offset == 0; }
};

// Takes the guard from a content whose position is fixed.
Probe make_probe(const MatchPlan& plan, std::uint32_t rule_index);

class ProbeList {
 public:
  void add_probe(const Probe& probe);

  // Appends the rules of the probes that apply to `window`.
  void select_rules(const Window& window, RuleIndexes& rule_indexes) const {
    if (window.begin - window.origin < start_limit_) test_probes(window, rule_indexes);
  }

 private:
  void test_probes(const Window& window, RuleIndexes& rule_indexes) const;

  Position start_limit_ = -kUnbounded;  // The maximum of all probes.
  std::vector<Probe> other_probes_;
  std::vector<Probe> first_byte_probes_;           // Sorted by that byte, without its case bit.
  std::vector<std::uint32_t> first_byte_offsets_;  // By that byte: where its probes start.
  std::bitset<2048> first_words_;  // That byte of each guard, with 3 bits of the second.
};

}  // namespace chainkeeper::ids
