#include "address_pool.h"

#include <nlohmann/json.hpp>

#include "translation.h"

namespace chainkeeper::nat {
namespace {

// choose_address compares this many addresses, in round-robin order.
constexpr std::size_t kCandidateCount = 8;

}  // namespace

AddressPool::AddressPool(TableSetup& setup, const NatConfig& config, std::uint32_t partition)
    : config_(config),
      addresses_(setup, "addresses"),
      totals_(setup, "address_totals"),
      block_indexes_(setup, "block_bitmaps"),
      alarm_(setup, config, partition),
      capacity_(setup, "block_capacity") {
  for (const PoolConfig& pool : config.pools) {
    usable_addresses_.push_back(config.get_usable_addresses(pool, partition));
  }
  addresses_.set_describer(
      [this](std::uint32_t address, const AddressUsage& usage, Time, Json& key, Json& value) {
        key = format_ipv4(address);
        value = {{"used_blocks", usage.block_count},
                 {"total_blocks", usage.get_capacity()},
                 {"drained", config_.is_retired(address)}};
        const PoolConfig& pool = config_.get_address_pool(address);
        if (pool.index != 0) value["pool"] = pool.name;
      });
}

std::optional<std::uint32_t> AddressPool::choose_address(const PoolConfig& pool) {
  Totals& totals = *totals_.find_or_insert(pool.index);
  const std::vector<std::uint32_t>& candidates = usable_addresses_[pool.index];
  const std::size_t address_count = candidates.size();
  // A refusal costs one row. The search below is long only if it is about to succeed.
  if (totals.full_address_count == address_count) return std::nullopt;
  std::optional<std::size_t> best_index;
  std::uint32_t best_block_count = 0;
  for (std::size_t step = 0; step < address_count; ++step) {
    if (best_index && (step >= kCandidateCount || best_block_count == 0)) break;
    const std::size_t index = (totals.next_address_index + step) % address_count;
    const AddressUsage* usage = addresses_.peek(candidates[index]);
    if (usage != nullptr && is_full(pool, *usage)) continue;
    const std::uint32_t block_count = usage != nullptr ? usage->block_count : 0;
    if (!best_index || block_count < best_block_count) {
      best_index = index;
      best_block_count = block_count;
    }
  }
  totals.next_address_index = best_index.value() + 1;
  return candidates[*best_index];
}

PortBlock AddressPool::allocate_block(std::uint32_t address, Context& context) {
  AddressUsage& usage = *addresses_.find_or_insert(address);
  if (usage.block_count == 0) usage.block_size = config_.get_address_pool(address).port_block_size;
  if (usage.block_count == usage.get_capacity()) return {};
  const std::uint16_t index =
      block_indexes_.allocate_index({address}, 0, usage.get_capacity(), context.generate_random())
          .value();
  change_block_count(address, usage, +1, context);
  return {address, static_cast<std::uint16_t>(kFirstPublicPort + index * usage.block_size),
          usage.block_size};
}

void AddressPool::restore_block(const PortBlock& block, Context& context) {
  AddressUsage& usage = *addresses_.find_or_insert(block.address);
  usage.block_size = block.port_count;
  const PoolConfig& pool = config_.get_address_pool(block.address);
  const auto capacity = capacity_.find(pool.index);
  if (capacity && usage.block_count == 0 && !config_.is_retired(block.address)) {
    *capacity = *capacity + usage.get_capacity() - pool.get_blocks_per_address();
  }
  block_indexes_.allocate_index({block.address},
                                (block.first_port - kFirstPublicPort) / block.port_count,
                                /*count=*/1, /*random=*/0);
  change_block_count(block.address, usage, +1, context);
}

PortBlock AddressPool::get_block(std::uint32_t address, std::uint16_t port) const {
  const std::uint16_t block_size = addresses_.peek(address)->block_size;
  return {address, static_cast<std::uint16_t>(port - (port - kFirstPublicPort) % block_size),
          block_size};
}

void AddressPool::release_block(const PortBlock& block, Context& context) {
  block_indexes_.release_index({block.address},
                               (block.first_port - kFirstPublicPort) / block.port_count);
  const auto usage = addresses_.find(block.address);
  change_block_count(block.address, *usage, -1, context);
  if (usage->block_count == 0) usage.erase();
}

void AddressPool::recount_usage(Context& context) {
  for (const PoolConfig& pool : config_.pools) recount_usage(pool, context);
}

void AddressPool::recount_usage(const PoolConfig& pool, Context& context) {
  Totals& totals = *totals_.find_or_insert(pool.index);
  totals.block_count = 0;
  totals.full_address_count = 0;
  std::uint64_t& capacity = *capacity_.find_or_insert(pool.index);
  capacity = 0;
  for (const std::uint32_t address : usable_addresses_[pool.index]) {
    const AddressUsage* usage = addresses_.peek(address);
    capacity += usage != nullptr ? usage->get_capacity() : pool.get_blocks_per_address();
    if (usage != nullptr) {
      totals.block_count += usage->block_count;
      totals.full_address_count += static_cast<int>(is_full(pool, *usage));
    }
  }
  alarm_.force_report(pool);
  update_alarm(pool, totals, context);
}

// A full address accepts no new subscriber. Its reserved blocks are for those that it has.
bool AddressPool::is_full(const PoolConfig& pool, const AddressUsage& usage) {
  return usage.block_count != 0 &&
         usage.block_count + pool.reserved_blocks_per_address >= usage.get_capacity();
}

void AddressPool::change_block_count(std::uint32_t address, AddressUsage& usage, int change,
                                     Context& context) {
  const PoolConfig& pool = config_.get_address_pool(address);
  const bool was_full = is_full(pool, usage);
  usage.block_count += change;
  if (config_.is_retired(address)) return;
  Totals& totals = *totals_.find_or_insert(pool.index);
  totals.block_count += change;
  totals.full_address_count += static_cast<int>(is_full(pool, usage)) - static_cast<int>(was_full);
  if (const auto capacity = capacity_.find(pool.index); capacity && usage.block_count == 0) {
    *capacity = *capacity + pool.get_blocks_per_address() - usage.get_capacity();
  }
  update_alarm(pool, totals, context);
}

std::uint64_t AddressPool::get_used_block_count() const {
  std::uint64_t count = 0;
  for (const PoolConfig& pool : config_.pools) {
    if (const Totals* totals = totals_.peek(pool.index)) count += totals->block_count;
  }
  return count;
}

std::uint64_t AddressPool::get_total_block_count() const {
  std::uint64_t count = 0;
  for (const PoolConfig& pool : config_.pools) count += get_total_block_count(pool);
  return count;
}

std::uint64_t AddressPool::get_total_block_count(const PoolConfig& pool) const {
  const std::uint64_t* capacity = capacity_.peek(pool.index);
  return capacity != nullptr ? *capacity
                             : usable_addresses_[pool.index].size() * pool.get_blocks_per_address();
}

void AddressPool::update_alarm(const PoolConfig& pool, const Totals& totals, Context& context) {
  alarm_.update_usage(pool, totals.block_count,
                      {get_total_block_count(pool), usable_addresses_[pool.index].size()}, context);
}

}  // namespace chainkeeper::nat
