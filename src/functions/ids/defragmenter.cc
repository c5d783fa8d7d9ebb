#include "defragmenter.h"

#include <algorithm>
#include <chrono>
#include <span>
#include <utility>

namespace chainkeeper::ids {
namespace {

// A datagram counts against the buffer quota even while it holds no bytes.
constexpr std::int64_t kDatagramRowBytes = 80;

// A sender emits the fragments of a datagram together. After this long, a receiver may have
// discarded those that it has, and the sender may have used the identification again.
constexpr std::chrono::seconds kStaleFragmentAge{2};

// After a conflict, this version has the last bytes for each position. Many receivers use those,
// and so does one whose earlier fragments have timed out.
constexpr std::uint8_t kLastBytesVersion = 2;

Range get_range(const Packet& fragment) {
  return {fragment.fragment_offset,
          fragment.fragment_offset + static_cast<Position>(fragment.payload.size())};
}

}  // namespace

Defragmenter::Defragmenter(TableSetup& setup, const Settings& settings, QuotaTable& quotas,
                           BufferStore& buffers, CounterTable& counters,
                           ConflictHandler handle_conflict)
    : settings_(settings),
      quotas_(quotas),
      buffers_(buffers),
      handle_conflict_(std::move(handle_conflict)),
      datagrams_(setup, "datagrams") {
  datagrams_.set_group_function([](const DatagramKey& key) {
    return get_datagram_group(key.flow.local_address, key.direction);
  });
  datagrams_.set_expiry_handler([this, &counters](Row row, Context& /*context*/) {
    if (!row->is_later_version && !row->was_complete) ++counters.get_counters().fragment_timeouts;
    erase_datagram(row);
  });
}

// A fragment that finds only stale ones is reassembled both with and without them.
void Defragmenter::add_fragment(const Arrival& arrival, FragmentHistory& history,
                                const DatagramHandler& inspect) {
  const Packet& fragment = arrival.fragment;
  DatagramKey key = make_datagram_key(fragment);
  Row newer = datagrams_.find(key);
  key.version = 1;
  Row older = datagrams_.find(key);
  if (older && (!newer || newer.get_deadline() < older.get_deadline())) std::swap(newer, older);
  if (!newer || is_stale(newer, fragment.time)) {
    if (older) {
      // A restarted row lacks some fragments of the newer one.
      if (newer->has_completed_older) std::swap(newer, older);
      erase_datagram(newer);
    } else {
      older = newer;
    }
    key.version = older ? 1 - older.get_key().version : 0;
    newer = create_row(key, older, arrival);
  }

  key.version = kLastBytesVersion;
  Row last_bytes = datagrams_.find(key);
  if (newer && fragment.is_ipv4() && conflicts_with_row(newer, fragment)) {
    if (!last_bytes) last_bytes = copy_row(newer, key, arrival);
    // The receiver could combine the fragments in ways that none of the versions does.
    if (settings_.has_drop_rules) arrival.context.drop(DropReason::kFragmentOverlap);
  }

  inspected_data_.clear();
  older_data_.clear();
  counted_matches_.hashes.clear();
  // If the restarted row completes too, a receiver may get both versions.
  const bool follows_counted_version = newer && newer->has_completed_older &&
                                       !is_stale(newer, fragment.time) &&
                                       !(older && completes_row(older, fragment));
  if (follows_counted_version) {
    const DatagramKey newer_key = newer.get_key();
    buffers_.load(get_owner(newer_key, *newer), BlobKind::kReportedMatches,
                  counted_matches_.hashes);
  }
  std::array rows{newer, older, last_bytes};
  bool may_be_dropped = false;
  const bool is_blocked = arrival.block_reason || std::ranges::any_of(rows, [](const Row& row) {
                            return row && row->is_blocked;
                          });
  for (Row& row : rows) {
    if (!row || !join_fragment(row, arrival)) {
      row = {};
      continue;
    }
    const std::optional<Packet> datagram = assemble_datagram(row, fragment);
    const bool may_mix_datagrams =
        is_stale(row, fragment.time) || row.get_key().version == kLastBytesVersion;
    if (!datagram || has_inspected_data(row, fragment.time) ||
        (may_mix_datagrams &&
         (std::ranges::count(inspected_data_, data_) != 0 || has_bad_checksum(*datagram)))) {
      continue;
    }
    PacketHeaders headers = get_headers(*datagram, fragment);
    counted_matches_.unrepeated_hashes = counted_matches_.hashes;
    // A TCP stream inspects each position once, so no version repeats the matches of another.
    if (datagram->protocol != kTcp) headers.counted_matches = &counted_matches_;
    may_be_dropped |= inspect(*datagram, headers);
    if (&row == &rows[1]) older_data_ = data_;
    if (older || last_bytes || settings_.has_drop_rules) inspected_data_.push_back(data_);
  }
  if (settings_.has_drop_rules && !is_blocked) {
    const bool completes_datagram =
        std::ranges::any_of(rows, [](const Row& row) { return static_cast<bool>(row); });
    inspect_history(arrival, history, completes_datagram, may_be_dropped, inspect);
  }
  const bool may_complete_again = newer && !rows[0] && !older_data_.empty();
  // If the completing fragment is dropped, the receiver keeps the others, and another copy of it
  // would complete them. So the row stays too, unless those were dropped as well.
  for (const Row& row : rows) {
    if (!row) continue;
    if ((may_be_dropped || row->was_complete) && !row->is_blocked &&
        row->allocation.blob_mask != 0) {
      row->was_complete = true;
    } else if (!may_complete_again || &row != &rows[1] || !restart_older_row(row, newer)) {
      erase_datagram(row);
    }
  }
}

// The fragments of `newer` have completed a datagram with stale ones, and may complete it again. A
// receiver gets it once, and may keep the further fragments, so `older` starts again with those.
// Returns false if the quota has no room.
bool Defragmenter::restart_older_row(const Row& older, const Row& newer) {
  const DatagramKey newer_key = newer.get_key();
  if (older->is_blocked ||
      !buffers_.store(get_owner(newer_key, *newer), BlobKind::kRetainedBytes, older_data_)) {
    return false;
  }
  buffers_.store(get_owner(newer_key, *newer), BlobKind::kReportedMatches, counted_matches_.hashes);
  newer->has_completed_older = true;
  const DatagramKey older_key = older.get_key();
  buffers_.erase_all(get_owner(older_key, *older));
  older->byte_count = 0;
  older->is_later_version = older->is_restarted = true;
  older.set_deadline(newer.get_deadline() - kStaleFragmentAge - Duration(1));
  return true;
}

// Returns whether data_ has been inspected as the datagram of the older row.
bool Defragmenter::has_inspected_data(const Row& row, Time now) {
  if (!row->has_completed_older || is_stale(row, now)) return false;
  const DatagramKey key = row.get_key();
  std::vector<char> data;
  buffers_.load(get_owner(key, *row), BlobKind::kRetainedBytes, data);
  return std::ranges::equal(data, data_);
}

void Defragmenter::inspect_history(const Arrival& arrival, FragmentHistory& history,
                                   bool completes_datagram, bool may_be_dropped,
                                   const DatagramHandler& inspect) {
  const Packet& fragment = arrival.fragment;
  const auto inspect_combination = [&](const FragmentHistory::Record& first,
                                       const std::string& data) {
    if (std::ranges::count(inspected_data_, data) != 0) return may_be_dropped;
    data_ = data;
    const std::optional<Packet> datagram =
        parse_datagram({.local_port = first.local_port,
                        .public_port = first.public_port,
                        .transport_offset = first.transport_offset,
                        .protocol = first.protocol},
                       fragment);
    if (!datagram || has_bad_checksum(*datagram)) return false;
    PacketHeaders headers = get_headers(*datagram, fragment);
    // A TCP stream inspects each position once, so it must raise its alerts now.
    headers.is_speculative = datagram->protocol != kTcp;
    return inspect(*datagram, headers);
  };
  if (!history.add_fragment(fragment, arrival.pool, completes_datagram, inspect_combination)) {
    handle_conflict_(fragment, arrival.context);
    arrival.context.drop(DropReason::kFragmentOverlap);
  }
}

PacketHeaders Defragmenter::get_headers(const Packet& datagram, const Packet& fragment) const {
  const ByteView message = get_text_bytes(data_).subspan(transport_offset_);
  return {find_headers(fragment).network, message.first(datagram.payload.data() - message.data()),
          /*is_reassembled=*/true, has_route_};
}

bool Defragmenter::conflicts_with_row(const Row& row, const Packet& fragment) {
  const DatagramKey key = row.get_key();
  const BufferOwner owner = get_owner(key, *row);
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  return buffers_.conflicts_with_held(owner, held_, fragment.fragment_offset,
                                      get_text(fragment.payload));
}

// Requires that held_ has the ranges of `original`. Returns no row if the quota has no room.
Defragmenter::Row Defragmenter::copy_row(const Row& original, const DatagramKey& key,
                                         const Arrival& arrival) {
  const Row row = create_row(key, original, arrival);
  if (!row) return row;
  const Allocation allocation = row->allocation;
  *row = *original;
  row->allocation = allocation;
  row->is_later_version = row->uses_fragment_quota = true;
  const DatagramKey original_key = original.get_key();
  RangeSet copied;
  for (const Range& range : held_.intervals) {
    data_.resize(range.get_size());
    buffers_.copy_held(get_owner(original_key, *original), held_, range, data_.data());
    allocate_or_evict(key, arrival, [&] {
      return buffers_.hold(get_owner(key, *row), copied, range.begin, data_);
    });
  }
  return row;
}

void Defragmenter::record_fragment(Datagram& datagram, const Packet& fragment, bool is_first) {
  if (is_first) {
    datagram.local_port = fragment.flow.local_port;
    datagram.public_port = fragment.public_port;
    datagram.transport_offset = fragment.fragment_transport_offset;
    datagram.protocol = fragment.protocol;
  }
  if (!fragment.has_more_fragments && datagram.byte_count == 0)
    datagram.byte_count = get_range(fragment).end;
}

// Requires that held_ has the ranges of `datagram`.
bool Defragmenter::completes_held_ranges(Datagram datagram, const Packet& fragment) {
  record_fragment(datagram, fragment, /*is_first=*/false);
  missing_.assign({0, datagram.byte_count});
  missing_.remove(held_);
  missing_.remove(get_range(fragment));
  return datagram.byte_count != 0 && missing_.is_empty();
}

bool Defragmenter::completes_row(const Row& row, const Packet& fragment) {
  const DatagramKey key = row.get_key();
  buffers_.load(get_owner(key, *row), BlobKind::kHeldRanges, held_.intervals);
  return completes_held_ranges(*row, fragment);
}

// Returns true, without storing the fragment, if it completes the datagram.
bool Defragmenter::join_fragment(const Row& row, const Arrival& arrival) {
  const Packet& fragment = arrival.fragment;
  if (arrival.block_reason) {
    row->is_blocked = true;
    row->block_reason = *arrival.block_reason;
  }
  if (row->is_blocked) arrival.context.drop(row->block_reason);
  const DatagramKey key = row.get_key();
  const BufferOwner owner = get_owner(key, *row);
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  const bool replaces_bytes = key.version == kLastBytesVersion;
  if (!replaces_bytes && !row->is_restarted && !check_overlap(arrival, owner, *row)) return false;
  const bool is_first = fragment.fragment_offset == 0 && !held_.contains(0);
  if (completes_held_ranges(*row, fragment)) return true;
  const auto hold_bytes = [&] {
    return buffers_.hold(owner, held_, fragment.fragment_offset, get_text(fragment.payload),
                         replaces_bytes);
  };
  if (allocate_or_evict(key, arrival, hold_bytes)) record_fragment(*row, fragment, is_first);
  return false;
}

// Requires that join_fragment has just returned true.
std::optional<Packet> Defragmenter::assemble_datagram(const Row& row, const Packet& fragment) {
  Datagram joined = *row;
  record_fragment(joined, fragment, fragment.fragment_offset == 0 && !held_.contains(0));
  data_.assign(fragment.fragment_offset, '\0').append(get_text(fragment.payload));
  data_.resize(joined.byte_count);
  const DatagramKey key = row.get_key();
  if (key.version == kLastBytesVersion) held_.remove(get_range(fragment));
  buffers_.copy_held(get_owner(key, *row), held_, {0, joined.byte_count}, data_.data());
  return parse_datagram(joined, fragment);
}

// Parses data_ with the fields that `joined` has from its first fragment.
std::optional<Packet> Defragmenter::parse_datagram(const Datagram& joined, const Packet& fragment) {
  has_route_ = joined.transport_offset != 0 || has_source_route(find_headers(fragment).network);
  transport_offset_ = joined.transport_offset;
  Packet first_fragment = fragment;
  first_fragment.flow.local_port = joined.local_port;
  first_fragment.public_port = joined.public_port;
  first_fragment.fragment_transport_offset = joined.transport_offset;
  first_fragment.flow.protocol = first_fragment.protocol = joined.protocol;
  return parse_reassembled(first_fragment, get_text_bytes(data_));
}

Defragmenter::Row Defragmenter::create_row(const DatagramKey& key, const Row& older,
                                           const Arrival& arrival) {
  const auto charge_row = [&] {
    return quotas_.charge(key.flow, arrival.pool, Resource::kFragmentBytes, kDatagramRowBytes);
  };
  if (!allocate_or_evict(key, arrival, charge_row)) return {};
  const Row row = datagrams_.insert(key, arrival.fragment.time + settings_.fragment_timeout);
  row->is_later_version = static_cast<bool>(older);
  row->allocation = {.id = older ? older->allocation.id ^ Allocation::kSecondIdBit
                                 : arrival.counters.flows + ++arrival.counters.datagrams,
                     .is_inbound_pool = arrival.pool == Direction::kInbound};
  row->uses_fragment_quota = true;
  return row;
}

// Calls `allocate` until it returns true. After each failure, discards the older half of the
// subscriber's other datagrams in that direction. A datagram that loses its first fragments passes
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
  datagrams_.visit_group(get_datagram_group(key.flow.local_address, key.direction),
                         [&](const Row& row) {
                           const DatagramKey other = row.get_key();
                           if (other.flow != key.flow || other.ip_id != key.ip_id)
                             evictable_rows_.push_back(row);
                         });
  std::ranges::sort(evictable_rows_, {}, [](const Row& row) {
    return std::pair<Time, std::uint64_t>(row.get_deadline(), +row->allocation.id);
  });
  return evict_halves(std::span(evictable_rows_),
                      std::bind_front(&Defragmenter::erase_datagram, this), allocate);
}

// Returns false if the fragment was dropped.
bool Defragmenter::check_overlap(const Arrival& arrival, const BufferOwner& owner,
                                 Datagram& datagram) {
  const Packet& fragment = arrival.fragment;
  const Range range = get_range(fragment);
  const bool has_other_length = !fragment.has_more_fragments && !datagram.is_void &&
                                datagram.byte_count != 0 && datagram.byte_count != range.end;
  if (has_other_length || held_.overlaps(range)) {
    const bool differs =
        has_other_length ||
        buffers_.conflicts_with_held(owner, held_, range.begin, get_text(fragment.payload));
    const Range* enclosing = held_.find(range.begin);
    const bool is_duplicate = !differs && enclosing != nullptr && enclosing->end >= range.end;
    // RFC 5722 section 4. RFC 8200 section 4.5 exempts a duplicate.
    datagram.is_void = !fragment.is_ipv4() && !is_duplicate;
    if (differs || datagram.is_void) handle_conflict_(fragment, arrival.context);
    if (datagram.is_void) buffers_.erase_all(owner);
  }
  if (datagram.is_void) arrival.context.drop(DropReason::kFragmentOverlap);
  return !datagram.is_void;
}

void Defragmenter::release_subscriber(const IpAddress& subscriber) {
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    datagrams_.visit_group(get_datagram_group(subscriber, direction),
                           [&](const Row& row) { erase_datagram(row); });
  }
}

void Defragmenter::erase_datagram(const Row& row) {
  const DatagramKey key = row.get_key();
  const BufferOwner owner = get_owner(key, *row);
  buffers_.erase_all(owner);
  quotas_.charge(key.flow, row->allocation.get_pool(), owner.resource, -kDatagramRowBytes);
  row.erase();
}

BufferOwner Defragmenter::get_owner(const DatagramKey& key, Datagram& datagram) {
  // The last version shares its ID with another.
  return {key.flow, datagram.allocation,
          key.version == kLastBytesVersion ? reverse_direction(key.direction) : key.direction,
          datagram.uses_fragment_quota ? Resource::kFragmentBytes : Resource::kBufferBytes};
}

bool Defragmenter::has_first_fragment(const Packet& fragment) const {
  for (DatagramKey key = make_datagram_key(fragment); key.version < kLastBytesVersion;
       ++key.version) {
    const Datagram* datagram = datagrams_.peek(key);
    if (datagram != nullptr && datagram->protocol != 0) return true;
  }
  return false;
}

bool Defragmenter::is_stale(const Row& row, Time now) const {
  return now > row.get_deadline() - settings_.fragment_timeout + kStaleFragmentAge;
}

// RFC 1071. The checksum covers the addresses that the fragments arrived with.
bool Defragmenter::has_bad_checksum(const Packet& datagram) const {
  constexpr std::size_t kUdpChecksumOffset = 6;
  if (has_route_) return false;
  const ByteView message = get_text_bytes(data_).subspan(transport_offset_);
  const std::uint8_t protocol = datagram.protocol;
  if (protocol == kUdp ? load_big_endian16(&message[kUdpChecksumOffset]) == 0
                       : protocol != kTcp && protocol != kIcmp && protocol != kIcmpV6) {
    return false;
  }
  std::uint64_t sum = 0;
  const auto add_bytes = [&](ByteView bytes) {
    for (std::size_t index = 0; index < bytes.size(); ++index)
      sum += bytes[index] << (index % 2 == 0 ? 8U : 0U);
  };
  // The length in a UDP header may be less than that of the data.
  const std::size_t byte_count = datagram.payload.data() + datagram.payload.size() - message.data();
  add_bytes(message.first(byte_count));
  if (protocol != kIcmp) {
    const bool has_public_address = datagram.is_translated && !datagram.is_outbound();
    const IpAddress local_address = has_public_address
                                        ? IpAddress::from_ipv4(datagram.public_address)
                                        : datagram.flow.local_address;
    // The prefix of an IPv4-mapped address adds 0xffff, which is zero in this arithmetic.
    add_bytes(get_bytes(local_address));
    add_bytes(get_bytes(datagram.flow.remote_address));
    sum += protocol + byte_count;
  }
  return sum % 0xffff != 0;
}

}  // namespace chainkeeper::ids
