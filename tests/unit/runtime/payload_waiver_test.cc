#include <random>

#include <gtest/gtest.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"
#include "runtime/batch.h"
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

// Returns what the functions without payload receive for `records`, and what the parser drops.
std::string describe_records(const SharedBytes& records) {
  ParsedBatch batch;
  batch.parse_records(records.get_view(), /*first_sequence=*/0, Time{});
  ByteWriter writer;
  batch.write_descriptors(writer);
  batch.write_parser_actions(writer);
  return std::string(get_text(writer.get_view()));
}

TEST(PayloadWaiverTest, AChainWithoutPayloadGetsEqualDescriptorsFromTheHeadersOfAnyPacket) {
  std::mt19937 random(1);
  WaiverTable table(/*max_entry_count=*/100);
  table.waive_all();
  OmissionCounters counters;
  for (std::uint64_t count = 1; count <= 20'000; ++count) {
    const bool is_ipv4 = random() % 2 == 0;
    const std::string payload(random() % 200, static_cast<char>(random()));
    PacketBytes packet = build_packet({make_endpoint(is_ipv4 ? "100.64.0.1" : "2001:db8::1", 1000),
                                       make_endpoint(is_ipv4 ? "192.0.2.1" : "3fff::1", 2000),
                                       random() % 2 == 0 ? kTcp : kUdp, payload,
                                       static_cast<std::uint8_t>(random())});
    for (auto damage_count = random() % 3; damage_count > 0; --damage_count)
      packet[random() % std::min<std::size_t>(packet.size(), 60)] ^= 1U << (random() % 8);
    packet.resize(packet.size() + (random() % 8 == 0 ? 4 : 0));
    ByteWriter writer;
    write_record(writer, {static_cast<RecordKind>(random() % 3), Time{}, packet});
    const SharedBytes frame = writer.release();
    ASSERT_EQ(describe_records(table.omit_payloads(frame, 0, count, Time{}, counters)),
              describe_records(frame));
  }
  EXPECT_GT(counters.record_count, 12'000);
}

TEST(PayloadWaiverTest, AReloadInAFrameEndsTheWaiverOfAllPayload) {
  const PacketBytes packet =
      build_packet({make_endpoint("100.64.0.1", 1000), make_endpoint("192.0.2.1", 2000), kUdp,
                    std::string(100, 'x')});
  ByteWriter writer;
  write_record(writer, {RecordKind::kOutboundPacket, Time{}, packet});
  write_record(writer, {RecordKind::kReload, Time{}, get_bytes(ConfigVersion{})});
  write_record(writer, {RecordKind::kOutboundPacket, Time{}, packet});
  WaiverTable table(/*max_entry_count=*/100);
  table.waive_all();
  OmissionCounters counters;
  table.omit_payloads(writer.release(), 0, /*end=*/3, Time{}, counters);
  EXPECT_EQ(counters.byte_count, 100);
}

}  // namespace
}  // namespace chainkeeper
