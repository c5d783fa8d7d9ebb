// The traffic that emulated routers send to gateways.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "bench/packet_stream.h"
#include "bench/tcp_endpoints.h"

namespace chainkeeper::bench {

struct RouterPacket {
  MutableByteView bytes;
  Direction direction{};
  Time due_time;
  bool awaits_translation = false;
  bool is_drop_expected = false;
  ConnectionKey acknowledged_connection = 0;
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

  // As in TcpEndpoints. `arrivals` are those of the packets with an `acknowledged_connection`.
  virtual void record_arrivals(std::span<const SegmentArrival> /*arrivals*/,
                               MonotonicTime /*now*/) {}
  virtual bool has_unsent_packets() const { return false; }

  virtual StreamCounters get_counters() const = 0;
};

struct RouterTraffic {
  std::vector<std::unique_ptr<RouterStream>> streams;
  bool has_expected_drops = false;
  // Returns the stream of a forwarded packet. Safe on any bytes, and in any thread.
  std::function<std::size_t(ByteView packet, Direction direction)> find_stream;
  std::uint64_t flow_count = 0;
};

// One of the processes that divide the flows and the rate of a workload among them.
struct RouterShare {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

// A router has one stream per partition, unless those would have too few flows for the workload's
// share of bulk flows.
StreamLayout choose_stream_layout(std::uint64_t flow_count, std::uint32_t partition_count,
                                  std::uint32_t router_count);

// Returns the streams of one router in the layout of `model`. `model` and `plan` outlive them.
RouterTraffic make_workload_traffic(const TrafficModel& model, const AddressPlan& plan,
                                    std::uint32_t router_index);

// IPv4 UDP flows, ten for each subscriber. Each packet has a random flow and direction, and each
// stream has flows of all partitions, as a receive queue does. Throws InputError.
RouterTraffic make_uniform_traffic(const TrafficOptions& options, const AddressPlan& plan,
                                   std::uint16_t packet_byte_count, const RouterShare& share,
                                   std::size_t thread_count);

}  // namespace chainkeeper::bench
