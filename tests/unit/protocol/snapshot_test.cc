#include "protocol/snapshot.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class FetchRecorder : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer& message) override {
    ++request_count;
    last_message.clear();
    message.visit_parts([&](ByteView part) { last_message.write_bytes(part); });
  }
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  void disconnect(const NodeId&) override {}
  StreamStatus get_stream_status(const NodeId&) const override { return status; }

  StreamStatus status;
  int request_count = 0;
  ByteWriter last_message;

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

TEST_F(SnapshotFetcherTest, PausesOnlyInTheBackground) {
  EXPECT_EQ(measure_pause(FetchPriority::kBackground, 1ms), 1ms);
  EXPECT_EQ(measure_pause(FetchPriority::kBackground, 3ms), 0ms);
  EXPECT_EQ(measure_pause(FetchPriority::kUrgent, 1ms), 0ms);
  EXPECT_EQ(measure_pause(FetchPriority::kUrgent, 10ms), 0ms);
  EXPECT_EQ(measure_pause(FetchPriority::kBackground, 10ms), 18ms);
  EXPECT_EQ(measure_pause(FetchPriority::kBackground, 90ms), 258ms);
  EXPECT_EQ(measure_pause(FetchPriority::kBackground, 900ms), 500ms);
}

TEST_F(SnapshotFetcherTest, DoublesTheTimeoutOfARepeatedRequest) {
  SnapshotFetcher fetcher(transport, source, {1, 10}, FetchPriority::kUrgent, now);
  for (const MonotonicTime end = now + 1s; now < end;) fetcher.poll(now += 1ms);
  EXPECT_EQ(transport.request_count, 4);  // At 0, 100, 300 and 700 ms.
}

TEST_F(SnapshotFetcherTest, RepeatsABackgroundRequestOnceBeforeItFails) {
  SnapshotFetcher fetcher(transport, source, {1, 10}, FetchPriority::kBackground, now);
  while (!fetcher.has_failed(now)) fetcher.poll(now += 1ms);
  EXPECT_EQ(transport.request_count, 2);
}

// Pauses alone would stretch this transfer to 17 s.
TEST_F(SnapshotFetcherTest, EndsABackgroundTransferBeforeTheChangesReachTheirLimit) {
  constexpr Duration kRoundTripTime = 20ms;
  constexpr std::chrono::duration<double> kTimeToLimit = 2s;
  FetchRecorder server_transport;
  SnapshotServer server(server_transport);
  const SnapshotPiece page{.bytes = SharedBytes::copy_from(std::vector<std::uint8_t>(64 << 10))};
  const SnapshotHandle handle = server.offer(Snapshot(1000, page), now);
  const MonotonicTime start = now;

  SnapshotFetcher fetcher(transport, source, handle, FetchPriority::kBackground, now);
  while (!fetcher.is_complete()) {
    server.report_changes(handle, (now - start) / kTimeToLimit);
    dispatch(transport.last_message.get_view(),
             [&](const FetchPieces& fetch) { server.handle_fetch({}, fetch, now); });
    transport.last_message.clear();
    now += kRoundTripTime;
    dispatch(server_transport.last_message.get_view(), [&](Pieces pieces) {
      fetcher.handle_pieces(source, pieces, now, [](SnapshotPiece&&) {});
    });
    while (transport.last_message.empty()) fetcher.poll(now += 1ms);
  }

  EXPECT_NEAR((now - start) / kTimeToLimit, 0.5, 0.1);
}

class SnapshotTransferTest : public SnapshotFetcherTest {
 protected:
  // Passes the fetcher's last message to the server, and returns the answer.
  Pieces exchange_messages() {
    dispatch(transport.last_message.get_view(),
             [&](const FetchPieces& fetch) { server.handle_fetch({}, fetch, now); });
    transport.last_message.clear();
    Pieces answer;
    dispatch(server_transport.last_message.get_view(),
             [&](Pieces pieces) { answer = std::move(pieces); });
    return answer;
  }

  void deliver_answer(Pieces answer) {
    fetcher.handle_pieces(source, answer, now, [](SnapshotPiece&&) {});
  }

  FetchRecorder server_transport;
  SnapshotServer server{server_transport};
  SnapshotHandle handle = server.offer(Snapshot(1), now);
  SnapshotFetcher fetcher{transport, source, handle, FetchPriority::kUrgent, now};
};

TEST_F(SnapshotTransferTest, SlowReplyIsNeitherCopiedNorAbandoned) {
  const Pieces reply = exchange_messages();
  for (const MonotonicTime end = now + 10s; now < end;) {
    transport.status.received_byte_count += 100;
    fetcher.poll(now += 10ms);
    server.expire_offers(now);
    if (!transport.last_message.empty()) ASSERT_TRUE(exchange_messages().pieces.empty());
    ASSERT_FALSE(fetcher.has_failed(now));
  }
  EXPECT_TRUE(server.is_offered(handle));
  deliver_answer(reply);
  EXPECT_TRUE(fetcher.is_complete());
}

TEST_F(SnapshotTransferTest, LostReplyIsRequestedAgainOnce) {
  exchange_messages();
  fetcher.poll(now += 100ms);
  const Pieces probe_answer = exchange_messages();
  deliver_answer(probe_answer);
  deliver_answer(probe_answer);
  EXPECT_EQ(transport.request_count, 3);
  deliver_answer(exchange_messages());
  EXPECT_TRUE(fetcher.is_complete());
}

}  // namespace
}  // namespace chainkeeper
