#include "gateway/worker.h"

#include <gtest/gtest.h>

#include "runtime/action.h"

namespace chainkeeper {
namespace {

struct IdleInterfaces final : Interfaces {
  std::size_t get_mtu(Side /*side*/) const override { return 1500; }
  std::vector<int> get_descriptors() const override { return {}; }
  void receive_packets(int /*descriptor*/, const PacketHandler& /*handle_packet*/) override {}
  void send_packet(Side /*side*/, ByteView /*packet*/) override {}
  void flush() override {}
};

TEST(GatewayWorkerTest, FunctionWithAReusedIdInheritsNoDrops) {
  GatewayCounters* counters = nullptr;
  const auto interfaces = make_interface_set([&](const ThreadShare&, GatewayCounters& opened) {
    counters = &opened;
    return std::make_unique<IdleInterfaces>();
  });
  // The worker never runs, so it sends nothing to this store address.
  ClusterAccess access{{.cluster_id = 1, .partition_count = 1}, {{0x7f000001, 1}}};
  std::vector<FunctionConfig>& functions = access.layout.functions;
  for (const char* name : {"kept", "replaced", "removed"}) {
    functions.emplace_back().name = name;
    functions.back().id = functions.size();
  }
  std::deque<HandoffQueue> queues;
  queues.emplace_back(1024);
  GatewayWorker worker(0, queues, *interfaces, access, {}, {});
  for (const FunctionConfig& function : functions)
    counters->chain_drop_counts[{to_stage(function.id), 0}] = 5;

  functions.pop_back();
  functions.back().name = "replacement";
  worker.update_cluster(access, {}, MonotonicTime::max());

  ASSERT_EQ(counters->chain_drop_counts.size(), 1);
  EXPECT_EQ(counters->chain_drop_counts.begin()->first.first, to_stage(functions.front().id));
}

}  // namespace
}  // namespace chainkeeper
