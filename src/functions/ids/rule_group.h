// Selects the few rules that a packet may match.
#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "literal_scanner.h"
#include "rule.h"
#include "stage_search.h"

namespace chainkeeper::ids {

using RuleIndexes = std::vector<std::uint32_t>;

// Lets groups with equal literals share one database.
using ScannerCache = std::map<std::vector<Literal>, std::shared_ptr<const LiteralScanner>>;

// Selects a rule that has no selective literal.
struct Probe {
  std::uint32_t rule_index = 0;
  // Every match has `guard_byte` at `guard_offset`, comparing only the bits of `guard_mask`.
  std::uint16_t guard_offset = 0;
  std::uint8_t guard_byte = 0;
  std::uint8_t guard_mask = 0;
  // The probe applies only to a window that begins at a smaller offset.
  Position start_limit = 1;

  bool tests_first_byte() const { return guard_mask != 0 && guard_offset == 0; }
};

class ProbeIndex {
 public:
  void add(const Rule& rule, const Probe& probe);

  // Appends the rules of the probes that apply to `window` and the ports.
  void select(const Window& window, std::uint16_t source_port, std::uint16_t destination_port,
              RuleIndexes& rule_indexes) const;

 private:
  struct ProbeList {
    std::vector<Probe> first_byte_probes;  // Sorted by their guard, without its case bit.
    std::bitset<256> first_bytes;          // Those guards.
    std::vector<Probe> other_probes;
    Position start_limit = 0;  // The maximum of all probes.

    void add(const Probe& probe);
    void select(const Window& window, RuleIndexes& rule_indexes) const;
  };

  ProbeList any_port_;
  std::unordered_map<std::uint16_t, ProbeList> by_source_port_;
  std::unordered_map<std::uint16_t, ProbeList> by_destination_port_;
  std::vector<bool> is_port_listed_;  // Empty if both maps are. Saves their lookups.
};

// The rules for one buffer, or for one protocol, role and pair of networks.
class RuleGroup {
 public:
  // The rules that one literal selects.
  struct Selection {
    RuleIndexes stream_rules;
    RuleIndexes packet_rules;
  };

  void add_stream_rule(const Rule& rule, std::uint32_t rule_index);
  void add_packet_rule(const Rule& rule, std::uint32_t rule_index);
  void add_name_rule(const Rule& rule, std::uint32_t rule_index);

  // Call once, after the last rule was added.
  void compile(ScannerCache& cache);

  // Appends the rules whose literals occur in `bytes`. `scratch` is overwritten.
  void scan(std::string_view bytes, std::vector<std::uint32_t>& scratch,
            Selection& selection) const;

  bool is_empty() const { return is_empty_; }
  const ProbeIndex& get_stream_probes() const { return stream_probes_; }
  const ProbeIndex& get_packet_probes() const { return packet_probes_; }
  // The rules that can match a packet without payload.
  const ProbeIndex& get_header_probes() const { return header_probes_; }

 private:
  std::map<Literal, Selection> pending_selections_;  // Empty after compile().
  std::shared_ptr<const LiteralScanner> scanner_;
  std::vector<Selection> selections_;  // By literal index.
  ProbeIndex stream_probes_;
  ProbeIndex packet_probes_;
  ProbeIndex header_probes_;
  bool is_empty_ = true;
};

}  // namespace chainkeeper::ids
