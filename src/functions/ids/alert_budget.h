// Bounds what the matches in one subscriber's traffic cause: events, or shared operations.
#pragma once

#include <cstdint>
#include <string_view>

#include "chainkeeper/context.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::ids {

// An account lasts a minute from its first use. One signature gets at most half of a subscriber's
// limit, and a few units even beyond that limit, so a flood hides no other signature. When the
// account of a signature ends, a `suppressed_alerts` event reports the matches that it refused.
class AlertBudget {
 public:
  struct Key {
    HostId subscriber{};
    std::uint64_t signature_key = 0;
    std::uint64_t flow_id = 0;
  };

  // Every method must be called in `phase`.
  AlertBudget(TableSetup& setup, std::string_view table_name, Phase phase, AlertLimit limit);

  // Returns how many of `unit_count` units are granted. Each refused one stands for
  // `matches_per_unit` matches.
  std::uint32_t take_units(const Key& key, Time now, std::uint32_t unit_count,
                           std::uint32_t matches_per_unit = 1);

  void report_all_refusals(Context& context);
  void release_subscriber(const HostRange& hosts, Context& context);

 private:
  struct Account {
    std::uint64_t granted_count = 0;
    std::uint64_t refused_match_count = 0;  // Only in the account of a signature.
  };
  using Row = Table<Key, Account>::Row;

  static void report_refusals(const Row& row, Context& context);

  AlertLimit limit_;
  Table<Key, Account> accounts_;
};

}  // namespace chainkeeper::ids
