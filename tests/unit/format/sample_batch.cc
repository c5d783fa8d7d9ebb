#include "unit/format/sample_batch.h"

#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

struct SampleOperation {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;
  std::uint64_t key = 0;

  std::uint64_t get_shard_key() const { return hash_value(key); }
};

class SampleFunction : public Function {
 public:
  explicit SampleFunction(TableSetup& setup) : flows_(setup, "flows") {}

  void process_packet(const Packet& packet, Context& context) override {
    *flows_.find_or_insert(packet.flow, packet.time + std::chrono::seconds(1)) = packet.sequence;
    context.post(SampleOperation{context.generate_random()});
    context.emit_event("sample", Json::object());
    if (!packet.is_ipv4()) return context.drop(std::byte{0});
    context.translate(0xc612'0001, 1024);
    context.set_ip_id(7);
  }

 private:
  Table<FlowKey, std::uint64_t> flows_;
};

const FunctionType& get_sample_type() {
  static const FunctionType type{.name = "sample", .drop_reasons = {"sample"}};
  return type;
}

std::shared_ptr<const FunctionFactory> make_sample_factory(ConfigVersion /*version*/) {
  return std::make_shared<FunctionFactory>(
      [](TableSetup& setup, std::uint32_t) { return std::make_unique<SampleFunction>(setup); });
}

}  // namespace

SampleBatch::SampleBatch()
    : executor(get_sample_type(), {.shard_count = 1}, make_sample_factory, {},
               /*tracks_changes=*/true) {
  const Time time(std::chrono::seconds(1000));
  const PacketBytes ipv4 =
      build_packet({make_endpoint("100.64.0.1", 1), make_endpoint("192.0.2.1", 2), kTcp, "a"});
  const PacketBytes ipv6 =
      build_packet({make_endpoint("2001:db8::1", 3), make_endpoint("2001:db8::2", 4), kUdp, "b"});
  write_record(records, {RecordKind::kOutboundPacket, time, ipv4});
  write_record(records, {RecordKind::kInboundPacket, time, ipv6});
  write_record(records, {RecordKind::kCommand, time, make_command_body(0, "{}")});
  write_record(records, {RecordKind::kTick, time});
  parsed.parse_records(records.get_view(), /*first_sequence=*/1, time);
  executor.process_batch(parsed, output);
}

}  // namespace chainkeeper
