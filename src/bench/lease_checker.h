#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "runtime/event.h"
#include "runtime/outcome.h"

namespace chainkeeper::bench {

// The NAT's default, which the built-in chain keeps.
inline constexpr Duration kBlockReuseDelay = std::chrono::seconds{120};

// Checks what a power cut must preserve of the NAT: a port block from which packets left has a
// record that names its holder, and gets no other holder until it has rested for kBlockReuseDelay.
// It needs neither the state nor the other events, which a power cut loses.
class LeaseChecker {
 public:
  // Call it with the outcomes of each partition in order.
  void add_outcome(const Outcome& outcome);
  // Call it with the events of each partition in order.
  void add_events(std::span<const FunctionEvent> events);

  std::optional<std::string> find_violation() const;
  std::uint64_t get_used_block_count() const { return uses_.size(); }

 private:
  // Packets of one block, each less than kBlockReuseDelay after the one before.
  struct Use {
    Time first_time;
    Time last_time;
  };

  struct Allocation {
    Time time;
    std::string subscriber;
  };

  std::unordered_map<std::uint64_t, std::vector<Use>> uses_;  // By block.
  std::unordered_map<std::uint64_t, std::vector<Allocation>> allocations_;
};

}  // namespace chainkeeper::bench
