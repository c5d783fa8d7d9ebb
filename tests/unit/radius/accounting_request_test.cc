#include "radius/accounting_request.h"

#include <gtest/gtest.h>

#include "base/byte_reader.h"
#include "base/monotonic_time.h"
#include "unit/radius/request_encoder.h"

namespace chainkeeper {
namespace {

constexpr Time kArrivalTime{1'000'000s + 500ms};

// `attributes` precede those of a valid Start, and so override them.
Bytes make_request(Attributes attributes) {
  attributes.insert(attributes.end(),
                    {{40, encode_integer(1)}, {44, "session"}, {8, encode_integer(0x64400007)}});
  return encode_request(attributes);
}

std::optional<AccountingRequest> parse_request(const Bytes& packet) {
  return parse_accounting_request(packet, {"secret", PlanAttribute::kClass}, kArrivalTime);
}

SessionReport parse_report(const Attributes& attributes) {
  return parse_request(make_request(attributes)).value().reports.at(0);
}

TEST(AccountingRequestTest, KeepsTheTimesAsTheClientSentThem) {
  EXPECT_FALSE(parse_report({}).event_timestamp);
  const SessionReport report = parse_report(
      {{41, encode_integer(7)}, {55, encode_integer(2'000'000)}, {46, encode_integer(60)}});
  EXPECT_EQ(report.arrival_time, kArrivalTime);
  EXPECT_EQ(report.event_timestamp, 2'000'000);
  EXPECT_EQ(report.delay_seconds, 7);
  EXPECT_EQ(report.session_seconds, 60);
}

// Older clients send the indicator without a value.
TEST(AccountingRequestTest, ReadsTheSessionStopIndicator) {
  EXPECT_FALSE(parse_report({}).is_last_bearer);
  for (const char* attribute : {"\x0b\x03\xff", "\x0b\x02"})
    EXPECT_TRUE(parse_report({{26, encode_integer(10415) + attribute}}).is_last_bearer);
}

TEST(AccountingRequestTest, ReadsTheSelectedPlanAttributeAndKeepsAnIdentityAsText) {
  const SessionReport report = parse_report({{11, "filter"}, {25, "class"}, {1, "a\"\n\u00fc"}});
  EXPECT_EQ(report.plan, "class");
  EXPECT_EQ(report.identity, "{\"user_name\":\"a\\\"\\n\u00fc\"}");
}

TEST(AccountingRequestTest, KeepsTheBytesOfAnIdentityThatIsNotUtf8) {
  EXPECT_EQ(parse_report({{1, "m\xfcl"}}).identity,
            R"({"user_name":"m\\xfcl","user_name_hex":"6dfc6c"})");
}

TEST(AccountingRequestTest, KeepsEachPrefixOfOneSubscriberAsItWasReported) {
  const IpAddress host = *parse_address("2001::b");
  const SessionReport report =
      parse_report({{168, std::string(host.bytes.begin(), host.bytes.end())},
                    {97, std::string{0, 80, 0x20, 1}}});
  EXPECT_EQ(report.subscriber, *parse_address("2001::"));
  EXPECT_EQ(report.reported_prefixes.value,
            (std::vector{Prefix{host, 128}, *parse_prefix("2001::/80")}));
}

TEST(AccountingRequestTest, PadsAShortenedIpv6PrefixWithZeros) {
  EXPECT_EQ(parse_report({{97, std::string{0, 64, 0x20, 1}}}).subscriber, *parse_address("2001::"));
}

TEST(AccountingRequestTest, PlaceholderIsNoAddress) {
  for (const std::uint32_t address : {0U, 0xfffffffeU, 0xffffffffU}) {
    const Bytes packet = encode_request({{40, encode_integer(3)},
                                         {44, "session"},
                                         {8, encode_integer(address)},
                                         {168, std::string(16, '\0')}});
    const std::vector<SessionReport> reports = parse_request(packet).value().reports;
    ASSERT_EQ(reports.size(), 1);
    EXPECT_FALSE(reports[0].has_address()) << address;
  }
  EXPECT_EQ(parse_report({{4, encode_integer(0)}, {95, std::string(16, '\0')}}).client, "{}");
  EXPECT_EQ(parse_report({{4, encode_integer(0x0a000001)}, {32, "pgw"}}).client,
            R"({"address":"10.0.0.1","name":"pgw"})");
}

TEST(AccountingRequestTest, IgnoresPaddingAndRefusesAnyAlteredByte) {
  Bytes packet = make_request({});
  const std::size_t length = packet.size();
  packet.resize(length + 10);
  EXPECT_TRUE(parse_request(packet));
  for (std::size_t index = 4; index < length; ++index) {
    packet[index] ^= 1U;
    EXPECT_FALSE(parse_request(packet)) << index;
    packet[index] ^= 1U;
  }
}

TEST(AccountingRequestTest, RefusesMalformedRequests) {
  for (const Attributes& attributes :
       std::vector<Attributes>{{{8, "abc"}},
                               {{40, ""}},
                               {{44, ""}},
                               {{97, std::string{0}}},
                               {{168, "short"}},
                               {{26, encode_integer(10415) + "\x01\x09"}},
                               {{55, "short"}}}) {
    EXPECT_THROW(parse_request(make_request(attributes)), DecodeError) << +attributes[0].first;
  }
  Bytes packet = make_request({});
  packet.pop_back();
  EXPECT_THROW(parse_request(packet), DecodeError);
  EXPECT_THROW(parse_request(sign_request(packet)), DecodeError);
  packet[21] = 0;
  EXPECT_THROW(parse_request(sign_request(packet)), DecodeError);
}

}  // namespace
}  // namespace chainkeeper
