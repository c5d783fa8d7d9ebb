#include "bench/traffic_model.h"

#include "bench/web_content.h"

namespace chainkeeper::bench {
namespace {

// The numbers of shapes, out of 1,024, in one direction. With handshakes, closes and the downloads
// of throttled subscribers, they give a mean of 800 bytes, of which 85% are inbound.
struct ShapeCounts {
  Direction direction;
  std::uint16_t full_count;
  std::uint16_t short_count;
  std::uint16_t acknowledgement_count;
};

constexpr std::array<ShapeCounts, 2> kShapeCounts{
    {{Direction::kInbound, 505, 82, 41}, {Direction::kOutbound, 70, 61, 265}}};
constexpr std::array<ShapeCounts, 2> kMobileShapeCounts{
    {{Direction::kInbound, 503, 72, 38}, {Direction::kOutbound, 67, 60, 284}}};
constexpr std::uint32_t kMinShortBytes = 100;
constexpr std::uint32_t kMaxShortBytes = 600;
constexpr std::size_t kOverloadDownloadBytes = 250'000;

}  // namespace

TrafficModel::TrafficModel(const TrafficOptions& traffic_options, const AddressPlan& plan,
                           std::optional<StreamLayout> layout)
    : options(traffic_options),
      partition_count(plan.partition_count),
      population(options, plan, layout),
      payloads(options.seed) {
  if (options.workload == Workload::kMobile) {
    mobile_content = std::make_unique<MobileContent>(options.seed, payloads);
  }
  if (options.overload == OverloadKind::kText || options.overload == OverloadKind::kZeros) {
    Random random(options.seed, kOverloadStream);
    const auto [request, response] =
        make_http_download(options.overload == OverloadKind::kText, kOverloadDownloadBytes, random);
    const auto add_message = [&](Direction direction, const std::string& bytes) {
      overload_download.push_back(
          {direction, payloads.append_bytes(bytes), static_cast<std::uint32_t>(bytes.size())});
    };
    add_message(Direction::kOutbound, request);
    add_message(Direction::kInbound, response);
  }
  auto* shape = shapes.begin();
  for (const ShapeCounts& counts : mobile_content ? kMobileShapeCounts : kShapeCounts) {
    shape = std::fill_n(shape, counts.full_count, PacketShape{counts.direction, kFullPacketBytes});
    shape = std::fill_n(shape, counts.acknowledgement_count, PacketShape{counts.direction, 0});
    for (std::uint32_t index = 0; index < counts.short_count; ++index) {
      const std::uint32_t byte_count =
          kMinShortBytes + (kMaxShortBytes - kMinShortBytes) * index / (counts.short_count - 1);
      *shape++ = {counts.direction, static_cast<std::uint16_t>(byte_count & ~1U)};
    }
  }
}

}  // namespace chainkeeper::bench
