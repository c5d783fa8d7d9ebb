#include "instance/busy_responder.h"

#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"
#include "net/socket_transport.h"
#include "protocol/group_locator.h"
#include "runtime/function_executor.h"

namespace chainkeeper {
namespace {

class ForwardingFunction final : public Function {
  void process_packet(const Packet& /*packet*/, Context& /*context*/) override {}
};

ByteWriter make_packet_records(int packet_count) {
  const PacketBytes packet =
      build_packet({make_endpoint("100.64.0.7", 4000), make_endpoint("192.0.2.1", 53)});
  ByteWriter records;
  for (int index = 0; index < packet_count; ++index)
    write_record(records, {RecordKind::kOutboundPacket, {}, packet});
  return records;
}

TEST(BusyResponderTest, AnswersAHeartbeatDuringBatchesAndDefersOtherDatagrams) {
  SocketTransport instance({.ip = 0x7f000001});
  SocketTransport leader({.ip = 0x7f000001});
  BusyResponder responder(instance);
  const FunctionType type;
  const FunctionFactory factory = [](TableSetup&, std::uint32_t) {
    return std::make_unique<ForwardingFunction>();
  };
  FunctionExecutor executor(
      type, {.report_progress = [&] { responder.answer_heartbeats(); }},
      [&](ConfigVersion) { return std::make_shared<FunctionFactory>(factory); }, {},
      /*tracks_changes=*/false);
  const ByteWriter records = make_packet_records(100);
  ParsedBatch batch;
  batch.parse_records(records.get_view(), 0, {});

  leader.send_datagram(instance.get_id().address, GroupLocation{});
  leader.send_datagram(instance.get_id().address, Ping{instance.get_id().incarnation, 7});
  std::uint64_t nonce = 0;
  std::size_t deferred_count = 0;
  FunctionOutput output;
  // Neither event loop runs. Loopback has a queue for each CPU, so it can reorder the two.
  for (const MonotonicTime end = get_monotonic_time() + 60s;
       (nonce == 0 || deferred_count == 0) && get_monotonic_time() < end;) {
    executor.process_batch(batch, output);
    leader.interrupt_long_handler([&](const SocketAddress&, ByteView datagram) {
      dispatch(datagram, [&](const Pong& pong) { nonce = pong.nonce; });
    });
    deferred_count += responder.take_deferred_datagrams().size();
  }
  EXPECT_EQ(nonce, 7);
  EXPECT_EQ(deferred_count, 1);
}

class CostlyFunction final : public Function {
  void process_packet(const Packet& /*packet*/, Context& context) override {
    context.report_cost(20ms);
  }
};

TEST(BusyResponderTest, ExecutorReportsProgressForEachCostlyPacket) {
  constexpr int kPacketCount = 10;
  const FunctionType type;
  const FunctionFactory factory = [](TableSetup&, std::uint32_t) {
    return std::make_unique<CostlyFunction>();
  };
  int report_count = 0;
  FunctionExecutor executor(
      type, {.report_progress = [&] { ++report_count; }},
      [&](ConfigVersion) { return std::make_shared<FunctionFactory>(factory); }, {},
      /*tracks_changes=*/false);
  const ByteWriter records = make_packet_records(kPacketCount);
  ParsedBatch batch;
  batch.parse_records(records.get_view(), 0, {});
  FunctionOutput output;
  executor.process_batch(batch, output);
  EXPECT_GE(report_count, kPacketCount);
}

}  // namespace
}  // namespace chainkeeper
