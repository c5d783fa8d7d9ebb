// Tells the operator and the subscriber that a limit refused a new flow (RFC 6888 REQ-11).
#pragma once

#include <cstdint>

#include "alias_table.h"
#include "chainkeeper/context.h"
#include "nat_config.h"
#include "translation.h"

namespace chainkeeper::nat {

class RefusalReporter {
 public:
  RefusalReporter(TableSetup& setup, const NatConfig& config, const AliasTable& aliases,
                  std::uint32_t icmp_source_address);

  // Emits a `nat_quota` event unless `reason` has occurred recently, and answers the outbound
  // `packet` with a rate-limited ICMP host unreachable.
  void report_refusal(const Packet& packet, const IpAddress& sender, DropReason reason,
                      Context& context);

  // Answers an outbound `packet` of a protocol without ports with a rate-limited ICMP error.
  void report_unsupported_protocol(const Packet& packet, Context& context);

  void release_subscriber(std::uint32_t subscriber_address);

  // As in Function.
  void inspect_subscriber(std::uint32_t subscriber_address, Json& fields) const;

 private:
  // Exists while refusals continue, and until next_icmp_time.
  struct Episode {
    Time next_icmp_time;
    std::uint64_t reasons = 0;  // Bit i is the DropReason with value i.
  };

  using EpisodeTable = Table<std::uint32_t, Episode>;

  // Returns no row if the table is full.
  static EpisodeTable::Row continue_episode(EpisodeTable& table, std::uint32_t key, Time now);

  void send_unreachable(const Packet& packet, std::uint8_t code, const EpisodeTable::Row& episode,
                        Context& context) const;

  const AddressPlan& plan_;
  std::uint32_t icmp_source_address_;
  EpisodeTable subscriber_episodes_;
  EpisodeTable partition_episodes_;  // Keyed by reason.
};

}  // namespace chainkeeper::nat
