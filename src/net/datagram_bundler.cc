#include "net/datagram_bundler.h"

#include <algorithm>
#include <span>
#include <utility>

namespace chainkeeper {
namespace {

using BundledSize = std::uint16_t;

constexpr std::uint8_t kControlBundleType = kFirstBulkDatagramType - 1;
constexpr std::uint8_t kBulkBundleType = 254;
constexpr std::size_t kMaxOpenBundleCount = 64;  // Bounds the search for a peer's bundle.

}  // namespace

void DatagramBundler::flush() {
  for (Bundle& bundle : std::span(bundles_).first(std::exchange(open_count_, 0)))
    send_bundle(bundle);
}

void DatagramBundler::add_datagram(const SocketAddress& to, const BulkDatagram& datagram) {
  const bool is_bulk = datagram.header[0] >= kFirstBulkDatagramType;
  const std::uint8_t type = is_bulk ? kBulkBundleType : kControlBundleType;
  const std::span open_bundles = std::span(bundles_).first(open_count_);
  const auto found = std::ranges::find_if(
      open_bundles, [&](const Bundle& open) { return open.peer == to && open.type == type; });
  Bundle* bundle = found == open_bundles.end() ? nullptr : &*found;
  const std::size_t byte_count = sizeof(BundledSize) + datagram.size();
  const std::size_t max_byte_count = std::max(datagram.max_padded_byte_count, kBaseDatagramBytes);
  if (!datagram.may_share_packet || sizeof(type) + byte_count > max_byte_count) {
    if (bundle != nullptr && is_bulk) send_bundle(*bundle);
    return send_(to, datagram);
  }
  if (bundle == nullptr) {
    if (open_count_ == kMaxOpenBundleCount) flush();
    if (open_count_ == bundles_.size()) bundles_.emplace_back();
    bundle = &bundles_[open_count_++];
    bundle->peer = to;
    bundle->type = type;
  }
  if (bundle->bytes.size() + byte_count >
      std::clamp(bundle->max_padded_byte_count, kBaseDatagramBytes, max_byte_count)) {
    send_bundle(*bundle);
  }
  if (bundle->datagram_count++ == 0) {
    bundle->bytes.write(type);
    bundle->max_padded_byte_count = kMaxDatagramBytes;
  }
  bundle->max_padded_byte_count =
      std::min(bundle->max_padded_byte_count, datagram.max_padded_byte_count);
  bundle->bytes.write(static_cast<BundledSize>(datagram.size()));
  bundle->bytes.write_bytes(datagram.header);
  bundle->bytes.write_bytes(datagram.body);
}

void DatagramBundler::send_bundle(Bundle& bundle) {
  if (bundle.datagram_count == 0) return;
  BulkDatagram datagram{bundle.bytes.get_view(), {}, bundle.max_padded_byte_count};
  if (std::exchange(bundle.datagram_count, 0) == 1) {
    datagram.header = datagram.header.subspan(sizeof(bundle.type) + sizeof(BundledSize));
  }
  send_(bundle.peer, datagram);
  bundle.bytes.clear();
}

void visit_bundled_datagrams(ByteView packet, absl::FunctionRef<void(ByteView)> handle) {
  if (packet[0] != kControlBundleType && packet[0] != kBulkBundleType) return handle(packet);
  for (ByteReader reader(packet.subspan(1)); !reader.is_at_end();) {
    const ByteView datagram = reader.read_bytes(reader.read<BundledSize>());
    if (datagram.empty()) throw DecodeError("a bundle holds an empty datagram");
    handle(datagram);
  }
}

}  // namespace chainkeeper
