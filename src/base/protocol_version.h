#pragma once

#include <cstdint>
#include <string_view>

namespace chainkeeper {

// Covers all that the processes of a cluster exchange, directly or through etcd. format_test fails
// if any of that changes while this number stays.
inline constexpr std::uint16_t kProtocolVersion = 7;

// "CHKEEP" and the version. It starts each connection and each value in etcd.
inline constexpr std::uint64_t kProtocolMagic =
    std::uint64_t{kProtocolVersion} << 48U | 0x5045'454b'4843U;

// Throws DecodeError, which names `source`, unless `magic` is kProtocolMagic.
void check_protocol_magic(std::uint64_t magic, std::string_view source);

}  // namespace chainkeeper
