// The flowbits and flowints of one flow.
//
// With Flow::has_ambiguous_roles, a variable is *uncertain* once a rule that may have matched the
// wrong endpoint has changed it. Its tests then fail in a pass rule, and succeed in any other.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "flow.h"
#include "rule.h"

namespace chainkeeper::ids {

class FlowVariables {
 public:
  void load(const BufferStore& buffers, const Inspection& inspection);
  void store(BufferStore& buffers, Inspection& inspection) const;

  bool passes_tests(const Rule& rule) const;
  void apply_changes(const Rule& rule);

 private:
  bool is_uncertain(const Flowbit& bit) const;
  bool is_uncertain(const FlowInteger& integer) const;
  bool has_uncertainty_mark(std::uint64_t name_hash) const;
  void mark_uncertain_changes(const Rule& rule);
  bool passes_test(const Flowbit& bit) const;
  bool passes_test(const FlowInteger& integer) const;
  void change_integer(const FlowInteger& integer);
  std::optional<std::uint32_t> find_integer(std::uint32_t name_hash) const;
  std::uint32_t get_operand(const FlowInteger& integer) const;

  // A set bit is the hash of its name. An integer has that hash in the upper half, and its value in
  // the lower. An uncertain variable also has the word make_uncertainty_mark(name_hash).
  std::vector<std::uint64_t> words_;
  bool has_ambiguous_roles_ = false;
};

}  // namespace chainkeeper::ids
