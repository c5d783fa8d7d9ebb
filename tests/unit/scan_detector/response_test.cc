// UDP responses that come from another address or port than their requests went to.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

struct ResponseCase {
  std::string name;
  std::string earlier_functions;
  Endpoint first_client;
  Endpoint server;
  Endpoint responder;
};

void PrintTo(const ResponseCase& response, std::ostream* stream) { *stream << response.name; }

class ScanResponseTest : public testing::TestWithParam<ResponseCase> {
 protected:
  // Returns the client's endpoint as the server sees it.
  Endpoint send_request(int client_index) {
    const Endpoint client = offset_endpoint(GetParam().first_client, client_index);
    const HarnessResult request = chain.send(make_datagram(client, GetParam().server));
    const Endpoint sender = client.address.is_ipv4() ? get_source_endpoint(request.bytes) : client;
    chain.send(make_datagram(GetParam().server, sender));
    return sender;
  }

  ScanChain chain{{.detector_keys = "failure_ratio = 0",
                   .earlier_functions = GetParam().earlier_functions,
                   .partition_count = 1}};
};

TEST_P(ScanResponseTest, UnansweredResponsesAreNoScan) {
  for (int index = 0; index < 200; ++index) {
    chain.send(make_datagram(GetParam().responder, send_request(index)));
    chain.advance_time(100ms);
  }
  chain.advance_time(10s);
  EXPECT_THAT(chain.take_scan_events(), testing::IsEmpty());
}

TEST_P(ScanResponseTest, ProbesOfOtherPortsOfTheClientsAreAScan) {
  for (int index = 0; index < 100; ++index) {
    Endpoint target = send_request(index);
    target.port = static_cast<std::uint16_t>(100 + index);
    chain.send(make_datagram(GetParam().responder, target));
  }
  chain.advance_time(10s);
  EXPECT_TRUE(chain.get_counters(GetParam().responder).blocked);
}

TEST_P(ScanResponseTest, ProbesLongAfterTheRequestsAreAScan) {
  std::vector<Endpoint> clients(100);
  for (int index = 0; index < 100; ++index) clients[index] = send_request(index);
  chain.advance_time(600s);
  for (const Endpoint& client : clients) chain.send(make_datagram(GetParam().responder, client));
  chain.advance_time(10s);
  EXPECT_TRUE(chain.get_counters(GetParam().responder).blocked);
}

const Endpoint kStunServer = make_endpoint("192.0.2.1", 3478);
const Endpoint kAlternateAddress = make_endpoint("192.0.2.2", 3479);

INSTANTIATE_TEST_SUITE_P(
    Paths, ScanResponseTest,
    testing::Values(ResponseCase{"Nat", make_nat_config(), kSubscriber, kStunServer,
                                 kAlternateAddress},
                    ResponseCase{"NoNat", "", kSubscriber, kStunServer, kAlternateAddress},
                    ResponseCase{"Ipv6", make_nat_config(), make_endpoint("2001:db8::1", 5000),
                                 make_endpoint("3fff::1", 3478), make_endpoint("3fff::1", 3479)},
                    ResponseCase{"ServerOfASubscriber", "", kServer, kSubscriber,
                                 offset_endpoint(kSubscriber, 1, 1)}));

TEST(ScanFilteredResponseTest, ResponsesThatTheNatFiltersAreRefused) {
  ScanChain chain({.earlier_functions = make_nat_config() + "filtering = 'address_dependent'\n"});
  for (int index = 0; index < 200; ++index) {
    const HarnessResult request =
        chain.send(make_datagram(offset_endpoint(kSubscriber, index), kStunServer));
    chain.send(make_datagram(kAlternateAddress, get_source_endpoint(request.bytes)));
  }
  EXPECT_EQ(chain.get_counters(kAlternateAddress),
            (SourceCounters{.attempts = 200, .refused = 200}));
}

}  // namespace
}  // namespace chainkeeper::scan_detector
