// Tells the operator and the subscriber that a limit refused a new flow (RFC 6888 REQ-11).
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "nat_config.h"
#include "translation.h"

namespace chainkeeper::nat {

class RefusalReporter {
 public:
  RefusalReporter(TableSetup& setup, const NatConfig& config, std::uint32_t icmp_source_address);

  // Emits a `nat_quota` event unless `reason` has occurred recently, and answers the outbound
  // `packet` with a rate-limited ICMP host unreachable.
  void report_refusal(const Packet& packet, DropReason reason, Context& context);

 private:
  // Exists while refusals continue.
  struct Episode {
    Time next_icmp_time;
    std::uint64_t reasons = 0;  // Bit i is the DropReason with value i.
  };

  using EpisodeTable = Table<std::uint32_t, Episode>;

  // Returns no row if the table is full.
  static EpisodeTable::Row continue_episode(EpisodeTable& table, std::uint32_t key, Time now);

  std::uint32_t icmp_source_address_;
  EpisodeTable subscriber_episodes_;
  EpisodeTable partition_episodes_;  // Keyed by reason.
};

}  // namespace chainkeeper::nat
