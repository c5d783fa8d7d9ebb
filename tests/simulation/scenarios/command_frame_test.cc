// Only an edge that declares commands may send them.
#include <gmock/gmock.h>

#include "simulation/edge_segment.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

using CommandFrameTest = Scenario;

TEST_F(CommandFrameTest, LeaderRefusesAPacketThatWasAlteredIntoACommand) {
  constexpr std::size_t kKindOffset = kIngressFrameHeaderBytes + kRecordHeaderBytes - 1;
  settings.sends_commands = false;
  Cluster& cluster = start_cluster();
  bool is_altered = false;
  observe<IngressHeader>([&](const Envelope& envelope, const IngressHeader&) {
    if (read_edge_segment<IngressHeader>(envelope).bytes.size() < kKindOffset + 40 ||
        std::exchange(is_altered, true)) {
      return;
    }
    store_unaligned(envelope.bytes.get_mutable_data() + kIngressHeaderBytes + kKindOffset,
                    RecordKind::kCommand);
  });
  // A real transport discards the datagram. The edge then sends the frame again.
  EXPECT_THAT([&] { cluster.run_for(100ms); },
              testing::ThrowsMessage<DecodeError>(testing::HasSubstr("has a command")));
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
