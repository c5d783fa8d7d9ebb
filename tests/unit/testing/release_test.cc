#include <map>
#include <memory>
#include <random>
#include <set>
#include <span>
#include <string>
#include <vector>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "chainkeeper/flow_key_table.h"
#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

// Keeps each flow in both phases, and emits an event for each flow that a release ends.
class FlowRecorder final : public Function {
 public:
  explicit FlowRecorder(TableSetup& setup)
      : processed_(setup, "processed"),
        completed_(setup, "completed", {.phase = Phase::kComplete}) {}

  void process_packet(const Packet& packet, Context& context) override {
    if (!processed_.find(packet.flow)) processed_.insert(packet.flow);
    context.defer();
  }
  void complete_packet(const Packet& packet, std::span<const OperationResult> /*results*/,
                       Context& /*context*/) override {
    if (!completed_.find(packet.flow)) completed_.insert(packet.flow);
  }
  void process_release(const IpAddress& subscriber, Context& context) override {
    erase_flows(processed_, subscriber, "processed", context);
  }
  void complete_release(const IpAddress& subscriber, std::span<const OperationResult> /*results*/,
                        Context& context) override {
    erase_flows(completed_, subscriber, "completed", context);
  }

 private:
  static void erase_flows(FlowKeyTable<bool>& table, const IpAddress& subscriber,
                          const char* event_type, Context& context) {
    table.visit_subscriber_rows(subscriber, [&](const FlowKeyTable<bool>::Row& row) {
      context.emit_event(event_type, {{"port", row.get_key().local_port}});
      row.erase();
    });
  }

  FlowKeyTable<bool> processed_;
  FlowKeyTable<bool> completed_;
};

TEST(ReleaseTest, VisitsExactlyTheRowsOfTheSubscriberInKeyOrderInBothPhases) {
  FunctionType type;
  type.name = "recorder";
  type.load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
    return [](TableSetup& setup, std::uint32_t) { return std::make_unique<FlowRecorder>(setup); };
  };
  Harness harness({type}, R"(
    cluster.partitions = 2
    network.subscriber_prefixes = ["100.64.0.0/10", "2001:db8::/32"]
    function = [{type = "recorder"}])");
  std::mt19937 random(7);
  std::map<IpAddress, std::set<std::uint16_t>> expected_ports;

  for (int step = 0; step < 30'000; ++step) {
    const unsigned host = random() % 100;
    const bool is_ipv4 = host % 2 == 0;
    const Endpoint source = make_endpoint(
        is_ipv4 ? fmt::format("100.64.0.{}", host) : fmt::format("2001:db8:{}::9", host),
        1 + random() % 255);
    if (random() % 3000 == 0) harness.fail_over();
    if (random() % 40 != 0) {
      const Endpoint server = make_endpoint(is_ipv4 ? "192.0.2.1" : "2600::1", 443);
      harness.send_packet(Direction::kOutbound, build_packet({source, server}));
      expected_ports[source.address].insert(source.port);
      continue;
    }
    harness.release_subscriber(source.address);
    std::map<std::string, std::vector<std::uint16_t>> ports;
    for (const Json& event : harness.take_events()) {
      ports[event["event_type"]].push_back(event["port"]);
    }
    std::set<std::uint16_t>& expected = expected_ports[source.address];
    ASSERT_EQ(ports["processed"], std::vector(expected.begin(), expected.end()));
    ASSERT_EQ(ports["completed"], ports["processed"]);
    expected.clear();
  }
}

}  // namespace
}  // namespace chainkeeper
