#include "subscriber_table.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace chainkeeper::nat {
namespace {

// A lease can outlast the retention of its allocation's record.
constexpr Duration kBlockConfirmationInterval = std::chrono::hours(24);
constexpr std::string_view kConfirmationTableName = "block_confirmations";
constexpr TableOptions kConfirmationOptions{.expiry = Expiry::kDeferred};

}  // namespace

SubscriberTable::SubscriberTable(TableSetup& setup, const NatConfig& config,
                                 std::uint32_t partition, AddressPool& pool,
                                 const PoolSelector& selector, AliasTable& aliases,
                                 const SessionTable& sessions, const RestoreQuarantine& quarantine)
    : config_(config),
      partition_(partition),
      pool_(pool),
      selector_(selector),
      aliases_(aliases),
      sessions_(sessions),
      quarantine_(quarantine),
      subscribers_(setup, "subscribers", {.max_row_count = config.max_subscribers_per_partition}),
      // A rest lasts until no gateway holds a packet that arrived during it.
      blocks_(setup, kBlockTableName, {.expiry = Expiry::kDeferred}),
      ports_(setup, "port_bitmaps"),
      leases_(setup, std::bind_front(&SubscriberTable::recover_block, this)),
      confirmations_(setup, kConfirmationTableName, kConfirmationOptions),
      block_drains_(setup, "block_drains", {.expiry = Expiry::kDeferred}),
      drain_sweep_(setup, "block_drain_sweep", blocks_,
                   [this](const PortBlock& block, Time reload_time, Context&) {
                     update_block_drain(block, *blocks_.peek(block), reload_time);
                   }),
      mapping_rates_(setup) {
  confirmations_.set_expiry_handler(std::bind_front(&SubscriberTable::confirm_block, this));
  blocks_.set_group_function([](const PortBlock& block) { return block.address; });
  blocks_.set_expiry_handler(
      [this](const BlockRow& row, Context& context) { return_block_to_pool(row, context); });
  subscribers_.set_describer(
      [this](std::uint32_t address, const Subscriber& subscriber, Time, Json& key, Json& value) {
        if (subscriber.flow_count == 0) return;
        key = aliases_.format_subscriber(address);
        value = {{"public_ip", format_ipv4(subscriber.public_address)},
                 {"flows", subscriber.flow_count}};
      });
  blocks_.set_describer(
      [this](const PortBlock& block, const BlockOwner& owner, Time, Json& key, Json& value) {
        if (owner.mapping_count == 0) return;
        key = fmt::format("{}:{}-{}", format_ipv4(block.address), block.first_port,
                          block.get_last_port());
        value = {{"subscriber_ip", aliases_.format_subscriber(owner.subscriber_address)},
                 {"mappings", owner.mapping_count}};
      });
}

Translation SubscriberTable::allocate_port(const TransportAddress& inside, Time arrival_time,
                                           Context& context) {
  const std::uint32_t subscriber_address = get_subscriber_address(inside.address);
  auto subscriber = subscribers_.find(subscriber_address);
  // An edge with an outdated plan must not give a subscriber a second lease in another partition.
  if (!subscriber && config_.plan.get_partition(get_host_key(
                         aliases_.get_subscriber_id(subscriber_address))) != partition_) {
    return Translation::from_drop(DropReason::kWrongPartition);
  }
  if (!subscriber && subscribers_.is_full()) return Translation::from_drop(DropReason::kTableFull);
  if (!subscriber && quarantine_.refuses_new_leases())
    return Translation::from_drop(DropReason::kRestoreQuarantine);

  const PoolConfig& pool = selector_.select_pool(subscriber_address);
  std::optional<MappingRateLimiter::Schedule> schedule;
  if (pool.max_mappings_per_second != 0) {
    schedule = mapping_rates_.schedule_mapping(subscriber_address,
                                               subscriber ? subscriber->mapping_rate_time : Time{},
                                               arrival_time, pool.max_mappings_per_second);
    if (!schedule) return Translation::from_drop(DropReason::kMappingRate);
  }

  // RFC 6888 REQ-2: all mappings use one address. Only a drain or another pool changes it.
  if (!subscriber || config_.drained_addresses.contains(subscriber->public_address) ||
      !pool.addresses.contains(subscriber->public_address)) {
    const std::optional<std::uint32_t> address = pool_.choose_address(pool);
    if (!address) return Translation::from_drop(DropReason::kPoolExhausted);
    if (!subscriber) subscriber = subscribers_.insert(subscriber_address);
    subscriber->public_address = *address;
  }

  const Translation translation = allocate_from_blocks(*subscriber, pool, inside, context);
  if (schedule && !translation.is_dropped()) {
    subscriber->mapping_rate_time = schedule->rate_time;
    mapping_rates_.commit_schedule(subscriber_address, *schedule);
  }
  return translation;
}

// Tries the active blocks, then a released block of this subscriber, then a new block.
Translation SubscriberTable::allocate_from_blocks(Subscriber& subscriber, const PoolConfig& pool,
                                                  const TransportAddress& inside,
                                                  Context& context) {
  BlockRow row_to_activate;
  std::uint32_t active_block_count = 0;
  for (PortBlock block = subscriber.first_block; block;) {
    const BlockRow row = blocks_.find(block);
    const bool is_on_current_address = block.address == subscriber.public_address;
    block = row->next_block;
    if (!is_on_current_address) continue;
    if (row->mapping_count == 0) {
      row_to_activate = row;
      continue;
    }
    const Translation translation = allocate_from_block(row, inside.protocol, context);
    if (!translation.is_dropped()) return translation;
    ++active_block_count;
  }
  if (active_block_count >= pool.max_blocks_per_subscriber) {
    return Translation::from_drop(DropReason::kPortQuota);
  }
  if (quarantine_.refuses_new_leases())
    return Translation::from_drop(DropReason::kRestoreQuarantine);

  if (!row_to_activate) {
    const PortBlock block = pool_.allocate_block(subscriber.public_address, context);
    // RFC 7857 section 4: refuse the flow rather than use a second address.
    if (!block) return Translation::from_drop(DropReason::kAddressFull);
    row_to_activate = blocks_.insert(block);
    *row_to_activate = {.next_block = subscriber.first_block,
                        .subscriber_address = get_subscriber_address(inside.address)};
    subscriber.first_block = block;
  }
  activate_block(row_to_activate, context);
  return allocate_from_block(row_to_activate, inside.protocol, context);
}

void SubscriberTable::activate_block(const BlockRow& row, Context& context) {
  row.set_deadline(kNever);
  const HostId subscriber = aliases_.get_subscriber_id(row->subscriber_address);
  leases_.set_lease(row.get_key(), subscriber, LeaseState::kOpen);
  // R1. No packet depends on the end of a lease: a disk that has the block's next lease has it too.
  context.add_dependent_hosts(get_subscriber_hosts(config_.plan, get_host_key(subscriber)));
  emit_block_event("allocate", row.get_key(), row->subscriber_address, context);
  if (context.has_live_clock())
    confirmations_.insert(row.get_key(), context.get_time() + kBlockConfirmationInterval);
}

void SubscriberTable::confirm_block(const ConfirmationTable::Row& row, Context& context) const {
  if (!context.has_live_clock()) return;
  const PortBlock block = row.get_key();
  context.emit_record("held_nat_block",
                      format_lease(block, blocks_.peek(block)->subscriber_address));
  row.set_deadline(context.get_time() + kBlockConfirmationInterval);
}

Translation SubscriberTable::allocate_from_block(const BlockRow& row, std::uint8_t protocol,
                                                 Context& context) {
  const PortBlock block = row.get_key();
  const std::optional<std::uint16_t> port = ports_.allocate_index(
      {block.address, protocol}, block.first_port, block.port_count, context.generate_random());
  if (!port) return Translation::from_drop(DropReason::kPortQuota);
  ++row->mapping_count;
  return {block.address, *port};
}

void SubscriberTable::release_port(const TransportAddress& public_end, Context& context) {
  const PortBlock block = pool_.get_block(public_end.address, public_end.port);
  ports_.release_index({public_end.address, public_end.protocol}, public_end.port);
  const BlockRow row = blocks_.find(block);
  if (--row->mapping_count == 0) rest_block(row, context);
}

void SubscriberTable::update_block_drain(const PortBlock& block, const BlockOwner& owner,
                                         Time now) {
  if (owner.mapping_count == 0) return;
  if (selector_.select_pool(owner.subscriber_address).addresses.contains(block.address)) {
    if (const auto drain = block_drains_.find(block)) drain.erase();
    return;
  }
  const auto drain = block_drains_.find_or_insert(block);
  if (*drain == Time{}) *drain = now;
  drain.set_deadline(config_.get_drain_deadline(*drain, now));
}

void SubscriberTable::update_block_drains(std::uint32_t subscriber_address, Time now) {
  if (config_.pools.size() == 1) return;
  for (const PortBlock& block : list_blocks(subscriber_address))
    update_block_drain(block, *blocks_.peek(block), now);
}

void SubscriberTable::update_block_drains(Context& context) {
  if (config_.pools.size() > 1 || block_drains_.get_row_count() != 0) drain_sweep_.start(context);
}

void SubscriberTable::set_drain_handler(std::function<void(PortBlock, Context&)> end_flows) {
  block_drains_.set_expiry_handler(
      [this, end_flows = std::move(end_flows)](const auto& row, Context& context) {
        // The sweep may yet cancel or extend this drain.
        if (drain_sweep_.is_running()) return row.set_deadline(context.get_time() + Duration{1});
        end_flows(row.get_key(), context);
      });
}

void SubscriberTable::rest_block(const BlockRow& row, Context& context) {
  emit_block_event("release", row.get_key(), row->subscriber_address, context);
  if (const auto confirmation = confirmations_.find(row.get_key())) confirmation.erase();
  if (const auto drain = block_drains_.find(row.get_key())) drain.erase();
  leases_.set_lease(row.get_key(), aliases_.get_subscriber_id(row->subscriber_address),
                    LeaseState::kResting);
  row.set_deadline(context.get_time() + config_.block_reuse_delay);
}

// Remote hosts may still send to the block's ports, so it rests for the whole delay.
void SubscriberTable::recover_block(const PortBlock& block, HostId holder, LeaseState state,
                                    Context& context) {
  BlockRow row = blocks_.find(block);
  if (!row) {
    pool_.restore_block(block, context);
    row = blocks_.insert(block);
    decltype(subscribers_)::Row subscriber;
    if (state != LeaseState::kOrphaned) {
      row->subscriber_address = aliases_.find_or_insert_subscriber(holder, context);
      subscriber = subscribers_.find_or_insert(row->subscriber_address);
    }
    if (subscriber) {
      if (!subscriber->first_block || !config_.is_retired(block.address))
        subscriber->public_address = block.address;
      row->next_block = std::exchange(subscriber->first_block, block);
    }
  }
  if (state == LeaseState::kOpen) return rest_block(row, context);
  row.set_deadline(context.get_time() + config_.block_reuse_delay);
}

// A resting block may be that of an earlier holder of the address.
void SubscriberTable::add_leases(SavedTables& partition, Time save_time) {
  LeaseTable leases(partition);
  ConfirmationTable confirmations(partition, kConfirmationTableName, kConfirmationOptions);
  partition.visit_rows(kBlockTableName, [&](ByteView key, ByteView value) {
    const auto owner = load_unaligned<BlockOwner>(value.data());
    const auto block = load_unaligned<PortBlock>(key.data());
    if (owner.mapping_count != 0) confirmations.insert(block, save_time);
    leases.set_lease(block, get_host_id(IpAddress::from_ipv4(owner.subscriber_address)),
                     owner.mapping_count != 0 ? LeaseState::kOpen : LeaseState::kOrphaned);
  });
}

void SubscriberTable::return_block_to_pool(const BlockRow& row, Context& context) {
  const PortBlock block = row.get_key();
  pool_.release_block(block, context);
  leases_.erase_lease(block);
  const auto subscriber = subscribers_.find(row->subscriber_address);
  if (!subscriber) return;
  PortBlock* link = &subscriber->first_block;
  while (*link && *link != block) link = &blocks_.find(*link)->next_block;
  if (!*link) return;  // The block is that of an earlier holder of the address.
  *link = row->next_block;
  if (subscriber->first_block) return;
  mapping_rates_.erase_subscriber(subscriber.get_key());
  subscriber.erase();
}

std::vector<PortBlock> SubscriberTable::list_blocks(std::uint32_t subscriber_address) const {
  std::vector<PortBlock> blocks;
  const Subscriber* subscriber = subscribers_.peek(subscriber_address);
  if (subscriber == nullptr) return blocks;
  for (PortBlock block = subscriber->first_block; block; block = blocks_.peek(block)->next_block) {
    blocks.push_back(block);
  }
  return blocks;
}

std::vector<PortBlock> SubscriberTable::list_active_blocks(std::uint32_t public_address) {
  std::vector<PortBlock> blocks;
  blocks_.visit_group(public_address, [&](const BlockRow& row) {
    if (row->mapping_count != 0) blocks.push_back(row.get_key());
  });
  return blocks;
}

void SubscriberTable::inspect_subscriber(std::uint32_t subscriber_address, Json& fields) const {
  const PoolConfig& pool = selector_.select_pool(subscriber_address);
  const Subscriber* subscriber = subscribers_.peek(subscriber_address);
  const std::uint32_t flow_count = subscriber != nullptr ? subscriber->flow_count : 0;
  if (flow_count != 0) fields["public_ip"] = format_ipv4(subscriber->public_address);
  fields["pool"] = pool.name;
  fields["flows"] = flow_count;
  fields["max_flows"] = pool.max_flows_per_subscriber;
  fields["port_blocks"] = std::ranges::count_if(
      list_blocks(subscriber_address),
      [&](const PortBlock& block) { return blocks_.peek(block)->mapping_count != 0; });
  fields["max_port_blocks"] = pool.max_blocks_per_subscriber;
}

std::uint32_t SubscriberTable::scan_blocks(const SubscriberScan& scan,
                                           std::vector<SubscriberCount>& counts) const {
  return blocks_.scan_slots(
      scan.first_slot, scan.slot_count, [&](const PortBlock&, const BlockOwner& owner, Time) {
        if (owner.mapping_count == 0) return;
        counts.push_back({aliases_.get_subscriber_id(owner.subscriber_address), 1});
      });
}

// RFC 6888 REQ-12: the record has no destination.
Json SubscriberTable::format_lease(const PortBlock& block, std::uint32_t subscriber_address) const {
  // An initializer list would allocate a temporary array for each field.
  Json fields;
  const HostId subscriber = aliases_.get_subscriber_id(subscriber_address);
  fields["subscriber_ip"] = format_subscriber(config_.plan, subscriber);
  fields["public_ip"] = format_ipv4(block.address);
  fields["first_port"] = block.first_port;
  fields["last_port"] = block.get_last_port();
  sessions_.add_identity(subscriber, fields);
  return fields;
}

void SubscriberTable::emit_block_event(std::string_view action, const PortBlock& block,
                                       std::uint32_t subscriber_address, Context& context) const {
  Json fields = format_lease(block, subscriber_address);
  fields["action"] = action;
  context.emit_record("nat_block", fields);
}

void SubscriberTable::emit_restored_block(const PortBlock& block, Context& context) const {
  const BlockOwner* owner = blocks_.peek(block);
  if (owner == nullptr || owner->mapping_count == 0) return;
  context.emit_record("restored_nat_block", format_lease(block, owner->subscriber_address));
}

void SubscriberTable::release_subscriber(std::uint32_t subscriber_address) {
  for (const PortBlock& block : list_blocks(subscriber_address)) {
    leases_.set_lease(block, aliases_.get_subscriber_id(subscriber_address), LeaseState::kOrphaned);
  }
  if (const auto subscriber = subscribers_.find(subscriber_address)) subscriber.erase();
  mapping_rates_.erase_subscriber(subscriber_address);
}

std::uint32_t SubscriberTable::get_unused_flow_quota(std::uint32_t inside_address) const {
  const Subscriber* subscriber = subscribers_.peek(get_subscriber_address(inside_address));
  const std::uint32_t quota = selector_.select_pool(inside_address).max_flows_per_subscriber;
  return subscriber == nullptr ? quota : quota - std::min(quota, subscriber->flow_count);
}

void SubscriberTable::change_flow_count(std::uint32_t inside_address, int change) {
  subscribers_.find(get_subscriber_address(inside_address))->flow_count += change;
}

void SubscriberTable::prefetch_subscriber(std::uint32_t inside_address) {
  subscribers_.prefetch(get_subscriber_address(inside_address));
}

void SubscriberTable::prefetch_first_block(const TransportAddress& inside) {
  const Subscriber* subscriber = subscribers_.peek(get_subscriber_address(inside.address));
  if (subscriber == nullptr) return;
  const PortBlock block = subscriber->first_block;
  blocks_.prefetch(block);
  ports_.prefetch_index({block.address, inside.protocol}, block.first_port);
}

void SubscriberTable::prefetch_port(const TransportAddress& public_end) {
  blocks_.prefetch(pool_.get_block(public_end.address, public_end.port));
  ports_.prefetch_index({public_end.address, public_end.protocol}, public_end.port);
}

}  // namespace chainkeeper::nat
