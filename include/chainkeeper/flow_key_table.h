// A table of flows whose IPv4 rows do not store IPv6-sized addresses.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "chainkeeper/host_id.h"
#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"

namespace chainkeeper {

// A Table<FlowKey, Value> in which the row of an IPv4 flow is 24 bytes smaller. It has a subset of
// the methods of Table. It declares two tables with one name, so among rows with equal deadlines
// the IPv4 ones expire first. TableOptions::max_row_count bounds both together.
template <PlainData Value>
class FlowKeyTable {
  // Has the same byte order as FlowKey, so that IPv4 rows expire in FlowKey order.
  struct Ipv4Key {
    std::uint32_t local_address = 0;
    std::uint32_t remote_address = 0;
    std::uint64_t ports_and_protocol = 0;  // The last word of the FlowKey.
  };

  using Ipv4Row = typename Table<Ipv4Key, Value>::Row;
  using Ipv6Row = typename Table<FlowKey, Value>::Row;

  static constexpr std::size_t kPortsOffset = offsetof(FlowKey, local_port);
  static_assert(kPortsOffset + sizeof(std::uint64_t) == sizeof(FlowKey));

 public:
  class Row : public RowHandle {
   public:
    Row() = default;
    explicit Row(Ipv4Row row) : RowHandle(row), key_byte_count_(sizeof(Ipv4Key)) {}
    explicit Row(Ipv6Row row) : RowHandle(row), key_byte_count_(sizeof(FlowKey)) {}

    Value* operator->() const { return reinterpret_cast<Value*>(get_key_data() + key_byte_count_); }
    Value& operator*() const { return *operator->(); }
    FlowKey get_key() const {
      if (key_byte_count_ == sizeof(FlowKey)) return load_unaligned<FlowKey>(get_key_data());
      return unpack_key(load_unaligned<Ipv4Key>(get_key_data()));
    }

   private:
    std::size_t key_byte_count_ = 0;
  };

  FlowKeyTable(TableSetup& setup, std::string_view name, TableOptions options = {})
      : ipv4_rows_(setup, name, options),
        ipv6_rows_(setup, name, options),
        max_row_count_(options.max_row_count) {
    ipv4_rows_.set_group_function(
        [](const Ipv4Key& key) { return __builtin_bswap32(key.local_address); });
    ipv6_rows_.set_group_function(
        [](const FlowKey& key) { return get_host_id(key.local_address); });
  }

  [[gnu::always_inline]] Row find(const FlowKey& key) {
    return is_ipv4(key) ? Row(ipv4_rows_.find(pack_key(key))) : Row(ipv6_rows_.find(key));
  }

  [[gnu::always_inline]] const Value* peek(const FlowKey& key) const {
    return is_ipv4(key) ? ipv4_rows_.peek(pack_key(key)) : ipv6_rows_.peek(key);
  }

  Row insert(const FlowKey& key, Time deadline = kNever) {
    if (get_row_count() >= max_row_count_) return {};
    return is_ipv4(key) ? Row(ipv4_rows_.insert(pack_key(key), deadline))
                        : Row(ipv6_rows_.insert(key, deadline));
  }

  [[gnu::always_inline]] void prefetch(const FlowKey& key) {
    is_ipv4(key) ? ipv4_rows_.prefetch(pack_key(key)) : ipv6_rows_.prefetch(key);
  }

  std::size_t get_row_count() const {
    return ipv4_rows_.get_row_count() + ipv6_rows_.get_row_count();
  }

  // Calls `void(Row)` for each flow whose local address belongs to `subscriber`, an IPv4 address or
  // an IPv6 /64. Table::visit_group states the order and the cost.
  template <typename Visitor>
  void visit_subscriber_rows(const IpAddress& subscriber, Visitor visit) {
    visit_subscriber_rows(HostRange{get_host_id(subscriber), get_host_id(subscriber)}, visit);
  }

  // Likewise for the result of get_subscriber_hosts, with the cost of Table::visit_groups.
  template <typename Visitor>
  void visit_subscriber_rows(const HostRange& hosts, Visitor visit) {
    const auto visit_row = [&](auto row) { visit(Row(row)); };
    const IpAddress first_host = get_host_key(hosts.first);
    first_host.is_ipv4() ? ipv4_rows_.visit_group(first_host.to_ipv4(), visit_row)
                         : ipv6_rows_.visit_groups(hosts.first, hosts.last, visit_row);
  }

  template <typename Predicate, typename Visitor>
  void visit_rows_if(Predicate is_selected, Visitor visit) {
    const auto visit_row = [&](auto row) { visit(Row(row)); };
    ipv4_rows_.visit_rows_if(is_selected, visit_row);
    ipv6_rows_.visit_rows_if(is_selected, visit_row);
  }

  // Each slot has an IPv4 row and an IPv6 row.
  template <typename Visitor>
  std::uint32_t scan_slots(std::uint32_t first_slot, std::uint32_t slot_count,
                           Visitor visit) const {
    const std::uint32_t next_ipv4_slot = ipv4_rows_.scan_slots(
        first_slot, slot_count, [&](const Ipv4Key& key, const Value& value, Time deadline) {
          visit(unpack_key(key), value, deadline);
        });
    return std::min(next_ipv4_slot, ipv6_rows_.scan_slots(first_slot, slot_count, visit));
  }

  template <typename Handler>
  void set_expiry_handler(Handler handler) {
    const auto handle_row = [handler](auto row, Context& context) { handler(Row(row), context); };
    ipv4_rows_.set_expiry_handler(handle_row);
    ipv6_rows_.set_expiry_handler(handle_row);
  }

  template <typename Prefetcher>
  void set_expiry_prefetcher(Prefetcher prefetcher) {
    ipv4_rows_.set_expiry_prefetcher([prefetcher](const Ipv4Key& key, const Value& value) {
      prefetcher(unpack_key(key), value);
    });
    ipv6_rows_.set_expiry_prefetcher(prefetcher);
  }

 private:
  static bool is_ipv4(const FlowKey& key) {
    return key.local_address.is_ipv4() && key.remote_address.is_ipv4();
  }

  // Requires is_ipv4(key).
  static Ipv4Key pack_key(const FlowKey& key) {
    return {__builtin_bswap32(key.local_address.to_ipv4()),
            __builtin_bswap32(key.remote_address.to_ipv4()),
            load_unaligned<std::uint64_t>(get_bytes(key).data() + kPortsOffset)};
  }

  static FlowKey unpack_key(const Ipv4Key& packed) {
    FlowKey key{IpAddress::from_ipv4(__builtin_bswap32(packed.local_address)),
                IpAddress::from_ipv4(__builtin_bswap32(packed.remote_address))};
    store_unaligned(reinterpret_cast<std::uint8_t*>(&key) + kPortsOffset,
                    packed.ports_and_protocol);
    return key;
  }

  Table<Ipv4Key, Value> ipv4_rows_;
  Table<FlowKey, Value> ipv6_rows_;
  std::size_t max_row_count_;
};

}  // namespace chainkeeper
