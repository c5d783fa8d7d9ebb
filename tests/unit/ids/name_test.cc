// dns.query and tls.sni.
#include <gtest/gtest.h>

#include "protocol_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

const Endpoint kResolver = make_endpoint("203.0.113.53", 53);

std::string make_dns_header(char question_count, char flags = 1) {
  return "id"s + flags + "\0\0"s + question_count + std::string(6, '\0');
}

std::string make_dns_query(std::string_view name, char flags = 1) {
  std::string message = make_dns_header(1, flags);
  while (!name.empty()) {
    const std::size_t length = std::min(name.find('.'), name.size());
    message += add_length(1, std::string(name.substr(0, length)));
    name.remove_prefix(std::min(length + 1, name.size()));
  }
  return message + "\0\0\1\0\1"s;
}

std::string make_name_rules(std::string_view protocol, const std::string& keyword) {
  return make_rule(protocol, keyword + R"(; content:"evil.example"; nocase; bsize:12;)", 1) +
         make_rule(protocol, keyword + R"(; dotprefix; content:".evil.example"; endswith;)", 2) +
         make_rule(protocol, keyword + R"(; pcre:"/^[a-z]{7}\./"; content:!"good";)", 3);
}

const std::vector<std::pair<std::string, AlertCounts>> kNames{
    {"evil.example", {{1, 1}, {2, 1}}}, {"EVIL.example", {{1, 1}}}, {"www.evil.example", {{2, 1}}},
    {"notevil.example", {{3, 1}}},      {"notevil.good", {}},       {"evil.example.org", {}},
};

TEST(IdsNameTest, I3MatchesDnsQueriesOverUdpAndTcp) {
  Detector detector(make_name_rules("dns", "dns.query"));
  Connection connection = open_connection(detector, kClient, kResolver);
  for (const auto& [name, expected] : kNames) {
    detector.send_udp(make_dns_query(name), kClient, kResolver);
    detector.send_udp(make_dns_query(name, '\x81'), kResolver, kClient, kIn);
    detector.send_udp(make_dns_query(name));
    EXPECT_EQ(detector.take_alerts(), expected) << name;
    for (const std::size_t segment_size : {1, 9, 100}) {
      connection.write(detector, kOut,
                       add_length(2, make_dns_query("other")) + add_length(2, make_dns_query(name)),
                       segment_size);
      EXPECT_EQ(detector.take_alerts(), expected) << name;
    }
  }
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

TEST(IdsNameTest, I3FollowsDnsCompressionAndSurvivesMalformedNames) {
  Detector detector(make_name_rules("dns", "dns_query"));
  detector.send_udp(make_dns_header(3) + "\7example\0\0\1\0\1"s + "\4evil\xc0\x0c\0\1\0\1"s +
                        "\1a\xc0\x19\0\1\0\1"s,
                    kClient, kResolver);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 2}}));
  for (const std::string& question : {"\xc0\x0c"s, "\4evil\xc0\x0c"s, "\4evil\7exa"s, "\xff"s}) {
    EXPECT_TRUE(detector.send_udp(make_dns_header(9) + question, kClient, kResolver).is_forwarded);
  }
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
}

TEST(IdsNameTest, I3MatchesServerNamesHoweverTheHelloIsCut) {
  Detector detector(make_name_rules("tls", "flow:established,to_server; tls.sni"));
  Endpoint client = kClient;
  for (const auto& [name, expected] : kNames) {
    for (const auto& [record_size, segment_size] :
         {std::pair(16384, 1400), {16384, 1}, {1, 1400}}) {
      ++client.port;
      open_connection(detector, client)
          .write(detector, kOut, make_client_hello(name, record_size), segment_size);
      EXPECT_EQ(detector.take_alerts(), expected) << name;
    }
  }
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

TEST(IdsNameTest, I3MatchesAServerNameAfterReorderingOrWithoutAHandshake) {
  Detector detector(make_name_rules("tls", "tls_sni"));
  const std::string hello = make_client_hello("www.evil.example");
  const Connection connection = open_connection(detector);
  detector.send(connection.make_segment(kOut, 1000, hello.substr(1000)));
  detector.fail_over();
  detector.send(connection.make_segment(kOut, 0, hello.substr(0, 1000)));
  Connection{kClientV6, kServerV6}.write(detector, kOut, hello);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 2}}));
}

TEST(IdsNameTest, I3PayloadKeywordsSeeTheStreamUpToTheServerName) {
  Detector detector(
      make_rule("tls", R"(content:"|16 03|"; depth:2; content:"z"; endswith; tls.sni; bsize:5;)") +
      make_rule("tls", R"(content:"later"; tls.sni; content:"a.xyz";)", 2) +
      make_rule("tls", R"(content:!"later"; tls.sni; content:"a.xyz";)", 3));
  Endpoint client = kClient;
  for (const std::size_t record_size : {1, 100, 16384}) {
    const std::string stream =
        make_client_hello("a.xyz", record_size) + "\x16\3\1" + add_length(2, "later");
    for (const std::size_t segment_size : {1, 1400, 16384}) {
      ++client.port;
      open_connection(detector, client).write(detector, kOut, stream, segment_size);
      EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {3, 1}}))
          << "record_size " << record_size << ", segment_size " << segment_size;
    }
  }
}

TEST(IdsNameTest, I3MatchesBothServerNamesAndQueriesOnTheDnsPort) {
  Detector detector(make_rule("tls", R"(tls.sni; content:"evil.example";)", 1) +
                    make_rule("dns", R"(dns.query; content:"query.example";)", 2));
  // The first two bytes of a TLS record are also a valid length of a DNS message.
  constexpr std::size_t kFirstMessageEnd = 2 + 0x1603;
  const std::string query = add_length(2, make_dns_query("query.example"));
  std::string padded_hello = make_client_hello("evil.example");
  const std::size_t padding_size = kFirstMessageEnd - padded_hello.size();
  padded_hello.resize(kFirstMessageEnd);
  const std::vector<std::pair<std::string, AlertCounts>> cases{
      {make_client_hello("evil.example"), {{1, 1}}},
      {make_client_hello("evil.example", 1), {{1, 1}}},
      {padded_hello + query, {{1, 1}, {2, 1}}},
      {make_client_hello("evil.example" + std::string(padding_size, 'x') + query + "suffix"),
       {{1, 1}, {2, 1}}},
      {query + make_client_hello("evil.example"), {{2, 1}}},
  };
  Endpoint client = kClient;
  for (const auto& [stream, expected] : cases) {
    for (const std::size_t segment_size : {1, 1400}) {
      ++client.port;
      open_connection(detector, client, kResolver).write(detector, kOut, stream, segment_size);
      EXPECT_EQ(detector.take_alerts(), expected)
          << stream.size() << " bytes, segment_size " << segment_size;
    }
  }
}

TEST(IdsNameTest, ProtocolRulesMatchOnlyTheirProtocol) {
  Detector detector(make_rule("tls", R"(content:"evil";)", 1) +
                    make_rule("dns", R"(content:"evil";)", 2));
  open_connection(detector).write(detector, kOut, make_client_hello("good"), 1);
  open_connection(detector, kClientV6, kServerV6).write(detector, kOut, "evil");
  detector.send_udp("evil");
  detector.send_udp(make_dns_query("evil"), kClient, kResolver);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
