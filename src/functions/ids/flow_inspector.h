// Takes one packet of a flow through the connection's state, reassembly, matching and actions.
#pragma once

#include <cstdint>
#include <vector>

#include "block_table.h"
#include "buffer_reclaimer.h"
#include "connection_tracker.h"
#include "fast_path.h"
#include "flow_table.h"
#include "normalizer.h"
#include "reassembler.h"
#include "reporter.h"
#include "rule_actions.h"

namespace chainkeeper::ids {

class FlowInspector {
 public:
  FlowInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                QuotaTable& quotas, BufferStore& buffers, FlowTable& flows, Matcher& matcher,
                Reporter& reporter, EditCounterTable& edits);

  // Frees the state that outlives the subscriber's flows.
  void release_subscriber(const HostRange& hosts);

  FastPath& get_fast_path() { return fast_path_; }

  // Precedes the lookup of a TCP flow.
  void apply_settings(const Context& context, Counters& counters) const {
    normalizer_.apply_settings(context, counters);
  }

  // Returns false if the packet is dropped for not belonging to its flow's connection.
  bool inspect_packet(Inspection& inspection);

  // Returns whether inspect_packet uses only the size of the payload: of this packet with a valid
  // checksum, and of later ones in its direction until a SYN, a reload or the end of the row.
  bool ignores_payload(const Packet& packet, const Flow& flow) const;

  // Matches the rules that test the fragmentation fields. Returns whether one may drop it.
  bool inspect_fragment(const Packet& fragment, Context& context, Counters& counters);

  // Matches a segment by itself, with the state of `temporary_flow`. That gets no row, so no
  // verdict or flowbit has a lasting effect.
  void inspect_alone(const Inspection& inspection, Flow temporary_flow);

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
  void inspect_member(Inspection& inspection);
  void inspect_foreign_segment(Inspection& inspection);
  void skip_passed_payload(Inspection& inspection, bool has_stream_data);
  void inspect_later_hello(Inspection& inspection);
  bool accept_payload(Inspection& inspection);
  void drop_conflicting_segment(const Inspection& inspection);
  void match_packet(Inspection& inspection);
  bool inspect_payload(Inspection& inspection);
  std::size_t count_quic_bytes(const Inspection& inspection) const;
  void apply_matches(Inspection& inspection);
  void match_greeting(Inspection& cause);
  void inspect_acknowledgement(Inspection& inspection);
  void finish_message(Inspection& cause, Direction direction, std::uint32_t sequence,
                      bool is_closed);
  void update_public_endpoint(const Inspection& inspection);

  const Settings& settings_;
  BufferStore& buffers_;
  FlowTable& flows_;
  Matcher& matcher_;
  Reporter& reporter_;
  ConnectionTracker connections_;
  ApplicationInspector applications_;
  Reassembler reassembler_;
  RuleActions actions_;
  BlockTable blocks_;
  BufferReclaimer reclaimer_;
  Normalizer normalizer_;
  FastPath fast_path_;
  std::vector<PublicEndpoint> public_endpoint_;  // Of the expiring flow. At most one element.
};

}  // namespace chainkeeper::ids
