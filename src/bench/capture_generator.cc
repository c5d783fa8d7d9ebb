#include "bench/capture_generator.h"

#include <array>
#include <deque>
#include <queue>

namespace chainkeeper::bench {

StreamCounters generate_capture(const TrafficModel& model, double packets_per_second,
                                std::uint64_t packet_count, const PacketVisitor& visit) {
  using Entry = std::pair<Time, std::uint32_t>;  // The next time of a partition.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  std::deque<PacketStream> streams;
  std::vector<bool> is_opening(model.partition_count, true);
  for (std::uint32_t partition = 0; partition < model.partition_count; ++partition) {
    streams.emplace_back(model, partition, /*learns_translations=*/false);
    queue.emplace(streams.back().get_next_time(), partition);
  }

  std::array<std::uint8_t, kMaxStreamPacketBytes> buffer{};
  MutableByteView packet;
  const auto allocate = [&](RecordKind, Time, std::size_t byte_count) {
    return packet = std::span(buffer).first(byte_count);
  };
  for (std::uint64_t written_count = 0; written_count < packet_count;) {
    const auto [time, partition] = queue.top();
    queue.pop();
    PacketStream& stream = streams[partition];
    if (is_opening[partition] && time >= kOpeningEndTime) {
      is_opening[partition] = false;
      stream.set_rate(time, packets_per_second);
    } else if (stream.write_next(time + Duration{1}, allocate)) {
      visit(time, packet);
      ++written_count;
    }
    queue.emplace(stream.get_next_time(), partition);
  }

  StreamCounters counters;
  for (const PacketStream& stream : streams) counters += stream.get_counters();
  return counters;
}

}  // namespace chainkeeper::bench
