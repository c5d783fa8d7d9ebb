// Reads the AddressPlan of a chain, and decides which changes of it a running cluster can follow.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper {

std::uint64_t count_ipv4_addresses(const Prefix& prefix);

// Returns a range of one plan whose addresses are subscribers of another size in the other.
std::optional<Prefix> find_resized_range(const AddressPlan& earlier, const AddressPlan& next);

// The other functions throw InputError.

// Reads the [network] table. `plan.partition_count` must be set.
void read_network(ConfigReader& network, AddressPlan& plan);

// Reads the keys of the function with FunctionType::owns_public_prefixes.
void read_translator_keys(ConfigReader& function, AddressPlan& plan);

// An address has state in at most one partition, and the event archive has its leases there. So a
// subscriber keeps its extent, and a public address keeps its partition. A public address can be
// removed once it is in `drained_addresses`.
void check_plan_change(const AddressPlan& current, const PrefixSet& drained_addresses,
                       const AddressPlan& next);

// A public prefix, and the partition of its first address.
struct PublicRange {
  Prefix prefix;
  std::uint32_t first_partition = 0;

  friend bool operator==(const PublicRange&, const PublicRange&) = default;
};

std::vector<PublicRange> list_public_ranges(const AddressPlan& plan);

// Checks that `next` gives no address of `earlier_ranges` to another partition.
void check_public_owners(std::span<const PublicRange> earlier_ranges, const AddressPlan& next);

}  // namespace chainkeeper
