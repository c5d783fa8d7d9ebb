#include "radius/accounting_request.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <xxhash.h>

#include <algorithm>

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "base/byte_reader.h"
#include "base/invariant.h"
#include "base/json_text.h"
#include "radius/attributes.h"

namespace chainkeeper {
namespace {

using namespace radius;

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

  bool contains(std::uint8_t type) const {
    return std::ranges::count(attributes_, type, &Attribute::type) != 0;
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

// Returns nothing for other attributes, and for a placeholder.
std::optional<Prefix> find_framed_prefix(const Attribute& attribute) {
  unsigned length = 128;
  ByteView bytes = attribute.value;
  if (attribute.type == kFramedIpAddress) {
    AttributeList::check_value_size(attribute, 4, 4);
    const std::uint32_t address = load_big_endian32(bytes.data());
    if (address == 0 || address >= kNasSelectedAddress) return std::nullopt;
    return Prefix{IpAddress::from_ipv4(address), 128};
  }
  if (attribute.type == kFramedIpv6Prefix || attribute.type == kDelegatedIpv6Prefix) {
    AttributeList::check_value_size(attribute, 2, 18);  // A reserved byte, the length, the prefix.
    length = bytes[1];
    bytes = bytes.subspan(2);  // Clients omit trailing zero bytes, even within the length.
  } else if (attribute.type == kFramedIpv6Address) {
    AttributeList::check_value_size(attribute, 16, 16);
  } else {
    return std::nullopt;
  }
  IpAddress address;
  std::ranges::copy(bytes, address.bytes.begin());
  if (make_prefix(address, 64).address == IpAddress{}) return std::nullopt;
  return make_prefix(address, std::min(length, 128U));
}

bool has_several_subscribers(const Prefix& prefix, const AddressPlan& plan) {
  return prefix.length < plan.get_subscriber_prefix(prefix.address).length;
}

bool is_utf8(std::string_view text) {
  const nlohmann::json value = text;
  return nlohmann::json::parse(format_json_line(value)) == value;
}

// A text that is not UTF-8 gets a second field, which tells it from one with the same escapes.
void add_text_field(const std::string& key, std::string_view value, nlohmann::json& object) {
  if (value.empty()) return;
  object[key] = value;
  if (is_utf8(value)) return;
  object[key] = absl::CHexEscape(std::string(value));
  object[key + "_hex"] = absl::BytesToHexString(std::string(value));
}

std::vector<AttributeList> list_3gpp_attributes(const AttributeList& attributes) {
  std::vector<AttributeList> lists;
  for (const auto& [type, value] : attributes) {
    if (type == kVendorSpecific && value.size() >= 4 &&
        load_big_endian32(value.data()) == k3gppVendorId) {
      lists.emplace_back(value.subspan(4));
    }
  }
  return lists;
}

std::string format_client(const AttributeList& attributes) {
  nlohmann::json client = nlohmann::json::object();
  add_text_field("name", attributes.get_string(kNasIdentifier), client);
  for (const std::uint8_t type : {kNasIpv6Address, kNasIpAddress}) {
    const std::string_view bytes = attributes.get_string(type);
    IpAddress address = IpAddress::from_ipv4(0);
    if (is_unspecified(bytes) || bytes.size() != (type == kNasIpAddress ? 4U : 16U)) continue;
    std::ranges::copy_backward(bytes, address.bytes.end());
    client["address"] = to_string(address);
  }
  return format_json_line(client);
}

std::vector<SessionReport> make_reports(const AttributeList& attributes,
                                        PlanAttribute plan_attribute, Time arrival_time,
                                        const AddressPlan& plan,
                                        std::vector<Prefix>& ignored_prefixes) {
  constexpr std::array kStatuses{SessionStatus::kStart, SessionStatus::kStop,
                                 SessionStatus::kInterim};
  const std::optional<std::uint32_t> status_type = attributes.find_integer(kAcctStatusType);
  if (!status_type) throw DecodeError("Acct-Status-Type is missing");
  SessionReport report{.status = SessionStatus::kStop,
                       .client = format_client(attributes),
                       .arrival_time = arrival_time,
                       .event_timestamp = attributes.find_integer(kEventTimestamp),
                       .delay_seconds = attributes.find_integer(kAcctDelayTime),
                       .session_seconds = attributes.find_integer(kAcctSessionTime)};
  if (*status_type == kAccountingOn || *status_type == kAccountingOff) return {report};
  if (*status_type == 0 || *status_type > kStatuses.size()) return {};
  report.status = kStatuses[*status_type - 1];
  const std::string session_id(attributes.get_string(kAcctSessionId));
  if (session_id.empty()) throw DecodeError("Acct-Session-Id is missing");
  // Saved state holds this hash, so its algorithm is fixed.
  report.session_id = XXH64(session_id.data(), session_id.size(), 0) | 1U;
  report.session_name = is_utf8(session_id) ? session_id : absl::CHexEscape(session_id);

  nlohmann::json identity = nlohmann::json::object();
  add_text_field("user_name", attributes.get_string(kUserName), identity);
  add_text_field("calling_station_id", attributes.get_string(kCallingStationId), identity);
  for (const AttributeList& vendor_attributes : list_3gpp_attributes(attributes)) {
    add_text_field("imsi", vendor_attributes.get_string(k3gppImsi), identity);
    report.is_last_bearer |= vendor_attributes.contains(k3gppSessionStopIndicator);
  }
  report.identity = format_json_line(identity);

  std::vector<Prefix> prefixes;
  for (const Attribute& attribute : attributes) {
    const std::optional<Prefix> prefix = find_framed_prefix(attribute);
    if (prefix && has_several_subscribers(*prefix, plan)) {
      ignored_prefixes.push_back(*prefix);
    } else if (prefix && std::ranges::count(prefixes, *prefix) == 0) {
      prefixes.push_back(*prefix);
    }
    if (attribute.type == static_cast<std::uint8_t>(plan_attribute)) {
      (report.plan.empty() ? report.plan : report.other_plans.emplace_back()) =
          get_text(attribute.value);
    }
  }
  if (prefixes.empty()) return {report};
  std::vector<SessionReport> reports;
  for (const Prefix& prefix : prefixes) {
    const bool is_ipv4 = prefix.address.is_ipv4();
    report.subscriber =
        is_ipv4 ? prefix.address : plan.get_subscriber_prefix(prefix.address).address;
    auto found = std::ranges::find(reports, report.subscriber, &SessionReport::subscriber);
    if (found == reports.end()) found = reports.insert(found, report);
    if (!is_ipv4) found->reported_prefixes.value.push_back(prefix);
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
                                                          Time arrival_time,
                                                          const AddressPlan& plan) {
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
  AccountingRequest request{.response = make_response(header, attributes, options.secret)};
  request.reports = make_reports(attributes, options.plan_attribute, arrival_time, plan,
                                 request.ignored_prefixes);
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
