#include "protocol/snapshot.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class FetchRecorder : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer&) override { ++request_count; }
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  void disconnect(const NodeId&) override {}

  int request_count = 0;

 private:
  NodeId id_{1};
};

class SnapshotFetcherTest : public testing::Test {
 protected:
  // Returns the time from a reply that took `transfer_time` until the next request.
  Duration measure_pause(FetchPriority priority, Duration transfer_time) {
    SnapshotFetcher fetcher(transport, source, {1, 10}, priority, now);
    const int request_count = transport.request_count;
    const MonotonicTime reply_time = now += transfer_time;
    Pieces pieces{1, 0, {SnapshotPiece{}}};
    fetcher.handle_pieces(source, pieces, now, [](SnapshotPiece&&) {});
    while (transport.request_count == request_count) fetcher.poll(now += 1ms);
    return now - reply_time;
  }

  FetchRecorder transport;
  NodeId source{2};
  MonotonicTime now{100s};
};

TEST_F(SnapshotFetcherTest, PausesOnlyInTheBackgroundOnASlowLink) {
  EXPECT_EQ(measure_pause(FetchPriority::kBackground, 1ms), 0ms);
  EXPECT_EQ(measure_pause(FetchPriority::kUrgent, 10ms), 0ms);
  EXPECT_EQ(measure_pause(FetchPriority::kBackground, 10ms), 18ms);
  EXPECT_EQ(measure_pause(FetchPriority::kBackground, 90ms), 50ms);
}

TEST_F(SnapshotFetcherTest, DoublesTheTimeoutOfARepeatedRequest) {
  SnapshotFetcher fetcher(transport, source, {1, 10}, FetchPriority::kUrgent, now);
  for (const MonotonicTime end = now + 1s; now < end;) fetcher.poll(now += 1ms);
  EXPECT_EQ(transport.request_count, 4);  // At 0, 100, 300 and 700 ms.
}

}  // namespace
}  // namespace chainkeeper
