#include "runtime/waiver_table.h"

#include <algorithm>
#include <span>

#include "packet/datagram_hash.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kBarrierSlotCount = 2048;
constexpr std::size_t kEntriesPerWaiver = 3;
constexpr std::size_t kLookupGroupSize = 16;
constexpr std::uint32_t kWaivedSequenceCount = 1U << 30U;
constexpr Duration kSweepInterval = std::chrono::seconds(1);

// RFC 9000 section 15 and RFC 9369 section 3.1.
bool is_quic_handshake(ByteView payload) {
  if (payload.size() < 5 || !has_quic_long_header(payload)) return false;
  const std::uint32_t version = load_big_endian32(&payload[1]);
  return version == 1 || version == 0x6b33'43cf;
}

// Any fragment of a TCP segment can complete a SYN.
bool can_start_connection(const Packet& packet) {
  if (packet.protocol == kUdp) return is_quic_handshake(packet.payload);
  return packet.is_fragment() || (packet.tcp_flags & kTcpSyn) != 0;
}

constexpr bool withdraws_waivers(RecordKind kind) {
  return kind > RecordKind::kTick && kind != RecordKind::kLoss;
}

}  // namespace

SharedBytes WaiverTable::omit_payloads(const SharedBytes& frame, std::size_t prefix_byte_count,
                                       std::uint64_t end, std::optional<Time> live_time,
                                       OmissionCounters& counters) {
  omissions_.clear();
  ByteReader reader(frame.get_view().subspan(prefix_byte_count));
  omit_every_payload(reader);
  while ((!entries_.empty() || tracker_.has_pending_flows()) && !reader.is_at_end()) {
    std::size_t count = 0;
    while (count < group_.size() && !reader.is_at_end()) read_candidate(reader, group_[count++]);
    for (const Candidate& candidate : std::span(group_).first(count)) {
      ++next_record_number_;
      advance_time(live_time.value_or(candidate.record.time));
      if (candidate.is_parsed) examine_packet(candidate);
      if (withdraws_waivers(candidate.record.kind)) withdraw_all();
    }
  }
  next_record_number_ = end;
  return omissions_.empty() ? frame : copy_without_omissions(frame, prefix_byte_count, counters);
}

SharedBytes WaiverTable::restore_payloads(const SharedBytes& frame, const SharedBytes& shortened,
                                          std::size_t prefix_byte_count) const {
  if (!tracker_.has_pending_flows()) return frame;
  SharedBytes result = SharedBytes::copy_from(frame.get_view());
  ByteReader shortened_reader(shortened.get_view().subspan(prefix_byte_count));
  for (ByteReader reader(frame.get_view().subspan(prefix_byte_count)); !reader.is_at_end();) {
    const ByteView body = read_record(reader).body;
    const Record sent = read_record(shortened_reader);
    if (sent.is_payload_omitted || sent.follows_omission)
      mark_follows_omission(
          {result.get_mutable_data() + (body.data() - frame.data()), body.size()});
  }
  return result;
}

void WaiverTable::apply_waiver(const PayloadWaiver& waiver, std::uint64_t record_number, Time time,
                               std::uint32_t payload_stage_mask) {
  const std::uint64_t flow_hash = hash_flow(waiver.flow, waiver.direction);
  if (waiver.lifetime == Duration::zero()) {
    entries_.erase(flow_hash);
    return;
  }
  time_ = std::max(time_, time);
  if ((payload_stage_mask & ~waiver.stage_mask) != 0 || !reserve_entries()) {
    return;
  }
  Entry entry{time + waiver.lifetime, record_number + 1, waiver.tcp_sequence};
  // A pair outlives its waivers, so that their renewal takes effect at once.
  const Time pair_expiry = time_ + 2 * waiver.lifetime;
  latest_expiry_ = std::max(latest_expiry_, pair_expiry);
  const std::array pair_hashes{
      hash_address_pair(waiver.flow.local_address, waiver.flow.remote_address),
      hash_address_pair(waiver.translated_address, waiver.translated_remote_address)};
  bool knows_later_barriers = true;
  for (std::size_t index = 0; index < pair_hashes.size(); ++index) {
    const std::uint64_t hash = pair_hashes[index];
    Entry& pair = entries_.try_emplace(hash, Entry{pair_expiry, next_record_number_}).first->second;
    pair.expiry = std::max(pair.expiry, pair_expiry);
    knows_later_barriers &= pair.first_record_number <= entry.first_record_number;
    entry.barrier_indexes[index] = hash % kBarrierSlotCount;
  }
  if (knows_later_barriers) entries_.insert_or_assign(flow_hash, entry);
}

void WaiverTable::advance_time(Time time) {
  time_ = std::max(time_, time);
  if (time_ >= latest_expiry_) entries_.clear();
}

std::uint64_t WaiverTable::hash_flow(const FlowKey& flow, Direction direction) const {
  return mix_hash(hash_value(flow, hash_seed_), static_cast<std::uint64_t>(direction));
}

std::uint64_t WaiverTable::hash_address_pair(const IpAddress& local,
                                             const IpAddress& remote) const {
  return hash_value(std::array{local, remote}, hash_seed_);
}

// No function can refuse these packets, or see their checksums.
void WaiverTable::omit_every_payload(ByteReader& reader) {
  Packet packet;
  for (; is_all_waived_ && !reader.is_at_end(); ++next_record_number_) {
    const Record record = read_record(reader);
    if (withdraws_waivers(record.kind)) withdraw_all();
    if (!is_packet(record.kind) || record.is_resumed ||
        parse_packet(record.body, get_direction(record.kind), packet) != ParseError::kNone ||
        !has_separable_payload(packet)) {
      continue;
    }
    omissions_.push_back({record.body.data() - kRecordHeaderBytes,
                          static_cast<std::uint16_t>(packet.payload.data() - record.body.data()),
                          static_cast<std::uint16_t>(record.body.size())});
  }
}

void WaiverTable::read_candidate(ByteReader& reader, Candidate& candidate) const {
  auto& [record, packet, flow_hash, is_parsed] = candidate;
  record = read_record(reader);
  is_parsed = is_packet(record.kind) &&
              parse_packet(record.body, get_direction(record.kind), packet) == ParseError::kNone;
  flow_hash.reset();
  if (!is_parsed || record.is_resumed || !is_omittable(packet)) return;
  flow_hash = hash_flow(packet.flow, packet.direction);
  entries_.prefetch(*flow_hash);
}

void WaiverTable::examine_packet(const Candidate& candidate) {
  const auto& [record, packet, flow_hash, is_parsed] = candidate;
  if (flow_hash) {
    if (is_waived(*flow_hash, packet.tcp_sequence) && has_valid_checksum(packet)) {
      return add_omission(record, *flow_hash, packet.payload.data() - record.body.data());
    }
  } else if (can_start_connection(packet)) {
    const std::uint64_t hash =
        hash_address_pair(packet.flow.local_address, packet.flow.remote_address);
    if (entries_.contains(hash)) barrier_ends_[hash % kBarrierSlotCount] = next_record_number_;
  }
  if (tracker_.has_pending_flows()) order_whole_packet(candidate);
}

std::uint64_t WaiverTable::hash_flow_or_datagram(const Packet& packet) const {
  return packet.fragment_offset == 0 ? hash_flow(packet.flow, packet.direction)
                                     : hash_datagram(packet, hash_seed_);
}

// A SYN or RST would be refused even if no earlier packet was.
void WaiverTable::order_whole_packet(const Candidate& candidate) {
  const Packet& packet = candidate.packet;
  const std::size_t byte_count = candidate.record.body.size();
  if (candidate.record.is_resumed || packet.is_icmp_error ||
      (packet.tcp_flags & (kTcpSyn | kTcpRst)) != 0 ||
      byte_count + sizeof(Resumption) > kMaxPacketBytes) {
    return;
  }
  const std::uint64_t hash =
      candidate.flow_hash ? *candidate.flow_hash : hash_flow_or_datagram(packet);
  if (!tracker_.can_overtake(hash, next_record_number_ - 1)) return;
  add_omission(candidate.record, hash, byte_count);
  if (packet.has_more_fragments && packet.fragment_offset == 0)
    tracker_.add_first_fragment(hash_datagram(packet, hash_seed_), hash, next_record_number_ - 1);
}

void WaiverTable::add_omission(const Record& record, std::uint64_t flow_hash,
                               std::size_t kept_byte_count) {
  omissions_.push_back({record.body.data() - kRecordHeaderBytes,
                        static_cast<std::uint16_t>(kept_byte_count),
                        static_cast<std::uint16_t>(record.body.size())});
  if (orders_refusals_) tracker_.add_refusable_packet(flow_hash, next_record_number_ - 1);
}

void WaiverTable::add_resubmission(ByteView bytes, Direction direction,
                                   std::uint64_t record_number) {
  Packet packet;
  if (!orders_refusals_ || parse_packet(bytes, direction, packet) != ParseError::kNone) return;
  if (packet.fragment_offset == 0)
    tracker_.add_resubmission(hash_flow(packet.flow, direction), record_number);
  if (packet.is_fragment())
    tracker_.add_resubmission(hash_datagram(packet, hash_seed_), record_number);
}

bool WaiverTable::is_waived(std::uint64_t flow_hash, std::uint32_t tcp_sequence) const {
  const auto found = entries_.find(flow_hash);
  if (found == entries_.end()) return false;
  const Entry& entry = found->second;
  return time_ < entry.expiry && tcp_sequence - entry.first_tcp_sequence < kWaivedSequenceCount &&
         std::ranges::all_of(entry.barrier_indexes, [&](std::uint16_t index) {
           return barrier_ends_[index] <= entry.first_record_number;
         });
}

SharedBytes WaiverTable::copy_without_omissions(const SharedBytes& frame,
                                                std::size_t prefix_byte_count,
                                                OmissionCounters& counters) const {
  std::size_t omitted_byte_count = 0;
  for (const Omission& omission : omissions_) {
    omitted_byte_count += omission.body_byte_count - omission.header_byte_count;
  }
  counters.byte_count += omitted_byte_count;

  SharedBytes result = SharedBytes::allocate(frame.size() - omitted_byte_count);
  const std::uint8_t* input = frame.data() + prefix_byte_count;
  std::uint8_t* output = result.get_mutable_data() + prefix_byte_count;
  for (const Omission& omission : omissions_) {
    const std::size_t byte_count = kRecordHeaderBytes + omission.header_byte_count;
    output = std::copy(input, omission.record + byte_count, output);
    const MutableByteView body{output - omission.header_byte_count, output};
    if (omission.header_byte_count < omission.body_byte_count) {
      mark_payload_omitted(body);
      ++counters.record_count;
    } else {
      mark_follows_omission(body);
    }
    input = omission.record + kRecordHeaderBytes + omission.body_byte_count;
  }
  std::copy(input, frame.data() + frame.size(), output);
  return result;
}

// Returns whether a waiver fits.
bool WaiverTable::reserve_entries() {
  const auto is_full = [&] { return entries_.size() + kEntriesPerWaiver > max_entry_count_; };
  if (entries_.size() > 2 * swept_entry_count_ || (is_full() && time_ >= next_sweep_time_)) {
    absl::erase_if(entries_, [&](const auto& item) { return item.second.expiry <= time_; });
    swept_entry_count_ = entries_.size();
    next_sweep_time_ = time_ + kSweepInterval;
  }
  if (is_full()) return false;
  barrier_ends_.resize(kBarrierSlotCount);
  group_.resize(kLookupGroupSize);
  return true;
}

}  // namespace chainkeeper
