#include "ambiguous_segments.h"

#include <cstdint>
#include <string_view>

#include "matcher.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxAmbiguousBytes = 16 << 10;

struct AmbiguousSegmentHeader {
  std::uint32_t sequence = 0;
  std::uint32_t byte_count = 0;
};

void append_segment_record(std::string& records, std::uint32_t sequence, std::string_view payload) {
  const AmbiguousSegmentHeader header{sequence, static_cast<std::uint32_t>(payload.size())};
  records.append(get_text(get_bytes(header))).append(payload);
}

// Calls `visit(Window)` for each record. The positions are relative to `base_sequence`.
template <typename Visit>
void visit_segment_records(const std::vector<char>& records, std::uint32_t base_sequence,
                           Visit visit) {
  for (std::string_view rest(records.data(), records.size()); !rest.empty();) {
    const auto header = load_unaligned<AmbiguousSegmentHeader>(get_text_bytes(rest).data());
    visit(Window{.bytes = rest.substr(sizeof(header), header.byte_count),
                 .begin = static_cast<std::int32_t>(header.sequence - base_sequence)});
    rest.remove_prefix(sizeof(header) + header.byte_count);
  }
}

}  // namespace

bool AmbiguousSegments::add_segment(const Inspection& inspection) {
  buffers_.load(inspection.get_owner(), RareBlobKind::kAmbiguousSegments, records_);
  if (records_.size() >= kMaxAmbiguousBytes) return false;
  kept_records_.assign(records_.begin(), records_.end());
  append_segment_record(kept_records_, get_payload_sequence(inspection.packet),
                        get_text(inspection.packet.payload));
  inspection.flow.has_rare_blobs = true;
  return buffers_.store(inspection.get_owner(), RareBlobKind::kAmbiguousSegments, kept_records_);
}

bool AmbiguousSegments::conflicts_with_segment(const Inspection& inspection) {
  buffers_.load(inspection.get_owner(), RareBlobKind::kAmbiguousSegments, records_);
  const Window segment{.bytes = get_text(inspection.packet.payload)};
  bool has_conflict = false;
  visit_segment_records(records_, get_payload_sequence(inspection.packet), [&](const Window& kept) {
    const Range overlap = Range{kept.begin, kept.get_end()}.intersect({0, segment.get_end()});
    has_conflict |= !overlap.is_empty() && kept.get_bytes(overlap) != segment.get_bytes(overlap);
  });
  return has_conflict;
}

void AmbiguousSegments::release_acknowledged(const Inspection& inspection) {
  const BufferOwner peer = inspection.get_owner(reverse_direction(inspection.packet.direction));
  buffers_.load(peer, RareBlobKind::kAmbiguousSegments, records_);
  kept_records_.clear();
  const std::uint32_t acknowledgement = inspection.packet.tcp_acknowledgement;
  visit_segment_records(records_, acknowledgement, [&](const Window& kept) {
    if (kept.get_end() <= 0) return;
    append_segment_record(kept_records_, acknowledgement + kept.begin, kept.bytes);
  });
  if (kept_records_.size() < records_.size()) {
    buffers_.store(peer, RareBlobKind::kAmbiguousSegments, kept_records_);
  }
}

}  // namespace chainkeeper::ids
