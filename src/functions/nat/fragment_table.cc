#include "fragment_table.h"

#include <algorithm>
#include <chrono>

#include "idle_deadline.h"

namespace chainkeeper::nat {
namespace {

// A complete datagram keeps its row only for duplicates.
constexpr Duration kCompleteDatagramTimeout = std::chrono::milliseconds(100);

// The window while the table is more than half full. A flood at many subscribers then leaves rows
// for the others.
constexpr std::uint32_t kCongestedDatagramQuota = 4;

// Destinations share counters, which bounds the table at this many rows per public address.
constexpr std::uint32_t kIpIdBucketCount = 64;

// A counter outlives the reassembly timers of receivers (RFC 1122 section 3.3.2).
constexpr Duration kIpIdCounterTimeout = std::chrono::seconds(120);

}  // namespace

FragmentTable::FragmentTable(TableSetup& setup, const NatConfig& config)
    : config_(config),
      datagrams_(setup, "fragmented_datagrams",
                 {.max_row_count = config.max_fragmented_datagrams_per_partition}),
      datagram_counts_(setup, "fragmented_datagram_counts"),
      ip_id_counters_(setup, "ip_id_counters") {
  datagrams_.set_expiry_handler(
      [this](const DatagramRow& datagram, Context&) { release_quota(datagram); });
}

void FragmentTable::declare_windows(TableSetup& setup) {
  windows_.emplace(
      setup, "fragment_windows",
      TableOptions{.max_row_count = 2 * config_.max_fragmented_datagrams_per_partition});
  windows_->set_expiry_handler([this](const WindowTable::Row& entry, Context& context) {
    if (find_datagram(entry)) entry.set_deadline(context.get_time() + kCompleteDatagramTimeout);
  });
  windows_->set_group_function([](const WindowKey& key) { return key.owner.subscriber_address; });
}

FragmentTable::DatagramKey FragmentTable::make_datagram_key(const Packet& packet) {
  return {packet.flow.local_address.to_ipv4(), packet.flow.remote_address.to_ipv4(),
          static_cast<std::uint16_t>(packet.ip_id), packet.protocol, packet.direction};
}

FragmentTable::QuotaKey FragmentTable::make_quota_key(const DatagramKey& key,
                                                      std::uint32_t translated_address) {
  if (key.direction == Direction::kOutbound) return {key.local_address, 1};
  return {translated_address, 0};
}

Translation FragmentTable::add_first_fragment(const Packet& packet, Translation translation,
                                              Context& context) {
  const DatagramKey key = make_datagram_key(packet);
  DatagramRow datagram = datagrams_.find(key);
  if (datagram && datagram->translated_address != translation.address) {
    // The sender has reused the identification for another subscriber.
    erase_datagram(datagram);
    datagram = {};
  }
  if (!datagram) {
    if (!add_to_window(make_quota_key(key, translation.address), key, packet.time)) {
      return Translation::from_drop(DropReason::kFragmentQuota);
    }
    datagram = datagrams_.insert(key, get_idle_deadline(packet.time, config_.fragment_timeout));
    datagram->translated_address = translation.address;
    if (packet.is_outbound()) {
      datagram->translated_ip_id = allocate_ip_id(translation.address, packet, context);
    }
  }
  datagram->contiguous_byte_count = 0;
  forward_fragment(datagram, packet, context);
  return translation;
}

Translation FragmentTable::translate_later_fragment(const Packet& packet, Context& context) {
  const DatagramRow datagram = datagrams_.find(make_datagram_key(packet));
  if (!datagram) return Translation::from_drop(DropReason::kUnknownFragment);
  forward_fragment(datagram, packet, context);
  return {datagram->translated_address};
}

void FragmentTable::forward_fragment(const DatagramRow& datagram, const Packet& packet,
                                     Context& context) const {
  if (packet.is_outbound()) context.set_ip_id(datagram->translated_ip_id);
  const bool is_next_fragment = packet.fragment_offset == datagram->contiguous_byte_count;
  if (is_next_fragment) datagram->contiguous_byte_count += packet.payload_byte_count;
  const bool is_complete = is_next_fragment && !packet.has_more_fragments;
  refresh_deadline(datagram, packet.time,
                   is_complete ? std::min(kCompleteDatagramTimeout, config_.fragment_timeout)
                               : config_.fragment_timeout);
}

// If it returns true, datagrams_ has capacity for the row of `key`.
bool FragmentTable::add_to_window(const QuotaKey& owner, const DatagramKey& key, Time now) {
  std::uint32_t window_size = config_.max_fragmented_datagrams_per_subscriber;
  if (datagrams_.get_row_count() > config_.max_fragmented_datagrams_per_partition / 2) {
    window_size = std::min(window_size, kCongestedDatagramQuota);
  }
  const DatagramCounts* previous_counts = datagram_counts_.peek(owner);
  const std::uint32_t index = previous_counts != nullptr ? previous_counts->started_count : 0;
  const WindowKey window_key{owner, index % window_size};
  WindowTable::Row entry = windows_->find(window_key);
  if (entry) erase_datagram(find_datagram(entry));
  if (datagrams_.is_full()) return false;
  if (!entry) entry = windows_->insert(window_key, now + kCompleteDatagramTimeout);
  if (!entry) return false;
  *entry = key;
  DatagramCounts& counts = *datagram_counts_.find_or_insert(owner);
  counts = {counts.row_count + 1, index + 1};
  return true;
}

// Returns no row if the datagram has expired, or its key now belongs to another subscriber.
FragmentTable::DatagramRow FragmentTable::find_datagram(const WindowTable::Row& entry) {
  const DatagramRow datagram = datagrams_.find(*entry);
  if (!datagram) return {};
  const QuotaKey owner = make_quota_key(*entry, datagram->translated_address);
  return owner.subscriber_address == entry.get_key().owner.subscriber_address ? datagram
                                                                              : DatagramRow();
}

void FragmentTable::erase_datagram(const DatagramRow& datagram) {
  if (!datagram) return;
  release_quota(datagram);
  datagram.erase();
}

void FragmentTable::release_subscriber(std::uint32_t subscriber_address) {
  windows_->visit_group(subscriber_address, [this](const WindowTable::Row& entry) {
    erase_datagram(find_datagram(entry));
    entry.erase();
  });
}

void FragmentTable::release_quota(const DatagramRow& datagram) {
  const auto datagram_count =
      datagram_counts_.find(make_quota_key(datagram.get_key(), datagram->translated_address));
  if (--datagram_count->row_count == 0) datagram_count.erase();
}

std::uint16_t FragmentTable::allocate_ip_id(std::uint32_t public_address, const Packet& packet,
                                            Context& context) {
  const IpIdCounterKey key{
      public_address,
      static_cast<std::uint32_t>(hash_value(packet.flow.remote_address) % kIpIdBucketCount)};
  auto counter = ip_id_counters_.find(key);
  if (!counter) {
    counter = ip_id_counters_.insert(key, get_idle_deadline(packet.time, kIpIdCounterTimeout));
    *counter = static_cast<std::uint16_t>(context.generate_random());
  }
  refresh_deadline(counter, packet.time, kIpIdCounterTimeout);
  return ++*counter;
}

}  // namespace chainkeeper::nat
