#include "limiter_chain.h"

#include <fmt/format.h>

#include "chainkeeper/program.h"

namespace chainkeeper::rate_limiter {

HarnessInput make_input(std::string_view subscriber, std::size_t byte_count, Direction direction) {
  PacketSpec spec{.source = make_endpoint(subscriber, 40000)};
  const bool is_ipv4 = spec.source.address.is_ipv4();
  spec.destination = make_endpoint(is_ipv4 ? "203.0.113.1" : "3fff::1", 443);
  if (direction == Direction::kInbound) std::swap(spec.source, spec.destination);
  const std::string payload(byte_count - (is_ipv4 ? 28 : 48), 'x');
  spec.payload = payload;
  return {direction, build_packet(spec)};
}

std::string make_config(std::string_view keys, std::string_view earlier_functions,
                        std::uint32_t partition_count) {
  return fmt::format(
      "cluster.partitions = {}\nnetwork.subscriber_prefixes = ['100.64.0.0/10', '2001:db8::/32']\n"
      "{}\n[[function]]\ntype = 'rate_limiter'\n{}\n",
      partition_count, earlier_functions, keys);
}

std::string make_plan(std::string_view prefix, std::string_view keys) {
  return fmt::format("[[function.plan]]\nprefixes = ['{}']\n{}\n", prefix, keys);
}

LimiterChain::LimiterChain(std::string_view keys, std::string_view earlier_functions,
                           std::uint32_t partition_count)
    : Harness(get_builtin_functions(), make_config(keys, earlier_functions, partition_count)) {}

HarnessResult LimiterChain::send(std::string_view subscriber, std::size_t byte_count,
                                 Direction direction) {
  return send_packet(direction, make_input(subscriber, byte_count, direction).bytes);
}

std::size_t LimiterChain::drain_tokens(std::string_view subscriber, Direction direction,
                                       std::size_t packet_byte_count) {
  constexpr std::size_t kMaxByteCount = 50'000'000;  // Ends the loop if nothing is dropped.
  const HarnessInput input = make_input(subscriber, packet_byte_count, direction);
  std::size_t byte_count = 0;
  while (byte_count < kMaxByteCount && send_packet(direction, input.bytes).is_forwarded) {
    byte_count += packet_byte_count;
  }
  return byte_count;
}

std::uint64_t LimiterChain::sum_counter(std::string_view table_name, std::string_view key_prefix,
                                        const std::string& field) {
  std::uint64_t sum = 0;
  for (const Json& row : get_state()) {
    if (row.at("table") == table_name && row.at("key").get<std::string>().starts_with(key_prefix)) {
      sum += row.at("value").at(field).get<std::uint64_t>();
    }
  }
  return sum;
}

}  // namespace chainkeeper::rate_limiter
