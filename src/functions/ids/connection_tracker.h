// Follows the TCP handshake and close. A pair of ports has one connection at a time.
//
// A SYN only proposes a connection. The SYN-ACK that answers it replaces the current one, and the
// opener's ACK selects one of the latest SYN-ACKs. In a normalized flow no payload passes before
// that ACK, so the detector and both receivers agree on the start of each stream.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/flow_key_table.h"
#include "flow_table.h"

namespace chainkeeper::ids {

// How a segment relates to the connection of its row.
enum class Membership : std::uint8_t {
  kMember,
  kForeign,  // It is inspected alone.
  kInvalid,  // It contradicts the handshake.
};

class ConnectionTracker {
 public:
  ConnectionTracker(TableSetup& setup, const Settings& settings, BufferStore& buffers,
                    FlowTable& flows)
      : settings_(settings), buffers_(buffers), flows_(flows), handshakes_(setup, "handshakes") {}

  // Applies the inspected segment to the handshake, if it takes part in one.
  Membership apply_handshake(Inspection& inspection) {
    const bool has_syn = (inspection.packet.tcp_flags & kTcpSyn) != 0;
    return has_syn || inspection.flow.is_opening || inspection.flow.has_handshake_row
               ? update_handshake(inspection)
               : Membership::kMember;
  }

  // Applies a packet of any protocol to its flow, before its payload is inspected.
  void record_packet(Inspection& inspection);

  // For a flow with ambiguous roles. Returns whether both streams start as the same role, so that
  // the parsers would miss this one's messages.
  static bool contradicts_roles(const Inspection& inspection);

  // Applies the FIN or RST of a member, after its payload has been inspected.
  static void record_close(const Inspection& inspection);

  void erase_row(const FlowKey& key, Flow& flow);

 private:
  struct SequenceRange {
    std::uint32_t begin = 0;
    std::uint32_t size = 0;

    bool contains(std::uint32_t sequence) const { return sequence - begin < size; }
    friend bool operator==(const SequenceRange&, const SequenceRange&) = default;
  };

  // It has a row only if it differs from derive_handshake, so an ordinary connection has none.
  struct Handshake {
    // These two are by Direction.
    std::array<SequenceRange, 2> proposals;  // The acknowledgements that answer the latest SYN.
    std::array<SequenceRange, 2> replaced;   // The sequence numbers of the previous connection.
    std::array<std::uint32_t, 4> answers{};  // The origins of the latest SYN-ACKs, newest first.
    std::uint16_t answer_count = 0;
    Direction opener = Direction::kOutbound;  // The receiver of those SYN-ACKs.
    bool has_conflicting_syns = false;

    bool has_answer(std::uint32_t origin_sequence) const;
    void add_answer(std::uint32_t origin_sequence);
    friend bool operator==(const Handshake&, const Handshake&) = default;
  };

  static Handshake derive_handshake(const Flow& flow);
  static SequenceRange get_recent_range(const Stream& stream);

  Membership update_handshake(Inspection& inspection);
  Membership apply_syn(Inspection& inspection, Handshake& handshake);
  Membership apply_syn_ack(Inspection& inspection, Handshake& handshake);
  void infer_missing_syn_ack(Inspection& inspection, Handshake& handshake);
  Membership apply_opening_segment(Inspection& inspection, Handshake& handshake);
  void start_connection(Inspection& inspection, Handshake& handshake, Direction opener,
                        std::uint32_t origin_sequence);
  void store_handshake(const Inspection& inspection, const Handshake& handshake);
  void join_stream(const Inspection& inspection);
  bool follows_keepalive(const Inspection& inspection) const;

  const Settings& settings_;
  BufferStore& buffers_;
  FlowTable& flows_;
  FlowKeyTable<Handshake> handshakes_;
};

}  // namespace chainkeeper::ids
