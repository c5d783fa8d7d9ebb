// Collects the rules that match one packet. Its buffers carry nothing to the next packet.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "flow.h"
#include "plan_search.h"
#include "rule_set.h"
#include "step_budget.h"

namespace chainkeeper::ids {

enum class MatchSource : std::uint8_t { kStream, kPacket, kTransaction };

enum class Repetition : std::uint8_t {
  kNone,
  kRetransmitted,  // The match has taken effect, and only its verdict applies again.
  kReported,       // It has had its alert, but has not changed the flow.
};

// A rule whose conditions hold, apart from its flowbits and threshold.
struct Match {
  std::uint32_t rule_index = 0;
  MatchSource source = MatchSource::kPacket;
  Range range;          // Stream positions, unless the packet is not TCP.
  std::string details;  // Of a transaction: see application/alert_details.h.
  Repetition repetition = Repetition::kNone;
  std::uint32_t count = 1;        // More if it also stands for the rule's later occurrences.
  bool skips_flow_tests = false;  // They have passed in another flow.
  // 0, or the number of its deferred segment among those that the packet has delivered.
  std::uint16_t segment_number = 0;
};

// The stored form of a ChainCursor. A list of these is sorted by rule_key.
struct PartialMatch {
  std::uint64_t rule_key : 48 = 0;
  std::uint64_t chain_index : 8 = 0;
  std::uint64_t stage_index : 8 = 0;
  Position position : 49 = 0;             // A stream position has 48 bits.
  std::uint64_t min_end_offset : 15 = 0;  // From `position`. 0 without a negative distance.
};

class Matcher {
 public:
  Matcher(TableSetup& setup, const RuleSet& rules, const AddressPlan& plan);

  // `inspection` must outlive the calls for this packet.
  void start_packet(Inspection& inspection) {
    const Packet& packet = inspection.packet;
    inspection_ = &inspection;
    protocol_ = get_rule_protocol(packet);
    const bool has_ports = protocol_ <= RuleProtocol::kUdp;
    source_port_ = has_ports ? packet.get_source_port() : 0;
    destination_port_ = has_ports ? packet.get_destination_port() : 0;
    source_ = nullptr;
    group_ = nullptr;
    matches_.clear();
    parser_step_count_ = 0;
    search_step_count_ = 0;
    search_state_ = {};
    segment_count_ = first_segment_match_index_ = 0;
  }

  // These two enclose the delivery of a segment whose stream rules were deferred. It has its own
  // free steps and Match::segment_number.
  void start_deferred_segment();
  void finish_deferred_segment();

  Inspection& get_inspection() const { return *inspection_; }
  StepBudget& get_budget() { return step_budget_; }

  // Estimates the CPU time of all scans, searches and parsers so far. Only its increase during one
  // packet is equal on every instance.
  Duration get_total_cost() const { return total_step_count_ * std::chrono::nanoseconds(10); }

  std::vector<Match>& get_matches() { return matches_; }
  const Rule& get_rule(const Match& match) const { return rules_.get_rule(match.rule_index); }

  // Matches the rules that need no payload.
  void match_headers(bool has_new_payload) {
    if (rules_.may_have_header_rules(protocol_, source_port_, destination_port_))
      match_header_rules(has_new_payload);
  }

  // Selects the rules that may match in `window`. Returns whether any stream rule was selected.
  bool select_rules(const Window& window);

  // Advances the selected stream rules and those that `partial_matches` polls. Returns the first
  // position that the next window needs.
  Position match_stream(const Window& window, std::vector<PartialMatch>& partial_matches);

  // Removes what a window that starts at `next_window_begin` does not need. Returns whether the
  // rest must be passed to match_stream even when no rule is selected.
  bool prune_partial_matches(std::vector<PartialMatch>& partial_matches,
                             Position next_window_begin) const;

  bool has_negated_chain(const PartialMatch& item) const {
    const auto index = rules_.find_stream_rule(item.rule_key);
    return index && rules_.get_rule(*index).payload_plan.has_negated_chain();
  }

  // Removes nearly all partial matches of the rules that a reload has removed.
  void remove_obsolete_matches(std::vector<PartialMatch>& partial_matches) const;

  // Matches a part of a stream without the state of the bytes around it. An open window leaves out
  // the rules that any earlier byte can refute. If `defers_ordered_rules`, the rules with flowbits
  // or a growing match are left out too, and the stream's has_deferred_rules records that.
  void match_isolated(const Window& window, bool defers_ordered_rules = false);

  // Matches bytes that arrived before protocol detection replaced `previous`, with the rules that
  // `previous` has kept from matching them.
  void match_undetected_bytes(const Window& window, Application previous);

  // Matches the selected packet rules against `payload`, which was part of the window of
  // select_rules. A stream rule must match some of `new_bytes`. Returns whether one of those may
  // match if the message ends with `payload`. If `is_whole_stream`, match_stream has searched the
  // same bytes.
  bool match_payload(const Window& payload, Range new_bytes, bool is_whole_stream = false);

  // Adds the matches that match_payload left undecided, now that `payload` has ended its message.
  void match_final_payload(const Window& payload);

  // Returns whether a drop rule matches if the message ends with the latest window of match_stream.
  bool drops_at_message_end() const { return drops_at_message_end_; }

  bool matches_endpoints(std::uint32_t rule_index) {
    if (source_ == nullptr) classify_endpoints();
    const auto is_match =
        rules_.get_summary(rule_index).match_endpoints(networks_, source_port_, destination_port_);
    return is_match ? *is_match : matches_endpoint_sets(rules_.get_rule(rule_index));
  }

  // Sorts the indexes, and removes repeats and the rules for other endpoints.
  void filter_rules(RuleIndexes& rule_indexes) {
    if (!rule_indexes.empty()) remove_other_rules(rule_indexes);
  }

  // Calls search_stage, and charges the work to the subscriber.
  StageResult find_stage(const Stage& stage, const Window& window, Position cursor);

  // Charges the work of a protocol parser. Returns false if the budget is exhausted.
  bool charge_steps(std::int64_t step_count);

  // Likewise, for work that is not skipped if the budget is exhausted.
  bool add_parser_steps(std::int64_t step_count);

  // Charges the update of a stream's lists of ranges. It may precede start_packet.
  bool charge_held_ranges(std::size_t range_count);

  // Charges the work to the subscriber. The patterns of one rule share its variables, so they must
  // be matched one after the other, in the rule's order. See BufferPattern for `is_open`.
  bool matches_pattern(const BufferPattern& pattern, std::string_view bytes, bool is_open = false);

 private:
  struct Host {
    IpAddress address;
    __uint128_t number = 0;
    bool is_subscriber = false;
  };

  static RuleProtocol get_rule_protocol(const Packet& packet) {
    if (packet.protocol == kTcp) return RuleProtocol::kTcp;
    if (packet.protocol == kUdp) return RuleProtocol::kUdp;
    return packet.protocol == kIcmp || packet.protocol == kIcmpV6 ? RuleProtocol::kIcmp
                                                                  : RuleProtocol::kIp;
  }

  void classify_endpoints();
  // Sets `host`, unless it has `address` already.
  const Host& classify_host(const IpAddress& address, Host& host) const;
  bool matches_endpoint_sets(const Rule& rule) const;
  bool applies_to_flow(std::uint32_t rule_index);
  void match_header_rules(bool has_new_payload);
  void remove_other_rules(RuleIndexes& rule_indexes);
  bool has_stream_match(std::uint32_t rule_index) const;
  void start_search(std::size_t byte_count);
  void charge_search();
  bool charge_search_steps(std::int64_t step_count);
  void finish_search(const PlanSearch& search);
  std::optional<Range> find_in_buffer(const MatchPlan& plan, const Window& window);
  void select_payload_rules(const Window& window);
  void skip_flood(const Rule& rule, const Window& window);
  bool matches_at_message_end(const Rule& rule, Window window);
  void select_group();
  void select_stream_rules(const std::vector<PartialMatch>& partial_matches);
  Position advance_rules(const Window& window, std::vector<PartialMatch>& partial_matches);
  void mark_idle_chains(const Rule& rule, std::uint32_t rule_index);
  Position advance_rule(std::uint32_t rule_index, const Window& window,
                        std::vector<PartialMatch>& partial_matches);

  const RuleSet& rules_;
  StepBudget step_budget_;
  Inspection* inspection_ = nullptr;
  RuleProtocol protocol_ = RuleProtocol::kIp;
  // Most packets have no payload to match, so group_ and source_ are null until they are needed.
  const RuleGroup* group_ = nullptr;
  NetworkPair networks_ = 0;
  bool has_http_rules_ = false;  // Of group_.
  PortSelection ports_;          // Of group_.
  std::array<Host, 2> hosts_;    // The local and the remote one, which a train of packets repeats.
  const Host* source_ = nullptr;
  const Host* destination_ = nullptr;
  std::uint16_t source_port_ = 0;
  std::uint16_t destination_port_ = 0;
  bool is_search_undecided_ = false;  // PlanSearch::awaits_message_end of the latest search.
  bool drops_at_message_end_ = false;
  std::vector<Match> matches_;
  RuleGroup::Selection selection_;
  RuleIndexes stream_rules_;
  RuleIndexes header_rules_;
  LiteralHits literal_hits_;
  std::vector<ChainCursor> cursors_;
  std::vector<ChainCursor> final_cursors_;
  std::vector<PartialMatch> isolated_matches_;
  std::uint16_t segment_count_ = 0;
  std::size_t first_segment_match_index_ = 0;
  std::int64_t step_limit_ = 0;         // Of the current search.
  std::int64_t parser_step_count_ = 0;  // For this packet.
  std::int64_t search_step_count_ = 0;  // For this packet.
  std::int64_t total_step_count_ = 0;
  SearchState search_state_;
  TransformScratch transform_scratch_;
};

}  // namespace chainkeeper::ids
