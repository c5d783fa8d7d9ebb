#include "defragmenter.h"

#include <algorithm>
#include <chrono>
#include <span>
#include <utility>

namespace chainkeeper::ids {
namespace {

// A sender emits the fragments of a datagram together. After this long, a fragment that contradicts
// them belongs to a new datagram with the same identification.
constexpr std::chrono::seconds kStaleFragmentAge{2};

Range get_range(const Packet& fragment) {
  return {fragment.fragment_offset, fragment.fragment_offset + std::ssize(fragment.payload)};
}

DatagramKey make_datagram_key(const Packet& fragment) {
  return {.flow = {.local_address = fragment.flow.local_address,
                   .remote_address = fragment.flow.remote_address,
                   .protocol = fragment.is_ipv4() ? fragment.protocol : std::uint8_t{0}},
          .ip_id = fragment.ip_id,
          .direction = fragment.direction};
}

// Returns the table group of the datagrams that `subscriber` sends or receives.
void record_fragment(Datagram& datagram, const Packet& fragment, bool is_first) {
  if (is_first) {
    datagram.local_port = fragment.flow.local_port;
    datagram.public_port = fragment.public_port;
    datagram.transport_offset = fragment.fragment_transport_offset;
    datagram.protocol = fragment.protocol;
  }
  if (!fragment.has_more_fragments && datagram.byte_count == 0)
    datagram.byte_count = get_range(fragment).end;
}

}  // namespace

Defragmenter::Defragmenter(TableSetup& setup, const Settings& settings, QuotaTable& quotas,
                           BufferStore& buffers, CounterTable& counters,
                           AnomalyHandler report_anomaly)
    : settings_(settings),
      quotas_(quotas),
      buffers_(buffers),
      report_anomaly_(std::move(report_anomaly)),
      datagrams_(setup, "datagrams", {.expiry = Expiry::kDeferred}),
      identifications_(setup, settings) {
  datagrams_.set_group_function(
      [](const DatagramKey& key) { return get_host_id(key.flow.local_address); });
  datagrams_.set_expiry_handler([this, &counters](Row row, Context& /*context*/) {
    if (!row->was_complete) ++counters.get_counters().fragment_timeouts;
    erase_datagram(row);
  });
}

void Defragmenter::add_fragment(const Arrival& arrival, const DatagramHandler& inspect) {
  const Packet& fragment = arrival.fragment;
  const DatagramKey key = make_datagram_key(fragment);
  Row row = datagrams_.find(key);
  bool is_contradiction = row && contradicts_datagram(get_owner(key, *row), *row, fragment);
  if (is_contradiction &&
      fragment.time > row.get_deadline() - settings_.fragment_timeout + kStaleFragmentAge) {
    ++arrival.counters.fragment_timeouts;
    erase_datagram(std::exchange(row, {}));
    is_contradiction = false;
  }
  if (arrival.block_reason) arrival.context.drop(*arrival.block_reason);
  if (!row) row = create_row(key, arrival);
  if (!row) return;
  if (arrival.block_reason) {
    row->is_blocked = true;
    row->block_reason = *arrival.block_reason;
  }
  if (row->is_blocked) arrival.context.drop(row->block_reason);
  if (row->is_renumbered) arrival.context.set_ip_id(row->forwarded_ip_id);
  const BufferOwner owner = get_owner(key, *row);
  if (!check_overlap(arrival, owner, *row, is_contradiction)) return;

  Datagram joined = *row;
  record_fragment(joined, fragment, fragment.fragment_offset == 0 && !held_.contains(0));
  missing_.assign({0, joined.byte_count});
  missing_.remove(held_);
  missing_.remove(get_range(fragment));
  if (joined.byte_count == 0 || !missing_.is_empty()) {
    const auto hold_bytes = [&] {
      return buffers_.hold(owner, held_, fragment.fragment_offset, get_text(fragment.payload));
    };
    if (!allocate_or_evict(key, arrival, hold_bytes)) return;
    joined.allocation = row->allocation;
    *row = joined;
    return;
  }
  // Without a new identification, a copy of a dropped fragment would complete the others. So the
  // row stays, unless those were dropped as well.
  row->was_complete |= inspect_datagram(arrival, owner, joined, inspect) && !row->is_renumbered;
  if (!row->was_complete || row->is_blocked || held_.is_empty()) erase_datagram(row);
}

// Also loads held_.
bool Defragmenter::contradicts_datagram(const BufferOwner& owner, const Datagram& datagram,
                                        const Packet& fragment) {
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  if (datagram.is_void) return true;
  const Range range = get_range(fragment);
  const bool has_other_length =
      !fragment.has_more_fragments && datagram.byte_count != 0 && datagram.byte_count != range.end;
  // In IPv6 only the first fragment names the protocol.
  const bool has_other_protocol = range.begin == 0 && held_.contains(0) &&
                                  (datagram.protocol != fragment.protocol ||
                                   datagram.transport_offset != fragment.fragment_transport_offset);
  return has_other_length || has_other_protocol ||
         buffers_.conflicts_with_held(owner, held_, range.begin, get_text(fragment.payload));
}

// Returns false if the fragment was dropped.
bool Defragmenter::check_overlap(const Arrival& arrival, const BufferOwner& owner,
                                 Datagram& datagram, bool is_contradiction) {
  const Packet& fragment = arrival.fragment;
  const Range range = get_range(fragment);
  if (!datagram.is_void && (is_contradiction || held_.overlaps(range))) {
    const Range* enclosing = held_.find(range.begin);
    const bool is_duplicate =
        !is_contradiction && enclosing != nullptr && enclosing->end >= range.end;
    // RFC 5722 section 4. RFC 8200 section 4.5 exempts a duplicate.
    datagram.is_void = !fragment.is_ipv4() && !is_duplicate;
    if ((is_contradiction || datagram.is_void) && !fragment.is_hairpin) {
      ++arrival.counters.overlap_conflicts;
      report_anomaly_(fragment, arrival.context, "fragment.overlap");
    }
    if (datagram.is_void) buffers_.erase_all(owner);
  }
  const bool is_dropped =
      datagram.is_void ||
      (is_contradiction &&
       (settings_.has_drop_rules || settings_.normalizes(arrival.fragment, arrival.context)));
  if (is_dropped) arrival.context.drop(DropReason::kFragmentOverlap);
  return !is_dropped;
}

// The first bytes win. Returns whether the fragment may be dropped.
bool Defragmenter::inspect_datagram(const Arrival& arrival, const BufferOwner& owner,
                                    const Datagram& joined, const DatagramHandler& inspect) {
  const Packet& fragment = arrival.fragment;
  data_.assign(fragment.fragment_offset, '\0').append(get_text(fragment.payload));
  data_.resize(joined.byte_count);
  buffers_.copy_held(owner, held_, {0, joined.byte_count}, data_.data());
  const ByteView network = find_headers(fragment).network;
  has_route_ = joined.transport_offset != 0 || has_source_route(network);
  transport_offset_ = joined.transport_offset;
  Packet first_fragment = fragment;
  first_fragment.flow.local_port = joined.local_port;
  first_fragment.public_port = joined.public_port;
  first_fragment.fragment_transport_offset = joined.transport_offset;
  first_fragment.flow.protocol = first_fragment.protocol = joined.protocol;
  const std::optional<Packet> datagram = parse_reassembled(first_fragment, get_text_bytes(data_));
  if (!datagram) {
    if (joined.is_renumbered) arrival.context.drop(DropReason::kInvalidSegment);
    return false;
  }
  const ByteView message = get_text_bytes(data_).subspan(transport_offset_);
  return inspect(*datagram, {network, message.first(datagram->payload.data() - message.data()),
                             /*is_reassembled=*/true});
}

// Also clears held_. Returns no row at a limit.
Defragmenter::Row Defragmenter::create_row(const DatagramKey& key, const Arrival& arrival) {
  const Packet& fragment = arrival.fragment;
  const bool is_renumbered = settings_.normalizes(arrival.fragment, arrival.context) &&
                             IdentificationAllocator::can_renumber(fragment);
  const auto charge_row = [&] {
    return quotas_.charge(key.flow, arrival.pool, Resource::kFragmentBytes, kDatagramRowBytes);
  };
  if (!allocate_or_evict(key, arrival, charge_row)) {
    if (is_renumbered) IdentificationAllocator::avoid_assigned_range(fragment, arrival.context);
    return {};
  }
  const Row row = datagrams_.insert(key, fragment.time + settings_.fragment_timeout);
  row->allocation = {.id = arrival.counters.flows + ++arrival.counters.datagrams,
                     .is_inbound_pool = arrival.pool == Direction::kInbound};
  held_.intervals.clear();
  if (!is_renumbered) return row;
  const auto [ip_id, is_reused_early] = identifications_.allocate_id(fragment, arrival.context);
  row->is_renumbered = true;
  row->forwarded_ip_id = ip_id;
  if (!is_reused_early) return row;
  ++arrival.counters.identification_limit_hits;
  if (!settings_.drops_at_limit) {
    report_anomaly_(fragment, arrival.context, "fragment.limit");
    return row;
  }
  arrival.context.drop(DropReason::kInspectionLimit);
  erase_datagram(row);
  return {};
}

// Calls `allocate` until it returns true. After each failure, discards the older half of the
// subscriber's other datagrams in that direction. Without `normalize` those may then pass
// uninspected, so limit_action = "drop" discards none.
template <typename Allocate>
bool Defragmenter::allocate_or_evict(const DatagramKey& key, const Arrival& arrival,
                                     Allocate allocate) {
  if (allocate()) return true;
  ++arrival.counters.buffer_limit_hits;
  if (settings_.drops_at_limit) {
    arrival.context.drop(DropReason::kInspectionLimit);
    return false;
  }
  evictable_rows_.clear();
  datagrams_.visit_group(get_host_id(key.flow.local_address), [&](const Row& row) {
    const DatagramKey other = row.get_key();
    if (other.direction == key.direction && (other.flow != key.flow || other.ip_id != key.ip_id))
      evictable_rows_.push_back(row);
  });
  std::ranges::sort(evictable_rows_, {}, [](const Row& row) {
    return std::pair<Time, std::uint64_t>(row.get_deadline(), +row->allocation.id);
  });
  if (evict_halves(std::span(evictable_rows_), std::bind_front(&Defragmenter::erase_datagram, this),
                   allocate)) {
    return true;
  }
  if (settings_.normalizes(arrival.fragment, arrival.context))
    report_anomaly_(arrival.fragment, arrival.context, "fragment.limit");
  return false;
}

void Defragmenter::release_subscriber(const HostRange& hosts) {
  datagrams_.visit_groups(hosts.first, hosts.last, [&](const Row& row) { erase_datagram(row); });
}

void Defragmenter::erase_datagram(const Row& row) {
  const DatagramKey key = row.get_key();
  const BufferOwner owner = get_owner(key, *row);
  buffers_.erase_all(owner);
  quotas_.charge(key.flow, row->allocation.get_pool(), owner.resource, -kDatagramRowBytes);
  row.erase();
}

bool Defragmenter::has_first_fragment(const Packet& fragment) const {
  const Datagram* datagram = datagrams_.peek(make_datagram_key(fragment));
  return datagram != nullptr && datagram->protocol != 0;
}

// RFC 1071. The checksum covers the addresses that the fragments arrived with.
bool Defragmenter::has_bad_tcp_checksum(ByteView network) const {
  if (has_route_) return false;
  const ByteView message = get_text_bytes(data_).subspan(transport_offset_);
  std::uint64_t sum = kTcp + message.size();
  const auto add_bytes = [&](ByteView bytes) {
    for (std::size_t index = 0; index < bytes.size(); ++index)
      sum += bytes[index] << (index % 2 == 0 ? 8U : 0U);
  };
  add_bytes(message);
  add_bytes(network[0] >> 4U == 4 ? network.subspan(12, 8) : network.subspan(8, 32));
  return sum % 0xffff != 0;
}

}  // namespace chainkeeper::ids
