#include "fragment_history.h"

#include <algorithm>
#include <span>
#include <tuple>

#include <xxhash.h>

namespace chainkeeper::ids {
namespace {

using Record = FragmentHistory::Record;

constexpr Resource kResource = Resource::kFragmentHistoryBytes;
constexpr std::int64_t kHistoryRowBytes = 88;
constexpr std::size_t kMaxRecordCount = 128;

// These bound the work for one fragment.
constexpr std::size_t kMaxCombinationCount = 16;
constexpr std::size_t kMaxCombinedBytes = 128 << 10;

// A fragment with this TTL is taken to reach its receiver. Paths of unequal length, as with
// per-packet ECMP, give the fragments of an ordinary datagram unequal TTLs above it.
constexpr std::uint8_t kSufficientTtl = 32;

Range get_range(const Record& record) { return {record.begin, record.end}; }

bool is_same_fragment(const Record& left, const Record& right) {
  const auto get_fields = [](const Record& record) {
    return std::tie(record.payload_hash, record.begin, record.end, record.protocol, record.is_last);
  };
  return get_fields(left) == get_fields(right);
}

Record make_record(const Packet& fragment, Time expiry_time) {
  return {.expiry_time = expiry_time,
          .payload_hash = XXH3_64bits(fragment.payload.data(), fragment.payload.size()),
          .begin = fragment.fragment_offset,
          .end = fragment.fragment_offset + static_cast<std::uint32_t>(fragment.payload.size()),
          .local_port = fragment.flow.local_port,
          .public_port = fragment.public_port,
          .transport_offset = fragment.fragment_transport_offset,
          .protocol = fragment.protocol,
          .is_last = !fragment.has_more_fragments};
}

// Returns whether one datagram can have both fragments.
bool are_compatible(const Record& left, const Record& right) {
  return (left.end <= right.begin && !left.is_last) || (right.end <= left.begin && !right.is_last);
}

}  // namespace

DatagramKey make_datagram_key(const Packet& fragment) {
  return {.flow = {.local_address = fragment.flow.local_address,
                   .remote_address = fragment.flow.remote_address,
                   .protocol = fragment.is_ipv4() ? fragment.protocol : std::uint8_t{0}},
          .ip_id = fragment.ip_id,
          .direction = fragment.direction};
}

std::uint64_t get_datagram_group(const IpAddress& subscriber, Direction direction) {
  return hash_value(get_host_id(subscriber), static_cast<std::uint64_t>(direction));
}

FragmentHistory::FragmentHistory(TableSetup& setup, const Settings& settings, QuotaTable& quotas)
    : settings_(settings),
      quotas_(quotas),
      histories_(setup, "fragment_histories"),
      blobs_(setup, "fragment_history_blobs") {
  histories_.set_group_function([](const DatagramKey& key) {
    return get_datagram_group(key.flow.local_address, key.direction);
  });
  histories_.set_expiry_handler([this](Row row, Context& /*context*/) { erase_history(row); });
}

bool FragmentHistory::add_fragment(const Packet& fragment, Direction pool, bool completes_datagram,
                                   const CombinationHandler& inspect) {
  if (fragment.payload.empty()) return true;
  const DatagramKey key = make_datagram_key(fragment);
  const Time expiry_time = fragment.time + settings_.fragment_timeout;
  Row row = histories_.find(key);
  if (!row) {
    if (!charge_or_evict(key, pool, kHistoryRowBytes, fragment.time)) return true;
    row = histories_.insert(key, expiry_time);
    row->pool = pool;
  }
  blobs_.read(key, records_);
  const Record record = make_record(fragment, expiry_time);
  const std::size_t index =
      std::ranges::find_if(records_,
                           [&](const Record& other) { return is_same_fragment(record, other); }) -
      records_.begin();
  const bool is_new = index == records_.size();
  if (is_new) records_.push_back(record);
  const bool has_new_combinations = is_new || records_[index].expiry_time <= fragment.time;
  records_[index] = record;

  const bool is_exhaustive =
      list_combinations(index, fragment.time) && fragment.time >= row->truncation_end;
  if (has_new_combinations || row->has_dropped_fragment) {
    row->has_dropped_fragment |= inspect_combinations(key, fragment, index, inspect);
  }
  const bool is_accepted = is_exhaustive || fragment.time >= row->partial_delivery_end;
  record_ttl(*row, fragment, completes_datagram);
  if (!is_accepted) return false;
  row.set_deadline(expiry_time);
  if (is_new) {
    store_fragment(row, fragment);
  } else {
    store_records(key);
  }
  return true;
}

// Sets combinations_ to the datagrams that include records_[fragment_index], those with the latest
// fragments first. Returns false if a receiver could assemble any other.
bool FragmentHistory::list_combinations(std::size_t fragment_index, Time now) {
  combinations_.clear();
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < records_.size(); ++index) {
    if (records_[index].expiry_time > now) indexes.push_back(index);
  }
  std::ranges::sort(indexes, std::greater(),
                    [&](std::size_t index) { return std::pair(records_[index].begin, index); });
  bool has_overlap = false;
  bool has_partial_overlap = false;
  for (std::size_t rank = 1; rank < indexes.size(); ++rank) {
    const Range higher = get_range(records_[indexes[rank - 1]]);
    const Range lower = get_range(records_[indexes[rank]]);
    has_overlap |= lower.overlaps(higher);
    has_partial_overlap |= lower.overlaps(higher) && lower != higher;
  }
  if (!has_overlap) return true;

  // Each candidate is followed by other ones up to a last fragment, so the search never fails.
  std::vector<std::size_t> candidates;
  for (const std::size_t index : indexes) {
    const Record& record = records_[index];
    const auto is_successor = [&](std::size_t next) { return records_[next].begin == record.end; };
    if ((index == fragment_index || are_compatible(record, records_[fragment_index])) &&
        (record.is_last || std::ranges::any_of(candidates, is_successor))) {
      candidates.push_back(index);
    }
  }
  Combination combination;
  extend_combination(combination, candidates);
  std::size_t count = 0;
  for (std::size_t byte_count = 0; count < std::min(combinations_.size(), kMaxCombinationCount);
       ++count) {
    byte_count += records_[combinations_[count].back()].end;
    if (byte_count > kMaxCombinedBytes) break;
  }
  const bool has_all_combinations = count == combinations_.size();
  combinations_.resize(count);
  return has_all_combinations && !has_partial_overlap;
}

// Appends the completions of `combination` to combinations_, until that exceeds its limit.
// NOLINTNEXTLINE(misc-no-recursion): kMaxRecordCount bounds the depth.
void FragmentHistory::extend_combination(Combination& combination,
                                         const std::vector<std::size_t>& candidates) {
  const std::uint32_t begin = combination.empty() ? 0 : records_[combination.back()].end;
  for (const std::size_t index : candidates) {
    if (records_[index].begin != begin || combinations_.size() > kMaxCombinationCount) continue;
    combination.push_back(index);
    if (records_[index].is_last) {
      combinations_.push_back(combination);
    } else {
      extend_combination(combination, candidates);
    }
    combination.pop_back();
  }
}

bool FragmentHistory::inspect_combinations(DatagramKey key, const Packet& fragment,
                                           std::size_t fragment_index,
                                           const CombinationHandler& inspect) {
  bool may_be_dropped = false;
  for (const Combination& combination : combinations_) {
    data_.clear();
    for (const std::size_t index : combination) {
      if (index == fragment_index) {
        data_.append(get_text(fragment.payload));
        continue;
      }
      key.version = index + 1;
      blobs_.read(key, payload_);
      data_.append(payload_.data(), payload_.size());
    }
    may_be_dropped |= inspect(records_[combination.front()], data_);
  }
  return may_be_dropped;
}

// Requires that records_ has the stored records, followed by that of `fragment`.
void FragmentHistory::store_fragment(const Row& row, const Packet& fragment) {
  DatagramKey key = row.get_key();
  if (records_.size() > kMaxRecordCount) {
    records_.erase(records_.begin(), records_.end() - 1);
    erase_records(row);
    row->truncation_end = row.get_deadline();
  }
  const std::size_t byte_count = Blobs::count_storage_bytes(fragment.payload.size()) +
                                 Blobs::count_storage_bytes(records_.size() * sizeof(Record)) -
                                 Blobs::count_storage_bytes(row->record_count * sizeof(Record));
  if (!charge_or_evict(key, row->pool, static_cast<std::int64_t>(byte_count), fragment.time)) {
    row->truncation_end = row.get_deadline();
    return;
  }
  row->charged_byte_count += byte_count;
  store_records(key);
  key.version = ++row->record_count;
  blobs_.write(key, fragment.payload);
}

void FragmentHistory::store_records(const DatagramKey& key) {
  blobs_.write(key, {reinterpret_cast<const std::uint8_t*>(records_.data()),
                     records_.size() * sizeof(Record)});
}

void FragmentHistory::record_ttl(History& history, const Packet& fragment,
                                 bool completes_datagram) const {
  history.has_unequal_ttls |= history.has_ttl && history.ttl != fragment.ttl &&
                              std::min(history.ttl, fragment.ttl) < kSufficientTtl;
  history.ttl = fragment.ttl;
  history.has_ttl = !completes_datagram;
  if (completes_datagram && history.has_unequal_ttls) {
    history.partial_delivery_end = fragment.time + settings_.fragment_timeout;
    history.has_unequal_ttls = false;
  }
}

// After each failure, erases the older half of the subscriber's other histories in that direction.
// Those with unequal TTLs go last.
bool FragmentHistory::charge_or_evict(const DatagramKey& key, Direction pool,
                                      std::int64_t byte_count, Time now) {
  const auto charge_bytes = [&] { return quotas_.charge(key.flow, pool, kResource, byte_count); };
  if (charge_bytes()) return true;
  std::vector<Row> evictable_rows;
  histories_.visit_group(get_datagram_group(key.flow.local_address, key.direction),
                         [&](const Row& row) {
                           const DatagramKey other = row.get_key();
                           if (other.flow != key.flow || other.ip_id != key.ip_id)
                             evictable_rows.push_back(row);
                         });
  std::ranges::stable_sort(evictable_rows, {}, [&](const Row& row) {
    return std::pair(row->has_unequal_ttls || now < row->partial_delivery_end, row.get_deadline());
  });
  return evict_halves(std::span(evictable_rows),
                      std::bind_front(&FragmentHistory::erase_history, this), charge_bytes);
}

void FragmentHistory::erase_records(const Row& row) {
  DatagramKey key = row.get_key();
  for (; key.version <= row->record_count; ++key.version) blobs_.erase(key);
  quotas_.charge(key.flow, row->pool, kResource, -std::int64_t{row->charged_byte_count});
  row->charged_byte_count = row->record_count = 0;
}

void FragmentHistory::erase_history(const Row& row) {
  erase_records(row);
  quotas_.charge(row.get_key().flow, row->pool, kResource, -kHistoryRowBytes);
  row.erase();
}

void FragmentHistory::release_subscriber(const IpAddress& subscriber) {
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    histories_.visit_group(get_datagram_group(subscriber, direction),
                           [&](const Row& row) { erase_history(row); });
  }
}

}  // namespace chainkeeper::ids
