// The shards' copy of the plan assignments, for partitions other than the subscriber's.
#pragma once

#include <cstdint>
#include <string_view>

#include "chainkeeper/shared.h"
#include "settings.h"

namespace chainkeeper::rate_limiter {

// PlanTag::kNone erases the assignment.
struct PublishAssignment {
  static constexpr std::uint8_t kCode = 6;
  using Result = bool;

  HostId subscriber{};
  PlanTag plan{};
  std::uint32_t reserved = 0;

  std::uint64_t get_shard_key() const { return hash_value(subscriber); }
};

// The same without a durable change, until a PublishAssignment follows. Added in state version 3.
struct PreviewAssignment {
  static constexpr std::uint8_t kCode = 17;
  using Result = bool;

  HostId subscriber{};
  PlanTag plan{};
  std::uint32_t reserved = 0;

  std::uint64_t get_shard_key() const { return hash_value(subscriber); }
};

struct FindAssignment {
  static constexpr std::uint8_t kCode = 7;
  using Result = PlanTag;

  HostId subscriber{};

  std::uint64_t get_shard_key() const { return hash_value(subscriber); }
};

class AssignmentDirectory {
 public:
  static constexpr std::string_view kTableName = "published_plans";

  explicit AssignmentDirectory(SharedSetup& setup);

 private:
  Table<HostId, PlanTag> plans_;              // The partitions' limit on assignments bounds it.
  Table<HostId, PlanTag> provisional_plans_;  // They take precedence.
};

}  // namespace chainkeeper::rate_limiter
