#include "pool_config.h"

#include <algorithm>

#include <fmt/format.h>

#include "pool_capacity.h"

namespace chainkeeper::nat {
namespace {

constexpr std::size_t kMaxNamedPoolCount = 15;

// The values of `pool` are the defaults.
void read_pool_limits(ConfigReader& reader, PoolConfig& pool) {
  const auto read_count = [&](std::string_view key, auto& count, std::int64_t minimum,
                              std::int64_t maximum) {
    count = reader.get_integer(key, count, minimum, maximum);
    if (count > maximum) {
      reader.reject(key, fmt::format("inherits {}, expected at most {}", count, maximum));
    }
  };
  pool.addresses = reader.get_prefixes("public_prefixes");
  read_count("port_block_size", pool.port_block_size, 1, kPublicPortCount);
  // A reserve lets the subscribers of an address grow, and is 0 because it admits fewer of them.
  // Set it if `address_full` drops occur (journal/switch-defaults.md).
  read_count("reserved_blocks_per_address", pool.reserved_blocks_per_address, 0,
             pool.get_blocks_per_address() - 1);
  read_count("pool_alarm_percent", pool.pool_alarm_percent, 10, 100);
  read_count("max_blocks_per_subscriber", pool.max_blocks_per_subscriber, 1, 1024);
  read_count("max_flows_per_subscriber", pool.max_flows_per_subscriber, 1, 1'000'000'000);
  // A limit bounds one subscriber's churn, and is off because it also refuses legitimate bursts.
  // Set it if single subscribers load the cluster (journal/switch-defaults.md).
  read_count("max_mappings_per_second", pool.max_mappings_per_second, 0, 1'000'000);
}

// Returns whether the pool has any selector.
bool read_pool_selectors(ConfigReader& reader, std::uint8_t index, NatConfig& config) {
  constexpr std::string_view kKey = "subscriber_prefixes";
  const std::vector<std::string> plans = reader.get_strings("plans");
  for (const std::string& name : plans) {
    if (name.empty()) reader.reject("plans", "has an empty name");
    if (config.pool_indexes_by_plan.emplace(hash_plan_name(name), index).first->second != index) {
      reader.reject("plans", fmt::format("\"{}\" is also in an earlier pool", name));
    }
  }
  const std::vector<Prefix> prefixes = reader.get_prefixes(kKey);
  auto& indexes = config.pool_indexes_by_prefix;
  for (const Prefix& prefix : prefixes) {
    if (prefix.length > config.plan.get_subscriber_prefix(prefix.address).length) {
      reader.reject(kKey, fmt::format("{} is smaller than one subscriber", to_string(prefix)));
    }
    if (std::ranges::count(indexes, prefix, &std::pair<Prefix, std::uint8_t>::first) != 0) {
      reader.reject(kKey, fmt::format("{} is listed twice", to_string(prefix)));
    }
    if (std::ranges::none_of(config.plan.subscriber_prefixes, [&](const Prefix& other) {
          return prefix.contains(other.address) || other.contains(prefix.address);
        })) {
      reader.warn(kKey,
                  fmt::format("{} is outside network.subscriber_prefixes", to_string(prefix)));
    }
    indexes.emplace_back(prefix, index);
  }
  std::ranges::stable_sort(indexes, std::greater{},
                           [](const auto& item) { return item.first.length; });
  return !plans.empty() || !prefixes.empty();
}

// A pool without subscribers can be drained whole, and then removed.
void add_pool(ConfigReader& reader, PoolConfig pool, bool has_subscribers, NatConfig& config) {
  pool.usable_address_count = 0;
  for (std::uint32_t partition = 0; partition < config.plan.partition_count; ++partition) {
    const std::size_t address_count = config.get_usable_addresses(pool, partition).size();
    if (address_count == 0 && has_subscribers) {
      reader.reject(reader.has_key("drained_prefixes") ? "drained_prefixes" : "public_prefixes",
                    fmt::format("partition {} has no usable address; append a prefix to "
                                "public_prefixes",
                                partition));
    }
    pool.usable_address_count += address_count;
  }
  if (has_subscribers) report_pool_capacity(reader, config, pool);
  config.pools.push_back(std::move(pool));
}

}  // namespace

void read_pools(ConfigReader& function, NatConfig& config) {
  config.chain_plans = function.get_chain_plans();
  for (const auto& [function_name, names] : config.chain_plans) {
    for (const std::string& name : names) config.chain_plan_hashes.insert(hash_plan_name(name));
  }
  PoolConfig first{.name = "default"};
  read_pool_limits(function, first);
  add_pool(function, first, /*has_subscribers=*/true, config);
  for (ConfigReader* reader : function.get_tables("pool")) {
    if (config.pools.size() > kMaxNamedPoolCount) {
      function.reject("pool", fmt::format("has over {} tables", kMaxNamedPoolCount));
    }
    PoolConfig pool = first;
    pool.name = reader->get_string("name", "");
    pool.index = config.pools.size();
    if (pool.name.empty()) reader->reject("name", "is required");
    if (std::ranges::count(config.pools, pool.name, &PoolConfig::name) != 0) {
      reader->reject("name", fmt::format("another pool is named \"{}\"", pool.name));
    }
    read_pool_limits(*reader, pool);
    const bool has_subscribers = read_pool_selectors(*reader, pool.index, config);
    if (!has_subscribers) {
      reader->warn("plans", "the pool has neither plans nor subscriber_prefixes, so it is unused");
    }
    add_pool(*reader, pool, has_subscribers, config);
  }
}

}  // namespace chainkeeper::nat
