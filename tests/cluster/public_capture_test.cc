// Public captures with known results, from the directory that CHAINKEEPER_CAPTURES names.
#include <fmt/format.h>

#include "cluster/support/run_fixture.h"

namespace chainkeeper {
namespace {

struct CaptureCase {
  std::string name;
  std::vector<std::string> clients;
  std::map<int, int> alert_counts;  // By signature ID.
  std::size_t packet_count = 0;     // 0 if it is not stated.
  std::size_t skipped_frame_count = 0;
};

void PrintTo(const CaptureCase& capture, std::ostream* stream) { *stream << capture.name; }

std::vector<CaptureCase> list_cases() {
  return {
      {"http-distance-within", {"192.168.2.3"}, {{2, 2}}},
      {"icmp-itype", {"192.168.1.6"}, {{1, 75}, {2, 150}, {3, 75}, {4, 75}}, 150},
      {"tcp-synack-flags", {"10.0.2.15"}, {{1, 1}}},
      {"tcp-fast-open-split", {"10.0.0.50"}, {{1, 1}, {2, 1}, {8, 1}, {10, 1}, {11, 1}}},
      {"tcp-split-handshake", {"1.1.1.1"}, {{1, 1}}},
      {"tcp-unacked-then-reset", {"1.1.1.1"}, {{1, 1}}},
      {"pcapng-dns", {"172.17.0.2", "10.0.0.4"}, {{1, 1}}, 6},
      {"vlan-ping", {"192.168.123.2"}, {{1, 5}, {2, 4}}, 9, 6},
      {"linux-cooked-irc", {"203.143.168.47"}, {{1, 1}, {2, 1}}, 20},
      {"ipv6-fragmented-dns", {"2001:470:1f11:81f::/64"}, {{1, 1}, {2, 2}}},
      {"ipv4-fragmented-ping", {"2.1.1.2"}, {{1, 1}}, 3},
      {"udp-traceroute", {"12.4.4.4"}, {{1, 6}, {2, 3}}, 18},
      {"tcp-reordered", {"192.168.123.132"}, {{1, 1}}, 28},
      {"tcp-duplicates", {"192.168.0.102"}, {{1, 1}, {2, 1}}, 377},
  };
}

constexpr std::string_view kFirstThreeFunctions = R"(
    {type = "nat", public_prefixes = ["198.18.0.0/24"]},
    {type = "scan_detector"},
    {type = "rate_limiter"},)";

// Whichever instance and store node serve the capture's partition, one of the faults hits them.
std::string make_faults(const std::string& function) {
  return fmt::format(R"(fault = [
      {{at = 0.2, action = "restart", target = "{0}:0", duration = "50ms"}},
      {{at = 0.4, action = "pause", target = "{0}:1", duration = "300ms"}},
      {{at = 0.7, action = "kill", target = "store:0"}}])",
                     function);
}

class PublicCaptureFixture : public RunFixture {
 protected:
  void SetUp() override {
    const char* directory = std::getenv("CHAINKEEPER_CAPTURES");
    if (directory == nullptr) GTEST_SKIP() << "CHAINKEEPER_CAPTURES is not set";
    directory_ = directory;
  }

  std::string get_input_path(const std::string& name) const {
    return directory_ / name / (name.starts_with("pcapng") ? "input.pcapng" : "input.pcap");
  }

  RunResult run_case(const CaptureCase& capture, std::string_view functions,
                     std::string_view faults) {
    return run_chain(fmt::format(R"(cluster = {{partitions = 4}}
                                    network = {{subscriber_prefixes = ["{}"]}}
                                    function = [{}])",
                                 fmt::join(capture.clients, "\", \""), functions),
                     get_input_path(capture.name), faults);
  }

  std::string make_ids(const CaptureCase& capture) const {
    return fmt::format(R"({{type = "ids", rules = ["{}"]}})",
                       (directory_ / capture.name / "test.rules").string());
  }

 private:
  std::filesystem::path directory_;
};

// The second parameter selects all four functions, and not `ids` alone.
class PublicCaptureTest : public PublicCaptureFixture,
                          public testing::WithParamInterface<std::tuple<CaptureCase, bool>> {};

std::vector<CsvRow> read_rows_without_timing(const RunResult& result) {
  std::vector<CsvRow> rows = result.read_packet_rows();
  for (CsvRow& row : rows) {
    row.erase("latency_us");
    row.erase("egress_index");
  }
  return rows;
}

TEST_P(PublicCaptureTest, GivesTheStatedResultsWithAndWithoutFaults) {
  const auto& [capture, has_all_functions] = GetParam();
  const std::string functions =
      std::string(has_all_functions ? kFirstThreeFunctions : "") + make_ids(capture);
  const RunResult clean = run_case(capture, functions, "");
  ASSERT_TRUE(is_verified(clean));
  std::map<int, int> alert_counts;
  for (const Json& alert : clean.read_events("alert"))
    ++alert_counts[alert["alert"]["signature_id"]];
  EXPECT_EQ(alert_counts, capture.alert_counts);
  if (capture.packet_count != 0) {
    EXPECT_EQ(clean.read_packet_rows().size(), capture.packet_count);
    EXPECT_EQ(clean.read_egress().size(), capture.packet_count);
    EXPECT_EQ(clean.read_summary()["skipped_frames"], capture.skipped_frame_count);
  }

  const RunResult faulty = run_case(capture, functions, make_faults("ids"));
  ASSERT_TRUE(is_verified(faulty));
  EXPECT_EQ(faulty.read_summary()["faults_injected"], 3);
  EXPECT_GT(faulty.read_summary()["failovers"], 0);
  EXPECT_EQ(faulty.read_events("alert"), clean.read_events("alert"));
  EXPECT_EQ(read_rows_without_timing(faulty), read_rows_without_timing(clean));
  EXPECT_THAT(faulty.read_egress(), testing::UnorderedElementsAreArray(clean.read_egress()));
}

INSTANTIATE_TEST_SUITE_P(All, PublicCaptureTest,
                         testing::Combine(testing::ValuesIn(list_cases()), testing::Bool()));

TEST_F(PublicCaptureFixture, ReturnsInboundPacketsThroughTheNatUnchanged) {
  for (const CaptureCase& capture : {CaptureCase{"udp-traceroute", {"12.4.4.4"}},
                                     CaptureCase{"ipv4-fragmented-ping", {"2.1.1.2"}}}) {
    const RunResult result = run_case(capture, kFirstThreeFunctions, make_faults("nat"));
    ASSERT_TRUE(is_verified(result));
    const std::vector<PacketBytes> input = read_packets(get_input_path(capture.name));
    const std::vector<PacketBytes> egress = result.read_egress();
    ASSERT_EQ(egress.size(), input.size());
    for (std::size_t index = 0; index < input.size(); ++index) {
      const bool is_outbound =
          load_big_endian32(&input[index][12]) == parse_address(capture.clients[0])->to_ipv4();
      EXPECT_EQ(egress[index] != input[index], is_outbound) << capture.name << " packet " << index;
    }
    EXPECT_EQ(result.read_state("nat", "mappings").size(), 1);
  }
}

TEST_F(PublicCaptureFixture, CountsTheAttemptsOfALanScan) {
  const CaptureCase capture{"lan-scan", {"192.168.1.71"}};
  for (const std::string& faults : {std::string(), make_faults("scan_detector")}) {
    const RunResult result = run_case(capture, R"({type = "scan_detector"})", faults);
    ASSERT_TRUE(is_verified(result));
    EXPECT_EQ(result.read_packet_rows().size(), 44);
    EXPECT_EQ(result.read_summary()["skipped_frames"], 503);
    EXPECT_THAT(result.read_state("scan_detector", "sources"), testing::Contains(R"(
        {"function": "scan_detector", "table": "sources", "key": "192.168.1.71", "value":
         {"attempts": 18, "answered": 4, "failed": 6, "refused": 0, "blocked": false}})"_json));
    EXPECT_THAT(result.read_events("scan"), testing::IsEmpty());

    const RunResult strict =
        run_case(capture, R"({type = "scan_detector", threshold = 4, failure_ratio = 1})", faults);
    ASSERT_TRUE(is_verified(strict));
    EXPECT_EQ(strict.read_events("scan").size(), 1);
  }
}

}  // namespace
}  // namespace chainkeeper
