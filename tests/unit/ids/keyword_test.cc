// The header keywords, the variables of flows and hosts, and threshold files.
#include <gmock/gmock.h>

#include <chrono>
#include <string>
#include <tuple>
#include <vector>

#include "flow_fixture.h"
#include "packet/checksum.h"

namespace chainkeeper::ids_testing {
namespace {

using std::chrono::seconds;

// Has the type of service 0x28 and a Record Route option.
HarnessInput make_routed_datagram() {
  HarnessInput packet = make_datagram("xy");
  PacketBytes& bytes = packet.bytes;
  bytes.insert(bytes.begin() + 20, {1, 7, 3, 4});
  bytes[0] = 0x46;
  bytes[1] = 0x28;
  store_big_endian16(&bytes[2], bytes.size());
  set_ipv4_checksum(MutableByteView(bytes).first(24));
  return packet;
}

TEST(IdsKeywordTest, MatchesHeaderFields) {
  const std::vector<HarnessInput> packets{
      make_option_segment({}, kOut, -1, "\x02\x04\x05\xb4", "", kTcpSyn),
      make_routed_datagram(),
      {kOut, build_packet({.source = kClient,
                           .destination = kClient,
                           .protocol = kIcmp,
                           .payload = "12345",
                           .icmp_rest = 7U << 16U | 9U,
                           .ttl = 3,
                           .ip_id = 77})},
      {kOut,
       build_packet(
           {.source = kClient, .destination = kServer, .protocol = 47, .has_dont_fragment = true})},
      make_datagram("x", kOut, kClientV6, kServerV6)};
  const std::vector<std::tuple<std::string, std::string, std::string>> cases{
      {"ip", "dsize:1-5;", ".a..."},
      {"ip", "dsize:<1kb; dsize:!=0;", ".aa.a"},
      {"ip", "ttl:<5;", "..a.."},
      {"ip", "id:77;", "..a.."},
      {"ip", "tos:x28;", ".a..."},
      {"ip", "tos:!40;", "a.aa."},
      {"ip", "ipopts:rr;", ".a..."},
      {"ip", "ipopts:lsrr;", "....."},
      {"ip", "ipopts:any;", ".a..."},
      {"ip", "sameip;", "..a.."},
      {"ip", "ip_proto:GRE;", "...a."},
      {"ip", "ip_proto:!6; ip_proto:<47;", ".aa.a"},
      {"ip", "fragbits:D;", "...a."},
      {"ip", "fragbits:!D;", "aaa.."},
      {"ip", "seq:1000; ack:900001;", "a...."},
      {"ip", "window:!1;", "a...."},
      {"ip", "tcp.mss:1460;", "a...."},
      {"ip", "tcp.mss:<536;", "....."},
      {"ip", "tcp.flags:!0;", "a...."},
      {"ip", "icmp_id:7; icmp_seq:9;", "..a.."},
      {"ipv6", "", "....a"},
      {"icmpv4", "", "..a.."}};
  for (const auto& [protocol, options, expected_trace] : cases) {
    Detector detector(make_rule(protocol, options));
    EXPECT_EQ(trace_packets(detector, packets), expected_trace) << protocol << " " << options;
  }
}

TEST(IdsKeywordTest, MatchesFragments) {
  std::vector<HarnessInput> packets;
  for (const PacketBytes& bytes :
       fragment_packet(make_datagram(std::string(60, 'x')).bytes, 24, 1)) {
    packets.push_back({kOut, bytes});
  }
  packets.push_back(make_datagram("x"));
  for (const auto& [options, expected_trace] : {std::pair("fragbits:M;", "aa.."),
                                                {"fragoffset:>24;", "..a."},
                                                {"flow:only_frag;", "..a."},
                                                {"flow:no_frag;", "...a"}}) {
    Detector detector(make_rule("udp", options));
    EXPECT_EQ(trace_packets(detector, packets), expected_trace) << options;
  }
}

TEST(IdsKeywordTest, FlowintsCountInStreamOrder) {
  Detector detector(make_rule("tcp", R"(content:"fail"; flowint:failures,+,1; noalert;)", 2) +
                    make_rule("tcp", R"(content:"good"; flowint:failures,-,1; noalert;)", 3) +
                    make_rule("tcp", "flowint:limit,notset; flowint:limit,=,2; noalert;", 4) +
                    make_rule("tcp", R"(content:"test"; flowint:failures,>=,limit;)", 1));
  for (const std::uint16_t segment_size : {1, 100}) {
    Connection connection = open_connection(detector, {kClient.address, segment_size});
    connection.write(detector, kOut, "good test fail test fail", segment_size);
    detector.fail_over();
    connection.write(detector, kIn, "test good test", segment_size);
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST(IdsKeywordTest, FlowintsSaturateAtBothLimits) {
  for (const std::string options :
       {"flowint:n,=,1; flowint:n,-,2;", "flowint:n,=,4294967294; flowint:n,+,2;"}) {
    const std::string expected_value = options.ends_with("-,2;") ? "0" : "4294967295";
    Detector detector(make_rule("udp", R"(content:"change"; noalert;)" + options, 2) +
                      make_rule("udp", R"(content:"test"; flowint:n,==,)" + expected_value + ";"));
    detector.send_udp("change");
    detector.send_udp("test");
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << options;
  }
}

TEST(IdsKeywordTest, XbitsFollowAHostAcrossPartitionsUntilTheyExpire) {
  Detector detector(
      make_rule("udp", R"(content:"probe"; xbits:set,bad,track ip_src,expire 10; xbits:noalert;)") +
      make_rule("udp", R"(content:"clear"; hostbits:unset,bad,dst; noalert;)", 2) +
      R"(drop udp any any -> any any (content:"visit"; xbits:isset,bad,track ip_dst; sid:3;))");
  std::vector<HarnessInput> visits;
  visits.reserve(8);
  for (std::uint32_t index = 0; index < 8; ++index) {
    visits.push_back(make_datagram("visit", kOut, {IpAddress::from_ipv4(0x64410000 + index), 9}));
  }
  EXPECT_EQ(trace_packets(detector, visits), "........");
  detector.send(make_datagram("probe", kIn));
  detector.advance_time(seconds(10));
  EXPECT_EQ(trace_packets(detector, visits), "DDDDDDDD");
  detector.advance_time(seconds(1));
  EXPECT_EQ(trace_packets(detector, {visits[0], make_datagram("probe", kIn), visits[1],
                                     make_datagram("clear"), visits[2]}),
            "..D..");
}

TEST(IdsKeywordTest, AnXbitOfAPairHoldsInBothDirections) {
  Detector detector(
      make_rule("udp", R"(content:"b"; xbits:isset,seen,track ip_pair;)", 1) +
      make_rule("udp", R"(content:"a"; xbits:toggle,seen,track ip_pair; noalert;)", 2));
  EXPECT_EQ(trace_packets(detector, {make_datagram("ab"), make_datagram("b", kIn),
                                     make_datagram("b", kIn, make_endpoint("100.64.0.8")),
                                     make_datagram("ab")}),
            "aa..");
}

void reload_threshold_file(Detector& detector, const std::string& rules, const std::string& text) {
  detector.reload(make_config({.settings = "threshold_files = ['threshold.config']"}),
                  {{"test.rules", rules}, {"threshold.config", text}});
}

TEST(IdsKeywordTest, AThresholdFileSuppressesAndLimitsAlerts) {
  const std::string rules =
      "drop udp any any -> any any (dsize:1; sid:1;)\n" +
      make_rule("udp", "dsize:2; threshold:type limit, track by_rule, count 1, seconds 9;", 2);
  const std::string rate = "type threshold, track by_both, count 2, seconds 9";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"# nothing\n", "DDa."},
      {"suppress gen_id 1, sig_id 1  # noisy\r\n", "dda."},
      {"suppress gen_id 1, sig_id 1, track by_src, ip $HOME_NET", "dDa."},
      {"suppress gen_id 1, sig_id 0, track by_dst, \\\n ip [10.0.0.1, 203.0.113.0/24]", "dD.a"},
      {"suppress gen_id 0, sig_id 0, track by_either, ip 203.0.113.9", "dd.."},
      {"threshold gen_id 1, sig_id 2, " + rate, "DD.a"},
      {"event_filter gen_id 0, sig_id 0, " + rate, ".Da."}};
  for (const auto& [text, expected_trace] : cases) {
    Detector detector(rules);
    reload_threshold_file(detector, rules, text);
    EXPECT_EQ(trace_packets(detector, {make_datagram("x"), make_datagram("x", kIn),
                                       make_datagram("xy"), make_datagram("xy", kIn)}),
              expected_trace)
        << text;
  }
}

TEST(IdsKeywordTest, AThresholdFileReportsEachSkippedLine) {
  using testing::HasSubstr;
  Detector detector(make_evil_rule());
  reload_threshold_file(detector, make_evil_rule(),
                        "suppress gen_id 1, sig_id 7\nrate_filter gen_id 1, sig_id 1\n"
                        "suppress gen_id 1, sig_id 1, track by_src\n");
  EXPECT_THAT(
      detector.get_warnings(),
      testing::IsSupersetOf({HasSubstr("config:1: line skipped: no rule has gid 1 and sid 7"),
                             HasSubstr("config:2: line skipped: expected suppress"),
                             HasSubstr("config:3: line skipped: expected 'ip'")}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
