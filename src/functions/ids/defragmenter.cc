#include "defragmenter.h"

#include "events.h"
#include "flow.h"

namespace chainkeeper::ids {
namespace {

// A datagram counts against the buffer quota even while it holds no bytes.
constexpr std::int64_t kDatagramRowBytes = 80;

Range get_range(const Packet& fragment) {
  return {fragment.fragment_offset,
          fragment.fragment_offset + static_cast<Position>(fragment.payload.size())};
}

}  // namespace

Defragmenter::Defragmenter(TableSetup& setup, const Settings& settings, QuotaTable& quotas,
                           BufferStore& buffers, CounterTable& counters)
    : settings_(settings), quotas_(quotas), buffers_(buffers), datagrams_(setup, "datagrams") {
  datagrams_.set_expiry_handler([this, &counters](Row row, Context& /*context*/) {
    ++counters.get_counters().fragment_timeouts;
    release(row);
  });
}

std::optional<Packet> Defragmenter::add_fragment(const Packet& fragment, Direction pool,
                                                 std::optional<DropReason> block_reason,
                                                 Context& context, Counters& counters) {
  const DatagramKey key{
      .flow = {.local_address = fragment.flow.local_address,
               .remote_address = fragment.flow.remote_address,
               .protocol = fragment.is_ipv4() ? fragment.protocol : std::uint8_t{0}},
      .ip_id = fragment.ip_id,
      .direction = fragment.direction};
  const auto note_limit = [&] {
    ++counters.buffer_limit_hits;
    if (settings_.drops_at_limit) context.drop(DropReason::kInspectionLimit);
    return std::nullopt;
  };
  const Row row = find_or_create(key, pool, fragment.time, counters);
  if (!row) return note_limit();
  if (block_reason) {
    row->is_blocked = true;
    row->block_reason = *block_reason;
  }
  if (row->is_blocked) context.drop(row->block_reason);
  const BufferOwner owner{key.flow, row->allocation, key.direction};
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  if (!check_overlap(fragment, owner, *row, context, counters)) return std::nullopt;
  const bool is_first = fragment.fragment_offset == 0 && !held_.contains(0);
  if (!buffers_.hold(owner, held_, fragment.fragment_offset, get_text(fragment.payload)))
    return note_limit();
  if (is_first) {
    row->local_port = fragment.flow.local_port;
    row->public_port = fragment.public_port;
    row->transport_offset = fragment.fragment_transport_offset;
    row->protocol = fragment.protocol;
  }
  if (!fragment.has_more_fragments && row->byte_count == 0)
    row->byte_count = get_range(fragment).end;
  const Range whole{0, row->byte_count};
  if (whole.is_empty() || held_.intervals[0].intersect(whole) != whole) return std::nullopt;

  data_.resize(whole.end);
  buffers_.copy_held(owner, held_, whole, data_.data());
  transport_offset_ = row->transport_offset;
  Packet first_fragment = fragment;
  first_fragment.flow.local_port = row->local_port;
  first_fragment.public_port = row->public_port;
  first_fragment.fragment_transport_offset = row->transport_offset;
  first_fragment.flow.protocol = first_fragment.protocol = row->protocol;
  release(row);
  row.erase();
  return parse_reassembled(first_fragment, get_text_bytes(data_));
}

Defragmenter::Row Defragmenter::find_or_create(const DatagramKey& key, Direction pool, Time now,
                                               Counters& counters) {
  if (const Row row = datagrams_.find(key)) return row;
  if (!quotas_.charge(key.flow, pool, Resource::kBufferBytes, kDatagramRowBytes)) return {};
  const Row row = datagrams_.insert(key, now + settings_.fragment_timeout);
  row->allocation = {.id = counters.flows + ++counters.datagrams,
                     .is_inbound_pool = pool == Direction::kInbound};
  return row;
}

// Returns false if the fragment was dropped.
bool Defragmenter::check_overlap(const Packet& fragment, const BufferOwner& owner,
                                 Datagram& datagram, Context& context, Counters& counters) {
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
    if (differs || datagram.is_void)
      report_overlap_conflict(fragment, context, counters, "fragment.overlap");
    if (datagram.is_void) buffers_.erase_all(owner);
  }
  if (datagram.is_void) context.drop(DropReason::kFragmentOverlap);
  return !datagram.is_void;
}

void Defragmenter::release(const Row& row) {
  const DatagramKey key = row.get_key();
  buffers_.erase_all({key.flow, row->allocation, key.direction});
  quotas_.charge(key.flow, row->allocation.get_pool(), Resource::kBufferBytes, -kDatagramRowBytes);
}

// RFC 9293 section 3.1. The checksum covers the addresses that the fragments arrived with.
bool Defragmenter::has_valid_checksum(const Packet& datagram) const {
  const bool has_public_address = datagram.is_translated && !datagram.is_outbound();
  const IpAddress local_address = has_public_address ? IpAddress::from_ipv4(datagram.public_address)
                                                     : datagram.flow.local_address;
  const ByteView segment = get_text_bytes(data_).subspan(transport_offset_);
  // The prefix of an IPv4-mapped address adds 0xffff, which is zero in this arithmetic.
  std::uint64_t sum = kTcp + segment.size();
  for (const ByteView bytes :
       {get_bytes(local_address), get_bytes(datagram.flow.remote_address), segment}) {
    for (std::size_t index = 0; index < bytes.size(); ++index)
      sum += bytes[index] << (index % 2 == 0 ? 8U : 0U);
  }
  return sum % 0xffff == 0;
}

}  // namespace chainkeeper::ids
