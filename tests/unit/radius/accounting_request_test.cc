#include "radius/accounting_request.h"

#include <gtest/gtest.h>

#include "base/byte_reader.h"
#include "base/monotonic_time.h"

namespace chainkeeper {
namespace {

using Bytes = std::vector<std::uint8_t>;
using Attributes = std::vector<std::pair<std::uint8_t, std::string>>;

constexpr Time kArrivalTime{1'000'000s + 500ms};

std::string encode_integer(std::uint32_t value) {
  return std::string(get_text(get_bytes(__builtin_bswap32(value))));
}

Bytes sign_request(Bytes packet) {
  store_big_endian16(&packet[2], packet.size());
  std::fill_n(&packet[4], 16, 0);
  sign_radius_packet(packet, "secret");
  return packet;
}

// `attributes` precede those of a valid Start, and so override them.
Bytes make_request(Attributes attributes) {
  attributes.insert(attributes.end(),
                    {{40, encode_integer(1)}, {44, "session"}, {8, encode_integer(0x64400007)}});
  Bytes packet(20, 4);
  for (const auto& [type, value] : attributes) {
    packet.insert(packet.end(), {type, static_cast<std::uint8_t>(value.size() + 2)});
    packet.insert(packet.end(), value.begin(), value.end());
  }
  return sign_request(packet);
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
  const SessionReport report = parse_report({{11, "filter"}, {25, "class"}, {1, "a\"\n\xff"}});
  EXPECT_EQ(report.plan, "class");
  EXPECT_EQ(report.identity, "{\"user_name\":\"a\\\"\\n\ufffd\"}");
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
                               {{97, std::string{0, 64, 1}}},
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
