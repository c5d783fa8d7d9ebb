#include "ip_id_table.h"

#include <chrono>

#include "idle_deadline.h"

namespace chainkeeper::nat {
namespace {

// Destinations share counters, which bounds their table at this many rows per public address.
constexpr std::uint32_t kIpIdBucketCount = 64;

// A counter outlives the reassembly timers of receivers (RFC 1122 section 3.3.2).
constexpr Duration kIpIdCounterTimeout = std::chrono::seconds(120);

// The latest error reports a reassembly timeout, which is 30 or 60 s on common hosts.
constexpr Duration kOriginalIpIdTimeout = std::chrono::seconds(64);

// While more than half of the rows are in use, they last only for the errors of a round trip.
constexpr std::uint32_t kMaxIpIdPageCount = 131'072;
constexpr Duration kCongestedOriginalIpIdTimeout = std::chrono::seconds(2);

}  // namespace

IpIdTable::IpIdTable(TableSetup& setup, const NatConfig& config)
    : config_(config),
      counters_(setup, "ip_id_counters", {.expiry = Expiry::kDeferred}),
      originals_(setup, "original_ip_ids",
                 {.max_row_count = kMaxIpIdPageCount, .expiry = Expiry::kDeferred}) {}

IpIdTable::CounterKey IpIdTable::make_counter_key(std::uint32_t public_address,
                                                  const Packet& packet) {
  return {public_address,
          static_cast<std::uint32_t>(hash_value(packet.flow.remote_address) % kIpIdBucketCount)};
}

std::uint16_t IpIdTable::allocate_ip_id(const Packet& packet, const Translation& translation,
                                        Context& context) {
  const CounterKey key = make_counter_key(translation.address, packet);
  auto counter = counters_.find(key);
  if (!counter) {
    counter = counters_.insert(key, get_idle_deadline(packet.time, kIpIdCounterTimeout));
    *counter = static_cast<std::uint16_t>(context.generate_random());
  }
  refresh_deadline(counter, packet.time, kIpIdCounterTimeout);
  // The normalizer of a later IDS would clear the highest bit of an unfragmented packet's.
  const std::uint16_t ip_id = ++*counter & (packet.is_fragment() ? 0xffffU : 0x7fffU);
  // An unfragmented IPv6 packet has no identification to restore.
  if (is_alias(packet.flow.local_address.to_ipv4()) && !packet.is_fragment()) return ip_id;

  const Duration timeout = originals_.get_row_count() < kMaxIpIdPageCount / 2
                               ? kOriginalIpIdTimeout
                               : kCongestedOriginalIpIdTimeout;
  const Time deadline = get_idle_deadline(packet.time, timeout);
  if (const auto page = originals_.find_or_insert({key, ip_id / kPageEntryCount}, deadline)) {
    if (page.get_deadline() < packet.time + timeout) page.set_deadline(deadline);
    const std::uint32_t index = ip_id % kPageEntryCount;
    page->entries[index] = {static_cast<std::uint16_t>(packet.ip_id), translation.port};
    page->fragment_mask &= ~(1U << index);
    if (packet.is_fragment()) page->fragment_mask |= 1U << index;
  }
  return ip_id;
}

// RFC 5508 REQ-4: the quote returns to its original form.
void IpIdTable::restore_quoted_ip_id(const Packet& error, Context& context) const {
  const Page* page = originals_.peek({make_counter_key(error.flow.local_address.to_ipv4(), error),
                                      error.quoted_ip_id / kPageEntryCount});
  const std::uint32_t index = error.quoted_ip_id % kPageEntryCount;
  if (page == nullptr || page->entries[index].public_port != error.flow.local_port) return;
  // Any other packet has kept an identification of its sender, which equals this one by chance. A
  // receiver may quote a fragmented datagram after its reassembly.
  const bool may_be_reassembled =
      (page->fragment_mask >> index & 1U) != 0 && !error.has_quoted_dont_fragment;
  if (error.is_quote_fragment || may_be_reassembled ||
      may_be_fragmented(error.quoted_ip_byte_count, error.has_quoted_dont_fragment)) {
    context.set_quoted_ip_id(page->entries[index].original_ip_id);
  }
}

}  // namespace chainkeeper::nat
