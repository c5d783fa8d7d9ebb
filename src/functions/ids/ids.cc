#include "ids.h"

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "defragmenter.h"
#include "flow_table.h"
#include "message_end.h"
#include "reassembler.h"
#include "rule_actions.h"
#include "rule_loader.h"
#include "thresholds.h"

namespace chainkeeper {
namespace ids {
namespace {

struct PublicEndpoint {
  std::uint32_t address = 0;
  std::uint16_t port = 0;
  std::uint16_t reserved = 0;
};

class IntrusionDetector : public Function {
 public:
  IntrusionDetector(TableSetup& setup, const Settings& settings, const RuleSet& rules)
      : settings_(settings),
        counters_(setup),
        quotas_(setup, settings_),
        buffers_(setup, quotas_),
        flows_(setup, settings_, quotas_, buffers_,
               std::bind_front(&IntrusionDetector::finish_flow, this)),
        defragmenter_(setup, settings_, quotas_, buffers_, counters_),
        matcher_(setup, rules),
        applications_(setup, settings_, rules, buffers_, matcher_),
        reassembler_(settings_, buffers_, matcher_, applications_),
        actions_(settings_, rules, buffers_) {}

  bool prefetch_rows(const Packet& packet, int round) override {
    return flows_.prefetch_rows(packet, round);
  }

  void process_packet(const Packet& packet, Context& context) override {
    Counters& counters = counters_.get_counters();
    if (packet.is_fragment()) [[unlikely]] {
      return process_fragment(packet, context, counters);
    }
    process_datagram(packet, context, counters);
  }

  void complete_packet(const Packet& /*packet*/, std::span<const OperationResult> results,
                       Context& context) override {
    if (actions_.apply_results(results, context)) context.drop(DropReason::kDropRule);
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    actions_.apply_results(results, context);
  }

 private:
  void process_fragment(const Packet& fragment, Context& context, Counters& counters) {
    // Only a first fragment has the ports that name its flow.
    const std::optional<Flow> flow =
        fragment.fragment_offset == 0 ? flows_.read_flow(fragment.flow) : std::nullopt;
    std::optional<DropReason> block_reason;
    if (flow && actions_.enforce_block(fragment, *flow, context)) {
      block_reason = get_block_reason(*flow);
    }
    const Direction pool =
        flow && !fragment.is_outbound() ? flow->allocation.get_pool() : fragment.direction;
    if (const auto datagram =
            defragmenter_.add_fragment(fragment, pool, block_reason, context, counters)) {
      process_datagram(*datagram, context, counters);
    }
  }

  void process_datagram(const Packet& packet, Context& context, Counters& counters) {
    counters.payload_bytes += packet.payload.size();
    const bool is_verified =
        packet.protocol == kTcp && settings_.checksum_policy != ChecksumPolicy::kIgnore;
    const bool is_valid =
        is_verified && (packet.bytes.empty() ? defragmenter_.has_valid_checksum(packet)
                                             : has_valid_checksum(packet));
    if (is_verified && !is_valid && divert_bad_segment(packet, context, counters)) [[unlikely]] {
      return;
    }
    const auto inspect_flow = [&](Flow& flow) {
      if (is_valid && !flow.get_stream(packet.direction).has_sent_valid_checksum) {
        flows_.accept_valid_checksum(flow, packet);
      }
      inspect_packet({packet, context, counters, flow});
    };
    // The flow of an ICMP error is the quoted one, which the error does not belong to.
    if (!packet.is_icmp_error && flows_.update_flow(packet, counters, inspect_flow)) [[likely]] {
      return;
    }
    Flow temporary_flow = make_flow(packet);
    Inspection inspection{packet, context, counters, temporary_flow};
    if (!packet.is_icmp_error) inspection.note_limit(&Counters::flow_limit_hits);
    inspect_packet(inspection);
  }

  // Handles a segment with a bad checksum, unless it returns false: the segment then joins its
  // flow.
  bool divert_bad_segment(const Packet& packet, Context& context, Counters& counters) {
    ++counters.bad_checksums;
    const std::optional<Flow> flow = flows_.read_flow(packet.flow);
    if (settings_.checksum_policy == ChecksumPolicy::kVerify) {
      if (flow) actions_.enforce_block(packet, *flow, context);
      return true;
    }
    if (!flow || !flow->get_stream(packet.direction).has_sent_valid_checksum) return false;
    // The copy has no row, so that a pass rule or a flowbit has no lasting effect.
    Flow temporary_flow = *flow;
    temporary_flow.allocation = {};
    temporary_flow.may_be_blocked = false;
    for (Stream& stream : temporary_flow.streams) {
      stream.awaits_message_end = false;
      stream.has_partial_message = false;
      stream.is_unparsed = true;
    }
    if (!actions_.enforce_block(packet, *flow, context)) {
      inspect_packet({packet, context, counters, temporary_flow});
    }
    return true;
  }

  void inspect_packet(Inspection inspection) {
    const Packet& packet = inspection.packet;
    flows_.update_state(inspection.flow, packet, inspection.counters);
    if (packet.protocol == kTcp) inspect_acknowledgement(inspection);
    if (actions_.enforce_block(packet, inspection.flow, inspection.context) ||
        inspection.flow.is_passed)
      return;
    matcher_.start_packet(inspection);
    matcher_.match_headers(packet.protocol == kTcp ? reassembler_.inspect_segment(inspection)
                                                   : inspect_payload(inspection));
    if (!matcher_.get_matches().empty()) actions_.apply_matches(inspection, matcher_.get_matches());
    if (inspection.get_stream().is_undecided()) [[unlikely]] {
      if (closes_stream(packet)) {
        finish_message(inspection, packet.direction,
                       get_payload_sequence(packet) + packet.payload.size(), /*is_closed=*/true);
      } else {
        update_public_endpoint(inspection);
      }
    }
    if (inspection.is_over_limit && settings_.drops_at_limit) drop_at_limit(inspection);
  }

  // A TCP stream has already consumed the segment, and would not inspect its retransmission.
  static void drop_at_limit(const Inspection& inspection) {
    inspection.context.drop(DropReason::kInspectionLimit);
    if (inspection.packet.protocol != kTcp || inspection.flow.is_blocked) return;
    inspection.flow.is_blocked = true;
    inspection.get_stream().is_blocked_by_limit = true;
  }

  // A reply ends the peer's message, whose matches therefore precede those of the reply.
  void inspect_acknowledgement(Inspection& inspection) {
    reassembler_.note_acknowledgement(inspection);
    const Direction direction = reverse_direction(inspection.packet.direction);
    const Stream& peer = inspection.flow.get_stream(direction);
    if (!peer.is_undecided()) [[likely]] {
      return;
    }
    if (const auto sequence = find_replied_sequence(inspection.packet, peer)) {
      finish_message(inspection, direction, *sequence, peer.has_fin);
    }
  }

  // Keeps the translation while the flow's expiry may raise an alert. If the quota has no room,
  // that alert only lacks the public endpoint, so no limit applies.
  void update_public_endpoint(const Inspection& inspection) {
    const Packet& packet = inspection.packet;
    if (!packet.is_translated) return;
    const BufferOwner owner = inspection.get_owner(Direction::kInbound);
    const auto& streams = inspection.flow.streams;
    if (streams[0].is_undecided() || streams[1].is_undecided()) {
      buffers_.store(owner, BlobKind::kPublicEndpoint,
                     std::array{PublicEndpoint{packet.public_address, packet.public_port}});
    } else {
      buffers_.erase(owner, BlobKind::kPublicEndpoint);
    }
  }

  void finish_flow(const FlowKey& key, Flow& flow, Context& context) {
    for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
      const Stream& stream = flow.get_stream(direction);
      if (!stream.is_undecided()) continue;
      Packet packet{.flow = key, .time = context.get_time()};
      buffers_.load({key, flow.allocation, Direction::kInbound}, BlobKind::kPublicEndpoint,
                    public_endpoint_);
      if (!public_endpoint_.empty()) {
        packet.is_translated = true;
        packet.public_address = public_endpoint_[0].address;
        packet.public_port = public_endpoint_[0].port;
      }
      Inspection inspection{packet, context, counters_.get_counters(), flow, /*has_packet=*/false};
      finish_message(inspection, direction, stream.get_next_sequence(), /*is_closed=*/true);
    }
  }

  // Applies the matches that hold if the message in `direction` ends before `sequence`.
  void finish_message(Inspection& cause, Direction direction, std::uint32_t sequence,
                      bool is_closed) {
    if (cause.flow.is_blocked || cause.flow.is_passed) return;
    const Packet segment = make_empty_segment(cause.packet, direction, sequence);
    Inspection inspection{segment, cause.context, cause.counters, cause.flow, cause.has_packet};
    matcher_.start_packet(inspection);
    const Stream& stream = inspection.get_stream();
    if (stream.awaits_message_end) reassembler_.finish_message(inspection, sequence);
    if (is_closed && stream.has_partial_message && stream.get_next_sequence() == sequence) {
      applications_.close_stream(inspection);
    }
    if (!matcher_.get_matches().empty()) actions_.apply_matches(inspection, matcher_.get_matches());
    update_public_endpoint(inspection);
    cause.is_over_limit |= inspection.is_over_limit;
  }

  // Inspects a payload that is not part of a stream. Returns whether there is one.
  bool inspect_payload(Inspection& inspection) {
    const Window window{.bytes = get_text(inspection.packet.payload)};
    if (window.bytes.empty()) return false;
    inspection.counters.inspected_bytes += window.bytes.size();
    matcher_.select_rules(window);
    matcher_.match_payload(window, {0, window.get_end()});
    applications_.inspect_datagram(inspection);
    return true;
  }

  const Settings settings_;
  CounterTable counters_;
  QuotaTable quotas_;
  BufferStore buffers_;
  FlowTable flows_;
  Defragmenter defragmenter_;
  Matcher matcher_;
  ApplicationInspector applications_;
  Reassembler reassembler_;
  RuleActions actions_;
  std::vector<PublicEndpoint> public_endpoint_;  // Of the expiring flow. At most one element.
};

FunctionFactory load_detector(ConfigReader& config, const AddressPlan& plan) {
  const Settings settings = read_settings(config);
  const auto rules = std::make_shared<const RuleSet>(
      load_rules(config, plan.subscriber_prefixes, settings.match_span), plan.subscriber_prefixes);
  return [settings, rules](TableSetup& setup, std::uint32_t /*partition*/) {
    return std::make_unique<IntrusionDetector>(setup, settings, *rules);
  };
}

}  // namespace
}  // namespace ids

FunctionType make_ids_type() {
  return {.name = "ids",
          .drop_reasons = {"drop_rule", "fragment_overlap", "inspection_limit", "stream_depth"},
          .needs_payload = true,
          .load = ids::load_detector,
          .create_shared_state = ids::create_threshold_state};
}

}  // namespace chainkeeper
