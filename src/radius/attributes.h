// The numbers of the RADIUS packet format.
#pragma once

#include <cstddef>
#include <cstdint>

namespace chainkeeper::radius {

inline constexpr std::uint8_t kRequestCode = 4;
inline constexpr std::uint8_t kResponseCode = 5;
inline constexpr std::size_t kLengthOffset = 2;
inline constexpr std::size_t kAuthenticatorOffset = 4;
inline constexpr std::size_t kAuthenticatorBytes = 16;
inline constexpr std::size_t kHeaderBytes = 20;

// RFC 2865, 2866, 2869, 3162, 4818 and 6911.
inline constexpr std::uint8_t kUserName = 1;
inline constexpr std::uint8_t kNasIpAddress = 4;
inline constexpr std::uint8_t kFramedIpAddress = 8;
inline constexpr std::uint8_t kVendorSpecific = 26;
inline constexpr std::uint8_t kCallingStationId = 31;
inline constexpr std::uint8_t kNasIdentifier = 32;
inline constexpr std::uint8_t kProxyState = 33;
inline constexpr std::uint8_t kAcctStatusType = 40;
inline constexpr std::uint8_t kAcctDelayTime = 41;
inline constexpr std::uint8_t kAcctSessionId = 44;
inline constexpr std::uint8_t kAcctSessionTime = 46;
inline constexpr std::uint8_t kEventTimestamp = 55;
inline constexpr std::uint8_t kNasIpv6Address = 95;
inline constexpr std::uint8_t kFramedIpv6Prefix = 97;
inline constexpr std::uint8_t kDelegatedIpv6Prefix = 123;
inline constexpr std::uint8_t kFramedIpv6Address = 168;
inline constexpr std::uint32_t kStart = 1;
inline constexpr std::uint32_t kAccountingOn = 7;
inline constexpr std::uint32_t kAccountingOff = 8;
// RFC 2865 section 5.8. The next value leaves the choice to the user.
inline constexpr std::uint32_t kNasSelectedAddress = 0xfffffffe;
// 3GPP TS 29.061.
inline constexpr std::uint32_t k3gppVendorId = 10415;
inline constexpr std::uint8_t k3gppImsi = 1;
inline constexpr std::uint8_t k3gppSessionStopIndicator = 11;

}  // namespace chainkeeper::radius
