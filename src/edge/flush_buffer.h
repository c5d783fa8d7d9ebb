#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "edge/packet_origin.h"
#include "protocol/edge_frames.h"
#include "protocol/flush_notice.h"
#include "runtime/outcome.h"

namespace chainkeeper {

// Holds the packets of one partition that depend on a durable change until it is flushed, which is
// the edge's part of R1; see ReleaseGate.
//
// Invariants: a packet is held while an unflushed change of its own or an earlier batch names one
// of its subscriber-side addresses. The packets of one subscriber leave in order, because the batch
// that they await never decreases. No packet passes a refused or resumed one, in either direction,
// so a FlowOrderBuffer can follow this one.
class FlushBuffer {
 public:
  struct Source {
    EdgeSequence sequence = 0;
    PacketOrigin origin;
  };

  // The views of `outcome` are valid during the call, which must not use this object.
  using Handler = absl::FunctionRef<void(const Source& source, const Outcome& outcome)>;

  // While this is true, no packet needs the next two methods.
  bool is_idle() const { return changes_.empty() && packets_.empty(); }

  // Returns the last batch with an unflushed change that names `address`, or 0.
  BatchIndex find_awaited_batch(const IpAddress& address) const;

  // Copies the packet and returns true if it must wait. `awaited_batch` is the highest result of
  // find_awaited_batch for its addresses.
  bool try_hold(const Source& source, const Outcome& outcome, BatchIndex awaited_batch);

  // Calls `release` for each packet that no longer waits, in order.
  void apply_notice(const FlushNotice& notice, Handler release);

  // Calls `release` for each packet, with Verdict::kLost.
  void discard_packets(Handler release);
  // For a new generation, which numbers its batches again. Requires that no packet is held.
  void forget_changes() { *this = {}; }

  std::size_t get_packet_count() const { return packets_.size(); }
  std::size_t get_byte_count() const { return bytes_.size(); }
  // Returns the sequence of the first held packet, or `end` if there is none.
  EdgeSequence get_first_sequence(EdgeSequence end) const {
    return packets_.empty() ? end : packets_.front().source.sequence;
  }
  template <typename Visitor>
  void visit_origins(Visitor visit) const {
    for (const HeldPacket& packet : packets_) visit(packet.source.origin);
  }

 private:
  // The hosts that differ in only the low `first` bits, and their other bits.
  using HostKey = std::pair<int, std::uint64_t>;

  struct HeldPacket {
    Source source;
    BatchIndex awaited_batch = 0;
    Outcome outcome;         // Its views have only their sizes.
    std::size_t offset = 0;  // In `bytes_`, of the packet, the generated ones and the waiver.
  };

  static HostKey make_key(int free_bit_count, HostId host);
  void deliver_packet(const HeldPacket& packet, Handler release) const;

  BatchIndex flushed_batch_ = 0;
  BatchIndex common_batch_ = 0;   // Every packet awaits this one.
  BatchIndex highest_batch_ = 0;  // That any packet has awaited.
  std::deque<std::pair<BatchIndex, HostKey>> changes_;
  absl::flat_hash_map<HostKey, BatchIndex> last_changes_;
  std::vector<int> free_bit_counts_;  // Of the keys in `last_changes_`, and maybe of earlier ones.
  std::vector<HeldPacket> packets_;
  ByteWriter bytes_;
};

}  // namespace chainkeeper
