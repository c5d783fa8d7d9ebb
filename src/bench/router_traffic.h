// The traffic that emulated routers send to gateways.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "bench/packet_stream.h"

namespace chainkeeper::bench {

struct RouterPacket {
  MutableByteView bytes;
  Direction direction{};
  Time due_time;
  bool awaits_translation = false;
};

// A sequence of packets. The methods are like those of PacketStream.
class RouterStream {
 public:
  virtual ~RouterStream() = default;

  virtual void set_rate(Time start, double packets_per_second) = 0;
  virtual Time get_next_time() const = 0;
  virtual std::optional<RouterPacket> write_next(Time end, MutableByteView buffer) = 0;

  // Call it for each packet with `awaits_translation`, in order.
  virtual void add_translation(const Translation& translation) = 0;

  virtual StreamCounters get_counters() const = 0;
};

struct RouterTraffic {
  std::vector<std::unique_ptr<RouterStream>> streams;
  bool has_stream_per_partition = false;  // A stream's packets then arrive almost in order.
  // Returns the stream of a forwarded packet. Safe on any bytes, and in any thread.
  std::function<std::size_t(ByteView packet, Direction direction)> find_stream;
  std::uint64_t flow_count = 0;
};

// `model` and `plan` outlive the result.
RouterTraffic make_workload_traffic(const TrafficModel& model, const AddressPlan& plan);

// IPv4 UDP flows, ten for each subscriber. Each packet has a random flow and direction, and each
// stream has flows of all partitions, as a receive queue does. Throws InputError.
RouterTraffic make_uniform_traffic(const TrafficOptions& options, const AddressPlan& plan,
                                   std::uint16_t packet_byte_count, std::size_t stream_count);

}  // namespace chainkeeper::bench
