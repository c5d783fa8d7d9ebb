#include <gtest/gtest.h>

#include "edge/cluster_client.h"
#include "net/socket_transport.h"
#include "net/sockets.h"
#include "support/loopback_address.h"
#include "support/reported_wait.h"

namespace chainkeeper {
namespace {

// Returns the wait that an edge reports for a record that it reads after a pause of `pause`, and
// can send only after a further `cut`. The pause ended `time_since_pause` before it reads the
// record.
Duration get_reported_wait(Duration pause, Duration cut, Duration time_since_pause = 0s) {
  constexpr std::uint32_t kLoopbackIp = 0x7f000001;
  const FileDescriptor leader = open_shared_datagram_socket({get_process_loopback_ip(), 0});
  const SocketAddress address = get_local_address(leader);
  SocketTransport transport({kLoopbackIp, 0});
  ClusterClient client(transport, {{.cluster_id = 1, .partition_count = 1}, {address}});
  EdgeClient& edge = client.get_edge();
  const MonotonicTime now = get_monotonic_time();
  edge.record_input_delay(pause, now - time_since_pause);
  edge.poll(now);
  edge.submit_record(0, {RecordKind::kTick});
  edge.flush();
  edge.poll(now);

  announce_leader(edge, leader, now + cut);
  transport.flush();
  return receive_reported_wait(leader);
}

TEST(EdgeClientTest, ReportedWaitIncludesAPauseAfterALongerCut) {
  EXPECT_EQ(get_reported_wait(/*pause=*/2s, /*cut=*/3s), 5s);
}

TEST(EdgeClientTest, ReportedWaitCanExceedAMinute) {
  EXPECT_EQ(get_reported_wait(/*pause=*/70s, /*cut=*/0s), 70s);
}

TEST(EdgeClientTest, PauseCountsOnlyWhileItsBacklogCanBeInTheKernel) {
  EXPECT_EQ(get_reported_wait(/*pause=*/12s, /*cut=*/0s, /*time_since_pause=*/900ms), 12s);
  EXPECT_EQ(get_reported_wait(/*pause=*/12s, /*cut=*/0s, /*time_since_pause=*/1100ms), 0s);
}

}  // namespace
}  // namespace chainkeeper
