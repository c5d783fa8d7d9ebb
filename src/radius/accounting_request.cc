#include "radius/accounting_request.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "base/byte_reader.h"
#include "base/invariant.h"
#include "base/json_text.h"

namespace chainkeeper {
namespace {

using Seconds = std::chrono::seconds;

constexpr std::uint8_t kRequestCode = 4;
constexpr std::uint8_t kResponseCode = 5;
constexpr std::size_t kLengthOffset = 2;
constexpr std::size_t kAuthenticatorOffset = 4;
constexpr std::size_t kAuthenticatorBytes = 16;
constexpr std::size_t kHeaderBytes = 20;

// RFC 2865, 2866, 2869, 3162, 4818 and 6911.
constexpr std::uint8_t kUserName = 1;
constexpr std::uint8_t kNasIpAddress = 4;
constexpr std::uint8_t kFramedIpAddress = 8;
constexpr std::uint8_t kVendorSpecific = 26;
constexpr std::uint8_t kCallingStationId = 31;
constexpr std::uint8_t kNasIdentifier = 32;
constexpr std::uint8_t kProxyState = 33;
constexpr std::uint8_t kAcctStatusType = 40;
constexpr std::uint8_t kAcctDelayTime = 41;
constexpr std::uint8_t kAcctSessionId = 44;
constexpr std::uint8_t kAcctSessionTime = 46;
constexpr std::uint8_t kEventTimestamp = 55;
constexpr std::uint8_t kMessageAuthenticator = 80;
constexpr std::uint8_t kNasIpv6Address = 95;
constexpr std::uint8_t kFramedIpv6Prefix = 97;
constexpr std::uint8_t kDelegatedIpv6Prefix = 123;
constexpr std::uint8_t kFramedIpv6Address = 168;
constexpr std::uint32_t kAccountingOn = 7;
constexpr std::uint32_t kAccountingOff = 8;
// RFC 2865 section 5.8. The next value leaves the choice to the user.
constexpr std::uint32_t kNasSelectedAddress = 0xfffffffe;
// 3GPP TS 29.061.
constexpr std::uint32_t k3gppVendorId = 10415;
constexpr std::uint8_t k3gppImsi = 1;

// A session with a later start time would make the next sessions of its address look late.
constexpr Seconds kMaxClockLead{300};

struct Attribute {
  std::uint8_t type = 0;
  ByteView value;
};

class AttributeList {
 public:
  explicit AttributeList(ByteView bytes) {
    for (ByteReader reader(bytes); !reader.is_at_end();) {
      const auto type = reader.read<std::uint8_t>();
      const auto length = reader.read<std::uint8_t>();
      if (length < 2) throw DecodeError(fmt::format("attribute {} has Length {}", type, length));
      attributes_.push_back({type, reader.read_bytes(length - 2)});
    }
  }

  auto begin() const { return attributes_.begin(); }
  auto end() const { return attributes_.end(); }

  // Returns the first value of `type`, or "".
  std::string_view get_string(std::uint8_t type) const {
    const auto found = std::ranges::find(attributes_, type, &Attribute::type);
    return found == end() ? "" : get_text(found->value);
  }

  std::optional<std::uint32_t> find_integer(std::uint8_t type) const {
    const auto found = std::ranges::find(attributes_, type, &Attribute::type);
    if (found == end()) return std::nullopt;
    check_value_size(*found, 4, 4);
    return load_big_endian32(found->value.data());
  }

  static void check_value_size(const Attribute& attribute, std::size_t minimum,
                               std::size_t maximum) {
    if (attribute.value.size() >= minimum && attribute.value.size() <= maximum) return;
    throw DecodeError(fmt::format("attribute {} has a value of {} bytes, expected {} to {}",
                                  attribute.type, attribute.value.size(), minimum, maximum));
  }

 private:
  std::vector<Attribute> attributes_;
};

// Clients send zeros for an address or a prefix that is not assigned.
bool is_unspecified(std::string_view address) {
  return address.find_first_not_of('\0') == std::string_view::npos;
}

// Returns nothing for other attributes, for a placeholder, and for a prefix that has several /64s.
std::optional<IpAddress> find_framed_address(const Attribute& attribute) {
  ByteView bytes = attribute.value;
  if (attribute.type == kFramedIpAddress) {
    AttributeList::check_value_size(attribute, 4, 4);
    const std::uint32_t address = load_big_endian32(bytes.data());
    if (address == 0 || address >= kNasSelectedAddress) return std::nullopt;
    return IpAddress::from_ipv4(address);
  }
  if (attribute.type == kFramedIpv6Prefix) {
    AttributeList::check_value_size(attribute, 2, 18);  // A reserved byte, the length, the prefix.
    if (bytes[1] < 64) return std::nullopt;
    bytes = bytes.subspan(2);  // Clients omit trailing zero bytes, even within the length.
  } else if (attribute.type == kFramedIpv6Address) {
    AttributeList::check_value_size(attribute, 16, 16);
  } else {
    return std::nullopt;
  }
  IpAddress network;
  std::ranges::copy(bytes.first(std::min<std::size_t>(bytes.size(), 8)), network.bytes.begin());
  return network == IpAddress{} ? std::nullopt : std::optional(network);
}

std::string format_identity(const AttributeList& attributes) {
  nlohmann::json identity = nlohmann::json::object();
  const auto add_field = [&](const std::string& key, std::string_view value) {
    if (value.empty()) return;
    identity[key] = value;
    if (nlohmann::json::parse(format_json_line(identity[key])) == identity[key]) return;
    // It is not UTF-8. The second field tells it from a text that has the same escape sequences.
    identity[key] = absl::CHexEscape(std::string(value));
    identity[key + "_hex"] = absl::BytesToHexString(std::string(value));
  };
  add_field("user_name", attributes.get_string(kUserName));
  add_field("calling_station_id", attributes.get_string(kCallingStationId));
  for (const auto& [type, value] : attributes) {
    if (type == kVendorSpecific && value.size() >= 4 &&
        load_big_endian32(value.data()) == k3gppVendorId) {
      add_field("imsi", AttributeList(value.subspan(4)).get_string(k3gppImsi));
    }
  }
  return format_json_line(identity);
}

Seconds get_event_time(const AttributeList& attributes, Time arrival_time) {
  const auto arrival = std::chrono::floor<Seconds>(arrival_time.time_since_epoch());
  const std::optional<std::uint32_t> timestamp = attributes.find_integer(kEventTimestamp);
  if (!timestamp) return arrival - Seconds(attributes.find_integer(kAcctDelayTime).value_or(0));
  if (Seconds(*timestamp) <= arrival + kMaxClockLead) return Seconds(*timestamp);
  throw DecodeError(fmt::format("Event-Timestamp is {} s ahead of this host's clock",
                                *timestamp - arrival.count()));
}

// Saved state holds these hashes, so their algorithm is fixed. Returns `seed` for "".
std::uint64_t hash_attribute(std::string_view value, std::uint64_t seed = 0) {
  return value.empty() ? seed : XXH64(value.data(), value.size(), seed) | 1U;
}

SessionClient identify_client(const AttributeList& attributes) {
  std::string_view address = attributes.get_string(kNasIpAddress);
  if (is_unspecified(address)) address = attributes.get_string(kNasIpv6Address);
  return {static_cast<std::uint32_t>(hash_attribute(attributes.get_string(kNasIdentifier))),
          static_cast<std::uint32_t>(is_unspecified(address) ? 0 : hash_attribute(address))};
}

bool is_dual_stack(const AttributeList& attributes) {
  const auto is_ipv4 = [](const Attribute& attribute) {
    return attribute.type == kFramedIpAddress && find_framed_address(attribute);
  };
  const auto is_ipv6 = [](const Attribute& attribute) {
    if (attribute.type == kFramedIpv6Address) return find_framed_address(attribute).has_value();
    // A prefix of any length counts. It follows a reserved byte and its length.
    return (attribute.type == kFramedIpv6Prefix || attribute.type == kDelegatedIpv6Prefix) &&
           attribute.value.size() > 2 && !is_unspecified(get_text(attribute.value.subspan(2)));
  };
  return std::ranges::any_of(attributes, is_ipv4) && std::ranges::any_of(attributes, is_ipv6);
}

std::vector<SessionReport> make_reports(const AttributeList& attributes,
                                        PlanAttribute plan_attribute, Time arrival_time) {
  constexpr std::array kStatuses{SessionStatus::kStart, SessionStatus::kStop,
                                 SessionStatus::kInterim};
  const std::optional<std::uint32_t> status_type = attributes.find_integer(kAcctStatusType);
  if (!status_type) throw DecodeError("Acct-Status-Type is missing");
  const bool is_reset = *status_type == kAccountingOn || *status_type == kAccountingOff;
  if (!is_reset && (*status_type == 0 || *status_type > kStatuses.size())) return {};
  const std::string_view session_id = attributes.get_string(kAcctSessionId);
  if (!is_reset && session_id.empty()) throw DecodeError("Acct-Session-Id is missing");

  const Seconds event_time = get_event_time(attributes, arrival_time);
  const std::optional<std::uint32_t> age = attributes.find_integer(kAcctSessionTime);
  const std::optional<std::uint32_t> delay = attributes.find_integer(kAcctDelayTime);
  SessionReport report{
      .status = is_reset ? SessionStatus::kStop : kStatuses[*status_type - 1],
      .session_id = hash_attribute(session_id) | 1U,
      .start_time = Time(std::max(event_time - Seconds(age.value_or(0)), Seconds::zero())),
      .identity = format_identity(attributes),
      .client = identify_client(attributes),
      .listener_time = std::max(arrival_time - Seconds(delay.value_or(0)), Time{}),
      .has_zero_delay = delay == 0U,
      .has_timestamp = attributes.find_integer(kEventTimestamp).has_value(),
      .has_delay = delay.has_value(),
      .has_session_time = age.has_value(),
      .is_dual_stack = is_dual_stack(attributes)};
  if (report.status != SessionStatus::kStart) {
    report.revision = std::clamp<std::int64_t>(event_time.count(), 0, age.value_or(UINT32_MAX));
  }
  std::vector<IpAddress> addresses;
  for (const Attribute& attribute : attributes) {
    const std::uint8_t type = attribute.type;
    const std::string_view value = get_text(attribute.value);
    if (const auto address = find_framed_address(attribute)) addresses.push_back(*address);
    if (type == static_cast<std::uint8_t>(plan_attribute)) {
      (report.plan.empty() ? report.plan : report.other_plans.emplace_back()) = value;
    }
    if (type != kAcctDelayTime && type != kProxyState && type != kMessageAuthenticator) {
      report.request_hash = hash_attribute(value, report.request_hash + type);
    }
  }
  if (is_reset || (addresses.empty() && report.status == SessionStatus::kStop)) {
    report.scope = is_reset ? SessionScope::kClient : SessionScope::kSession;
    return {report};
  }
  if (report.status == SessionStatus::kStop)
    report.is_dual_stack &= !std::ranges::all_of(addresses, &IpAddress::is_ipv4);
  std::vector<SessionReport> reports;
  const bool has_one_ipv4_address = std::ranges::count_if(addresses, &IpAddress::is_ipv4) == 1;
  for (const IpAddress& address : addresses) {
    report.subscriber = address;
    report.is_exclusive = has_one_ipv4_address && address.is_ipv4();
    reports.push_back(report);
  }
  return reports;
}

std::vector<std::uint8_t> make_response(ByteView request_header, const AttributeList& attributes,
                                        std::string_view secret) {
  std::vector<std::uint8_t> response(request_header.begin(), request_header.end());
  for (const auto& [type, value] : attributes) {
    if (type != kProxyState) continue;  // RFC 2865 section 5.33.
    response.insert(response.end(), {type, static_cast<std::uint8_t>(value.size() + 2)});
    response.insert(response.end(), value.begin(), value.end());
  }
  response[0] = kResponseCode;
  store_big_endian16(&response[kLengthOffset], response.size());
  sign_radius_packet(response, secret);
  return response;
}

bool is_authentic(ByteView request, std::string_view secret) {
  std::vector<std::uint8_t> expected(request.begin(), request.end());
  std::fill_n(&expected[kAuthenticatorOffset], kAuthenticatorBytes, 0);
  sign_radius_packet(expected, secret);
  return CRYPTO_memcmp(expected.data(), request.data(), kHeaderBytes) == 0;
}

}  // namespace

std::optional<AccountingRequest> parse_accounting_request(ByteView datagram,
                                                          const RadiusOptions& options,
                                                          Time arrival_time) {
  const ByteView header = ByteReader(datagram).read_bytes(kHeaderBytes);
  if (header[0] != kRequestCode) {
    throw DecodeError(fmt::format("Code is {}, expected {}", header[0], kRequestCode));
  }
  // RFC 2866 section 3: the bytes after Length are padding.
  const std::size_t length = load_big_endian16(&header[kLengthOffset]);
  if (length < kHeaderBytes || length > std::min(datagram.size(), kMaxRadiusPacketBytes)) {
    throw DecodeError(fmt::format("Length is {} in {} bytes", length, datagram.size()));
  }
  const ByteView packet = datagram.first(length);
  if (!is_authentic(packet, options.secret)) return std::nullopt;
  const AttributeList attributes(packet.subspan(kHeaderBytes));
  AccountingRequest request{make_reports(attributes, options.plan_attribute, arrival_time),
                            make_response(header, attributes, options.secret)};
  for (SessionReport& report : request.reports) {
    report.datagram_hash = load_unaligned<std::uint64_t>(&header[kAuthenticatorOffset]);
  }
  return request;
}

void sign_radius_packet(MutableByteView packet, std::string_view secret) {
  CHECK_INVARIANT(packet.size() >= kHeaderBytes, "packet has {} bytes", packet.size());
  const std::string input = std::string(get_text(packet)).append(secret);
  CHECK_INVARIANT(EVP_Digest(input.data(), input.size(), &packet[kAuthenticatorOffset], nullptr,
                             EVP_md5(), nullptr) == 1,
                  "OpenSSL does not offer MD5, which RADIUS requires");
}

}  // namespace chainkeeper
