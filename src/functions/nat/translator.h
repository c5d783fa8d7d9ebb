// The NAT of one partition: decides which packets are translated, passed or dropped.
#pragma once

#include <cstdint>
#include <span>

#include "address_pool.h"
#include "alias_table.h"
#include "chainkeeper/function.h"
#include "drain_timers.h"
#include "flow_reclaimer.h"
#include "flow_table.h"
#include "fragment_table.h"
#include "ip_id_table.h"
#include "nat_config.h"
#include "pool_selector.h"
#include "refusal_reporter.h"
#include "restore_quarantine.h"
#include "restored_block_log.h"
#include "subscriber_table.h"
#include "translation.h"

namespace chainkeeper::nat {

class Translator final : public Function {
 public:
  Translator(TableSetup& setup, const NatConfig& config, std::uint32_t partition);

  void process_packet(const Packet& packet, Context& context) override;
  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override;
  void complete_timer(std::span<const OperationResult> results, Context& context) override;
  void process_command(const Json& command, Context& context) override;
  void observe_command(const Json& command, Context& context) override;
  void process_reload(Context& context) override;
  void process_recovery(RecoveryScope scope, Context& context) override;
  void process_release(const IpAddress& subscriber, Context& context) override;
  SessionEffect admit_session(const SessionReport& report, Context& context) override;
  void process_session(const SessionReport& report, Context& context) override;
  std::vector<ResourceUsage> get_usage() const override;
  void inspect_subscriber(const IpAddress& subscriber, Time now, Json& fields) const override;
  std::optional<std::uint32_t> scan_subscribers(
      const SubscriberScan& scan, Time now, std::vector<SubscriberCount>& counts) const override;
  bool prefetch_rows(const Packet& packet, int round) override;

 private:
  bool has_spoofed_source(const Packet& packet) const;
  bool is_of_previous_holder(const Packet& packet) const;
  bool is_bypassed(const Packet& packet) const;
  bool has_listed_local_end(const Packet& packet) const;
  void clamp_mss(const Packet& packet, bool is_ipv6_inside, Context& context) const;
  void translate_packet(const Packet& packet, Context& context);
  void drop_packet(const Packet& packet, DropReason reason, Context& context);
  void translate_from_ipv6(const Packet& packet, const Prefix& prefix, Context& context);
  void translate_to_ipv6(const Packet& packet, const Translation& translation, Context& context);
  bool has_flow_in_other_prefix(Packet view, const AliasTable::Host& host) const;
  bool prefetch_nat64_rows(const Packet& packet, int round);
  bool try_release_alias(std::uint32_t alias, Context& context);
  Translation translate_flow(const Packet& packet, Context& context);
  Translation find_translation(const Packet& packet, Context& context);
  void apply_plan_change(HostId subscriber, Context& context);
  void update_block_drains(HostId subscriber, Time now);
  void erase_former_subscribers(Context& context);
  void release_translations(std::uint32_t address, Context& context);

  const NatConfig& config_;
  std::uint32_t partition_;
  AddressPool pool_;
  AliasTable aliases_;
  PoolSelector selector_;
  SessionTable sessions_;
  RestoreQuarantine quarantine_;
  SubscriberTable subscribers_;
  DeliveryTable deliveries_;
  TimeoutHistory timeouts_;
  FlowTable flows_;
  DatagramQueues datagram_queues_;
  IpIdTable ip_ids_;
  FragmentTable fragments_;
  RefusalReporter refusal_reporter_;
  FlowReclaimer reclaimer_;
  RestoredBlockLog restored_blocks_;
  DrainTimers drain_timers_;
  // A row lasts until no earlier packet can follow, so the edge timeout bounds the table.
  Table<HostId, Time> release_times_;
  detail::RangeTracker ranges_;
  Time command_cutoff_ = kNever;  // Set only from admit_session to process_session.
};

}  // namespace chainkeeper::nat
