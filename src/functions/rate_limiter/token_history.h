// Exactly which tokens each ArrivalBucket has used, back to the progress record.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "arrival_bucket.h"
#include "chainkeeper/context.h"
#include "chainkeeper/table.h"
#include "keys.h"

namespace chainkeeper::rate_limiter {

// The used tokens are a union of ranges, one for each time that the bucket was full. Those that do
// not fit the bucket are in pages. A page has ranges of one aligned *cell* of positions, and passes
// further ones on to the pages of its 16 parts. So the rows grow with the number of ranges, and a
// search reads one page per level.
//
// After a change of a bucket's limit, the previous bucket stays for the packets that arrived before
// the change. What they take from the tokens that it passed on, they also take from the new one.
class TokenHistory {
 public:
  TokenHistory(TableSetup& setup, std::string_view table_name, Phase phase,
               std::uint32_t max_row_count);

  // Takes the tokens of `packet` from `bucket`, which belongs to `key`, or takes none.
  [[gnu::always_inline]] bool try_take(const SubscriberKey& key, ArrivalBucket& bucket,
                                       const Packet& packet, const Context& context) {
    // In capture time no packet is late.
    if (!context.has_live_clock())
      return bucket.bucket_.try_take(packet.ip_byte_count, packet.arrival_time);
    const Time time = get_steady_arrival(packet, context);
    if (time < bucket.get_latest_arrival()) [[unlikely]]
      return take_for_late_packet({key, bucket, context}, packet.ip_byte_count, time);
    return take_new_tokens({key, bucket, context}, packet.ip_byte_count, time);
  }

  // As ArrivalBucket::set_limit.
  void set_limit(const SubscriberKey& key, ArrivalBucket& bucket, const RateLimit& limit, Time time,
                 const Context& context);

  // Returns what try_take would.
  bool has_tokens(const SubscriberKey& key, const ArrivalBucket& bucket, const Packet& packet,
                  const Context& context) const;

 private:
  using Units = TokenBucket::Units;
  using Position = __uint128_t;

  static constexpr std::uint32_t kMaxOpenCount = 1U << 20U;

  struct Update {
    const SubscriberKey& key;
    ArrivalBucket& bucket;
    const Context& context;
  };

  struct LimitChange {
    ArrivalBucket previous;
    RateLimit next_limit;
    Time time;
  };

  struct Range {
    Position begin = 0;
    Position end = 0;
  };

  struct Cell;

  struct PageKey {
    SubscriberKey bucket;
    std::uint64_t cell = 0;
  };

  struct Page {
    RangeList<24> ranges;
    Time end_time;  // No later arrival can use a token of this page or its parts.
    std::uint64_t has_parts = 0;
  };

  // The latest page of one size of cells, for ranges that are stored together.
  struct VisitedPage {
    Table<PageKey, Page>::Row row;
    std::uint64_t cell = 0;
    bool is_full = false;
  };

  struct Insertion {
    const Update& update;
    Position obsolete_end = 0;
    Time end_time;                       // No later arrival can use any of the ranges.
    std::array<VisitedPage, 6> pages{};  // From the largest size on.
  };

  // The oldest discarded tokens that a packet can use are the unused ones of `range`.
  struct Search {
    Range range;
    std::uint32_t missing_count = 0;
  };

  [[gnu::always_inline]] bool take_new_tokens(const Update& update, std::uint32_t count,
                                              Time time) {
    ArrivalBucket& bucket = update.bucket;
    const Units full_credit = bucket.bucket_.get_full_credit();
    if (!bucket.bucket_.try_take(count, time)) return false;
    bucket.record_arrival(time);
    const Units credit = bucket.bucket_.get_credit(time);
    if (credit > full_credit || bucket.open_count_ >= kMaxOpenCount)
      close_open_range(update, full_credit, std::max(credit, full_credit));
    bucket.open_count_ += count;
    return true;
  }

  bool take_for_late_packet(const Update& update, std::uint32_t count, Time time);
  bool take_tokens(const Update& update, std::uint32_t count, Time time);
  bool has_tokens(const SubscriberKey& key, const ArrivalBucket& bucket, std::uint32_t count,
                  Time time) const;
  const LimitChange* find_later_change(const SubscriberKey& key, const ArrivalBucket& bucket,
                                       Time time) const;
  std::optional<std::uint32_t> count_carried_tokens(const SubscriberKey& key,
                                                    const LimitChange& change, std::uint32_t count,
                                                    Time time) const;
  std::uint32_t count_new_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                                 std::uint32_t count, Time time) const;
  Search find_discarded_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                               std::uint32_t count, Time time) const;
  static Position get_open_begin(const ArrivalBucket& bucket);
  Range find_used_range(const SubscriberKey& key, const ArrivalBucket& bucket,
                        const Cell& open_cell, Position position) const;
  // The open range has ended at `end_credit`, and the next one begins at `next_credit`.
  void close_open_range(const Update& update, Units end_credit, Units next_credit);
  static bool insert_recent_range(ArrivalBucket& bucket, const Cell& open_cell, const Range& range,
                                  Position obsolete_end);
  void store_recent_ranges(const Update& update, const Cell& open_cell, Position obsolete_end);
  void store_ranges(const Update& update, std::span<const Range> ranges, Position obsolete_end);
  bool insert_in_pages(Insertion& insertion, const Range& range, unsigned shift);

  Table<PageKey, Page> pages_;
  Table<SubscriberKey, LimitChange> changes_;  // The latest of each bucket.
  std::uint32_t exact_row_count_;              // The remaining rows are for ranges that are large.
};

}  // namespace chainkeeper::rate_limiter
