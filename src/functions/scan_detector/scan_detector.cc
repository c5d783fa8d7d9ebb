#include "scan_detector.h"

#include <memory>

#include "attempt_tracker.h"
#include "block_filter.h"
#include "events.h"
#include "source_tracker.h"

namespace chainkeeper {
namespace scan_detector {
namespace {

enum class DropReason : std::uint8_t { kBlocked };

class ScanDetector final : public Function {
 public:
  ScanDetector(TableSetup& setup, const Settings& settings, std::uint32_t partition)
      : settings_(settings),
        subscriber_attempts_(setup, settings, partition, Direction::kOutbound),
        remote_attempts_(setup, settings, partition, Direction::kInbound),
        block_filter_(setup, settings) {}

  bool prefetch_rows(const Packet& packet, int /*round*/) override {
    if (classify_packet(packet) == PacketKind::kOther) return false;
    subscriber_attempts_.prefetch_flow(packet.flow);
    // Behind a NAT, only the probes that it dropped start remote flows.
    if (packet.drop_state == DropState::kUnreachable || !packet.is_translated)
      remote_attempts_.prefetch_flow(packet.flow);
    return false;
  }

  void process_packet(const Packet& packet, Context& context) override {
    // Only the complete phase knows the refused flows. Its table is small, so a lookup there costs
    // less than a row for every flow in this phase.
    if (packet.has_ports && packet.drop_state == DropState::kNone) context.defer();
    const PacketKind kind = classify_packet(packet);
    if (kind == PacketKind::kOther || subscriber_attempts_.update_flow(packet, kind, context) ||
        remote_attempts_.update_flow(packet, kind, context) || kind != PacketKind::kOpen) {
      return;
    }
    AttemptTracker& tracker = packet.is_outbound() ? subscriber_attempts_ : remote_attempts_;
    const AttemptTracker& opposite = packet.is_outbound() ? remote_attempts_ : subscriber_attempts_;
    // Counting the replies of untracked flows would let a flood get its victims blocked.
    tracker.start_flow(packet, opposite.may_have_untracked_flow(packet), context);
  }

  // A packet calls at most one operation.
  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    const bool is_refused = results.empty()
                                ? block_filter_.filter_packet(packet, context.get_time())
                                : apply_result(packet, results.front(), context);
    if (is_refused) context.drop(DropReason::kBlocked);
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    for (const OperationResult& result : results) emit_result_event(result, context);
  }

  void process_command(const Json& command, Context& context) override {
    execute_command(command, settings_, context);
  }

 private:
  // Returns whether `packet` must be dropped.
  bool apply_result(const Packet& packet, const OperationResult& result, Context& context) {
    const Time now = context.get_time();
    if (result.is<BeginAttempt>()) {
      return block_filter_.filter_attempt(packet, result.get_result<BeginAttempt>(), now);
    }
    if (result.is<QueryBlock>()) {
      const std::optional<BlockStatus> block = result.get_result<QueryBlock>();
      return result.get_operation<QueryBlock>().is_new_flow != 0
                 ? block_filter_.filter_attempt(packet, block, now)
                 : block_filter_.filter_retransmission(packet, block, now);
    }
    emit_result_event(result, context);
    return block_filter_.filter_packet(packet, now);
  }

  const Settings& settings_;
  AttemptTracker subscriber_attempts_;
  AttemptTracker remote_attempts_;
  BlockFilter block_filter_;
};

FunctionFactory load_detector(ConfigReader& config, const AddressPlan& plan) {
  return [settings = std::make_shared<const Settings>(read_settings(config, plan))](
             TableSetup& setup, std::uint32_t partition) {
    return std::make_unique<ScanDetector>(setup, *settings, partition);
  };
}

}  // namespace
}  // namespace scan_detector

FunctionType make_scan_detector_type() {
  return {.name = "scan_detector",
          .drop_reasons = {"source_blocked"},
          .sees_dropped_packets = true,
          .load = scan_detector::load_detector,
          .create_shared_state = [](SharedSetup& setup) {
            return std::make_unique<scan_detector::SourceTracker>(setup);
          }};
}

}  // namespace chainkeeper
