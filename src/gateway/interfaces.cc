#include "gateway/interfaces.h"

#include "gateway/offload.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

struct KernelInterfaceSet final : InterfaceSet {
  std::unique_ptr<Interfaces> open_queues(const ThreadShare& share,
                                          GatewayCounters& counters) override {
    return open_interfaces(share, counters);
  }

  QueueOpener open_interfaces;
};

}  // namespace

void Interfaces::deliver_finished_packets(Side side, MutableByteView packet, std::size_t mtu,
                                          const PacketHandler& handle_packet,
                                          GatewayCounters& counters) {
  // No checksum covers the padding of a short frame.
  const MutableByteView unpadded = packet.first(trim_to_ip_length(packet).size());
  if (const std::optional<OffloadHeader> offloads = infer_offloads(unpadded, mtu); !offloads) {
    handle_packet(side, packet);
  } else if (!finish_offloads(*offloads, unpadded,
                              [&](ByteView segment) { handle_packet(side, segment); })) {
    counters.add_drops(GatewayDrop::kMalformed);
  }
}

std::unique_ptr<InterfaceSet> make_interface_set(QueueOpener open_interfaces) {
  auto set = std::make_unique<KernelInterfaceSet>();
  set->open_interfaces = std::move(open_interfaces);
  return set;
}

}  // namespace chainkeeper
