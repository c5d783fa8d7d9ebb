#include "net/hang_notifier.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>

#include <gtest/gtest.h>

#include "net/node.h"
#include "net/sockets.h"

namespace chainkeeper {
namespace {

class HangNotifierTest : public testing::Test {
 protected:
  // Runs `body` in a child process that has a notifier, and returns its ID.
  pid_t start_child(const std::function<void(HangNotifier&)>& body) const {
    const pid_t child = check_system_call(fork(), "fork");
    if (child != 0) return child;
    const rlimit no_core_dump{};
    setrlimit(RLIMIT_CORE, &no_core_dump);
    DatagramPort port(sockets_, /*keys=*/nullptr);
    HangNotifier notifier(port);
    notifier.set_notices(
        {{get_local_address(sockets_.listener), encode_to_bytes(std::uint8_t{1})}});
    body(notifier);
    _exit(0);
  }

  static int wait_for_child(pid_t child, int options = 0) {
    int status = 0;
    EXPECT_EQ(waitpid(child, &status, options), child);
    return status;
  }

  bool wait_for_notice(Duration timeout) const {
    pollfd request{sockets_.control_datagrams.get(), POLLIN};
    return poll(&request, 1, static_cast<int>(timeout / 1ms)) == 1;
  }

 private:
  NodeSockets sockets_ = open_node_sockets({INADDR_LOOPBACK, 0});
};

TEST_F(HangNotifierTest, BlockedThreadIsReported) {
  wait_for_child(start_child([&](HangNotifier&) { wait_for_notice(30s); }));
  EXPECT_TRUE(wait_for_notice(0s));
}

TEST_F(HangNotifierTest, FatalSignalIsReportedAndStillEndsTheProcess) {
  const int status = wait_for_child(start_child([](HangNotifier&) { std::raise(SIGABRT); }));
  EXPECT_TRUE(testing::KilledBySignal(SIGABRT)(status));
  EXPECT_TRUE(wait_for_notice(5s));
}

TEST_F(HangNotifierTest, PausedProcessIsNotReported) {
  const pid_t child = start_child([](HangNotifier& notifier) {
    for (int step = 0; step < 20; ++step) {
      if (step == 10) std::raise(SIGSTOP);
      std::this_thread::sleep_for(10ms);
      notifier.record_progress();
    }
  });
  wait_for_child(child, WUNTRACED);
  std::this_thread::sleep_for(2 * kHangTimeout);
  kill(child, SIGCONT);
  EXPECT_EQ(wait_for_child(child), 0);
  EXPECT_FALSE(wait_for_notice(0s));
}

}  // namespace
}  // namespace chainkeeper
