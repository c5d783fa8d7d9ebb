// Creates and expires flows, and follows the TCP handshake and close.
#pragma once

#include <functional>

#include "flow.h"
#include "settings.h"

namespace chainkeeper::ids {

class FlowTable {
 public:
  using Row = Table<FlowKey, Flow>::Row;

  using ExpiryHandler = std::function<void(const FlowKey&, Flow&, Context&)>;

  // `handle_expiry` runs before the buffers of an expired flow are freed.
  FlowTable(TableSetup& setup, const Settings& settings, QuotaTable& quotas, BufferStore& buffers,
            const ExpiryHandler& handle_expiry);

  bool prefetch_rows(const Packet& packet, int round);
  const Flow* peek(const FlowKey& key) const { return flows_.peek(key); }

  // Returns no row if the flow is new and a quota has no room for it.
  Row find_or_create(const Packet& packet, Counters& counters);

  // Notes that the sender of `packet` computes checksums. Whatever its earlier segments did to the
  // flow is undone, since their receiver has discarded them.
  void accept_valid_checksum(Flow& flow, const Packet& packet);

  // Applies `packet` to the state of its connection, before its payload is inspected.
  void update_state(Flow& flow, const Packet& packet, Counters& counters);

  // Applies a FIN or a RST, after the payload was inspected, and sets the flow's timeout.
  void finish_packet(const Row& row, const Packet& packet);

 private:
  void handle_syn(Flow& flow, const Packet& packet, Counters& counters);
  void resolve_disputed_origin(Flow& flow, const Packet& packet);
  void restart_stream(Flow& flow, const FlowKey& key, Direction direction,
                      std::uint32_t origin_sequence);
  void restart_flow(Flow& flow, const Packet& packet);
  void erase_buffers(const FlowKey& key, Flow& flow);
  Duration get_timeout(const Flow& flow, const FlowKey& key) const;

  const Settings& settings_;
  QuotaTable& quotas_;
  BufferStore& buffers_;
  Table<FlowKey, Flow> flows_;
};

// Returns the state of a flow whose first packet is `packet`, before that packet is applied.
Flow make_flow(const Packet& packet);

}  // namespace chainkeeper::ids
