#include "translator.h"

#include "pool_alarm.h"

namespace chainkeeper::nat {

Translator::Translator(TableSetup& setup, const NatConfig& config, std::uint32_t partition)
    : config_(config),
      pool_(setup, config, partition),
      sessions_(setup, config),
      quarantine_(setup, config),
      subscribers_(setup, config, pool_, sessions_, quarantine_),
      deliveries_(setup),
      timeouts_(setup, config.timeouts),
      flows_(setup, config, subscribers_, deliveries_, timeouts_),
      datagram_queues_(setup),
      ip_ids_(setup, config),
      fragments_(setup, config, datagram_queues_, ip_ids_),
      refusal_reporter_(setup, config, pool_.get_first_address()),
      reclaimer_(setup, config, flows_, deliveries_, timeouts_),
      restored_blocks_(setup, subscribers_) {}

void Translator::process_packet(const Packet& packet, Context& context) {
  if (has_spoofed_source(packet)) return context.drop(DropReason::kSpoofedSource);
  if (!packet.is_ipv4() || is_bypassed(packet)) return;

  const Translation translation = find_translation(packet, context);
  if (translation.is_dropped()) {
    if (translation.drop_reason == DropReason::kPrivateDestination &&
        has_listed_local_end(packet)) {
      return;
    }
    const bool is_unreachable =
        translation.drop_reason == DropReason::kNoMapping && !packet.is_outbound();
    context.drop(translation.drop_reason,
                 is_unreachable ? DropState::kUnreachable : DropState::kRefused);
    if (translation.is_refused_at_limit()) {
      refusal_reporter_.report_refusal(packet, translation.drop_reason, context);
    } else if (translation.drop_reason == DropReason::kUnsupportedProtocol &&
               packet.is_outbound() && packet.protocol != kIcmp) {
      refusal_reporter_.report_unsupported_protocol(packet, context);
    }
    return;
  }
  context.translate(translation.address, translation.port);
  ip_ids_.translate_ip_id(packet, translation, context);
}

bool Translator::has_spoofed_source(const Packet& packet) const {
  if (packet.is_outbound()) {
    return packet.is_ipv4() &&
           !config_.plan.subscriber_prefixes.contains(packet.flow.local_address.to_ipv4());
  }
  if (packet.is_hairpin) return false;
  const IpAddress& source = packet.get_source_address();
  if (!source.is_ipv4()) return config_.plan.is_subscriber(source);
  return config_.plan.subscriber_prefixes.contains(source.to_ipv4()) ||
         config_.public_addresses.contains(source.to_ipv4());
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
  PoolAlarm::emit_pool_events(results, context);
}

void Translator::complete_timer(std::span<const OperationResult> results, Context& context) {
  PoolAlarm::emit_pool_events(results, context);
}

void Translator::process_reload(Context& context) {
  timeouts_.record_timeouts();
  quarantine_.process_reload(context);
  pool_.recount_usage(context);
}

// A survivor has every change of a lease, so its flows continue them. The shard may have lost this
// partition's usage too.
void Translator::process_recovery(RecoveryScope scope, Context& context) {
  pool_.recount_usage(context);
  quarantine_.process_recovery(context);
  if (scope == RecoveryScope::kDurableTables) subscribers_.recover_blocks(context);
}

void Translator::process_release(const IpAddress& subscriber, Context& context) {
  if (subscriber.is_ipv4()) release_translations(subscriber.to_ipv4(), context);
  sessions_.release_address(get_host_id(subscriber), context);
}

void Translator::release_translations(std::uint32_t address, Context& context) {
  flows_.release_subscriber(address, context);
  subscribers_.release_subscriber(address);
  fragments_.release_subscriber(address);
  refusal_reporter_.release_subscriber(address);
  reclaimer_.release_subscriber(address);
}

SessionEffect Translator::admit_session(const SessionReport& report, Context& context) {
  return sessions_.admit_report(report, context);
}

void Translator::process_session(const SessionReport& report, Context& context) {
  sessions_.commit_report(report, context);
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
  return packet.is_ipv4() && flows_.prefetch_rows(packet, round);
}

}  // namespace chainkeeper::nat
