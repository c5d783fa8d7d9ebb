#include "quic_depth_table.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

constexpr std::uint16_t kUsualQuicPort = 443;
constexpr Position kMaxQuicDepth = UINT32_MAX;  // A greater one is unlimited.

}  // namespace

void QuicDepthTable::prefetch_row(const Packet& packet) {
  if (packet.flow.remote_port == kUsualQuicPort && byte_counts_.get_row_count() != 0) {
    byte_counts_.prefetch(packet.flow);
  }
}

std::size_t QuicDepthTable::count_datagram(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  if (settings_.stream_depth > kMaxQuicDepth || !inspection.has_row()) return packet.payload.size();
  auto row = byte_counts_.find(packet.flow);
  if (!row) row = byte_counts_.insert(packet.flow);
  std::uint32_t& total = (*row)[static_cast<int>(packet.direction)];
  const std::size_t byte_count =
      std::clamp<Position>(settings_.stream_depth - total, 0, std::ssize(packet.payload));
  total += byte_count;
  inspection.counters.beyond_depth_bytes += packet.payload.size() - byte_count;
  if (byte_count < packet.payload.size() && settings_.drops_beyond_depth) {
    inspection.context.drop(DropReason::kStreamDepth);
  }
  return byte_count;
}

bool QuicDepthTable::has_reached_depth(const Packet& packet) const {
  const auto* totals = byte_counts_.peek(packet.flow);
  return totals != nullptr &&
         (*totals)[static_cast<int>(packet.direction)] >= settings_.stream_depth;
}

void QuicDepthTable::erase_row(const FlowKey& key) {
  if (const auto row = byte_counts_.find(key)) row.erase();
}

}  // namespace chainkeeper::ids
