#include "alert_budget.h"

#include <algorithm>
#include <chrono>

#include <nlohmann/json.hpp>

namespace chainkeeper::ids {
namespace {

constexpr std::chrono::minutes kAccountLifetime{1};
constexpr std::uint32_t kMaxAccountCount = 1'000'000;
constexpr std::uint64_t kMaxGrantedUnitCount = 256;  // In one call, and so for one packet.
constexpr std::uint64_t kReservedUnitCount = 8;      // For each signature and subscriber.
constexpr std::uint64_t kWildcard = UINT64_MAX;      // For Key::flow_id and Key::signature_key.

}  // namespace

AlertBudget::AlertBudget(TableSetup& setup, std::string_view table_name, Phase phase,
                         AlertLimit limit)
    : limit_(limit),
      accounts_(setup, table_name, {.max_row_count = kMaxAccountCount, .phase = phase}) {
  accounts_.set_group_function([](const Key& key) { return key.subscriber; });
  accounts_.set_expiry_handler(report_refusals);
}

std::uint32_t AlertBudget::take_units(const Key& key, Time now, std::uint32_t unit_count,
                                      std::uint32_t matches_per_unit) {
  const Key signature_key{key.subscriber, key.signature_key, kWildcard};
  const Key subscriber_key{key.subscriber, kWildcard, kWildcard};
  const auto count_available = [&](const Key& account_key, std::uint64_t limit) {
    const Account* account = accounts_.peek(account_key);
    // In a full table, an absent account grants one unit at a time.
    if (account == nullptr) return accounts_.is_full() ? 1 : limit;
    return limit - std::min(limit, account->granted_count);
  };
  const std::uint64_t shared_count = std::min(count_available(signature_key, limit_.per_host / 2),
                                              count_available(subscriber_key, limit_.per_host));
  const std::uint64_t granted_count = std::min(
      {std::uint64_t{unit_count}, kMaxGrantedUnitCount, count_available(key, limit_.per_flow),
       std::max(shared_count, count_available(signature_key, kReservedUnitCount))});

  const auto charge = [&](const Key& account_key, std::uint64_t refused_match_count) {
    if (granted_count + refused_match_count == 0) return;
    if (const Row row = accounts_.find_or_insert(account_key, now + kAccountLifetime)) {
      row->granted_count += granted_count;
      row->refused_match_count += refused_match_count;
    }
  };
  charge(signature_key, (unit_count - granted_count) * matches_per_unit);
  charge(subscriber_key, 0);
  charge(key, 0);
  return granted_count;
}

void AlertBudget::report_all_refusals(Context& context) {
  accounts_.visit_rows_if([](const Account& account) { return account.refused_match_count != 0; },
                          [&](const Row& row) { report_refusals(row, context); });
}

void AlertBudget::release_subscriber(const HostRange& hosts, Context& context) {
  accounts_.visit_groups(hosts.first, hosts.last, [&](const Row& row) {
    report_refusals(row, context);
    row.erase();
  });
}

void AlertBudget::report_refusals(const Row& row, Context& context) {
  if (row->refused_match_count == 0) return;
  const Key key = row.get_key();
  context.emit_event("suppressed_alerts",
                     {{"subscriber_ip", to_string(key.subscriber)},
                      {"gid", key.signature_key >> 32U},
                      {"signature_id", static_cast<std::uint32_t>(key.signature_key)},
                      {"count", row->refused_match_count}});
  row->refused_match_count = 0;
}

}  // namespace chainkeeper::ids
