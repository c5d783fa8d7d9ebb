#include "bench/lease_checker.h"

#include <algorithm>
#include <iterator>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/monotonic_time.h"
#include "base/node_id.h"
#include "bench/packet_stream.h"
#include "collector/event_query.h"

namespace chainkeeper::bench {
namespace {

// The built-in chain's blocks have this size, and start at its multiples.
constexpr std::uint32_t kLeasedPortCount = 512;

std::uint64_t make_block_key(std::uint32_t address, std::uint16_t port) {
  return (std::uint64_t{address} << 16U) + port / kLeasedPortCount * kLeasedPortCount;
}

std::string format_block_key(std::uint64_t key) {
  return to_string(
      SocketAddress{static_cast<std::uint32_t>(key >> 16U), static_cast<std::uint16_t>(key)});
}

}  // namespace

void LeaseChecker::add_outcome(const Outcome& outcome) {
  if (outcome.verdict != Verdict::kForward || !is_packet(outcome.kind) ||
      get_direction(outcome.kind) != Direction::kOutbound) {
    return;
  }
  const Translation translation = read_translation(outcome);
  if (translation.port == 0) return;
  std::vector<Use>& uses = uses_[make_block_key(translation.address, translation.port)];
  if (uses.empty() || outcome.time - uses.back().last_time >= kBlockReuseDelay) {
    uses.push_back({.first_time = outcome.time});
  }
  uses.back().last_time = outcome.time;
}

void LeaseChecker::add_events(std::span<const FunctionEvent> events) {
  for (const FunctionEvent& event : events) {
    if (event.kind != EventKind::kRecord) continue;
    const Json lease = Json::parse(event.json);
    if (lease.at("event_type") != "nat_block" || lease.at("action") != "allocate") continue;
    const std::optional<IpAddress> address =
        parse_address(lease.at("public_ip").get<std::string>());
    if (!address) throw DecodeError(fmt::format("{} has no valid public_ip", event.json));
    allocations_[make_block_key(address->to_ipv4(), lease.at("first_port"))].push_back(
        {parse_time_field(lease, "timestamp"), lease.at("subscriber_ip")});
  }
}

std::optional<std::string> LeaseChecker::find_violation() const {
  for (const auto& [block, uses] : uses_) {
    std::span<const Allocation> allocations;
    if (const auto found = allocations_.find(block); found != allocations_.end()) {
      allocations = found->second;
    }
    for (const Use& use : uses) {
      auto next = std::ranges::upper_bound(allocations, use.first_time, {}, &Allocation::time);
      if (next == allocations.begin()) {
        return fmt::format("a packet left from the port block {} at {}, before any record of it",
                           format_block_key(block), format_time(use.first_time));
      }
      const std::string& holder = std::prev(next)->subscriber;
      for (; next != allocations.end() && next->time <= use.last_time; ++next) {
        if (next->subscriber == holder) continue;
        return fmt::format("the port block {} passed from {} to {} at {}, without a rest of {} s",
                           format_block_key(block), holder, next->subscriber,
                           format_time(next->time), to_seconds(kBlockReuseDelay));
      }
    }
  }
  return std::nullopt;
}

}  // namespace chainkeeper::bench
