// Input: length-prefixed chunks. Each is a TUN read (an offload header and a packet), whose packets
// go through a Forwarder with an empty chain, a SegmentCoalescer and the neighbor responder.
#include "gateway/ecn.h"
#include "gateway/ethernet.h"
#include "gateway/flow_hash.h"
#include "gateway/forwarder.h"
#include "gateway/offload.h"

namespace chainkeeper {
namespace {

// Small, so that short inputs exceed them.
constexpr BySide<std::size_t> kMtus{68, 100};

class CoalescingInterfaces final : public Interfaces {
 public:
  std::size_t get_mtu(Side side) const override { return kMtus[side]; }
  std::vector<int> get_descriptors() const override { return {}; }
  void receive_packets(int /*descriptor*/, const PacketHandler& /*handle_packet*/) override {}
  void send_packet(Side /*side*/, ByteView packet) override { coalescer_.add_packet(packet); }
  void flush() override { coalescer_.flush(); }

 private:
  SegmentCoalescer coalescer_{[](const OffloadHeader& header, ByteView packet, std::size_t count) {
                                PacketBytes bytes(packet.begin(), packet.end());
                                std::size_t split_count = 0;
                                finish_offloads(header, bytes, [&](ByteView) { ++split_count; });
                                CHECK_INVARIANT(split_count == count, "{} segments became {}",
                                                count, split_count);
                              },
                              /*joins_udp=*/true};
};

void forward_chunks(ByteReader reader) {
  CoalescingInterfaces interfaces;
  GatewayCounters counters;
  Forwarder forwarder(
      {16, {*parse_prefix("0.0.0.0/1"), *parse_prefix("::/1")}}, interfaces,
      [&](std::uint32_t /*partition*/, const Record& record) {
        CHECK_INVARIANT(record.body.size() <= kMtus.outside, "a record of {} bytes exceeds the MTU",
                        record.body.size());
        forwarder.handle_outcome({.kind = record.kind, .packet = record.body});
        return true;
      },
      counters);
  for (MonotonicTime now; !reader.is_at_end(); now += 500ms) {
    forwarder.advance_time(now);
    const auto header = reader.read<OffloadHeader>();
    const std::size_t byte_count = reader.read<std::uint8_t>();
    const ByteView chunk = reader.read_bytes(std::min(byte_count, reader.get_remaining().size()));
    PacketBytes bytes(chunk.begin(), chunk.end());
    if (!decapsulate_ecn(static_cast<Ecn>(header.flags >> 6U), bytes)) continue;
    const OffloadHeader offloads = infer_offloads(bytes, /*mtu=*/128).value_or(header);
    finish_offloads(offloads, bytes, [&](ByteView packet) {
      hash_flow(packet);
      build_neighbor_reply(kArpEtherType, packet);
      build_neighbor_reply(kIpv6EtherType, packet);
      for (const Side side : kSides) forwarder.handle_received_packet(side, packet);
    });
  }
  interfaces.flush();
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    chainkeeper::forward_chunks(chainkeeper::ByteReader({data, size}));
  } catch (const chainkeeper::DecodeError&) {
    // The input ends inside a chunk.
  }
  return 0;
}
