#include "chainkeeper/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include <fmt/compile.h>
#include <fmt/format.h>

namespace chainkeeper {
namespace {

constexpr unsigned kIpv4MappedBits = 96;

std::uint64_t count_addresses(const Prefix& ipv4_prefix) {
  return std::uint64_t{1} << (128U - ipv4_prefix.length);
}

// Returns where the byte at `index` of an embedded IPv4 address is.
std::size_t get_embedded_byte_index(std::uint8_t prefix_length, std::size_t index) {
  constexpr std::size_t kReservedByteIndex = 8;
  const std::size_t first_index = std::min<std::size_t>(prefix_length, kIpv4MappedBits) / 8;
  index += first_index;
  return index + (first_index <= kReservedByteIndex && index >= kReservedByteIndex ? 1 : 0);
}

}  // namespace

std::optional<IpAddress> parse_address(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  const std::string terminated(text);
  IpAddress address;
  if (inet_pton(AF_INET6, terminated.c_str(), address.bytes.data()) == 1) return address;
  in_addr ipv4{};
  if (inet_pton(AF_INET, terminated.c_str(), &ipv4) != 1) return std::nullopt;
  return IpAddress::from_ipv4(ntohl(ipv4.s_addr));
}

std::optional<Prefix> parse_prefix(std::string_view text) {
  const std::size_t slash = text.find('/');
  const std::optional<IpAddress> address = parse_address(text.substr(0, slash));
  if (!address) return std::nullopt;
  unsigned length = 128;
  if (slash != std::string_view::npos) {
    const char* end = text.data() + text.size();
    const auto [parsed_end, error] = std::from_chars(text.data() + slash + 1, end, length);
    if (error != std::errc{} || parsed_end != end || length > 128) return std::nullopt;
    if (text.find(':') == std::string_view::npos) length += kIpv4MappedBits;
    if (length > 128) return std::nullopt;
  }
  return make_prefix(*address, length);
}

Prefix make_prefix(const IpAddress& address, std::uint8_t length) {
  const __uint128_t value =
      length >= 128 ? address.to_integer() : address.to_integer() & ~(~__uint128_t{0} >> length);
  Prefix prefix{{}, length};
  store_unaligned(prefix.address.bytes.data(), __builtin_bswap64(value >> 64U));
  store_unaligned(&prefix.address.bytes[8], __builtin_bswap64(value));
  return prefix;
}

std::string to_string(const IpAddress& address) {
  const auto& bytes = address.bytes;
  if (address.is_ipv4())
    return fmt::format(FMT_COMPILE("{}.{}.{}.{}"), bytes[12], bytes[13], bytes[14], bytes[15]);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, bytes.data(), text.data(), text.size());
}

std::string to_string(const Prefix& prefix) {
  return fmt::format("{}/{}", to_string(prefix.address),
                     prefix.length - (prefix.address.is_ipv4() ? kIpv4MappedBits : 0));
}

std::string format_host_key(const IpAddress& host_key) {
  return host_key.is_ipv4() ? to_string(host_key) : to_string(Prefix{host_key, 64});
}

bool is_valid_nat64_prefix(const Prefix& prefix) {
  constexpr std::array kPrefixLengths{32, 40, 48, 56, 64, 96};
  return !prefix.address.is_ipv4() && std::ranges::count(kPrefixLengths, prefix.length) != 0;
}

IpAddress embed_ipv4_address(const Prefix& prefix, std::uint32_t ipv4_address) {
  IpAddress address = prefix.address;
  for (std::size_t index = 0; index < sizeof(ipv4_address); ++index) {
    address.bytes[get_embedded_byte_index(prefix.length, index)] = ipv4_address >> (24 - 8 * index);
  }
  return address;
}

IpAddress extract_ipv4_address(const IpAddress& address, std::uint8_t prefix_length) {
  std::uint32_t ipv4_address = 0;
  for (std::size_t index = 0; index < sizeof(ipv4_address); ++index) {
    ipv4_address =
        ipv4_address << 8U | address.bytes[get_embedded_byte_index(prefix_length, index)];
  }
  return IpAddress::from_ipv4(ipv4_address);
}

PrefixSet::PrefixSet(std::vector<Prefix> prefixes) : prefixes_(prefixes) {
  // In this order, a prefix follows those that contain it.
  std::ranges::sort(prefixes);
  const auto add_range = [](auto& ranges, auto first, auto last) {
    if (ranges.empty() || first > ranges.back().second) ranges.emplace_back(first, last);
  };
  for (const Prefix& prefix : prefixes) {
    const __uint128_t first = prefix.address.to_integer();
    const __uint128_t last =
        prefix.length == 128 ? first : first | (~__uint128_t{0} >> prefix.length);
    if (prefix.address.is_ipv4()) {
      add_range(ipv4_ranges_, static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(last));
    } else {
      add_range(ipv6_ranges_, first, last);
    }
  }
}

bool PrefixSet::contains(const IpAddress& address) const {
  return address.is_ipv4() ? contains(address.to_ipv4())
                           : has_value(ipv6_ranges_, address.to_integer());
}

Prefix AddressPlan::get_subscriber_prefix(const IpAddress& address) const {
  if (address.is_ipv4()) return {address, 128};
  for (const SubscriberRange& range : subscriber_ranges) {
    if (range.prefix.contains(address)) return make_prefix(address, range.subscriber_prefix_length);
  }
  return {get_host_key(address), 64};
}

std::string AddressPlan::format_subscriber(const IpAddress& address) const {
  return address.is_ipv4() ? to_string(address) : to_string(get_subscriber_prefix(address));
}

std::optional<std::uint32_t> AddressPlan::find_public_index(const IpAddress& address) const {
  if (!address.is_ipv4()) return std::nullopt;
  std::uint64_t first_index = 0;
  for (std::size_t index = 0; index < public_prefixes.size(); ++index) {
    const Prefix& prefix = public_prefixes[index];
    if (index < first_partitions.size()) first_index = first_partitions[index];
    const std::uint32_t offset = address.to_ipv4() - prefix.address.to_ipv4();
    if (offset < count_addresses(prefix)) return static_cast<std::uint32_t>(first_index + offset);
    first_index += count_addresses(prefix);
  }
  return std::nullopt;
}

std::uint32_t AddressPlan::get_partition(const IpAddress& local_address) const {
  if (const auto index = find_public_index(local_address)) return *index % partition_count;
  return static_cast<std::uint32_t>(
      ((hash_value(get_subscriber_key(local_address)) >> 32U) * partition_count) >> 32U);
}

std::optional<std::uint32_t> AddressPlan::find_receiver_partition(IpAddress destination) const {
  if (const Prefix* prefix = find_nat64_prefix(destination)) {
    destination = extract_ipv4_address(destination, prefix->length);
  }
  if (!is_subscriber(destination) && !find_public_index(destination)) return std::nullopt;
  return get_partition(destination);
}

std::vector<std::uint32_t> AddressPlan::get_public_addresses(std::uint32_t partition) const {
  std::vector<std::uint32_t> addresses;
  for (const Prefix& prefix : public_prefixes) {
    std::uint64_t offset =
        (partition + partition_count - get_partition(prefix.address)) % partition_count;
    for (; offset < count_addresses(prefix); offset += partition_count) {
      addresses.push_back(prefix.address.to_ipv4() + static_cast<std::uint32_t>(offset));
    }
  }
  return addresses;
}

}  // namespace chainkeeper
