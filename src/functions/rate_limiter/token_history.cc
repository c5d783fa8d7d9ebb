#include "token_history.h"

#include <chrono>
#include <string>
#include <utility>

#include "refill.h"

namespace chainkeeper::rate_limiter {
namespace {

// The sizes of cells, as powers of two. The smallest holds at most a page of packets.
constexpr unsigned kMaxCellShift = 28;
constexpr unsigned kMinCellShift = 8;
constexpr unsigned kPartShift = 4;

// A page lasts up to this much longer than needed, so that few insertions change its deadline.
constexpr std::chrono::milliseconds kPageSlack{500};

__uint128_t round_up_to_bytes(TokenBucket::Units credit) {
  return (credit + TokenBucket::kUnitsPerByte - 1) / TokenBucket::kUnitsPerByte;
}

// No packet can use an earlier token any more.
__uint128_t get_obsolete_end(const TokenBucket& bucket, const Context& context) {
  return round_up_to_bytes(bucket.get_credit(context.get_steady_clock().complete_until));
}

// A sixteenth of the burst, but at least 1/256 s of the rate.
std::uint64_t get_large_range_size(const RateLimit& limit) {
  return std::max(limit.burst_byte_count / 16, limit.bits_per_second / 8 / 256);
}

}  // namespace

struct TokenHistory::Cell {
  explicit Cell(Position position, unsigned size_shift = kMaxCellShift)
      : begin(position >> size_shift << size_shift), shift(size_shift) {}

  std::uint32_t get_size() const { return 1U << shift; }
  Position get_end() const { return begin + get_size(); }
  std::uint64_t get_key() const { return static_cast<std::uint64_t>(begin >> 3U) | shift; }
  std::uint32_t clamp_to_offset(Position position) const {
    return static_cast<std::uint32_t>(std::clamp(position, begin, get_end()) - begin);
  }

  // Returns the first of `bound` and the ranges that end after `position`, or the cell's end.
  template <typename List>
  Range find_next(const List& list, Position position, const Range& bound) const {
    const OffsetRange next = list.find_next(clamp_to_offset(position), {get_size(), get_size()});
    return begin + next.begin < bound.begin ? Range{begin + next.begin, begin + next.end} : bound;
  }

  Position begin;
  unsigned shift;
};

TokenHistory::TokenHistory(TableSetup& setup, std::string_view table_name, Phase phase,
                           std::uint32_t max_row_count)
    : pages_(setup, table_name,
             {.max_row_count = max_row_count, .phase = phase, .expiry = Expiry::kDeferred}),
      changes_(setup, std::string(table_name) + "_limits",
               {.max_row_count = max_row_count, .phase = phase, .expiry = Expiry::kDeferred}),
      exact_row_count_(max_row_count / 4 * 3) {
  pages_.set_expiry_handler([](const Table<PageKey, Page>::Row& page, const Context& context) {
    if (page->end_time > context.get_steady_clock().complete_until)
      page.set_deadline(to_deadline(page->end_time, context));
  });
  changes_.set_expiry_handler([](const auto& change, const Context& context) {
    if (change->time > context.get_steady_clock().complete_until)
      change.set_deadline(to_deadline(change->time, context));
  });
}

void TokenHistory::set_limit(const SubscriberKey& key, ArrivalBucket& bucket,
                             const RateLimit& limit, Time time, const Context& context) {
  const LimitChange change{bucket, limit, std::max(time, bucket.get_latest_arrival())};
  bucket.set_limit(limit, time);
  if (!context.has_live_clock() || change.time <= context.get_steady_clock().complete_until) return;
  if (const auto row = changes_.find_or_insert(key)) {
    *row = change;
    row.set_deadline(to_deadline(change.time, context));
  }
}

const TokenHistory::LimitChange* TokenHistory::find_later_change(const SubscriberKey& key,
                                                                 const ArrivalBucket& bucket,
                                                                 Time time) const {
  if (changes_.get_row_count() == 0 || time >= bucket.get_latest_arrival()) return nullptr;
  const LimitChange* change = changes_.peek(key);
  return change != nullptr && time < change->time && change->next_limit == bucket.get_limit()
             ? change
             : nullptr;
}

// Returns how many fewer tokens the previous bucket passes on if a packet takes `count` of its
// tokens, or nothing if it lacks them.
std::optional<std::uint32_t> TokenHistory::count_carried_tokens(const SubscriberKey& key,
                                                                const LimitChange& change,
                                                                std::uint32_t count,
                                                                Time time) const {
  TokenBucket previous = change.previous.bucket_;
  const auto count_remaining_tokens = [&] {
    return std::min(previous.get_token_count(change.time), change.next_limit.burst_byte_count);
  };
  const std::uint64_t remaining_count = count_remaining_tokens();
  if (!previous.try_take(count_new_tokens(key, change.previous, count, time),
                         std::max(time, change.previous.get_latest_arrival()))) {
    return std::nullopt;
  }
  return static_cast<std::uint32_t>(remaining_count - count_remaining_tokens());
}

std::uint32_t TokenHistory::count_new_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                                             std::uint32_t count, Time time) const {
  return time < bucket.get_latest_arrival()
             ? find_discarded_tokens(key, bucket, count, time).missing_count
             : count;
}

bool TokenHistory::has_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                              const Packet& packet, const Context& context) const {
  const Time time = get_steady_arrival(packet, context);
  const LimitChange* change = find_later_change(key, bucket, time);
  if (change == nullptr) return has_tokens(key, bucket, packet.ip_byte_count, time);
  const auto carried_count = count_carried_tokens(key, *change, packet.ip_byte_count, time);
  return carried_count && has_tokens(key, bucket, *carried_count, change->time);
}

bool TokenHistory::has_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                              std::uint32_t count, Time time) const {
  return bucket.bucket_.get_token_count(std::max(time, bucket.get_latest_arrival())) >=
         count_new_tokens(key, bucket, count, time);
}

bool TokenHistory::take_for_late_packet(const Update& update, std::uint32_t count, Time time) {
  const LimitChange* change = find_later_change(update.key, update.bucket, time);
  if (change == nullptr) [[likely]]
    return take_tokens(update, count, time);
  const auto carried_count = count_carried_tokens(update.key, *change, count, time);
  if (!carried_count || !has_tokens(update.key, update.bucket, *carried_count, change->time))
    return false;
  const auto row = changes_.find(update.key);
  return take_tokens({update.key, row->previous, update.context}, count, time) &&
         (*carried_count == 0 || take_tokens(update, *carried_count, row->time));
}

bool TokenHistory::take_tokens(const Update& update, std::uint32_t count, Time time) {
  ArrivalBucket& bucket = update.bucket;
  const Time latest_arrival = bucket.get_latest_arrival();
  if (time >= latest_arrival) return take_new_tokens(update, count, time);
  const auto [range, missing_count] = find_discarded_tokens(update.key, bucket, count, time);
  if (bucket.bucket_.get_token_count(latest_arrival) < missing_count) return false;
  if (range.begin < range.end) {
    const Position obsolete_end = get_obsolete_end(bucket.bucket_, update.context);
    if (!insert_recent_range(bucket, Cell(get_open_begin(bucket)), range, obsolete_end))
      store_ranges(update, {&range, 1}, obsolete_end);
  }
  return missing_count == 0 || take_new_tokens(update, missing_count, latest_arrival);
}

TokenHistory::Position TokenHistory::get_open_begin(const ArrivalBucket& bucket) {
  return round_up_to_bytes(bucket.bucket_.get_full_credit()) - bucket.open_count_;
}

TokenHistory::Search TokenHistory::find_discarded_tokens(const SubscriberKey& key,
                                                         const ArrivalBucket& bucket,
                                                         std::uint32_t count, Time time) const {
  const Position open_begin = get_open_begin(bucket);
  const Position begin =
      round_up_to_bytes(bucket.bucket_.get_credit(std::max(time, bucket.history_start_)));
  Position position = begin;
  while (position < open_begin && count > 0) {
    const Range used = find_used_range(key, bucket, Cell(open_begin), position);
    const auto unused_count = static_cast<std::uint32_t>(
        std::min<Position>(count, std::clamp(used.begin, position, open_begin) - position));
    count -= unused_count;
    position = count == 0 ? position + unused_count : std::min(used.end, open_begin);
  }
  return {{begin, position}, count};
}

// Returns a used range that ends after `position`, with no used token between the two. It can be
// empty.
TokenHistory::Range TokenHistory::find_used_range(const SubscriberKey& key,
                                                  const ArrivalBucket& bucket,
                                                  const Cell& open_cell, Position position) const {
  Range used{~Position{}, ~Position{}};
  if (position >= open_cell.begin)
    used = open_cell.find_next(bucket.recent_ranges_, position, used);
  for (unsigned shift = kMaxCellShift; used.begin > position; shift -= kPartShift) {
    const Cell cell(position, shift);
    const Page* page = pages_.peek({key, cell.get_key()});
    if (page == nullptr) return cell.find_next(RangeList<0>{}, position, used);
    used = cell.find_next(page->ranges, position, used);
    if (page->has_parts == 0) break;
  }
  return used;
}

void TokenHistory::close_open_range(const Update& update, Units end_credit, Units next_credit) {
  ArrivalBucket& bucket = update.bucket;
  const Position end = round_up_to_bytes(end_credit);
  const Range range{end - bucket.open_count_, end};
  const Cell open_cell(range.begin);
  const Position obsolete_end = get_obsolete_end(bucket.bucket_, update.context);
  if (end <= obsolete_end || bucket.open_count_ == 0 ||
      insert_recent_range(bucket, open_cell, range, obsolete_end)) {
    bucket.open_count_ = 0;
  } else if (pages_.get_row_count() < exact_row_count_) {
    // A busy subscriber's next ranges then fit the bucket again, and so share one search of pages.
    store_recent_ranges(update, open_cell, obsolete_end);
    if (!insert_recent_range(bucket, open_cell, range, obsolete_end))
      store_ranges(update, {&range, 1}, obsolete_end);
    bucket.open_count_ = 0;
  } else if (bucket.open_count_ >= kMaxOpenCount ||
             bucket.open_count_ >= get_large_range_size(bucket.get_limit())) {
    store_ranges(update, {&range, 1}, obsolete_end);
    bucket.open_count_ = 0;
  }
  // Otherwise the tokens join the next range. One that counts as newer than it is can only cause a
  // drop, and only near an empty bucket.

  if (next_credit <= (open_cell.get_end() - 1) * TokenBucket::kUnitsPerByte ||
      round_up_to_bytes(next_credit) - bucket.open_count_ < open_cell.get_end()) {
    return;
  }
  store_recent_ranges(update, open_cell, obsolete_end);
}

void TokenHistory::store_recent_ranges(const Update& update, const Cell& open_cell,
                                       Position obsolete_end) {
  const auto entries = std::exchange(update.bucket.recent_ranges_, {}).entries;
  std::array<Range, entries.size()> ranges;
  std::size_t count = 0;
  for (const OffsetRange& recent : entries) {
    if (recent.end != 0 && open_cell.begin + recent.end > obsolete_end)
      ranges[count++] = {open_cell.begin + recent.begin, open_cell.begin + recent.end};
  }
  if (count != 0) store_ranges(update, std::span(ranges).first(count), obsolete_end);
}

bool TokenHistory::insert_recent_range(ArrivalBucket& bucket, const Cell& open_cell,
                                       const Range& range, Position obsolete_end) {
  return range.begin >= open_cell.begin && range.end <= open_cell.get_end() &&
         bucket.recent_ranges_.try_insert(
             {open_cell.clamp_to_offset(range.begin), open_cell.clamp_to_offset(range.end)},
             open_cell.clamp_to_offset(obsolete_end));
}

// Without a row for a range, no token up to its end can be used any more.
void TokenHistory::store_ranges(const Update& update, std::span<const Range> ranges,
                                Position obsolete_end) {
  ArrivalBucket& bucket = update.bucket;
  const auto get_end_time = [&](const Range& range) {
    return bucket.bucket_.get_credit_time(range.end * TokenBucket::kUnitsPerByte);
  };
  Insertion insertion{update, obsolete_end,
                      get_end_time(std::ranges::max(ranges, {}, &Range::end))};
  static_assert(std::tuple_size_v<decltype(insertion.pages)> ==
                (kMaxCellShift - kMinCellShift) / kPartShift + 1);
  for (const Range& range : ranges) {
    if (!insert_in_pages(insertion, range, kMaxCellShift))
      bucket.history_start_ = std::max(bucket.history_start_, get_end_time(range));
  }
}

// A page may remain from another limit or an earlier holder of the address. Its ranges then only
// hide tokens.
bool TokenHistory::insert_in_pages(  // NOLINT(misc-no-recursion): one call per size of cell.
    Insertion& insertion, const Range& range, unsigned shift) {
  auto& [page, visited_cell, is_full] = insertion.pages[(kMaxCellShift - shift) / kPartShift];
  for (Cell cell(range.begin, shift); cell.begin < range.end; cell.begin = cell.get_end()) {
    if (!page || visited_cell != cell.get_key()) {
      visited_cell = cell.get_key();
      is_full = false;
      page = pages_.find_or_insert({insertion.update.key, visited_cell});
      if (!page) return false;
      if (page->end_time < insertion.end_time) {
        page->end_time = add_saturating(insertion.end_time, kPageSlack);
        page.set_deadline(to_deadline(page->end_time, insertion.update.context));
      }
    }
    const OffsetRange part{cell.clamp_to_offset(range.begin), cell.clamp_to_offset(range.end)};
    if (!is_full && page->ranges.try_insert(part, cell.clamp_to_offset(insertion.obsolete_end)))
      continue;
    if (shift == kMinCellShift) return false;
    is_full = true;
    page->has_parts = 1;
    if (!insert_in_pages(insertion, {cell.begin + part.begin, cell.begin + part.end},
                         shift - kPartShift)) {
      return false;
    }
  }
  return true;
}

}  // namespace chainkeeper::rate_limiter
