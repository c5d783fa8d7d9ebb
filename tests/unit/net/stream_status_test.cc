#include "net/stream_status.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "net/socket_transport.h"
#include "support/loopback_address.h"

namespace chainkeeper {
namespace {

// The peer is a listener that never accepts, like a process that hangs.
class StreamStatusTest : public testing::Test {
 protected:
  bool is_acknowledged() const {
    StreamStatus status;
    add_socket_status(connection.get(), status);
    return status.is_acknowledged;
  }

  bool wait_for_acknowledgement() const {
    for (const MonotonicTime end = get_monotonic_time() + 60s; get_monotonic_time() < end;) {
      if (is_acknowledged()) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  }

  bool has_unsent_output() const {
    int byte_count = 0;
    check_system_call(ioctl(connection.get(), SIOCOUTQNSD, &byte_count), "SIOCOUTQNSD");
    return byte_count > 0;
  }

  FileDescriptor listener = open_stream_listener({get_process_loopback_ip(), 0});
  FileDescriptor connection = start_connection(get_local_address(listener));
};

// Without a route the kernel keeps the output too, and counts nothing as unacknowledged.
TEST_F(StreamStatusTest, OutputThatTheOwnKernelHoldsIsNotAcknowledged) {
  bool was_acknowledged = false;
  do {  // MSG_MORE holds the output for only 200 ms.
    ASSERT_TRUE(wait_for_acknowledgement());
    ASSERT_EQ(send(connection.get(), "x", 1, MSG_MORE), 1);
    was_acknowledged = is_acknowledged();
  } while (!has_unsent_output());
  EXPECT_FALSE(was_acknowledged);
}

TEST_F(StreamStatusTest, PeerWithAFullReceiveWindowHasAcknowledged) {
  ASSERT_TRUE(wait_for_acknowledgement());
  const std::vector<char> bytes(std::size_t{1} << 20U);
  do {
    while (send(connection.get(), bytes.data(), bytes.size(), 0) > 0) {
    }
    ASSERT_TRUE(wait_for_acknowledgement());
  } while (!has_unsent_output());
}

}  // namespace
}  // namespace chainkeeper
