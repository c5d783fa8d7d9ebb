#include "delivery_model.h"

#include <algorithm>
#include <iterator>
#include <limits>

#include <fmt/format.h>

namespace chainkeeper::rate_limiter {

std::string ModelLimit::format_keys(std::string_view prefix) const {
  return fmt::format("{0}rate = '{1}kbit/s'\n{0}burst = {2}\n", prefix, 8 * bytes_per_ms, burst);
}

std::vector<ModelPacket> draw_arrivals(ModelRandom& random, const ModelLimit& limit,
                                       std::size_t packet_count, std::uint32_t subscriber_count) {
  std::vector<ModelPacket> packets;
  std::int64_t time_us = 0;
  while (packets.size() < packet_count) {
    if (random.draw_between(0, 2) == 0)
      time_us += random.draw_between(0, 2000 * limit.burst / limit.bytes_per_ms);
    const std::int64_t load_percent =
        random.draw_between(0, 3) == 0 ? 100'000 : random.draw_between(20, 200);
    const std::int64_t active_count = random.draw_between(1, subscriber_count);
    for (std::int64_t remaining = random.draw_between(1, 2 * limit.burst); remaining > 0;) {
      const std::int64_t byte_count = std::min<std::int64_t>(1500, random.draw_between(28, 2500));
      packets.push_back({time_us / 1000, byte_count,
                         static_cast<std::uint32_t>(random.draw_between(0, active_count - 1))});
      time_us += byte_count * 100'000 / load_percent / limit.bytes_per_ms;
      remaining -= byte_count;
    }
  }
  return packets;
}

std::vector<ModelPacket> select_conforming(const std::vector<ModelPacket>& packets,
                                           const ModelLimit& limit) {
  std::vector<ModelPacket> selected;
  std::int64_t level = limit.burst;
  std::int64_t time_ms = 0;
  for (const ModelPacket& packet : packets) {
    level = std::min(limit.burst, level + (packet.arrival_ms - time_ms) * limit.bytes_per_ms);
    time_ms = packet.arrival_ms;
    if (level < packet.byte_count) continue;
    level -= packet.byte_count;
    selected.push_back(packet);
  }
  return selected;
}

void delay_packets(ModelRandom& random, std::vector<ModelPacket>& packets, int gateway_count,
                   std::int64_t max_stall_ms) {
  struct Gateway {
    std::int64_t departure_us = 0;
    std::int64_t next_stall_ms = 0;
  };
  std::vector<Gateway> gateways(gateway_count);
  const std::int64_t service_time_us = random.draw_between(0, 20);
  for (ModelPacket& packet : packets) {
    Gateway& gateway = gateways[random.draw_between(0, gateway_count - 1)];
    gateway.departure_us =
        std::max(gateway.departure_us + service_time_us, packet.arrival_ms * 1000);
    if (packet.arrival_ms >= gateway.next_stall_ms) {
      gateway.departure_us +=
          1000 * random.draw_between(0, max_stall_ms >> random.draw_between(0, 4));
      gateway.next_stall_ms = gateway.departure_us / 1000 + random.draw_between(0, max_stall_ms);
    }
    packet.departure_ms = gateway.departure_us / 1000;
  }
  std::ranges::stable_sort(packets, {}, &ModelPacket::departure_ms);
}

void deliver_packets(LimiterChain& chain, std::vector<ModelPacket>& packets, bool has_live_clock) {
  if (has_live_clock) chain.use_live_clock();
  const Time start_time = chain.get_time();
  // The earliest arrival of the packets from each index on.
  std::vector<std::int64_t> pending_ms(packets.size() + 1,
                                       std::numeric_limits<std::int64_t>::max());
  for (std::size_t index = packets.size(); index-- > 0;)
    pending_ms[index] = std::min(pending_ms[index + 1], packets[index].arrival_ms);

  for (std::size_t begin = 0, end = 0; begin < packets.size(); begin = end) {
    const std::int64_t departure_ms = packets[begin].departure_ms;
    if (has_live_clock) chain.hold_progress(start_time + pending_ms[begin] * 1ms);
    chain.advance_time(start_time + departure_ms * 1ms - chain.get_time());
    std::vector<HarnessInput> batch;
    for (; end < packets.size() && packets[end].departure_ms == departure_ms; ++end) {
      batch.push_back(make_input(get_subscriber_address(packets[end].subscriber_index),
                                 packets[end].byte_count));
      batch.back().wait = (departure_ms - packets[end].arrival_ms) * 1ms;
    }
    const std::vector<HarnessResult> results = chain.send_batch(batch);
    for (std::size_t index = begin; index < end; ++index)
      packets[index].drop_reason = results[index - begin].drop_reason;
    if (begin / 4096 != end / 4096) chain.fail_over();
  }
  if (has_live_clock) chain.hold_progress(kNever);
}

std::int64_t measure_passed_burst(const std::vector<ModelPacket>& packets,
                                  std::int64_t bytes_per_ms) {
  std::vector<ModelPacket> passed;
  std::ranges::copy_if(packets, std::back_inserter(passed),
                       [](const ModelPacket& packet) { return packet.drop_reason.empty(); });
  std::vector<std::int64_t> start_times;
  start_times.reserve(passed.size());
  for (const ModelPacket& packet : passed) start_times.push_back(packet.arrival_ms);
  std::ranges::sort(start_times);
  start_times.erase(std::unique(start_times.begin(), start_times.end()), start_times.end());
  std::int64_t burst = 0;
  for (const std::int64_t start_ms : start_times) {
    std::int64_t byte_count = 0;
    for (auto packet = std::ranges::lower_bound(passed, start_ms, {}, &ModelPacket::departure_ms);
         packet != passed.end(); ++packet) {
      if (packet->arrival_ms >= start_ms) byte_count += packet->byte_count;
      burst = std::max(burst, byte_count - (packet->departure_ms - start_ms) * bytes_per_ms);
    }
  }
  return burst;
}

std::size_t count_drops(const std::vector<ModelPacket>& packets) {
  return std::ranges::count_if(
      packets, [](const ModelPacket& packet) { return !packet.drop_reason.empty(); });
}

std::string get_subscriber_address(std::uint32_t index) {
  return fmt::format("100.64.{}.{}", index / 256, index % 256);
}

}  // namespace chainkeeper::rate_limiter
