#include "early_segments.h"

#include <algorithm>

#include "stage_search.h"
#include "unacknowledged_bytes.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxEarlyMatchCount = 1024;
// Once this many headers are stored, all bytes count as those of the current connection.
constexpr std::size_t kMaxEarlySegmentCount = 128;

BufferOwner make_early_owner(const FlowKey& key, Allocation& allocation, Direction direction) {
  return {key, allocation, direction, Resource::kEarlyBytes};
}

Range get_initial_window(const RangeSet& held, const Packet& syn_ack) {
  const Position origin = unwrap_sequence(held, get_payload_sequence(syn_ack));
  return {origin, origin + kMaxEarlyDataOffset};
}

}  // namespace

EarlySegments::EarlySegments(TableSetup& setup, const Settings& settings, BufferStore& buffers)
    : settings_(settings), buffers_(buffers), owners_(setup, "early_segments") {
  owners_.set_expiry_handler([this](const Row& row, Context& /*context*/) { erase_row(row); });
}

bool EarlySegments::add_segment(const Inspection& inspection,
                                const std::vector<std::uint64_t>& rule_hashes) {
  const Packet& packet = inspection.packet;
  const Time deadline = packet.time + settings_.closed_timeout;
  Row row = owners_.find(packet.flow);
  if (packet.payload.empty() && (!row || rule_hashes.empty())) return true;
  if (!row) {
    row = owners_.insert(packet.flow, deadline);
    *row = buffers_.create_allocation(inspection.flow.allocation.get_pool());
  }
  row.set_deadline(std::max(row.get_deadline(), deadline));
  const BufferOwner owner = make_early_owner(packet.flow, *row, packet.direction);
  load_state(owner);
  const Position begin = unwrap_sequence(held_, packet.tcp_sequence);
  // With a drop rule, bytes that contradict forwarded ones pass only in another connection.
  if (!buffers_.hold(owner, held_, begin, get_text(packet.payload),
                     /*replaces_bytes=*/settings_.has_payload_drop_rules)) {
    if (row->blob_mask == 0) row.erase();
    return false;
  }
  for (const std::uint64_t rule_hash : rule_hashes) {
    if (matches_.size() < kMaxEarlyMatchCount) matches_.push_back({begin, rule_hash});
  }
  if (!rule_hashes.empty()) buffers_.store(owner, BlobKind::kReportedMatches, matches_);
  const SegmentHeader header{{begin, begin + std::ssize(packet.payload)},
                             packet.tcp_acknowledgement};
  if (!settings_.has_payload_drop_rules || packet.payload.empty() ||
      std::ranges::count(headers_, header) != 0)
    return true;
  headers_.push_back(header);
  return headers_.size() > kMaxEarlySegmentCount ||
         buffers_.store(owner, BlobKind::kAcknowledgement, headers_);
}

// A late segment of an earlier connection acknowledges none of the client's current bytes.
bool EarlySegments::conflicts_with_segment(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  const Row row = owners_.find(packet.flow);
  if (!row || packet.payload.empty()) return false;
  const BufferOwner owner = make_early_owner(packet.flow, *row, packet.direction);
  load_state(owner);
  const Window segment{.bytes = get_text(packet.payload),
                       .begin = unwrap_sequence(held_, packet.tcp_sequence)};
  if (!buffers_.conflicts_with_held(owner, held_, segment.begin, segment.bytes)) return false;
  const Stream& client = inspection.flow.get_stream(reverse_direction(packet.direction));
  return headers_.size() == kMaxEarlySegmentCount ||
         std::ranges::any_of(headers_, [&](const SegmentHeader& header) {
           const auto acknowledgement = static_cast<std::uint32_t>(header.acknowledgement);
           const bool is_current = acknowledgement == packet.tcp_acknowledgement ||
                                   (client.has_origin &&
                                    acknowledgement - client.origin_sequence < kMaxEarlyDataOffset);
           const Range range = header.range.intersect({segment.begin, segment.get_end()});
           return is_current && !range.is_empty() &&
                  buffers_.conflicts_with_held(owner, held_, range.begin, segment.get_bytes(range));
         });
}

bool EarlySegments::has_bytes(const Packet& syn_ack) {
  const Row row = owners_.find(syn_ack.flow);
  if (!row) return false;
  load_state(make_early_owner(syn_ack.flow, *row, syn_ack.direction));
  return held_.overlaps(get_initial_window(held_, syn_ack));
}

bool EarlySegments::has_first_byte(const Packet& syn_ack) {
  return has_bytes(syn_ack) && held_.contains(get_initial_window(held_, syn_ack).begin);
}

void EarlySegments::extend_timeout(const Packet& syn_ack) {
  if (!has_bytes(syn_ack)) return;
  const Row row = owners_.find(syn_ack.flow);
  row.set_deadline(std::max(row.get_deadline(), syn_ack.time + settings_.unanswered_timeout));
}

std::vector<EarlySegments::Run> EarlySegments::take_runs(const Packet& syn_ack,
                                                         std::vector<std::uint64_t>& rule_hashes) {
  std::vector<Run> runs;
  const Row row = owners_.find(syn_ack.flow);
  if (!row) return runs;
  const BufferOwner owner = make_early_owner(syn_ack.flow, *row, syn_ack.direction);
  load_state(owner);
  const Range window = get_initial_window(held_, syn_ack);
  for (const Range& held : held_.intervals) {
    const Range range = held.intersect(window);
    if (range.is_empty()) continue;
    runs.push_back({static_cast<std::uint32_t>(range.begin), std::string(range.get_size(), '\0')});
    buffers_.copy_held(owner, held_, range, runs.back().bytes.data());
  }
  rule_hashes.clear();
  for (const EarlyMatch& match : matches_) {
    if (match.position >= window.begin && match.position < window.end) {
      rule_hashes.push_back(match.rule_hash);
    }
  }
  // A later connection may repeat this initial sequence number.
  held_.remove(window);
  if (!runs.empty() && held_.is_empty()) erase_row(row);
  return runs;
}

void EarlySegments::release_subscriber(const IpAddress& subscriber) {
  owners_.visit_subscriber_rows(subscriber, [this](const Row& row) { erase_row(row); });
}

void EarlySegments::load_state(const BufferOwner& owner) {
  buffers_.load(owner, BlobKind::kHeldRanges, held_.intervals);
  buffers_.load(owner, BlobKind::kReportedMatches, matches_);
  buffers_.load(owner, BlobKind::kAcknowledgement, headers_);
}

void EarlySegments::erase_row(const Row& row) {
  const FlowKey key = row.get_key();
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    buffers_.erase_all(make_early_owner(key, *row, direction));
  }
  row.erase();
}

}  // namespace chainkeeper::ids
