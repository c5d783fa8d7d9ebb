#include <gtest/gtest.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"
#include "runtime/waiver_table.h"

namespace chainkeeper {
namespace {

constexpr Duration kWaiverLifetime = std::chrono::seconds(1);

class WaivingFunction final : public Function {
 public:
  WaivingFunction(bool waives, bool accepts) : waives_(waives), accepts_(accepts) {}

  bool accepts_omitted_payload(const Packet& packet) const override {
    return accepts_ || Function::accepts_omitted_payload(packet);
  }

  void process_packet(const Packet& packet, Context& context) override {
    EXPECT_TRUE(accepts_ || !packet.is_payload_omitted);
    EXPECT_EQ(packet.payload_byte_count, 100);
    if (waives_) context.waive_payload(kWaiverLifetime);
  }

 private:
  bool waives_;
  bool accepts_;
};

FunctionType make_waiving_type(const std::string& name, bool waives, bool accepts) {
  return {.name = name, .needs_payload = true, .load = [=](ConfigReader&, const AddressPlan&) {
            return [=](TableSetup&, std::uint32_t) {
              return std::make_unique<WaivingFunction>(waives, accepts);
            };
          }};
}

// For each of four datagrams: 'W' if it is forwarded whole, 'h' if it is forwarded after only its
// headers reached the chain, and 'd' if it is dropped for that reason.
std::string trace_chain(const std::vector<std::string>& type_names) {
  std::string config = "[network]\nsubscriber_prefixes = ['100.64.0.0/10']\n";
  for (const std::string& name : type_names) config += "[[function]]\ntype = '" + name + "'\n";
  Harness harness(
      {make_waiving_type("waiving", true, true), make_waiving_type("also_waiving", true, true),
       make_waiving_type("refusing", true, false), make_waiving_type("unaware", false, false)},
      config);
  const PacketBytes packet = build_packet({.source = make_endpoint("100.64.0.1", 1000),
                                           .destination = make_endpoint("192.0.2.1", 2000),
                                           .payload = std::string(100, 'x')});
  std::string trace;
  while (trace.size() < 4) {
    const HarnessResult result = harness.send_packet(Direction::kOutbound, packet);
    EXPECT_EQ(result.bytes, result.is_forwarded ? packet : PacketBytes{});
    EXPECT_EQ(result.drop_reason, result.is_forwarded ? "" : "payload_omitted");
    trace += !result.is_forwarded ? 'd' : result.was_payload_omitted ? 'h' : 'W';
  }
  return trace;
}

TEST(PayloadWaiverTest, TakesEffectOnlyIfEveryPayloadFunctionWaives) {
  EXPECT_EQ(trace_chain({"waiving", "also_waiving"}), "Whhh");
  EXPECT_EQ(trace_chain({"waiving", "unaware"}), "WWWW");
  EXPECT_EQ(trace_chain({"unaware", "waiving"}), "WWWW");
}

TEST(PayloadWaiverTest, RefusalDropsThePacketAndWithdrawsTheWaiver) {
  EXPECT_EQ(trace_chain({"waiving", "refusing"}), "WdWd");
}

TEST(PayloadWaiverTest, TableIsBoundedAndReusesExpiredEntries) {
  WaiverTable table(/*max_entry_count=*/100);
  const auto add_waiver = [&](std::uint16_t port, Time time) {
    table.apply_waiver({.flow = {.local_port = port}, .stage_mask = 2, .lifetime = kWaiverLifetime},
                       /*record_number=*/0, time, /*payload_stage_mask=*/2);
  };
  for (std::uint16_t port = 0; port < 1000; ++port) add_waiver(port, Time{});
  EXPECT_GE(table.get_entry_count(), 98);
  EXPECT_LE(table.get_entry_count(), 100);
  add_waiver(1, Time{3 * kWaiverLifetime});
  EXPECT_EQ(table.get_entry_count(), 2);
}

}  // namespace
}  // namespace chainkeeper
