// Takes one packet of a flow through the connection's state, reassembly, matching and actions.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "block_table.h"
#include "buffer_reclaimer.h"
#include "early_segments.h"
#include "flow_table.h"
#include "proposed_syns.h"
#include "quic_depth_table.h"
#include "reassembler.h"
#include "reporter.h"
#include "rule_actions.h"
#include "timestamp_table.h"
#include "unconfirmed_bytes.h"

namespace chainkeeper::ids {

class FlowInspector {
 public:
  FlowInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                QuotaTable& quotas, BufferStore& buffers, FlowTable& flows, Matcher& matcher,
                Reporter& reporter);

  // Completes the construction. The order of the tables is part of the saved state.
  void declare_appended_tables(TableSetup& setup);

  // Frees the state that outlives the subscriber's flows.
  void release_subscriber(const IpAddress& subscriber);

  void prefetch_rows(const Packet& packet) {
    if (packet.protocol == kTcp) timestamps_.prefetch_row(packet);
    if (packet.protocol == kUdp) quic_depths_.prefetch_row(packet);
  }

  void inspect_packet(Inspection& inspection);

  // Returns whether inspect_packet uses only the size of the payload: of this packet with a valid
  // checksum, and of later ones in its direction until a SYN, a reload or the end of the row.
  bool ignores_payload(const Packet& packet, const Flow& flow) const;

  // Matches the rules that test the fragmentation fields. Returns whether one may drop it.
  bool inspect_fragment(const Packet& fragment, Context& context, Counters& counters);

  // For a segment that its receiver should discard. It is inspected by itself, and changes the flow
  // only if the receiver acknowledges it.
  void inspect_unconfirmed(Inspection& inspection, bool has_bad_checksum);

  // Applies the matches that still await a packet of `flow`, since none will come.
  void finish_matches(const FlowKey& key, Flow& flow, Context& context, Counters& counters);

  // Frees the rows that this class keeps for `flow`.
  void erase_rows(const FlowKey& key, Flow& flow);

 private:
  struct PublicEndpoint {
    std::uint32_t address = 0;
    std::uint16_t port = 0;
    std::uint16_t reserved = 0;
  };

  void review_block(Inspection& inspection);
  std::optional<std::uint32_t> find_implied_answer(const Inspection& inspection) const;
  void update_handshake(Inspection& inspection);
  bool inspect_in_flow(Inspection& inspection);
  void adopt_early_copies(const Inspection& inspection);
  void inspect_early_segment(Inspection& inspection);
  void restore_syn_copies(const Inspection& inspection, Direction client_direction);
  void restore_early_data(Inspection& inspection, Direction direction,
                          std::uint32_t origin_sequence);
  void inspect_forwarded_data(Inspection& inspection, Direction direction, std::uint32_t sequence,
                              std::string_view bytes, std::vector<std::uint64_t>* reported_hashes);
  bool record_syn(const Inspection& inspection);
  void inspect_proposed_syn(Inspection& inspection);
  bool accept_segment(Inspection& inspection);
  bool accept_payload(Inspection& inspection);
  bool copy_payload(Inspection& inspection, bool is_doubtful);
  void inspect_alone(const Inspection& inspection, Flow temporary_flow);
  void drop_conflicting_segment(const Inspection& inspection);
  void match_packet(Inspection& inspection);
  bool inspect_payload(Inspection& inspection);
  void apply_matches(Inspection& inspection);
  void inspect_acknowledgement(Inspection& inspection);
  void confirm_bytes(Inspection& cause, Direction direction, Position end);
  void finish_message(Inspection& cause, Direction direction, std::uint32_t sequence,
                      bool is_closed);
  void update_public_endpoint(const Inspection& inspection);

  const Settings& settings_;
  BufferStore& buffers_;
  FlowTable& flows_;
  Matcher& matcher_;
  Reporter& reporter_;
  TimestampTable timestamps_;
  QuicDepthTable quic_depths_;
  UnconfirmedBytes unconfirmed_;
  ProposedSyns proposed_syns_;
  ApplicationInspector applications_;
  Reassembler reassembler_;
  RuleActions actions_;
  UnacknowledgedBytes unacknowledged_;
  BlockTable blocks_;
  BufferReclaimer reclaimer_;
  std::vector<PublicEndpoint> public_endpoint_;  // Of the expiring flow. At most one element.
  std::vector<std::uint64_t> rule_hashes_;
  std::optional<EarlySegments> early_segments_;  // Set by declare_appended_tables.
  // Collects the Rule::text_hash of each match, while inspect_early_segment runs.
  std::optional<std::vector<std::uint64_t>> early_rule_hashes_;
};

}  // namespace chainkeeper::ids
