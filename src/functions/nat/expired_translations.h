#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "chainkeeper/context.h"

namespace chainkeeper::nat {

struct ExpiredTranslation {
  std::uint32_t subscriber_address = 0;
  std::uint32_t translated_address = 0;
  std::uint64_t port_or_ip_id = 0;
  Time expiry_time;
};

// Rows expire by stamp time, but a cut-off gateway may hold a packet that reached it before then.
// This table has the translations of the expired rows that could still get a packet. They hold no
// port and no quota, and serve only packets that may have waited since the expiry.
// `Entry` has the members `subscriber_address` and `expiry_time`.
template <typename Key, typename Entry = ExpiredTranslation>
class ExpiredTranslations {
 public:
  // It bounds the delta of a batch in which all rows expire.
  static constexpr std::uint32_t kDefaultMaxRowCount = 500'000;

  ExpiredTranslations(TableSetup& setup, const std::string& name,
                      std::uint32_t max_row_count = kDefaultMaxRowCount)
      : entries_(setup, name, {.max_row_count = max_row_count}),
        holders_(setup, name + "_holders") {}

  // Does nothing if the table is full.
  void add_entry(const Key& key, const Entry& entry) {
    const auto row = entries_.find_or_insert(key);
    if (!row) return;
    *row = entry;
    row.set_deadline(entry.expiry_time + kRetention);
    const auto holder = holders_.find_or_insert(entry.subscriber_address);
    if (*holder == Time{}) *holder = entry.expiry_time;
    holder.set_deadline(entry.expiry_time + kRetention);
  }

  // Returns null unless the current packet may have arrived before the row expired.
  const Entry* find_entry(const Key& key, const Context& context) const {
    const Duration delay = context.get_queueing_delay();
    const Entry* entry = delay == Duration::zero() ? nullptr : entries_.peek(key);
    if (entry == nullptr || context.get_time() - delay >= entry->expiry_time) return nullptr;
    const Time* holder_time = holders_.peek(entry->subscriber_address);
    return holder_time != nullptr && *holder_time <= entry->expiry_time ? entry : nullptr;
  }

  std::size_t get_row_count() const { return entries_.get_row_count(); }

  void erase_entry(const Key& key) {
    if (const auto row = entries_.find(key)) row.erase();
  }

  void release_subscriber(std::uint32_t subscriber_address) {
    if (const auto holder = holders_.find(subscriber_address)) holder.erase();
  }

 private:
  // The longest cut that loses no packet.
  static constexpr Duration kRetention = std::chrono::seconds(30);

  Table<Key, Entry> entries_;
  // By subscriber, the first expiry since its release. Earlier entries are a previous holder's.
  Table<std::uint32_t, Time> holders_;
};

}  // namespace chainkeeper::nat
