#include "export/record_encoder.h"

#include <gmock/gmock.h>

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "base/monotonic_time.h"
#include "config/toml_reader.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<ExportConfig> parse_exports(const std::string& keys) {
  TomlDocument document("chain.toml", "[[export]]\n" + keys);
  std::vector<ExportConfig> configs = read_exports(document.get_root());
  document.reject_unknown_keys();
  return configs;
}

bool add_event(RecordEncoder& encoder, std::string_view type, const Json& fields) {
  const std::string line = format_event(Time(1500ms), type, 3, 7, fields);
  return encoder.add_event(peek_prefix(line).value(), line);
}

Json make_lease(std::string_view action, std::string_view subscriber) {
  return {{"action", action},
          {"subscriber_ip", subscriber},
          {"public_ip", "198.18.0.1"},
          {"first_port", 1024},
          {"last_port", 1535}};
}

TEST(SyslogEncoderTest, TextOfAUserCannotEndTheMessageOrChangeItsHeader) {
  const auto encoder = make_syslog_encoder({.transport = ExportTransport::kTcp}, "a host");
  add_event(*encoder, "my type", {{"name", "a\n9 <0>1 \u202e"}});
  const std::string expected =
      R"(<134>1 1970-01-01T00:00:01.500000Z a_host chainkeeper - my_type - {"timestamp":)"
      R"("1970-01-01T00:00:01.500000+0000","event_type":"my type","partition":3,"sequence":7,)"
      R"("name":"a\n9 <0>1 \u202e"})"
      "\n";
  EXPECT_THAT(encoder->take_messages({}),
              ElementsAre(std::to_string(expected.size()) + " " + expected));
}

TEST(SyslogEncoderTest, RefusesAnEventThatExceedsADatagram) {
  const auto encoder = make_syslog_encoder({.transport = ExportTransport::kUdp}, "host");
  EXPECT_FALSE(add_event(*encoder, "alert", {{"text", std::string(70'000, 'a')}}));
  EXPECT_TRUE(encoder->take_messages({}).empty());
}

TEST(IpfixEncoderTest, StreamHasEachTemplateOnceAndCountsOnlyDataRecords) {
  const auto encoder = make_ipfix_encoder({.observation_domain = 9});
  std::vector<std::string> messages;
  for (const char* action : {"allocate", "release"}) {
    add_event(*encoder, "nat_block", make_lease(action, "100.64.0.7"));
    messages.push_back(absl::BytesToHexString(encoder->take_messages(Time(2s)).at(0)));
  }
  EXPECT_THAT(messages,
              ElementsAre("000a0057000000020000000000000009"
                          "0002002801000008"
                          "0143000800e600010008000400e1000401690002016a000200e3000201cf0004"
                          "0100001f00000000000005dc1064400007c6120001040005ff040000000003",
                          "000a002f000000020000000100000009"
                          "0100001f00000000000005dc1164400007c6120001040005ff040000000003"));
}

TEST(IpfixEncoderTest, EachDatagramStartsWithATemplateAndCutsTextBetweenCharacters) {
  const auto encoder = make_ipfix_encoder({.transport = ExportTransport::kUdp});
  std::string text = "a";
  for (int count = 0; count < 200; ++count) text += "é";
  const Json identity{{"imsi", text}, {"calling_station_id", text}, {"user_name", text}};
  for (int count = 0; count < 3; ++count) {
    add_event(
        *encoder, "session",
        {{"action", "start"}, {"subscriber_ip", "2001:db8::/56"}, {"reported_identity", identity}});
  }
  const std::vector<std::string> messages = encoder->take_messages({});
  EXPECT_EQ(messages.size(), 3);
  for (const std::string& message : messages) {
    EXPECT_EQ(load_big_endian16(get_text_bytes(message).data() + 16), 2);
    EXPECT_TRUE(message.ends_with("\xfd" + text.substr(0, 253)));
  }
}

TEST(IpfixEncoderTest, RefusesAnEventWithoutTheFieldsOfItsTemplate) {
  const auto encoder = make_ipfix_encoder({});
  EXPECT_FALSE(add_event(*encoder, "alert", {{"src_ip", 1}}));
  EXPECT_FALSE(add_event(*encoder, "nat_block", make_lease("allocate", "nobody")));
  EXPECT_TRUE(encoder->take_messages({}).empty());
}

TEST(ExportConfigTest, EachDestinationHasItsOwnConfig) {
  const auto configs = parse_exports(R"(format = "ipfix"
                                        destinations = ["tls://logs.example:1", "udp://[::1]:2"])");
  ASSERT_EQ(configs.size(), 2);
  EXPECT_EQ(configs[0].name, "ipfix+tls://logs.example:1");
  EXPECT_EQ(configs[0].max_bits_per_second, 0);
  EXPECT_EQ(configs[1].host, "::1");
  EXPECT_GT(configs[1].max_bits_per_second, 0);
}

TEST(ExportConfigTest, ErrorNamesTheCause) {
  const std::string valid = "format = 'ipfix'\ndestinations = ['tcp://a:1']\n";
  for (const auto& [keys, cause] : std::vector<std::pair<std::string, std::string>>{
           {"destinations = ['tcp://a:1']", "format: is required"},
           {"format = 'syslog'", "destinations: is required"},
           {"format = 'syslog'\ndestinations = ['a:1']", "is not tcp://"},
           {"format = 'syslog'\ndestinations = ['tcp://a:65536']", "is not tcp://"},
           {"format = 'syslog'\ndestinations = ['tcp://../a:1']", "is not tcp://"},
           {"format = 'ipfix'\ndestinations = ['tcp://a:1', 'tcp://a:1']", "listed twice"},
           {valid + "events = ['scan']", "no template for \"scan\""},
           {valid + "events = []", "events: is empty"},
           {valid + "since = 'yesterday'", "is not a time"},
           {valid + "ca_file = 'ca.pem'", "absolute path"},
           {valid + "ca_file = '/ca.pem'", "is not encrypted"},
           {valid + "key_file = '/a.key'", "needs both"}}) {
    EXPECT_THAT([&] { parse_exports(keys); }, ThrowsMessage<InputError>(HasSubstr(cause))) << keys;
  }
}

}  // namespace
}  // namespace chainkeeper
