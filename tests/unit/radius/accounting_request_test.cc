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

TEST(AccountingRequestTest, DerivesTheStartTimeFromTheTimestampOrTheDelay) {
  EXPECT_EQ(parse_report({}).start_time, Time{1'000'000s});
  EXPECT_EQ(parse_report({{41, encode_integer(7)}}).start_time, Time{999'993s});
  const SessionReport interim = parse_report({{40, encode_integer(3)},
                                              {41, encode_integer(7)},
                                              {55, encode_integer(900'060)},
                                              {46, encode_integer(60)}});
  EXPECT_EQ(interim.start_time, Time{900'000s});
  EXPECT_EQ(interim.revision, 60);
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

TEST(AccountingRequestTest, PadsAShortenedIpv6PrefixWithZeros) {
  EXPECT_EQ(parse_report({{97, std::string{0, 64, 0x20, 1}}}).subscriber, *parse_address("2001::"));
}

TEST(AccountingRequestTest, PlaceholderMakesNoRequestDualStack) {
  const std::string prefix{0, 56, 0x20, 1};
  const std::string zeros(16, '\0');
  for (const std::uint8_t type : {97, 123}) {
    EXPECT_TRUE(parse_report({{type, prefix}}).is_dual_stack);
    EXPECT_FALSE(parse_report({{type, std::string{0, 64} + zeros}}).is_dual_stack);
    EXPECT_FALSE(parse_report({{type, std::string{0, 0}}}).is_dual_stack);
  }
  EXPECT_FALSE(parse_report({{168, zeros}}).is_dual_stack);
  for (const std::uint32_t address : {0U, 0xfffffffeU, 0xffffffffU}) {
    const Bytes packet = encode_request({{40, encode_integer(3)},
                                         {44, "session"},
                                         {8, encode_integer(address)},
                                         {97, std::string{0, 64, 0x20, 1}}});
    EXPECT_FALSE(parse_request(packet).value().reports.at(0).is_dual_stack) << address;
  }
}

// The NAT must then end the session's /64, which gets no report.
TEST(AccountingRequestTest, StopWithOnlyADelegatedPrefixIsNotDualStack) {
  const Attributes::value_type stop{40, encode_integer(2)};
  EXPECT_FALSE(parse_report({stop, {123, std::string{0, 56, 0x20, 1}}}).is_dual_stack);
  EXPECT_TRUE(parse_report({stop, {97, std::string{0, 64, 0x20, 1}}}).is_dual_stack);
}

TEST(AccountingRequestTest, PlaceholderIsNoAddressOfTheClient) {
  const Attributes::value_type placeholder{4, encode_integer(0)};
  EXPECT_EQ(parse_report({placeholder, {95, std::string(16, '\0')}}).client.address_hash, 0);
  EXPECT_TRUE(
      parse_report({placeholder, {95, std::string(16, 'a')}})
          .client.differs_from(parse_report({placeholder, {95, std::string(16, 'b')}}).client));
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
                               {{55, encode_integer(1'000'301)}}}) {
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
