// Requests with an ignored prefix, at a listener whose address plan may be outdated.
#include <gmock/gmock.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/program.h"
#include "edge/cluster_client.h"
#include "net/socket_transport.h"
#include "radius/accounting_server.h"
#include "unit/radius/request_encoder.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kIgnoredPrefix = "2001:db8:100:700::/56";

// Returns the number of responses to a dual-stack Start, whose record must be submitted.
int count_unconfirmed_responses(ProtocolVersion version, bool has_nat) {
  SocketTransport transport({.ip = 0x7f00'0001});
  ClusterClient client(transport, {{.cluster_id = 1, .partition_count = 1}},
                       {.sends_commands = true});
  AddressPlan plan{1};
  plan.subscriber_prefixes = {*parse_prefix("100.64.0.0/24")};
  if (has_nat) plan.public_prefixes = {*parse_prefix("198.18.0.0/24")};
  int response_count = 0;
  AccountingServer server(client.get_edge(), plan, {"secret"},
                          [&](const SocketAddress&, ByteView) { ++response_count; });
  server.set_protocol_version(version);
  server.handle_request({},
                        encode_request({{40, encode_integer(1)},
                                        {44, "session"},
                                        {8, encode_integer(0x6440'0007)},
                                        {123, std::string("\0\x38\x20\x01\x0d\xb8\x01\0\x07", 9)}}),
                        Time{}, /*is_plan_current=*/false);
  EXPECT_EQ(client.get_edge().get_pending_count(), 1);
  server.handle_outcome(0, {.kind = RecordKind::kSession});
  return response_count;
}

TEST(UnconfirmedPlanTest, RequestTakesEffectAndIsAnsweredIfANatHasCheckedItsPrefix) {
  EXPECT_EQ(count_unconfirmed_responses(8, /*has_nat=*/true), 1);
  EXPECT_EQ(count_unconfirmed_responses(7, /*has_nat=*/true), 0);
  EXPECT_EQ(count_unconfirmed_responses(8, /*has_nat=*/false), 0);
}

TEST(UnconfirmedPlanTest, NatRefusesAnIgnoredPrefixOnlyIfItIsOneSubscriber) {
  const auto report_start = [](const std::string& range) {
    Harness harness(get_builtin_functions(), R"(
      [network]
      subscriber_prefixes = ["100.64.0.0/24", "2001:db8:100::/40"]
      )" + range + R"(
      [[function]]
      type = "nat"
      public_prefixes = ["198.18.0.0/24"])");
    SessionReport report{.subscriber = *parse_address("100.64.0.7"), .session_name = "session"};
    report.ignored_prefixes.value = {*parse_prefix(kIgnoredPrefix)};
    return harness.report_session(report);
  };
  EXPECT_NE(report_start(""), SessionEffect::kNone);
  EXPECT_EQ(report_start("[[network.range]]\nprefixes = ['2001:db8:100::/40']\n"
                         "subscriber_prefix_length = 56"),
            SessionEffect::kNone);
}

}  // namespace
}  // namespace chainkeeper
