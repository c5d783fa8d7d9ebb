#include "packet_numberer.h"

#include <chrono>

namespace chainkeeper::ids {
namespace {

constexpr std::uint32_t kMaxOriginalPageCount = 131'072;

}  // namespace

PacketNumberer::PacketNumberer(TableSetup& setup, const Settings& settings)
    : settings_(settings),
      sequences_(setup, "packet_identifications", {.expiry = Expiry::kDeferred}),
      originals_(setup, "original_packet_identifications",
                 {.max_row_count = kMaxOriginalPageCount, .expiry = Expiry::kDeferred}) {}

bool PacketNumberer::number_packet(const Packet& packet, Context& context) {
  const auto sequence =
      sequences_.find_or_insert(IdentificationSequence::get_sequence_index(packet));
  IdentificationSequence& ids = sequence->ids;
  const bool is_new = ids.reuse_times[0] == Time{};
  if (is_new) ids.offset = context.generate_random();
  // A receiver keeps fragments for at most fragment_timeout, and the other one allows for delays.
  // The time moves in steps, so that most packets do not change it.
  const Time reuse_time =
      std::chrono::ceil<std::chrono::seconds>(packet.time + 2 * settings_.fragment_timeout);
  if (is_new || sequence.get_deadline() < reuse_time) sequence.set_deadline(reuse_time);
  const std::uint16_t ip_id = ids.get_next_id();
  const bool is_reported =
      ids.is_reused_early(packet.time) && packet.time >= sequence->next_report_time;
  if (is_reported) sequence->next_report_time = packet.time + settings_.fragment_timeout;
  ids.spend_id(reuse_time);
  context.set_ip_id(ip_id);
  if (!packet.is_nat64()) record_original_id(packet, ip_id);
  return !is_reported;
}

PacketNumberer::PageKey PacketNumberer::make_page_key(const FlowKey& flow,
                                                      std::uint16_t assigned_id, bool is_outbound) {
  return {flow.local_address.to_ipv4(), flow.remote_address.to_ipv4(),
          static_cast<std::uint16_t>(assigned_id / kPageEntryCount), is_outbound};
}

void PacketNumberer::record_original_id(const Packet& packet, std::uint16_t assigned_id) {
  const Time deadline = std::chrono::ceil<std::chrono::seconds>(
      packet.time + get_original_id_timeout(originals_.get_row_count(), kMaxOriginalPageCount));
  const auto page = originals_.find_or_insert(
      make_page_key(packet.flow, assigned_id, packet.is_outbound()), deadline);
  if (!page) return;
  if (page.get_deadline() < deadline) page.set_deadline(deadline);
  page->original_ids[assigned_id % kPageEntryCount] = read_ipv4_id(packet.bytes);
  page->entry_mask |= 1U << (assigned_id % kPageEntryCount);
}

void PacketNumberer::restore_quoted_id(const Packet& error, Context& context) const {
  // Any other packet has kept an identification of its sender, which may be an assigned one by
  // chance.
  if (!error.flow.local_address.is_ipv4() || error.has_quoted_dont_fragment ||
      (error.quoted_ip_byte_count <= kMinPathMtu && !error.is_quote_fragment)) {
    return;
  }
  // A NAT may have changed Packet::quoted_ip_id.
  const std::uint16_t assigned_id = read_ipv4_id(error.payload);
  const Page* page = originals_.peek(make_page_key(error.flow, assigned_id, !error.is_outbound()));
  const std::uint32_t index = assigned_id % kPageEntryCount;
  if (page != nullptr && (page->entry_mask >> index & 1U) != 0)
    context.set_quoted_ip_id(page->original_ids[index]);
}

}  // namespace chainkeeper::ids
