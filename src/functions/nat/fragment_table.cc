#include "fragment_table.h"

#include <algorithm>
#include <chrono>

#include "idle_deadline.h"

namespace chainkeeper::nat {
namespace {

// A complete datagram keeps its row only for duplicates.
constexpr Duration kCompleteDatagramTimeout = std::chrono::milliseconds(100);

// The quota while the table is more than half full. A flood at many subscribers then leaves rows
// for the others.
constexpr std::uint32_t kCongestedDatagramQuota = 4;

}  // namespace

FragmentTable::FragmentTable(TableSetup& setup, const NatConfig& config, DatagramQueues& queues,
                             IpIdTable& ip_ids)
    : config_(config),
      queues_(queues),
      ip_ids_(ip_ids),
      datagrams_(setup, "fragmented_datagrams",
                 {.max_row_count = config.max_fragmented_datagrams_per_partition,
                  .expiry = Expiry::kDeferred}),
      datagram_counts_(setup, "fragmented_datagram_counts") {
  datagrams_.set_expiry_handler(
      [this](const DatagramRow& datagram, Context& /*context*/) { release_quota(datagram); });
}

DatagramKey FragmentTable::make_datagram_key(const Packet& packet) {
  return {packet.flow.local_address.to_ipv4(), packet.flow.remote_address.to_ipv4(),
          static_cast<std::uint16_t>(packet.ip_id), packet.protocol, packet.direction};
}

FragmentTable::QuotaKey FragmentTable::make_quota_key(const DatagramKey& key,
                                                      std::uint32_t translated_address) {
  if (key.direction == Direction::kOutbound) return {get_subscriber_address(key.local_address), 1};
  return {get_subscriber_address(translated_address), 0};
}

Translation FragmentTable::add_first_fragment(const Packet& packet, Translation translation,
                                              Context& context) {
  const DatagramKey key = make_datagram_key(packet);
  DatagramRow datagram = datagrams_.find(key);
  if (datagram &&
      (translation.is_dropped() || datagram->translated_address != translation.address)) {
    // The sender has reused the identification for another flow.
    erase_datagram(datagram);
    datagram = {};
  }
  if (translation.is_dropped()) return translation;
  if (!datagram) {
    if (!acquire_quota(make_quota_key(key, translation.address), key.direction)) {
      return Translation::from_drop(DropReason::kFragmentQuota);
    }
    datagram =
        datagrams_.insert(key, get_idle_deadline(packet.arrival_time, config_.fragment_timeout));
    datagram->translated_address = translation.address;
    if (packet.is_outbound()) {
      datagram->translated_ip_id = ip_ids_.allocate_ip_id(packet, translation, context);
    }
  }
  datagram->contiguous_byte_count = 0;
  requeue_datagram(datagram, /*is_complete=*/false);
  forward_fragment(datagram, packet, context);
  return translation;
}

Translation FragmentTable::translate_later_fragment(const Packet& packet, Context& context) {
  const DatagramRow datagram = datagrams_.find(make_datagram_key(packet));
  // While a gateway is late, overdue rows stay and old fragments follow new ones. A fragment of
  // another time can belong to another subscriber's datagram with the same identification.
  if (!datagram || packet.arrival_time > datagram.get_deadline() ||
      packet.arrival_time <
          get_last_arrival_time(datagram, packet.time) - config_.fragment_timeout) {
    return Translation::from_drop(DropReason::kUnknownFragment);
  }
  if (queues_.is_complete(datagram.get_key())) {
    // Only a duplicate fits. Any other fragment belongs to a datagram with a reused identification.
    const int remaining_byte_count =
        datagram->contiguous_byte_count - packet.fragment_offset - packet.payload_byte_count;
    if (packet.has_more_fragments ? remaining_byte_count <= 0 : remaining_byte_count != 0) {
      erase_datagram(datagram);
      return Translation::from_drop(DropReason::kUnknownFragment);
    }
  }
  forward_fragment(datagram, packet, context);
  return {datagram->translated_address};
}

void FragmentTable::forward_fragment(const DatagramRow& datagram, const Packet& packet,
                                     Context& context) const {
  if (packet.is_outbound()) context.set_ip_id(datagram->translated_ip_id);
  if (queues_.is_complete(datagram.get_key())) return;
  const Time arrival_time =
      packet.fragment_offset == 0
          ? packet.arrival_time
          : std::max(packet.arrival_time, get_last_arrival_time(datagram, packet.time));
  const bool is_next_fragment = packet.fragment_offset == datagram->contiguous_byte_count;
  if (is_next_fragment) datagram->contiguous_byte_count += packet.payload_byte_count;
  const bool is_complete = is_next_fragment && !packet.has_more_fragments;
  if (is_complete) requeue_datagram(datagram, is_complete);
  refresh_deadline(datagram, arrival_time, get_timeout(is_complete));
}

Duration FragmentTable::get_timeout(bool is_complete) const {
  return is_complete ? std::min(kCompleteDatagramTimeout, config_.fragment_timeout)
                     : config_.fragment_timeout;
}

// Invariant: the deadline of `datagram` follows the latest arrival time of its fragments.
// `now` bounds the result after a reload has shortened the timeout.
Time FragmentTable::get_last_arrival_time(const DatagramRow& datagram, Time now) const {
  const Duration timeout = get_timeout(queues_.is_complete(datagram.get_key()));
  return std::min(now, get_refresh_time(datagram.get_deadline(), timeout));
}

void FragmentTable::requeue_datagram(const DatagramRow& datagram, bool is_complete) const {
  const DatagramKey key = datagram.get_key();
  queues_.remove_datagram(key);
  queues_.append_datagram(make_quota_key(key, datagram->translated_address).subscriber_address, key,
                          is_complete);
}

// If it returns true, datagrams_ has capacity for a row.
bool FragmentTable::acquire_quota(const QuotaKey& owner, Direction direction) {
  std::uint32_t quota = config_.max_fragmented_datagrams_per_subscriber;
  if (datagrams_.get_row_count() > config_.max_fragmented_datagrams_per_partition / 2) {
    quota = std::min(quota, kCongestedDatagramQuota);
  }
  const DatagramCounts* counts = datagram_counts_.peek(owner);
  if (counts != nullptr && counts->row_count >= quota) {
    const bool keeps_incomplete_datagrams =
        counts->row_count < config_.sparse_table_datagram_quota &&
        datagrams_.get_row_count() <= config_.max_fragmented_datagrams_per_partition / 8;
    const auto victim = queues_.find_victim(owner.subscriber_address, direction);
    if (victim && (!keeps_incomplete_datagrams || queues_.is_complete(*victim))) {
      erase_datagram(datagrams_.find(*victim));
    }
  }
  if (datagrams_.is_full()) return false;
  ++datagram_counts_.find_or_insert(owner)->row_count;
  return true;
}

void FragmentTable::erase_datagram(const DatagramRow& datagram) {
  if (!datagram) return;
  release_quota(datagram);
  datagram.erase();
}

void FragmentTable::release_subscriber(std::uint32_t subscriber_address) {
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    while (const auto key = queues_.find_victim(subscriber_address, direction)) {
      erase_datagram(datagrams_.find(*key));
    }
  }
}

void FragmentTable::release_quota(const DatagramRow& datagram) {
  queues_.remove_datagram(datagram.get_key());
  const auto datagram_count =
      datagram_counts_.find(make_quota_key(datagram.get_key(), datagram->translated_address));
  if (--datagram_count->row_count == 0) datagram_count.erase();
}

}  // namespace chainkeeper::nat
