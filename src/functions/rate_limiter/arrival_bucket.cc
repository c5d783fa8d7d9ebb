#include "arrival_bucket.h"

#include <utility>

namespace chainkeeper::rate_limiter {
namespace {

// Bounds the search for one packet. It covers at least 32 s, and 512 times the burst.
constexpr std::uint64_t kMaxHistorySlotCount = 8192;

}  // namespace

template <typename Visitor>
std::uint32_t TokenHistory::visit_discarded_tokens(const SubscriberKey& key,
                                                   const ArrivalBucket& bucket,
                                                   const Packet& packet, Visitor visit) const {
  std::uint32_t missing_count = packet.ip_byte_count;
  const Position full_position = bucket.bucket_.get_full_credit() / TokenBucket::kUnitsPerByte;
  const Position end = full_position - std::min<Position>(full_position, bucket.unrecorded_count_);
  const Position begin =
      ArrivalBucket::round_up_to_bytes(bucket.bucket_.get_credit(packet.arrival_time));
  if (begin >= end) return missing_count;

  const std::uint32_t slot_token_count = bucket.get_slot_token_count();
  const auto last_slot = static_cast<std::uint64_t>((end - 1) / slot_token_count);
  const std::uint64_t first_slot =
      std::max({static_cast<std::uint64_t>(begin / slot_token_count), bucket.first_slot_,
                last_slot - std::min(last_slot, kMaxHistorySlotCount)});
  Page page{};
  for (std::uint64_t slot = first_slot; slot <= last_slot && missing_count > 0; ++slot) {
    if (slot == first_slot || slot % kPageSlotCount == 0) {
      const Page* stored_page = pages_.peek({key, slot / kPageSlotCount});
      page = stored_page != nullptr ? *stored_page : Page{};
    }
    const std::uint32_t used_count = page[slot % kPageSlotCount];
    if (used_count >= slot_token_count) continue;
    const Position slot_begin = Position{slot} * slot_token_count;
    const auto usable_count = static_cast<std::uint32_t>(
        std::min(end, slot_begin + slot_token_count) - std::max(begin, slot_begin));
    if (usable_count <= used_count) continue;
    const std::uint32_t count = std::min(missing_count, usable_count - used_count);
    visit(slot, count);
    missing_count -= count;
  }
  return missing_count;
}

bool TokenHistory::has_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                              const Packet& packet) const {
  const Time latest_arrival = bucket.get_latest_arrival();
  const std::uint32_t missing_count =
      packet.arrival_time < latest_arrival
          ? visit_discarded_tokens(key, bucket, packet, [](std::uint64_t, std::uint32_t) {})
          : packet.ip_byte_count;
  return bucket.bucket_.get_token_count(std::max(packet.arrival_time, latest_arrival)) >=
         missing_count;
}

bool TokenHistory::take_for_late_packet(const SubscriberKey& key, ArrivalBucket& bucket,
                                        const Packet& packet) {
  if (!has_tokens(key, bucket, packet)) return false;
  bool is_recorded = true;
  const std::uint32_t missing_count =
      visit_discarded_tokens(key, bucket, packet, [&](std::uint64_t slot, std::uint32_t count) {
        is_recorded &= record_tokens(key, bucket, slot, count);
      });
  if (missing_count > 0) take_new_tokens(key, bucket, missing_count, bucket.get_latest_arrival());
  if (!is_recorded) bucket.discard_history();
  return true;
}

void TokenHistory::record_new_tokens(const SubscriberKey& key, ArrivalBucket& bucket) {
  const std::uint32_t slot_token_count = bucket.get_slot_token_count();
  const Position end = bucket.get_full_position();
  Position position = end - bucket.unrecorded_count_;
  bucket.unrecorded_count_ = 0;
  for (auto slot = static_cast<std::uint64_t>(position / slot_token_count); position < end;
       ++slot) {
    const Position slot_end = std::min(end, (Position{slot} + 1) * slot_token_count);
    if (!record_tokens(key, bucket, slot, slot_end - std::exchange(position, slot_end)))
      return bucket.discard_history();
  }
}

// The page may remain from another limit or an earlier holder of the address. Its counts then only
// hide tokens.
bool TokenHistory::record_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                                 std::uint64_t slot, std::uint32_t count) {
  const std::uint64_t index = slot / kPageSlotCount;
  const std::uint32_t slot_token_count = bucket.get_slot_token_count();
  const Time deadline = bucket.bucket_.get_credit_time(
      (Position{index} + 1) * kPageSlotCount * slot_token_count * TokenBucket::kUnitsPerByte);
  const auto page = pages_.find_or_insert({key, index}, deadline);
  if (!page) return false;
  if (page.get_deadline() < deadline) page.set_deadline(deadline);
  std::uint32_t& used_count = (*page)[slot % kPageSlotCount];
  used_count = std::min(used_count + count, slot_token_count);
  return true;
}

}  // namespace chainkeeper::rate_limiter
