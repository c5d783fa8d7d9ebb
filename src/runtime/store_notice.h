// The store's own events. Replicas log them as values, and only a reader formats them, so that a
// change of their wording cannot make the replicas of two builds differ.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "chainkeeper/time.h"

namespace chainkeeper {

// A kPartitionRecoveredEvent.
struct RecoveryNotice {
  std::uint32_t generation = 0;
  std::uint64_t kept_sequence = 0;
  std::uint32_t kept_generation = 0;
  std::optional<Time> kept_until;  // Empty if no batch is kept.
};

// A kChainChangedEvent.
struct ChainNotice {
  std::vector<std::string> function_names;
  std::vector<std::string> removed_types;
  std::uint64_t first_sequence = 0;
};

// A kPacketsDelayedEvent: a packet that left between these times may have been stamped as early as
// `since`.
struct DelayNotice {
  Time since;
  Time until;
  bool is_before_stamp = false;  // Instead, records that edges got from `since` on had to wait.
  bool has_second_pass = false;  // Among the delayed records; see is_second_pass.
  Duration edge_timeout{};       // The length of a gateway's lease.
};

// A kClockOffsetEvent.
struct ClockOffsetNotice {
  Duration offset{};
};

// A kBuildChangedEvent.
struct BuildNotice {
  std::string segment;
  std::string build;
};

struct StoreNotice {
  using Content =
      std::variant<RecoveryNotice, ChainNotice, DelayNotice, ClockOffsetNotice, BuildNotice>;

  Time time;
  std::uint16_t partition = 0;
  std::uint64_t sequence = 0;
  Content content;
};

// Returns one EVE object.
std::string format_store_notice(const StoreNotice& notice);

}  // namespace chainkeeper
