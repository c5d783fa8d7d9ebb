#include "scan_detector.h"

#include <memory>

#include "attempt_tracker.h"
#include "block_filter.h"
#include "chainkeeper/detail/request_time.h"
#include "completion_handler.h"
#include "drop_counter.h"
#include "events.h"
#include "fragment_filter.h"
#include "loss_reporter.h"
#include "migration.h"
#include "shared_tables.h"

namespace chainkeeper {
namespace scan_detector {
namespace {

enum class DropReason : std::uint8_t { kBlocked };

class ScanDetector final : public Function {
 public:
  ScanDetector(TableSetup& setup, const Settings& settings, std::uint32_t partition)
      : settings_(settings),
        partition_(partition),
        reloads_(setup, settings, partition),
        port_owners_(setup, settings),
        lost_replies_(setup, settings),
        losses_(setup, settings, port_owners_, lost_replies_),
        untracked_hosts_(setup),
        release_times_(setup, "release_times", {.expiry = Expiry::kDeferred}),
        outage_monitor_(setup, settings, reloads_, untracked_hosts_),
        subscriber_reporter_(setup, settings, partition, Direction::kOutbound, outage_monitor_,
                             reloads_, lost_replies_),
        remote_reporter_(setup, settings, partition, Direction::kInbound, outage_monitor_, reloads_,
                         lost_replies_),
        late_replies_(setup, settings, untracked_hosts_),
        local_senders_(setup, settings, Direction::kOutbound, untracked_hosts_),
        remote_senders_(setup, settings, Direction::kInbound, untracked_hosts_),
        subscriber_attempts_(setup, settings, Direction::kOutbound,
                             {subscriber_reporter_, late_replies_, local_senders_, remote_senders_,
                              untracked_hosts_}),
        remote_attempts_(
            setup, settings, Direction::kInbound,
            {remote_reporter_, late_replies_, remote_senders_, local_senders_, untracked_hosts_}),
        block_filter_(setup, settings),
        fragment_filter_(setup, settings),
        completion_handler_(setup, settings, block_filter_),
        drop_counter_(setup, settings) {}

  bool prefetch_rows(const Packet& packet, int /*round*/) override {
    const PacketKind kind = classify_packet(packet);
    if (kind == PacketKind::kOther) return false;
    if (kind == PacketKind::kAnswer && !packet.is_outbound()) outage_monitor_.prefetch_rows(packet);
    if (packet.tcp_flags == kTcpSyn && packet.is_translated) port_owners_.prefetch_range(packet);
    subscriber_attempts_.prefetch_flow(packet.flow);
    // Behind a NAT, only the probes that it dropped start remote flows.
    if (packet.drop_state == DropState::kUnreachable || !packet.is_translated)
      remote_attempts_.prefetch_flow(packet.flow);
    return false;
  }

  void prefetch_completion_rows(const Packet& packet) override {
    completion_handler_.prefetch_subscriber(settings_.get_subscriber(packet.flow),
                                            !packet.is_outbound());
  }

  void process_packet(const Packet& packet, Context& context) override {
    reloads_.record_packet(packet.time);
    // Only the complete phase knows the refused flows. Its table is small, so a lookup there costs
    // less than a row for every flow in this phase.
    if ((packet.has_ports || packet.is_fragment()) && packet.drop_state == DropState::kNone) {
      context.defer();
    }
    const PacketKind kind = classify_packet(packet);
    if (kind == PacketKind::kOpen && packet.is_outbound()) {
      reloads_.fetch_block(settings_.get_subscriber(packet.flow), context);
    }
    if (kind == PacketKind::kOther || subscriber_attempts_.update_flow(packet, kind, context) ||
        remote_attempts_.update_flow(packet, kind, context)) {
      return;
    }
    AttemptTracker& tracker = packet.is_outbound() ? subscriber_attempts_ : remote_attempts_;
    const AttemptTracker& opposite = packet.is_outbound() ? remote_attempts_ : subscriber_attempts_;
    if (kind == PacketKind::kOpen || kind == PacketKind::kAnswer)
      opposite.withdraw_forgotten_attempt(packet, context);
    if (kind != PacketKind::kOpen) return;
    if (is_from_previous_holder(packet)) return tracker.start_released_flow(packet, context);
    if (packet.is_outbound() && packet.is_translated) port_owners_.record_attempt(packet);
    // Counting the replies of untracked flows would let a flood get its victims blocked.
    const ReplyMatch match = opposite.may_have_untracked_flow(packet)
                                 ? ReplyMatch::kUntracked
                                 : late_replies_.match_reply(packet);
    tracker.start_flow(packet, match, context);
  }

  // Only the last operation of a packet can refuse it.
  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    if (packet.fragment_offset != 0) {
      if (fragment_filter_.filter_fragment(packet)) drop_packet(packet, context);
      return;
    }
    if (results.size() > 1) complete_timer(results.first(results.size() - 1), context);
    const bool is_refused =
        results.empty() ? block_filter_.filter_packet(packet, context.get_time())
                        : completion_handler_.complete_packet(packet, results.back(), context);
    if (packet.has_more_fragments) fragment_filter_.record_verdict(packet, is_refused);
    if (is_refused) drop_packet(packet, context);
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    for (const OperationResult& result : results) {
      completion_handler_.complete_operation(result, context);
    }
  }

  void process_command(const Json& command, Context& context) override {
    execute_command(command, settings_, partition_, reloads_, context);
  }

  void process_progress(Context& context) override { losses_.report_losses(context); }
  void process_loss(const ShedPackets& report, Context& context) override {
    losses_.report_shed_packets(report, context);
  }
  void process_partition_start(Context& /*context*/) override { reloads_.record_partition_start(); }
  void process_reload(Context& context) override { reloads_.record_reload(context); }

  // Progress::last_loss_time makes the attempts that were pending unknown.
  void process_recovery(RecoveryScope scope, Context& context) override {
    reloads_.record_recovery(scope, context);
  }

  SessionEffect admit_session(const SessionReport& report, Context& context) override {
    command_cutoff_ = detail::get_command_cutoff(report, context);
    return SessionEffect::kHandover;
  }

  void process_session(const SessionReport& /*report*/, Context& /*context*/) override {
    command_cutoff_ = kNever;
  }

  void process_release(const IpAddress& subscriber, Context& context) override {
    if (command_cutoff_ < context.get_time())
      context.defer_operation(KeepLaterBlock{command_cutoff_});
    reloads_.fetch_block(get_host_id(subscriber), context);
    subscriber_attempts_.release_subscriber(subscriber, context);
    outage_monitor_.forget_subscriber(get_host_id(subscriber));
    if (!context.has_live_clock()) return;
    const auto release_time = release_times_.find_or_insert(get_host_id(subscriber));
    release_time.set_deadline(*release_time = context.get_time());
  }

  void complete_release(const IpAddress& subscriber, std::span<const OperationResult> results,
                        Context& context) override {
    completion_handler_.complete_release(get_host_id(subscriber), results, context.get_time());
  }

  void inspect_subscriber(const IpAddress& subscriber, Time now, Json& fields) const override {
    completion_handler_.get_subscribers().describe_source(get_host_id(subscriber), now, fields);
  }

  std::optional<std::uint32_t> scan_subscribers(
      const SubscriberScan& scan, Time now, std::vector<SubscriberCount>& counts) const override {
    if (scan.subject == ScanSubject::kDroppedPackets)
      return drop_counter_.scan_counts(scan, counts);
    return completion_handler_.get_subscribers().scan_sources(scan, now, counts);
  }

 private:
  void drop_packet(const Packet& packet, Context& context) {
    drop_counter_.count_packet(packet);
    context.drop(DropReason::kBlocked);
  }

  // A release can overtake the packets that wait at a gateway.
  bool is_from_previous_holder(const Packet& packet) const {
    if (release_times_.get_row_count() == 0 || !packet.is_outbound()) return false;
    const Time* release_time = release_times_.peek(settings_.get_subscriber(packet.flow));
    return release_time != nullptr && packet.arrival_time < *release_time;
  }

  const Settings& settings_;
  std::uint32_t partition_;
  ReloadTracker reloads_;
  PortOwners port_owners_;
  LostReplyTable lost_replies_;
  LossReporter losses_;
  UntrackedHosts untracked_hosts_;
  // A row lasts until no earlier packet can follow, so the edge timeout bounds the table.
  Table<HostId, Time> release_times_;
  OutageMonitor outage_monitor_;
  AttemptReporter subscriber_reporter_;
  AttemptReporter remote_reporter_;
  LateReplyFilter late_replies_;
  UdpSenders local_senders_;
  UdpSenders remote_senders_;
  AttemptTracker subscriber_attempts_;
  AttemptTracker remote_attempts_;
  BlockFilter block_filter_;
  FragmentFilter fragment_filter_;
  CompletionHandler completion_handler_;
  Time command_cutoff_ = kNever;  // Set only from admit_session to process_session.
  DropCounter drop_counter_;
};

FunctionFactory load_detector(ConfigReader& config, const AddressPlan& plan) {
  const auto settings = std::make_shared<const Settings>(read_settings(config, plan));
  const auto previous_settings = std::make_shared<Settings>(*settings);
  previous_settings->is_version_4 = false;
  return [settings, previous_settings](TableSetup& setup, std::uint32_t partition) {
    return std::make_unique<ScanDetector>(
        setup, setup.has_previous_state_version() ? *previous_settings : *settings, partition);
  };
}

}  // namespace
}  // namespace scan_detector

FunctionType make_scan_detector_type() {
  return {
      .name = "scan_detector",
      .drop_reasons = {"source_blocked"},
      .sees_dropped_packets = true,
      .accepts_nat64_flows = true,
      .accepts_subscriber_ranges = true,
      .load = scan_detector::load_detector,
      .create_shared_state =
          [](SharedSetup& setup) { return std::make_unique<scan_detector::SharedTables>(setup); },
      .state_version = 4,
      .migrate_state = scan_detector::migrate_state,
      .discard_outdated_state = scan_detector::discard_outdated_state,
      .repartition_state = scan_detector::repartition_state,
      .retired_tables = scan_detector::list_retired_tables(),
      .runs_previous_state_version = true,
      .reads_loss_reports = true};
}

}  // namespace chainkeeper
