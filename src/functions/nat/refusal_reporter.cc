#include "refusal_reporter.h"

#include <chrono>
#include <utility>

#include <nlohmann/json.hpp>

#include "idle_deadline.h"

namespace chainkeeper::nat {
namespace {

// A refusal after this long without one gets a new event.
constexpr Duration kEpisodeTimeout = std::chrono::seconds(60);
constexpr Duration kIcmpInterval = std::chrono::milliseconds(100);

constexpr std::uint8_t kIcmpDestinationUnreachable = 3;
constexpr std::uint8_t kIcmpHostUnreachable = 1;
constexpr std::uint8_t kIcmpAdministrativelyProhibited = 13;
constexpr std::uint32_t kFirstMulticastAddress = 0xe0000000;

// Bit i of `reasons` is the DropReason with value i.
Json list_reason_names(std::uint64_t reasons) {
  Json names;
  for (std::size_t index = 0; index < kDropReasonNames.size(); ++index) {
    if (((reasons >> index) & 1U) != 0) names.push_back(kDropReasonNames[index]);
  }
  return names;
}

}  // namespace

RefusalReporter::RefusalReporter(TableSetup& setup, const NatConfig& config,
                                 const AliasTable& aliases, std::uint32_t icmp_source_address)
    : plan_(config.plan),
      icmp_source_address_(icmp_source_address),
      subscriber_episodes_(setup, "refusals",
                           {.max_row_count = config.max_subscribers_per_partition}),
      partition_episodes_(setup, "partition_refusals") {
  subscriber_episodes_.set_expiry_handler([](const EpisodeTable::Row& episode, Context& context) {
    if (episode->next_icmp_time <= context.get_time()) return;
    episode->reasons = 0;
    episode.set_deadline(episode->next_icmp_time);
  });
  subscriber_episodes_.set_describer(
      [&aliases](std::uint32_t address, const Episode& episode, Time, Json& key, Json& value) {
        if (episode.reasons == 0 || address == kFirstAlias) return;
        key = aliases.format_subscriber(address);
        value["reasons"] = list_reason_names(episode.reasons);
      });
}

RefusalReporter::EpisodeTable::Row RefusalReporter::continue_episode(EpisodeTable& table,
                                                                     std::uint32_t key, Time now) {
  const auto episode = table.find_or_insert(key, get_idle_deadline(now, kEpisodeTimeout));
  if (episode) refresh_deadline(episode, now, kEpisodeTimeout);
  return episode;
}

void RefusalReporter::report_refusal(const Packet& packet, const IpAddress& sender,
                                     DropReason reason, Context& context) {
  const auto reason_index = static_cast<std::uint32_t>(reason);
  const auto add_reason = [reason_index](Episode& episode) {
    const std::uint64_t bit = std::uint64_t{1} << reason_index;
    return (std::exchange(episode.reasons, episode.reasons | bit) & bit) == 0;
  };
  const std::uint32_t subscriber_address =
      get_subscriber_address(packet.flow.local_address.to_ipv4());
  const auto episode = continue_episode(subscriber_episodes_, subscriber_address, packet.time);
  bool is_first_refusal = episode && add_reason(*episode);
  // A limit of the partition gets one event, however many subscribers it refuses.
  const bool is_partition_limit =
      reason >= DropReason::kPoolExhausted && reason <= DropReason::kRestoreQuarantine;
  if (is_partition_limit) {
    is_first_refusal =
        add_reason(*continue_episode(partition_episodes_, reason_index, packet.time));
  }
  if (is_first_refusal) {
    context.emit_event("nat_quota", {{"reason", kDropReasonNames[reason_index]},
                                     {"scope", is_partition_limit ? "partition" : "subscriber"},
                                     {"subscriber_ip", plan_.format_subscriber(sender)}});
  }
  send_unreachable(packet, kIcmpHostUnreachable, episode, context);
}

// RFC 5508 REQ-8.
void RefusalReporter::report_unsupported_protocol(const Packet& packet, Context& context) {
  // No limit has refused the packet, so it does not extend an episode.
  const auto episode = subscriber_episodes_.find_or_insert(
      get_subscriber_address(packet.flow.local_address.to_ipv4()), packet.time + kIcmpInterval);
  send_unreachable(packet, kIcmpAdministrativelyProhibited, episode, context);
}

void RefusalReporter::release_subscriber(std::uint32_t subscriber_address) {
  if (const auto episode = subscriber_episodes_.find(subscriber_address)) episode.erase();
}

void RefusalReporter::inspect_subscriber(std::uint32_t subscriber_address, Json& fields) const {
  const Episode* episode = subscriber_episodes_.peek(subscriber_address);
  if (episode != nullptr && episode->reasons != 0) {
    fields["drop_reasons"] = list_reason_names(episode->reasons);
  }
}

void RefusalReporter::send_unreachable(const Packet& packet, std::uint8_t code,
                                       const EpisodeTable::Row& episode, Context& context) const {
  // RFC 1812 section 4.3.2.7: no ICMP error answers a multicast or broadcast.
  if (!episode || packet.time < episode->next_icmp_time ||
      packet.flow.remote_address.to_ipv4() >= kFirstMulticastAddress) {
    return;
  }
  episode->next_icmp_time = packet.time + kIcmpInterval;
  context.send_icmp_error(kIcmpDestinationUnreachable, code, icmp_source_address_);
}

}  // namespace chainkeeper::nat
