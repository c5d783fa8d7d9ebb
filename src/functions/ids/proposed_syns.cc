#include "proposed_syns.h"

#include <algorithm>

#include "stage_search.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxProposedBytes = 16 << 10;

struct ProposedSynHeader {
  std::uint32_t sequence = 0;  // Of the first byte of data.
  std::uint32_t byte_count = 0;
};

// Returns the first record that overlaps `range`. Positions are relative to `base_sequence`.
Window find_proposed_syn(const std::vector<char>& records, std::uint32_t base_sequence,
                         Range range) {
  for (std::string_view rest(records.data(), records.size()); !rest.empty();) {
    const auto header = load_unaligned<ProposedSynHeader>(get_text_bytes(rest).data());
    const Window syn{.bytes = rest.substr(sizeof(header), header.byte_count),
                     .begin = static_cast<std::int32_t>(header.sequence - base_sequence)};
    if (range.overlaps({syn.begin, syn.get_end()})) return syn;
    rest.remove_prefix(sizeof(header) + header.byte_count);
  }
  return {};
}

}  // namespace

bool ProposedSyns::add_syn(const Inspection& inspection) {
  const std::string_view payload = get_text(inspection.packet.payload);
  const ProposedSynHeader header{get_payload_sequence(inspection.packet),
                                 static_cast<std::uint32_t>(payload.size())};
  buffers_.load(inspection.get_owner(), RareBlobKind::kProposedSyns, records_);
  const Window earlier = find_proposed_syn(records_, header.sequence, {0, header.byte_count});
  if (!earlier.bytes.empty()) return earlier.begin == 0 && earlier.bytes == payload;
  if (records_.size() >= kMaxProposedBytes) return false;
  std::ranges::copy(get_text(get_bytes(header)), std::back_inserter(records_));
  std::ranges::copy(payload, std::back_inserter(records_));
  inspection.flow.has_rare_blobs = true;
  return buffers_.store(inspection.get_owner(), RareBlobKind::kProposedSyns, records_);
}

std::string_view ProposedSyns::find_accepted_bytes(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  buffers_.load(inspection.get_owner(reverse_direction(packet.direction)),
                RareBlobKind::kProposedSyns, records_);
  const Window syn = find_proposed_syn(records_, packet.tcp_acknowledgement, {-1, 0});
  return syn.bytes.substr(0, -syn.begin);
}

}  // namespace chainkeeper::ids
