#include "export/export_session.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include <array>

#include <fmt/core.h>

#include "export/exporter.h"
#include "launcher/interrupt.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr int kSocketTimeoutMilliseconds = 60'000;

// The rounds take a simulated time. The receiver is a loopback socket.
class ExportSessionTest : public testing::Test {
 protected:
  void start_session(ExportTransport transport) {
    const bool is_udp = transport == ExportTransport::kUdp;
    receiver_ = FileDescriptor(socket(AF_INET, is_udp ? SOCK_DGRAM : SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    ASSERT_EQ(bind(receiver_.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    ASSERT_EQ(getsockname(receiver_.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
    if (!is_udp) listen(receiver_.get(), 8);
    config_ = {.transport = transport,
               .host = "127.0.0.1",
               .port = ntohs(address.sin_port),
               .confirmation_interval = 30s};
    session_.emplace(config_, host_name_, tail_, hosts_, [] {});
    now_ = get_monotonic_time();
  }

  void add_record() {
    const EventPosition start = std::exchange(end_, {0, end_.batch + 1, end_.next_sequence + 1});
    archive_.add_events(
        0, {start, end_},
        fmt::format(R"({{"timestamp":"{}","event_type":"a","partition":0,"sequence":{}}}{})",
                    format_time(Time{}), start.next_sequence, '\n'),
        {});
    archive_.commit_events({});
    tail_.update_files(archive_.get_open_file(), /*lists_directory=*/false);
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 500ms) {
      session_->run_round(now_, counts_);
    }
  }

  // Returns false if `is_done` stays false. The simulated time stands still.
  bool run_until(const std::function<bool()>& is_done) {
    for (int count = 0; count < kSocketTimeoutMilliseconds && !is_done(); ++count) {
      session_->run_round(now_, counts_);
      poll(nullptr, 0, 1);
    }
    return is_done();
  }

  bool is_confirmed() const { return !tail_.find_pending_time(tail_.get_progress().cursor); }

  static bool wait_for_input(const FileDescriptor& descriptor, int milliseconds) {
    pollfd request{descriptor.get(), POLLIN};
    return poll(&request, 1, milliseconds) == 1;
  }

  TemporaryDirectory directory_;
  EventArchive archive_{directory_.get_path(), {.cluster_id = 1, .partition_count = 1}, {}};
  ArchiveTail tail_{directory_.get_path(), {.selection = {{"a"}}}};
  EventPosition end_;
  FileDescriptor receiver_;
  ExportConfig config_;
  std::string host_name_ = "host";
  UdpHostTable hosts_;
  std::optional<ExportSession> session_;
  ExportCounts counts_;
  MonotonicTime now_;
};

TEST_F(ExportSessionTest, UdpConfirmsOnlyAfterTheNeighborCacheHasExpired) {
  start_session(ExportTransport::kUdp);
  add_record();
  run_for(55s);
  EXPECT_EQ(counts_.record_count, 1);
  EXPECT_FALSE(is_confirmed());
  run_for(15s);
  EXPECT_TRUE(is_confirmed());
}

TEST_F(ExportSessionTest, OnlyTheFirstIcmpErrorOfAnOutageCountsForTheHost) {
  start_session(ExportTransport::kUdp);
  const std::shared_ptr<UdpHost> host = session_->get_udp_host();
  receiver_ = {};
  add_record();
  for (int count = 0; count < 2; ++count) {
    EXPECT_THROW(run_until([] { return false; }), std::system_error);
    EXPECT_EQ(host->get_failure_counts(), HostFailureCounts{.error_count = 1});
    tail_.rewind();
    session_.emplace(config_, host_name_, tail_, hosts_, [] {});
  }
}

TEST_F(ExportSessionTest, ErrorOfAnotherDestinationRepeatsOnlyTheLatestRecords) {
  start_session(ExportTransport::kUdp);
  add_record();
  run_for(20s);
  add_record();
  run_for(2s);
  EXPECT_EQ(counts_.record_count, 2);
  session_->get_udp_host()->record_failure({});
  run_for(1s);
  EXPECT_EQ(counts_.record_count, 3);
  run_for(55s);
  EXPECT_FALSE(is_confirmed());
  EXPECT_FALSE(tail_.get_progress().cursor.ranges.logs.empty());
}

TEST_F(ExportSessionTest, UdpConfirmsNothingWhileTheHostIsDownAndRewindsAtItsReturn) {
  start_session(ExportTransport::kUdp);
  const std::shared_ptr<UdpHost> host = session_->get_udp_host();
  host->record_reachability(HostReachability::kAnswering, {});
  host->record_reachability(HostReachability::kSilent, {});
  EXPECT_THROW(run_for(1s), ExportCancellation);
  session_.emplace(config_, host_name_, tail_, hosts_, [] {});
  add_record();
  run_for(600s);
  EXPECT_EQ(counts_.record_count, 1);
  EXPECT_FALSE(is_confirmed());
  host->record_reachability(HostReachability::kAnswering, {});
  EXPECT_THROW(run_for(1s), ExportCancellation);
}

TEST_F(ExportSessionTest, SenderThatLacksOnePartitionReportsALag) {
  start_session(ExportTransport::kUdp);
  config_.name = "receiver";
  OpenFileState open_file = archive_.get_open_file();
  open_file.cursors = {EventPosition{.time = Time(1000s)}, EventPosition{.time = Time(1061s)}};
  Exporter exporter(directory_.get_path(), std::nullopt, NodeId{1}, host_name_);
  exporter.set_configs({config_}, open_file);
  exporter.update_state(open_file, std::vector<NodeId>{}, now_);
  EXPECT_EQ(exporter.find_problem(/*version=*/8), "the export to receiver is over 60 s behind");
}

TEST_F(ExportSessionTest, GapBetweenFilesIsAProblemOnlyAfterTheFinalization) {
  start_session(ExportTransport::kUdp);
  config_.name = "receiver";
  add_record();
  archive_.close_file({});
  ++end_.batch;
  add_record();
  Exporter exporter(directory_.get_path(), std::nullopt, NodeId{1}, host_name_);
  exporter.set_configs({config_}, archive_.get_open_file());
  exporter.update_state(archive_.get_open_file(), std::vector<NodeId>{}, now_);
  ASSERT_TRUE(run_until([&] { return !exporter.merge_holes().ranges.logs.empty(); }));
  EXPECT_EQ(exporter.find_problem(/*version=*/7), "");
  EXPECT_THAT(exporter.find_problem(/*version=*/8),
              testing::StartsWith("the export to receiver may lack events: no file has"));
}

TEST(UdpHostTest, HostThatNeverAnswersIsNotDown) {
  UdpHost host;
  for (int count = 0; count < 3; ++count) host.record_reachability(HostReachability::kSilent, {});
  EXPECT_FALSE(host.is_down());
  EXPECT_EQ(host.get_failure_counts(), HostFailureCounts{});
  host.record_reachability(HostReachability::kUnreachable, {});
  host.record_failure({});  // It may follow a reboot that no probe has seen.
  EXPECT_EQ(host.get_failure_counts(), HostFailureCounts{.outage_count = 2});
}

TEST(UdpHostTest, RetriesTakeTurns) {
  UdpHost host;
  const MonotonicTime now;
  host.record_failure(now);
  EXPECT_EQ(host.reserve_retry_time(now), now + UdpHost::kRetryInterval);
  EXPECT_EQ(host.reserve_retry_time(now), now + (2 * UdpHost::kRetryInterval));
}

TEST_F(ExportSessionTest, QuietTcpStreamIsConfirmedBeforeAnIdleTimeoutOfTheReceiver) {
  start_session(ExportTransport::kTcp);
  add_record();
  run_for(10s);
  FileDescriptor connection(accept(receiver_.get(), nullptr, nullptr));
  std::array<char, 1000> bytes;
  do {
    ASSERT_TRUE(wait_for_input(connection, kSocketTimeoutMilliseconds));
  } while (read(connection.get(), bytes.data(), bytes.size()) > 0);
  connection = {};
  EXPECT_TRUE(run_until([&] { return is_confirmed(); }));

  // The receiver closes the next connection, which has had no record, and the session continues.
  close(accept(receiver_.get(), nullptr, nullptr));
  EXPECT_TRUE(run_until([&] { return wait_for_input(receiver_, 0); }));
  EXPECT_EQ(counts_.record_count, 1);
}

}  // namespace
}  // namespace chainkeeper
