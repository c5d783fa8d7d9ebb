// Reports the matches of a rule: consults the shared state, and emits the alerts that the budgets
// allow. Alerts leave in the complete phase, when the flow's verdict is known.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "alert_budget.h"
#include "events.h"
#include "flow.h"
#include "owner_table.h"
#include "rejection.h"
#include "rule_set.h"
#include "settings.h"

namespace chainkeeper::ids {

// The matches of one rule in one packet.
struct RuleMatches {
  const Rule& rule;
  std::uint32_t count = 0;
  bool acts_on_flow = false;
  bool is_retransmitted = false;  // They have had their alerts.
  bool is_hairpin = false;        // The other subscriber's partition may have the same matches.
  std::string_view details;       // Match::details.
};

class Reporter {
 public:
  Reporter(TableSetup& setup, const Settings& settings, const RuleSet& rules,
           const OwnerTable& owners);

  // Process phase.

  // Drops a packet of a blocked flow, and returns whether it did. If only the shared state knows,
  // the packet is dropped in the complete phase.
  bool enforce_block(const Packet& packet, const Flow& flow, Context& context) const {
    if (flow.is_blocked || flow.may_be_blocked) [[unlikely]] {
      apply_block(packet, flow, context);
    }
    return flow.is_blocked;
  }

  // Applies the action of an alert or drop rule, or leaves that to the shared state. Returns
  // whether it may have blocked the flow.
  bool report_matches(const Inspection& inspection, const RuleMatches& matches);

  // Counts and reports a segment that differs from the earlier bytes at its position.
  void report_overlap(const Inspection& inspection);

  // A packet between two subscribers is reported on its first pass.
  void report_anomaly(const Packet& packet, Context& context, std::string_view event_name);

  // For the state of a flow, a quota or a budget, of which each pass has its own.
  void report_state_anomaly(const Packet& packet, Context& context, std::string_view event_name);

  void process_release(const HostRange& hosts, Context& context);
  void process_capture_end(Context& context);

  // Complete phase. `packet` is null for a timer or a release.

  void apply_results(std::span<const OperationResult> results, const Packet* packet,
                     Context& context);
  void complete_release(const HostRange& hosts, Context& context);

 private:
  void apply_block(const Packet& packet, const Flow& flow, Context& context) const;

  // Deferred to the complete phase.
  struct Report {
    static constexpr std::uint8_t kCode = 16;
    using Result = std::uint8_t;

    EventSubject subject;
    AlertBudget::Key budget_key;
    Rejection rejection;
    std::uint32_t max_alert_count = 0;
    std::uint8_t follows_count = 0;  // The preceding operation is its CountMatches.
    std::uint8_t is_flow_ended = 0;  // The current packet, if any, is of another connection.
    std::uint8_t is_drop_rule = 0;
    std::uint8_t has_forwarded_bytes = 0;  // A drop stops only the rest of the flow.

    std::uint64_t get_shard_key() const { return 0; }
  };

  // A part of the details of the next Report.
  struct ReportDetails {
    static constexpr std::uint8_t kCode = 32;
    using Result = std::uint8_t;

    std::uint8_t size = 0;
    std::array<char, 127> bytes{};

    std::uint64_t get_shard_key() const { return 0; }
  };

  void defer_details(const Inspection& inspection, const RuleMatches& matches) const;
  bool call_shared_state(const Inspection& inspection, const RuleMatches& matches,
                         const Threshold& threshold, const Report& report);
  void emit_alerts(const Report& report, std::string_view details, std::uint32_t alert_count,
                   Context& context) const;
  std::uint32_t get_flow_seconds() const;

  const Settings& settings_;
  const RuleSet& rules_;
  const OwnerTable& owners_;
  AlertBudget alert_budget_;
  AlertBudget operation_budget_;
  AlertBudget counted_alert_budget_;  // For the alerts that the shared state has decided.
};

}  // namespace chainkeeper::ids
