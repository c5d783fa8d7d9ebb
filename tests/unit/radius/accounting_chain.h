// Passes encoded requests for one address through the parser, a NAT and a rate limiter.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include <nlohmann/json.hpp>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"
#include "unit/radius/request_encoder.h"

namespace chainkeeper {

enum class StatusType : std::uint8_t { kStart = 1, kStop, kInterim, kAccountingOn = 7 };

// An address_offset that is outside subscriber_prefixes.
inline constexpr std::uint32_t kForeignOffset = 1U << 24U;

struct RequestFields {
  StatusType status = StatusType::kStart;
  std::string user;
  std::optional<int> timestamp;  // In seconds since the chain's creation.
  std::optional<int> session_time;
  std::optional<int> delay;
  std::string session_id;  // By default `user`.
  std::vector<std::string> plans;
  std::string client = "gateway";
  bool has_address = true;
  std::uint8_t identifier = 0;  // Of the RADIUS header.
  bool has_ipv6_prefix = false;
  std::uint32_t address_offset = 0;  // From the address that the chain looks up.
  std::string calling_station_id;
  std::vector<char> prefix_indexes;  // Of further /64s in fd00::/56.
};

class AccountingChain {
 public:
  explicit AccountingChain(FunctionRegistry registry = get_builtin_functions())
      : harness(std::move(registry), kConfig) {
    harness.advance_time(kCreationTime - harness.get_time());
  }

  void advance_to(double seconds) {
    harness.advance_time(kCreationTime + to_duration(seconds) - harness.get_time());
  }

  // The request has been in a listener's socket for `queued_seconds`.
  SessionEffect send_request(const RequestFields& fields, double queued_seconds = 0) {
    return harness.report_session(make_report(fields, queued_seconds));
  }

  SessionReport make_report(const RequestFields& fields, double queued_seconds = 0) const {
    SessionReport report = make_reports(fields, queued_seconds).at(0);
    report.is_foreign = fields.address_offset == kForeignOffset;
    return report;
  }

  std::vector<SessionReport> make_reports(const RequestFields& fields,
                                          double queued_seconds = 0) const {
    Attributes attributes{
        {40, encode_integer(static_cast<int>(fields.status))},
        {44, "id-" + (fields.session_id.empty() ? fields.user : fields.session_id)},
        {32, fields.client}};
    if (!fields.user.empty()) attributes.emplace_back(1, fields.user);
    if (!fields.calling_station_id.empty()) attributes.emplace_back(31, fields.calling_station_id);
    if (fields.has_address)
      attributes.emplace_back(8, encode_integer(kAddress + fields.address_offset));
    const std::string prefix_head("\0\x40\xfd\0\0\0\0\0\0", 9);
    if (fields.has_ipv6_prefix) attributes.emplace_back(97, prefix_head + '\1');
    for (const char index : fields.prefix_indexes) attributes.emplace_back(97, prefix_head + index);
    for (const std::string& plan : fields.plans) attributes.emplace_back(11, plan);
    if (fields.timestamp) {
      attributes.emplace_back(55, encode_integer(kCreationSeconds + *fields.timestamp));
    }
    if (fields.session_time) attributes.emplace_back(46, encode_integer(*fields.session_time));
    if (fields.delay) attributes.emplace_back(41, encode_integer(*fields.delay));
    const auto request =
        parse_accounting_request(encode_request(attributes, fields.identifier), {"secret"},
                                 harness.get_time() - to_duration(queued_seconds));
    return request.value().reports;
  }

  void release_address() { harness.release_subscriber(IpAddress::from_ipv4(kAddress)); }

  // Sends a packet, and returns the user name in the record of its port block, or "".
  std::string look_up_user() {
    harness.send_packet(Direction::kOutbound,
                        build_packet({.source = make_endpoint("100.64.0.7", 4000),
                                      .destination = make_endpoint("192.0.2.1", 9)}));
    for (const Json& event : harness.take_events()) {
      if (event["event_type"] != "nat_block") continue;
      lease_user_ = event["action"] == "allocate"
                        ? event.value("/identity/user_name"_json_pointer, "")
                        : "(no lease)";
    }
    return lease_user_;
  }

  std::string get_plan() {
    for (const Json& row : harness.get_state()) {
      if (row["table"] == "assigned_plans") return row["value"]["plan"];
    }
    return "";
  }

  Harness harness;

 private:
  static constexpr std::string_view kConfig = R"(
    cluster.partitions = 1
    network.subscriber_prefixes = ["100.64.0.0/10", "fd00::/56"]
    [[function]]
    type = "nat"
    public_prefixes = ["198.18.0.0/30"]
    [[function]]
    type = "rate_limiter"
    plan = [{name = "basic"}, {name = "premium"}])";
  static constexpr std::uint32_t kAddress = 0x64400007;
  static constexpr int kCreationSeconds = 1'900'000'000;
  static constexpr Time kCreationTime{std::chrono::seconds(kCreationSeconds)};

  static Duration to_duration(double seconds) {
    return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  }

  std::string lease_user_;
};

}  // namespace chainkeeper
