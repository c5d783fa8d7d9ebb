#include "translator.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace chainkeeper::nat {
namespace {

constexpr std::uint16_t kIpv6HeaderGrowthBytes = 20;

Packet make_ipv4_view(const Packet& packet, const Prefix& prefix, std::uint32_t alias) {
  Packet view = packet;
  convert_to_ipv4(view, prefix.length);
  view.flow.local_address = IpAddress::from_ipv4(alias);
  view.ip_byte_count -= kIpv6HeaderGrowthBytes;
  return view;
}

// RFC 7915 section 1.2. The ICMPv6 checksum covers the length, which no fragment has.
bool is_fragmented_icmp(const Packet& packet) {
  return packet.protocol == kIcmp && packet.is_fragment();
}

// RFC 1812 section 5.3.7, and RFC 6052 section 3.1 for the well-known prefix. The ranges for
// documentation and benchmarks count as global, so that they serve their purpose.
bool is_reachable_by_nat64(const NatConfig& config, const Prefix& prefix, std::uint32_t address) {
  const std::uint32_t first_byte = address >> 24U;
  if (first_byte == 0 || first_byte == 127 || first_byte >= 224 || address >> 16U == 0xa9fe ||
      config.plan.subscriber_prefixes.contains(address)) {
    return false;
  }
  const bool is_private = first_byte == 10 || address >> 20U == 0xac1 || address >> 16U == 0xc0a8 ||
                          address >> 22U == 0x6440 >> 6U;
  return !is_private || prefix != kWellKnownNat64Prefix ||
         config.public_addresses.contains(address);
}

}  // namespace

Translator::Translator(TableSetup& setup, const NatConfig& config, std::uint32_t partition)
    : config_(config),
      partition_(partition),
      pool_(setup, config, partition),
      aliases_(setup, config, std::bind_front(&Translator::try_release_alias, this)),
      selector_(setup, config, aliases_, sessions_),
      sessions_(setup, config),
      quarantine_(setup, config),
      subscribers_(setup, config, partition, pool_, selector_, aliases_, sessions_, quarantine_),
      deliveries_(setup),
      timeouts_(setup, config.timeouts),
      flows_(setup, config, subscribers_, aliases_, deliveries_, timeouts_),
      datagram_queues_(setup),
      ip_ids_(setup, config),
      fragments_(setup, config, datagram_queues_, ip_ids_),
      refusal_reporter_(setup, config, aliases_, pool_.get_first_address()),
      reclaimer_(setup, config, flows_, deliveries_, timeouts_),
      restored_blocks_(setup, subscribers_),
      drain_timers_(setup, config, pool_, subscribers_, flows_),
      release_times_(setup, "release_times", {.expiry = Expiry::kDeferred, .is_durable = true}),
      ranges_(setup, config.plan) {}

void Translator::process_packet(const Packet& packet, Context& context) {
  if (has_spoofed_source(packet)) return context.drop(DropReason::kSpoofedSource);
  if (is_of_previous_holder(packet)) return context.drop(DropReason::kFiltered);
  clamp_mss(packet, !packet.is_ipv4(), context);
  if (packet.is_ipv4()) {
    if (!is_bypassed(packet)) translate_packet(packet, context);
  } else if (const Prefix* prefix = config_.plan.find_nat64_prefix(packet.flow.remote_address)) {
    translate_from_ipv6(packet, *prefix, context);
  }
}

// Full segments then have the same size on the inside, whatever their IP version.
inline void Translator::clamp_mss(const Packet& packet, bool is_ipv6_inside,
                                  Context& context) const {
  if (config_.tcp_mss != 0 && (packet.tcp_flags & kTcpSyn) != 0) [[unlikely]] {
    context.clamp_tcp_mss(config_.tcp_mss - (is_ipv6_inside ? kIpv6HeaderGrowthBytes : 0));
  }
}

// `packet` is IPv4, or the IPv4 view of an outbound NAT64 packet.
void Translator::translate_packet(const Packet& packet, Context& context) {
  const Translation translation = find_translation(packet, context);
  if (translation.is_dropped()) return drop_packet(packet, translation.drop_reason, context);
  if (is_alias(translation.address) && !packet.is_outbound()) {
    translate_to_ipv6(packet, translation, context);
  } else {
    context.translate(translation.address, translation.port);
  }
  ip_ids_.translate_ip_id(packet, translation, context);
}

void Translator::drop_packet(const Packet& packet, DropReason reason, Context& context) {
  if (reason == DropReason::kPrivateDestination && has_listed_local_end(packet)) return;
  const bool is_unreachable = reason == DropReason::kNoMapping && !packet.is_outbound();
  context.drop(reason, is_unreachable ? DropState::kUnreachable : DropState::kRefused);
  if (is_unreachable && packet.has_ports)
    context.report_open_ports(subscribers_.get_mapped_ports(packet.flow));
  if (Translation::from_drop(reason).is_refused_at_limit()) {
    refusal_reporter_.report_refusal(
        packet, get_host_key(aliases_.get_subscriber_id(packet.flow.local_address.to_ipv4())),
        reason, context);
  } else if (reason == DropReason::kUnsupportedProtocol && packet.is_outbound() &&
             packet.protocol != kIcmp) {
    refusal_reporter_.report_unsupported_protocol(packet, context);
  }
}

// NAT64 is NAT44 of the host's alias (RFC 6146 section 3.5).
void Translator::translate_from_ipv6(const Packet& packet, const Prefix& prefix, Context& context) {
  // An inbound error can quote a packet to the prefix that never passed the NAT.
  if (!packet.is_outbound() || !config_.plan.is_subscriber(packet.flow.local_address)) {
    return context.drop(DropReason::kSpoofedSource);
  }
  context.translate_to_ipv4(prefix.length);
  Packet view = make_ipv4_view(packet, prefix, kFirstAlias);
  if (!is_reachable_by_nat64(config_, prefix, view.flow.remote_address.to_ipv4())) {
    return context.drop(DropReason::kPrivateDestination);
  }
  if (is_fragmented_icmp(view)) return context.drop(DropReason::kUnsupportedProtocol);

  const AliasTable::Host host{packet.flow.local_address, prefix};
  Translation alias;
  if (const auto known_alias = aliases_.find_host_alias(host)) {
    alias.address = *known_alias;
  } else if (packet.is_icmp_error || packet.fragment_offset != 0) {
    return context.drop(packet.is_icmp_error ? DropReason::kNoMapping
                                             : DropReason::kUnknownFragment);
  } else {
    alias = aliases_.insert_host(host, context);
  }
  view.flow.local_address = IpAddress::from_ipv4(alias.address);
  if (!alias.is_dropped() && config_.plan.nat64_prefixes.size() > 1 &&
      has_flow_in_other_prefix(view, host)) {
    alias.drop_reason = DropReason::kPrefixConflict;
  }
  if (!alias.is_dropped()) return translate_packet(view, context);
  context.drop(alias.drop_reason);
  refusal_reporter_.report_refusal(view, host.address, alias.drop_reason, context);
}

// Later functions see no prefix, so they would take the two connections for one.
bool Translator::has_flow_in_other_prefix(Packet view, const AliasTable::Host& host) const {
  return view.has_ports && !view.is_icmp_error &&
         std::ranges::any_of(config_.plan.nat64_prefixes, [&](const Prefix& prefix) {
           const auto alias = prefix != host.prefix
                                  ? aliases_.find_host_alias({host.address, prefix})
                                  : std::nullopt;
           view.flow.local_address = IpAddress::from_ipv4(alias.value_or(0));
           return alias && flows_.has_flow(view);
         });
}

void Translator::translate_to_ipv6(const Packet& packet, const Translation& translation,
                                   Context& context) {
  // Only a fragmented datagram can outlive its host. A removed prefix has no return path.
  const AliasTable::Host* host = aliases_.find_host(translation.address);
  if (host == nullptr) return context.drop(DropReason::kUnknownFragment);
  if (std::ranges::count(config_.plan.nat64_prefixes, host->prefix) == 0) {
    return context.drop(DropReason::kFiltered);
  }
  // The source of an error may be any router (RFC 7915 section 4.1).
  if (!is_reachable_by_nat64(config_, host->prefix, packet.flow.remote_address.to_ipv4())) {
    return context.drop(DropReason::kSpoofedSource);
  }
  if (is_fragmented_icmp(packet)) return context.drop(DropReason::kUnsupportedProtocol);
  context.translate_to_ipv6(host->address, translation.port, host->prefix);
  clamp_mss(packet, /*is_ipv6_inside=*/true, context);
}

bool Translator::has_spoofed_source(const Packet& packet) const {
  if (packet.is_outbound()) {
    const std::uint32_t source = packet.flow.local_address.to_ipv4();
    return packet.is_ipv4() &&
           (!config_.plan.subscriber_prefixes.contains(source) || is_alias(source));
  }
  if (packet.is_hairpin) return false;
  const IpAddress& source = packet.get_source_address();
  if (!source.is_ipv4()) {
    return config_.plan.is_subscriber(source) || config_.plan.find_nat64_prefix(source) != nullptr;
  }
  return config_.plan.subscriber_prefixes.contains(source.to_ipv4()) ||
         config_.public_addresses.contains(source.to_ipv4());
}

// A release overtakes the packets that wait at a gateway. An outbound one would open a flow whose
// replies reach the next holder, and an untranslated inbound one would reach it itself.
inline bool Translator::is_of_previous_holder(const Packet& packet) const {
  if (release_times_.get_row_count() == 0) return false;
  const Time* time =
      release_times_.peek(get_subscriber_id(config_.plan, packet.flow.local_address));
  return time != nullptr && packet.arrival_time < *time;
}

// RFC 6888 REQ-6. The replies of a listed destination are addressed to the subscriber itself.
bool Translator::is_bypassed(const Packet& packet) const {
  return config_.bypass_addresses.contains(packet.flow.remote_address.to_ipv4()) &&
         config_.plan.subscriber_prefixes.contains(packet.flow.local_address.to_ipv4());
}

// A listed destination with a subscriber address is itself the local end of its replies, and of the
// second pass of packets to it. Requires a packet that is addressed to a subscriber.
bool Translator::has_listed_local_end(const Packet& packet) const {
  return (packet.is_outbound() || packet.is_hairpin) &&
         config_.bypass_addresses.contains(packet.flow.local_address.to_ipv4());
}

Translation Translator::find_translation(const Packet& packet, Context& context) {
  const std::uint32_t destination = packet.get_destination_address().to_ipv4();
  if (config_.plan.subscriber_prefixes.contains(destination)) {
    return Translation::from_drop(DropReason::kPrivateDestination);
  }
  if (packet.fragment_offset != 0) return fragments_.translate_later_fragment(packet, context);
  const Translation translation = translate_flow(packet, context);
  return packet.has_more_fragments ? fragments_.add_first_fragment(packet, translation, context)
                                   : translation;
}

Translation Translator::translate_flow(const Packet& packet, Context& context) {
  if (packet.has_bad_icmp_checksum) return Translation::from_drop(DropReason::kBadIcmpChecksum);
  if (!packet.has_ports) return Translation::from_drop(DropReason::kUnsupportedProtocol);
  if (quarantine_.suspends_saved_leases()) [[unlikely]] {
    return Translation::from_drop(packet.is_outbound() ? DropReason::kRestoreQuarantine
                                                       : DropReason::kFiltered);
  }

  drain_timers_.end_overdue_flows(packet, context);
  Translation translation = packet.is_outbound() ? flows_.translate_outbound(packet, context)
                                                 : flows_.translate_inbound(packet);
  // The ended flows may have shared their ports with others, or another limit may apply.
  while (translation.is_refused_at_limit() &&
         reclaimer_.reclaim_flows(packet, translation.drop_reason, context)) [[unlikely]] {
    translation = flows_.translate_outbound(packet, context);
  }
  if (!translation.is_dropped()) reclaimer_.observe_packet(packet, translation);
  return translation;
}

void Translator::complete_packet(const Packet& /*packet*/, std::span<const OperationResult> results,
                                 Context& context) {
  pool_.emit_pool_events(results, context);
}

void Translator::complete_timer(std::span<const OperationResult> results, Context& context) {
  pool_.emit_pool_events(results, context);
}

void Translator::process_command(const Json& command, Context& context) {
  apply_plan_change(selector_.execute_command(command, partition_, context.get_time()), context);
}

void Translator::observe_command(const Json& command, Context& context) {
  if (const auto subscriber = selector_.observe_command(command, partition_, context.get_time()))
    apply_plan_change(*subscriber, context);
}

void Translator::apply_plan_change(HostId subscriber, Context& context) {
  context.add_dependent_hosts(get_subscriber_hosts(config_.plan, get_host_key(subscriber)));
  update_block_drains(subscriber, context.get_time());
}

void Translator::update_block_drains(HostId subscriber, Time now) {
  if (const auto address = aliases_.find_subscriber_address(subscriber))
    subscribers_.update_block_drains(*address, now);
}

void Translator::inspect_subscriber(const IpAddress& subscriber, Time /*now*/, Json& fields) const {
  const HostId id = get_host_id(subscriber);
  sessions_.add_identity(id, fields);
  const std::optional<std::uint32_t> address = aliases_.find_subscriber_address(id);
  if (!address) return;
  subscribers_.inspect_subscriber(*address, fields);
  refusal_reporter_.inspect_subscriber(*address, fields);
}

std::optional<std::uint32_t> Translator::scan_subscribers(
    const SubscriberScan& scan, Time /*now*/, std::vector<SubscriberCount>& counts) const {
  if (scan.subject == ScanSubject::kPortBlocks) return subscribers_.scan_blocks(scan, counts);
  if (scan.subject == ScanSubject::kImsi) return sessions_.scan_owners(scan, counts);
  return std::nullopt;
}

void Translator::erase_former_subscribers(Context& context) {
  if (!ranges_.record_ranges()) return;
  sessions_.erase_former_subscribers(context);
  selector_.erase_former_subscribers(context);
}

void Translator::process_reload(Context& context) {
  erase_former_subscribers(context);
  selector_.record_sole_limiter();
  drain_timers_.process_reload(context.get_time());
  subscribers_.update_block_drains(context);
  timeouts_.record_timeouts();
  quarantine_.process_reload(context);
  pool_.recount_usage(context);
}

// A survivor has every change of a lease, so its flows continue them. The shard may have lost this
// partition's usage too.
void Translator::process_recovery(RecoveryScope scope, Context& context) {
  pool_.recount_usage(context);
  quarantine_.process_recovery(context);
  if (scope != RecoveryScope::kDurableTables) return;
  erase_former_subscribers(context);
  subscribers_.recover_blocks(context);
}

void Translator::process_release(const IpAddress& subscriber, Context& context) {
  context.add_dependent_hosts(get_subscriber_hosts(config_.plan, subscriber));
  if (const auto address = aliases_.find_subscriber_address(get_host_id(subscriber))) {
    release_translations(*address, context);
  }
  selector_.erase_plan(get_host_id(subscriber), command_cutoff_);
  sessions_.release_address(get_host_id(subscriber), context);
  if (!context.has_live_clock()) return;
  const auto release_time = release_times_.find_or_insert(get_host_id(subscriber));
  release_time.set_deadline(*release_time = context.get_time());
}

// The next subscriber with this alias must inherit nothing.
bool Translator::try_release_alias(std::uint32_t alias, Context& context) {
  if (subscribers_.has_blocks(alias)) return false;
  release_translations(alias, context);
  return true;
}

void Translator::release_translations(std::uint32_t address, Context& context) {
  flows_.release_subscriber(address, context);
  subscribers_.release_subscriber(address);
  fragments_.release_subscriber(address);
  refusal_reporter_.release_subscriber(address);
  reclaimer_.release_subscriber(address);
}

SessionEffect Translator::admit_session(const SessionReport& report, Context& context) {
  if (report.has_address())
    context.add_dependent_hosts(get_subscriber_hosts(config_.plan, report.subscriber));
  const SessionEffect effect = sessions_.admit_report(report, context);
  if (effect == SessionEffect::kNone) return effect;
  selector_.erase_stale_limiter_plans(get_host_id(report.subscriber));
  command_cutoff_ = detail::get_command_cutoff(report, context);
  return effect;
}

void Translator::process_session(const SessionReport& report, Context& context) {
  const Time command_cutoff = std::exchange(command_cutoff_, kNever);
  sessions_.commit_report(report, context);
  selector_.apply_report(report, command_cutoff);
  update_block_drains(get_host_id(report.subscriber), context.get_time());
}

std::vector<ResourceUsage> Translator::get_usage() const {
  return {
      {"port_blocks", pool_.get_used_block_count(), pool_.get_total_block_count()},
      {"flows", flows_.get_flow_count(), config_.max_flows_per_partition},
      {"subscribers", subscribers_.get_subscriber_count(), config_.max_subscribers_per_partition},
      {"sessions", sessions_.get_session_count(), config_.max_sessions_per_partition},
      {"active_sessions", sessions_.get_active_count()}};
}

bool Translator::prefetch_rows(const Packet& packet, int round) {
  if (!config_.plan.nat64_prefixes.empty() && packet.is_ipv4() != packet.is_outbound()) {
    return prefetch_nat64_rows(packet, round);
  }
  return packet.is_ipv4() && flows_.prefetch_rows(packet, round);
}

// The alias adds a round: after the flow of an inbound packet, and before an outbound one's
// mapping.
bool Translator::prefetch_nat64_rows(const Packet& packet, int round) {
  if (!packet.is_outbound()) {
    if (round == 0) {
      flows_.prefetch_rows(packet, round);
    } else if (const FlowTable::Flow* flow = flows_.peek_flow(packet);
               flow != nullptr && is_alias(flow->inside_address)) {
      aliases_.prefetch_host(flow->inside_address);
    }
    return round == 0;
  }
  const Prefix* prefix = config_.plan.find_nat64_prefix(packet.flow.remote_address);
  if (prefix == nullptr) return false;
  const AliasTable::Host host{packet.flow.local_address, *prefix};
  if (round == 0) {
    aliases_.prefetch_host_alias(host);
    return true;
  }
  const std::optional<std::uint32_t> alias = aliases_.find_host_alias(host);
  return alias && flows_.prefetch_rows(make_ipv4_view(packet, *prefix, *alias), round - 1);
}

}  // namespace chainkeeper::nat
