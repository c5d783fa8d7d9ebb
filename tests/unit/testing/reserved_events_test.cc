#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

struct EventEmitter : Function {
  explicit EventEmitter(std::function<void(Context&)> emit_callback)
      : emit(std::move(emit_callback)) {}

  void process_packet(const Packet& /*packet*/, Context& context) override { emit(context); }

  std::function<void(Context&)> emit;
};

// Returns the only event of one packet.
Json run_emitter(const std::function<void(Context&)>& emit) {
  const FunctionType type{
      .name = "emitter", .load = [=](ConfigReader&, const AddressPlan&) -> FunctionFactory {
        return [=](TableSetup&, std::uint32_t) { return std::make_unique<EventEmitter>(emit); };
      }};
  Harness harness({type}, R"(
    network.subscriber_prefixes = ["100.64.0.0/10"]
    function = [{type = "emitter"}])");
  harness.send_packet(Direction::kOutbound, build_packet({make_endpoint("100.64.0.7", 4000),
                                                          make_endpoint("192.0.2.1", 53)}));
  const std::vector<Json> events = harness.take_events();
  EXPECT_EQ(events.size(), 1);
  return events.at(0);
}

TEST(ReservedEventsTest, FunctionCannotImitateTheArchivesEvents) {
  for (const auto emit : {&Context::emit_event, &Context::emit_record}) {
    const auto get_event = [&](const char* type, const char* key) {
      return run_emitter([&](Context& context) { (context.*emit)(type, {{key, 1}}); });
    };
    EXPECT_EQ(get_event("flow_start", "subscriber_ip")["event_type"], "flow_start");
    for (const char* type : {"session", "accounting", "nat_block", "held_nat_block", "audit",
                             "partition_recovered", "packets_delayed", "cluster_start"}) {
      EXPECT_THAT(get_event(type, "value").value("message", ""), testing::HasSubstr(type));
    }
    for (const char* key : {"timestamp", "event_type", "partition", "sequence", "line_hash"})
      EXPECT_THAT(get_event("flow_start", key).value("message", ""), testing::HasSubstr(key));
  }
}

}  // namespace
}  // namespace chainkeeper
