#include <poll.h>
#include <sys/socket.h>

#include <gtest/gtest.h>

#include "edge/cluster_client.h"
#include "net/socket_transport.h"
#include "net/sockets.h"
#include "support/loopback_address.h"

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

  GroupLocation location{.group = GroupId::for_partition(0), .term = 1};
  location.leader.address = address;
  edge.handle_new_leader(location, now + cut);
  transport.flush();

  std::array<std::uint8_t, 2048> datagram{};
  pollfd request{leader.get(), POLLIN};
  while (datagram[0] != static_cast<std::uint8_t>(IngressHeader::kType)) {
    if (poll(&request, 1, /*timeout=*/10'000) != 1) return Duration::min();
    recv(leader.get(), datagram.data(), datagram.size(), 0);
  }
  ByteReader reader(ByteView(datagram).subspan(1));
  return std::chrono::milliseconds(decode<IngressHeader>(reader).wait_milliseconds);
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
