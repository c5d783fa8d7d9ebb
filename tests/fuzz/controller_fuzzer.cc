// Input: messages to an elected controller, each a sender byte, a 16-bit size and the bytes. The
// controller starts with a small cluster. The only allowed failure is DecodeError.
#include <spdlog/spdlog.h>

#include "control/controller.h"

namespace chainkeeper {
namespace {

class NullEnvironment final : public Transport, public ControllerStorage {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId& /*to*/, const MessageBuffer& /*message*/) override {}
  void send_encoded_datagram(const SocketAddress& /*to*/, ByteView /*datagram*/) override {}
  void disconnect(const NodeId& /*peer*/) override {}
  void save_spec(const ClusterSpec& /*spec*/) override {}
  void publish_summary(const ClusterSummary& /*summary*/) override {}

 private:
  NodeId id_{100};
};

ClusterSpec make_spec() {
  const ConfigVersion version{1};
  const Chain chain{{{"f", "f", 1}}, {{"f", 0, 1, 2}}};
  return {.revision = 1,
          .layout = {.cluster_id = 1,
                     .partition_count = 2,
                     .functions = chain.functions,
                     .segments = chain.segments},
          .replica_count = 1,
          .segments = {{2}},
          .config = {.version = version, .chain = chain},
          .bundles = {{version, pack_bundle({})}}};
}

// Gives the fuzzer a leader and an instance to refer to.
void send_initial_reports(Controller& controller, MonotonicTime now) {
  const ReplicaReport replica{
      .group = GroupId::for_partition(0),
      .is_leader = true,
      .voters = {NodeId{1}},
      .is_membership_stable = true,
      .partition = PartitionReport{.segments = {{}}, .segment_names = {"f"}}};
  const NodeReport store{.cluster_id = 1, .replicas = {replica}};
  controller.handle_message({1}, CommandSender::encode_message(store).get_view(), now);
  const NodeReport instance{.role = NodeRole::kInstance};
  controller.handle_message({2}, CommandSender::encode_message(instance).get_view(), now);
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  spdlog::set_level(spdlog::level::off);
  static const ClusterSpec spec = make_spec();
  NullEnvironment environment;
  Controller controller(environment, environment, {.settling_time = {}});
  MonotonicTime now{3600s};
  controller.handle_election(spec, now);
  send_initial_reports(controller, now);
  const auto status_request = CommandSender::encode_message(ControlRequest{});
  for (ByteReader reader(ByteView(data, size)); reader.get_remaining().size() > 3;) {
    const NodeId sender{reader.read<std::uint8_t>() % 8U + 1};
    const std::size_t byte_count = reader.read<std::uint16_t>();
    const ByteView message = reader.read_bytes(std::min(byte_count, reader.get_remaining().size()));
    try {
      controller.handle_message(sender, message, now);
    } catch (const DecodeError&) {
      continue;
    }
    for (int round = 0; round < 2; ++round) {
      controller.handle_message(sender, status_request.get_view(), now);
      controller.poll(now += 300ms);
      controller.handle_saved_spec();
    }
  }
  return 0;
}
