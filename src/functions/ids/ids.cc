#include "ids.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "application/range_inspector.h"
#include "defragmenter.h"
#include "flow_inspector.h"
#include "library_versions.h"
#include "migration.h"
#include "packet_numberer.h"
#include "rule_loader.h"
#include "thresholds.h"

namespace chainkeeper {
namespace ids {
namespace {

constexpr Duration kMinReportedCost = std::chrono::microseconds(2);

// No row expires within twice this time of its last packet. The other half allows for queueing.
Duration get_waiver_lifetime(const Settings& settings) {
  return std::min({settings.tcp_timeout, settings.udp_timeout, settings.unanswered_timeout,
                   settings.closed_timeout}) /
         2;
}

class IntrusionDetector : public Function {
 public:
  IntrusionDetector(TableSetup& setup, Settings settings, const AddressPlan& plan,
                    const RuleSet& rules)
      : settings_(std::move(settings)),
        plan_(plan),
        rule_count_(rules.get_rule_count()),
        counters_(setup),
        quotas_(setup, settings_),
        buffers_(setup, quotas_),
        edit_counters_(setup),
        flows_(setup, settings_, quotas_, buffers_,
               std::bind_front(&IntrusionDetector::finish_flow, this)),
        defragmenter_(setup, settings_, quotas_, buffers_, counters_,
                      std::bind_front(&Reporter::report_state_anomaly, &reporter_)),
        matcher_(setup, rules, plan),
        reporter_(setup, settings_, rules, owners_),
        inspector_(setup, settings_, rules, quotas_, buffers_, flows_, matcher_, reporter_,
                   edit_counters_),
        owners_(setup, plan),
        numberer_(setup, settings_) {}

  bool prefetch_rows(const Packet& packet, int round) override {
    return flows_.prefetch_rows(packet, round);
  }

  bool accepts_omitted_payload(const Packet& packet) const override {
    // A later fragment is refused together with the first one.
    if (packet.fragment_offset != 0) return defragmenter_.has_first_fragment(packet);
    return flows_.test_flow(
        packet.flow, [&](const Flow& flow) { return inspector_.ignores_payload(packet, flow); });
  }

  void process_packet(const Packet& packet, Context& context) override {
    Counters& counters = counters_.get_counters();
    if (PacketNumberer::needs_number(packet) && settings_.normalizes(packet, context)) [[unlikely]]
      number_packet(packet, context, counters);
    if (!packet.payload.empty() ||
        !inspector_.get_fast_path().process_packet(packet, context, counters))
      inspect_packet(packet, context, counters);
  }

  void process_recovery(RecoveryScope /*scope*/, Context& /*context*/) override {
    Normalizer::demote_flows(counters_.get_counters());
  }

  void process_release(const IpAddress& subscriber, Context& context) override {
    const HostRange hosts = get_subscriber_hosts(plan_, subscriber);
    flows_.release_subscriber(hosts, context);
    inspector_.release_subscriber(hosts);
    defragmenter_.release_subscriber(hosts);
    matcher_.get_budget().refill(hosts);
    reporter_.process_release(hosts, context);
    owners_.release_subscriber(subscriber);  // The last alerts of its flows still name the owner.
  }

  void process_session(const SessionReport& report, Context& /*context*/) override {
    owners_.apply_report(report);
  }

  std::vector<ResourceUsage> get_usage() const override { return {{"rules", rule_count_}}; }

  void process_capture_end(Context& context) override {
    flows_.visit_undecided_flows([&](const FlowKey& key, Flow& flow) {
      inspector_.finish_matches(key, flow, context, counters_.get_counters());
    });
    reporter_.process_capture_end(context);
  }

  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    reporter_.apply_results(results, &packet, context);
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    reporter_.apply_results(results, nullptr, context);
  }

  void complete_release(const IpAddress& subscriber, std::span<const OperationResult> results,
                        Context& context) override {
    reporter_.apply_results(results, nullptr, context);
    reporter_.complete_release(get_subscriber_hosts(plan_, subscriber), context);
  }

 private:
  // An ordinary tunnel reaches the limit, so limit_action does not apply.
  [[gnu::noinline]] void number_packet(const Packet& packet, Context& context, Counters& counters) {
    ++edit_counters_.get_counters().renumbered_packets;
    if (numberer_.number_packet(packet, context)) return;
    ++counters.identification_limit_hits;
    reporter_.report_state_anomaly(packet, context, "fragment.limit");
  }

  [[gnu::noinline]] void inspect_packet(const Packet& packet, Context& context,
                                        Counters& counters) {
    if (packet.is_icmp_error) [[unlikely]] {
      defragmenter_.get_identifications().restore_quoted_id(packet, context);
      numberer_.restore_quoted_id(packet, context);
    }
    const Duration earlier_cost = matcher_.get_total_cost();
    matcher_.get_budget().run_charged(packet, [&] {
      if (packet.is_payload_omitted) {
        process_headers(packet, context, counters);
      } else if (packet.is_fragment()) [[unlikely]] {
        process_fragment(packet, context, counters);
      } else {
        process_datagram(packet, find_headers(packet), context, counters);
      }
    });
    report_cost_since(earlier_cost, context);
  }

  void report_cost_since(Duration earlier_cost, Context& context) const {
    const Duration cost = matcher_.get_total_cost() - earlier_cost;
    if (cost >= kMinReportedCost) context.report_cost(cost);
  }

  // The flow's state and the rules' conditions use the size of the payload, so zeros stand for it.
  void process_headers(Packet packet, Context& context, Counters& counters) {
    static constexpr std::array<std::uint8_t, UINT16_MAX> kZeros{};
    packet.payload = ByteView(kZeros).first(packet.payload_byte_count);
    process_datagram(packet, find_headers(packet), context, counters);
  }

  void process_fragment(const Packet& fragment, Context& context, Counters& counters) {
    // Only a first fragment has the ports that name its flow.
    const std::optional<Flow> flow =
        fragment.fragment_offset == 0 ? flows_.read_flow(fragment.flow) : std::nullopt;
    std::optional<DropReason> block_reason;
    bool may_be_dropped = false;
    if (flow && reporter_.enforce_block(fragment, *flow, context)) {
      block_reason = get_block_reason(*flow);
    } else if (settings_.has_fragment_rules && !(flow && flow->is_passed)) {
      may_be_dropped = inspector_.inspect_fragment(fragment, context, counters);
    }
    const Direction pool =
        flow && !fragment.is_outbound() ? flow->allocation.get_pool() : fragment.direction;
    defragmenter_.add_fragment({fragment, context, counters, pool, block_reason},
                               [&](const Packet& datagram, const PacketHeaders& headers) {
                                 return process_datagram(datagram, headers, context, counters) ||
                                        may_be_dropped;
                               });
  }

  // Returns whether the packet may be dropped, other than by a rule with a rate condition.
  bool process_datagram(const Packet& packet, const PacketHeaders& headers, Context& context,
                        Counters& counters) {
    bool may_be_dropped = false;
    counters.payload_bytes += packet.payload.size();
    const bool is_verified =
        packet.protocol == kTcp && settings_.checksum_policy != ChecksumPolicy::kIgnore;
    // A checksum may cover the final destination of a source route.
    const bool is_valid =
        is_verified &&
        (headers.is_reassembled ? !defragmenter_.has_bad_tcp_checksum(headers.network)
                                : has_valid_checksum(packet) || has_source_route(headers.network));
    if (packet.protocol == kTcp) inspector_.apply_settings(context, counters);
    if (is_verified && !is_valid &&
        divert_bad_segment(packet, headers, context, counters, may_be_dropped)) [[unlikely]] {
      return may_be_dropped;
    }
    const auto inspect_flow = [&](Flow& flow) {
      if (is_valid && !flow.get_stream(packet.direction).has_sent_valid_checksum) {
        flows_.accept_valid_checksum(flow, packet);
      }
      // A reload may start the verification, which must not take the flow for an unverified one.
      if (!is_verified) flow.get_stream(packet.direction).has_sent_valid_checksum = true;
      Inspection inspection{packet, context, counters, flow, headers, may_be_dropped};
      const std::uint64_t beyond_depth_bytes = counters.beyond_depth_bytes;
      if (!inspector_.inspect_packet(inspection)) return false;
      const bool has_skipped_bytes =
          flow.is_passed || flow.is_blocked || counters.beyond_depth_bytes != beyond_depth_bytes;
      if (has_skipped_bytes && !packet.is_payload_omitted &&
          inspector_.ignores_payload(packet, flow)) {
        context.waive_payload(get_waiver_lifetime(settings_));
      }
      return true;
    };
    // The flow of an ICMP error is the quoted one, of which it shares only a pass action.
    if (packet.is_icmp_error ? flows_.read_flow(packet.flow).value_or(Flow{}).is_passed
                             : flows_.update_flow(packet, counters, inspect_flow)) [[likely]] {
      return may_be_dropped;
    }
    Flow temporary_flow = make_flow(packet);
    Inspection inspection{packet, context, counters, temporary_flow, headers, may_be_dropped};
    if (!packet.is_icmp_error) inspection.record_limit(&Counters::flow_limit_hits);
    inspector_.inspect_packet(inspection);
    return may_be_dropped;
  }

  // Handles a segment with a bad checksum, unless it returns false: the segment then joins its
  // flow.
  bool divert_bad_segment(const Packet& packet, const PacketHeaders& headers, Context& context,
                          Counters& counters, bool& may_be_dropped) {
    ++counters.bad_checksums;
    const std::optional<Flow> flow = flows_.read_flow(packet.flow);
    const bool is_inspected = settings_.checksum_policy != ChecksumPolicy::kVerify;
    const bool is_dropped = settings_.normalizes(packet, context);
    Flow temporary_flow = flow.value_or(make_flow(packet));
    const Stream& stream = temporary_flow.get_stream(packet.direction);
    if (!is_dropped && is_inspected &&
        (stream.has_offloaded_checksums || !stream.has_sent_valid_checksum ||
         has_partial_checksum(packet, headers))) {
      return false;
    }
    Inspection inspection{packet, context, counters, temporary_flow, headers, may_be_dropped};
    inspection.is_payload_discarded = is_dropped;
    if (!reporter_.enforce_block(packet, temporary_flow, context) && is_inspected &&
        !temporary_flow.is_passed) {
      inspector_.inspect_alone(inspection, temporary_flow);
    }
    if (is_dropped) inspection.drop_packet(DropReason::kInvalidSegment);
    return true;
  }

  // The final matches may block `flow`, and then store no row.
  void finish_flow(const FlowKey& key, Flow& flow, Context& context) {
    const Duration earlier_cost = matcher_.get_total_cost();
    inspector_.erase_rows(key, flow);
    inspector_.finish_matches(key, flow, context, counters_.get_counters());
    report_cost_since(earlier_cost, context);
  }

  const Settings settings_;
  const AddressPlan& plan_;
  std::size_t rule_count_;
  CounterTable counters_;
  QuotaTable quotas_;
  BufferStore buffers_;
  EditCounterTable edit_counters_;
  FlowTable flows_;
  Defragmenter defragmenter_;
  Matcher matcher_;
  Reporter reporter_;
  FlowInspector inspector_;
  OwnerTable owners_;
  PacketNumberer numberer_;
};

// An alert rule that tests a bit and also changes it only avoids repeating itself.
void add_exempting_host_bits(const Rule& rule, Settings& settings) {
  for (const HostBit& bit : rule.host_bits) {
    const auto changes_bit = [&](const HostBit& other) {
      return !other.is_test() && other.name_hash == bit.name_hash;
    };
    if (!bit.is_test() ||
        (rule.action == Action::kAlert && std::ranges::any_of(rule.host_bits, changes_bit))) {
      continue;
    }
    settings.exempting_host_bits.emplace(
        bit.name_hash, (bit.operation == BitOperation::kIsSet) == (rule.action == Action::kPass));
  }
}

// Other rules' payload keywords may set the variables that the rule tests.
bool depends_on_stream(const Rule& rule) {
  return rule.tests_host_bits() ||
         ((rule.protocol == RuleProtocol::kTcp || rule.protocol == RuleProtocol::kIp) &&
          (rule.matches_streams() || !rule.sections.empty() || rule.tests_flow_variables() ||
           rule.applications != kAllApplications));
}

FunctionFactory load_detector(ConfigReader& config, const AddressPlan& plan) {
  Settings settings = read_settings(config);
  std::vector<Rule> rule_list = load_rules(config, plan.subscriber_prefixes, settings.match_span);
  settings.subscribers = std::make_shared<NumberSet>(make_address_set(plan.subscriber_prefixes));
  settings.public_addresses = std::make_shared<NumberSet>(make_address_set(plan.public_prefixes));
  for (const Rule& rule : rule_list) {
    settings.has_fragment_rules |= rule.sees_fragments;
    settings.has_drop_rules |= rule.action == Action::kDrop;
    if (depends_on_stream(rule)) {
      settings.copied_depth = settings.stream_depth;
      settings.has_payload_drop_rules |= rule.action == Action::kDrop;
      settings.has_payload_pass_rules |= rule.action == Action::kPass;
    }
    add_exempting_host_bits(rule, settings);
    settings.host_state_seconds = std::max(settings.host_state_seconds, rule.get_state_seconds());
  }
  const auto rules =
      std::make_shared<const RuleSet>(std::move(rule_list), plan.subscriber_prefixes);
  check_file_quota(config, settings, *rules);
  return [settings, plan, rules](TableSetup& setup, std::uint32_t /*partition*/) {
    Settings partition_settings = settings;
    partition_settings.has_previous_state_version = setup.has_previous_state_version();
    return std::make_unique<IntrusionDetector>(setup, std::move(partition_settings), plan, *rules);
  };
}

}  // namespace
}  // namespace ids

FunctionType make_ids_type() {
  return {.name = "ids",
          .drop_reasons = {"drop_rule", "fragment_overlap", "inspection_limit", "stream_depth",
                           "invalid_segment", "stream_overlap", "one_directional", "midstream"},
          .needs_payload = true,
          .accepts_nat64_flows = true,
          .accepts_subscriber_ranges = true,
          .load = ids::load_detector,
          .create_shared_state = ids::create_threshold_state,
          .state_version = ids::kStateVersion,
          .migrate_state = ids::migrate_state,
          .discard_outdated_state = ids::OwnerTable::erase_saved_owners,
          .retired_tables = ids::list_retired_tables(),
          .describe_libraries = ids::describe_library_versions,
          .runs_previous_state_version = true};
}

}  // namespace chainkeeper
