#include "edge/cluster_client.h"

#include <algorithm>

#include "protocol/link_probes.h"

namespace chainkeeper {

ClusterClient::ClusterClient(Transport& transport, const ClusterAccess& access,
                             const EdgeOptions& options)
    : transport_(transport),
      locator_(transport, access.layout.cluster_id),
      edge_(transport, locator_, access.layout, options),
      event_reader_(transport, locator_, access.layout),
      snapshot_reader_(transport, locator_) {
  locator_.add_seeds(access.store_addresses);
  locator_.add_routes(access.routes);
  edge_.get_status_sender().set_store_addresses(access.store_addresses);
}

void ClusterClient::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  if (answer_probe_message(transport_, from, message, pings_.get_interval()))
    return pings_.record_sender(from.address, now);
  dispatch(
      message, [&](const EventReply& reply) { event_reader_.handle_reply(from, reply, now); },
      [&](const StreamGroupLocation& answer) { handle_location(answer.location, now); },
      [&](const SnapshotOffer& offer) { snapshot_reader_.handle_offer(from, offer, now); },
      [&](Pieces pieces) { snapshot_reader_.handle_pieces(from, pieces, now); });
}

void ClusterClient::handle_datagram(const SocketAddress& from, ByteView datagram,
                                    MonotonicTime now) {
  if (const auto type = ByteReader(datagram).read<DatagramType>();
      type == EgressHeader::kType || type == SpacedEgress::kType) {
    edge_.handle_datagram(from, datagram, now);
    return;
  }
  if (answer_probe_datagram(transport_, from, datagram, pings_.get_interval()))
    return pings_.record_sender(from, now);
  dispatch(
      datagram, [&](const GroupLocation& location) { handle_location(location, now); },
      [&](const EdgeStatusReply& reply) {
        edge_.get_status_sender().handle_reply(from, reply, now);
      });
}

void ClusterClient::handle_location(const GroupLocation& location, MonotonicTime now) {
  if (locator_.handle_location(location) && location.group.is_partition()) {
    edge_.handle_new_leader(location, now);
  }
}

MonotonicTime ClusterClient::poll(MonotonicTime now) {
  return std::min(
      {edge_.poll(now), event_reader_.poll(now), snapshot_reader_.poll(now), locator_.poll(now)});
}

}  // namespace chainkeeper
