#include "config/partition_count.h"

#include <algorithm>

#include <fmt/core.h>
#include <toml++/toml.h>

#include "config/address_plan_config.h"

namespace chainkeeper {
namespace {

std::size_t find_line_start(std::string_view text, std::size_t line) {
  std::size_t offset = 0;
  for (; line > 1; --line) offset = text.find('\n', offset) + 1;
  return offset;
}

// TOML defines a table once, so the key must join it in the form that the file uses.
void insert_partition_key(std::string& text, const toml::table* cluster, std::uint32_t count) {
  const std::string key = fmt::format("partitions = {}", count);
  const std::size_t start = find_line_start(text, cluster ? cluster->source().begin.line : 1);
  if (cluster != nullptr && cluster->is_inline()) {
    text.insert(text.find('{', start) + 1, cluster->empty() ? key : key + ", ");
  } else if (cluster != nullptr && text[text.find_first_not_of(" \t", start)] == '[') {
    text.insert(std::min(text.find_first_of("\r\n", start), text.size()), "\n" + key);
  } else {
    text.insert(0, "cluster." + key + "\n");
  }
}

}  // namespace

bool omits_partition_count(const ConfigBundle& bundle) {
  const toml::table root = toml::parse(bundle.text);
  return !root["cluster"]["partitions"];
}

std::uint32_t fit_partition_count(const ChainConfig& config, std::uint64_t preferred_count) {
  std::uint64_t address_count = 0;
  for (const Prefix& prefix : config.plan.public_prefixes)
    address_count += count_ipv4_addresses(prefix);
  if (address_count > 0) preferred_count = std::min(preferred_count, address_count);
  return std::clamp<std::uint64_t>(preferred_count, config.cluster.partition_count,
                                   kMaxPartitionCount);
}

void set_omitted_partition_count(LoadedChain& chain, std::uint32_t count,
                                 const FunctionRegistry& registry) {
  if (count == chain.config.cluster.partition_count || !omits_partition_count(chain.bundle)) return;
  const toml::table root = toml::parse(chain.bundle.text);
  insert_partition_key(chain.bundle.text, root["cluster"].as_table(), count);
  chain = load_chain(chain.bundle, registry);
}

}  // namespace chainkeeper
