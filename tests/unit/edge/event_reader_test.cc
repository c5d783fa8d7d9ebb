#include "edge/event_reader.h"

#include <gmock/gmock.h>

#include <string>
#include <vector>

namespace chainkeeper {
namespace {

class RequestCounter final : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer& message) override {
    ++queued_count;
    ByteWriter bytes;
    message.visit_parts([&](ByteView part) { bytes.write_bytes(part); });
    dispatch(bytes.get_view(), [&](const ReadEvents& request) { requests.push_back(request); });
  }
  StreamStatus get_stream_status(const NodeId&) const override { return status; }
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  void disconnect(const NodeId&) override {
    queued_count = 0;
    ++disconnect_count;
  }

  std::vector<ReadEvents> requests;
  StreamStatus status;
  int queued_count = 0;
  int disconnect_count = 0;

 private:
  NodeId id_{1};
};

class EventReaderTest : public testing::Test {
 protected:
  EventReaderTest() {
    reader.start([this](std::uint32_t, const LoggedEvent& event) {
      events.push_back(*find_event_json(event));
    });
    reader.poll(now);
    locator.handle_location({.group = GroupId::for_partition(0), .term = 1, .leader = NodeId{2}});
  }

  // Each of `positions` has one event, whose text is its generation and batch.
  void receive_chunk(const EventPosition& start, const std::vector<EventPosition>& positions) {
    EventChunk chunk{.range = EventRange{start, positions.back()}};
    for (const EventPosition& position : positions) {
      const StoreEvent event{fmt::format("{}.{}", position.generation, position.batch)};
      chunk.batches.push_back({position, encode_to_bytes(LoggedEvent{event})});
    }
    reader.handle_reply(NodeId{2}, {.chunks = {chunk}}, now);
  }

  RequestCounter transport;
  GroupLocator locator{transport, 0};
  EventReader reader{transport, locator, {.partition_count = 1}};
  MonotonicTime now;
  std::vector<std::string> events;
};

TEST_F(EventReaderTest, RecoveryRepeatsNoEventAndSkipsNone) {
  receive_chunk({}, {{0, 1}, {0, 2}, {0, 3}, {0, 4}});
  receive_chunk({}, {{0, 1}});
  receive_chunk({0, 1}, {{0, 2}, {1, 3}});
  EXPECT_THAT(events, testing::ElementsAre("0.1", "0.2", "0.3", "0.4", "1.3"));
  EXPECT_EQ(reader.get_missed_count(), 0);
}

TEST_F(EventReaderTest, CutRenewsTheConnectionAndQueuesFewRequests) {
  while (now < MonotonicTime(60s)) {
    now = reader.poll(now);
    ASSERT_LE(transport.queued_count, 21);
  }
  EXPECT_EQ(transport.disconnect_count, 29);
}

TEST_F(EventReaderTest, ChunkThatArrivesSlowlyIsRequestedOnce) {
  while (now < MonotonicTime(10s)) {
    now = reader.poll(now);
    transport.status.received_byte_count += 1000;
  }
  EXPECT_EQ(transport.disconnect_count, 0);
  const std::vector<ReadEvents> requests = transport.requests;
  const auto count_chunk_requests = [&] {
    return std::ranges::count_if(transport.requests,
                                 [](const ReadEvents& request) { return !request.logs.empty(); });
  };
  ASSERT_EQ(count_chunk_requests(), 1);
  for (const ReadEvents& request : requests) {
    EventReply reply{request.request_id};
    if (!request.logs.empty()) reply.chunks = {{0, {{}, {0, 1}}, {}, /*has_more=*/true}};
    reader.handle_reply(NodeId{2}, reply, now);
  }
  EXPECT_EQ(count_chunk_requests(), 2);
}

TEST_F(EventReaderTest, AnswerToAProbeRepeatsALostRequest) {
  while (transport.requests.size() < 2) now = reader.poll(now);
  ASSERT_TRUE(transport.requests.back().logs.empty());
  reader.handle_reply(NodeId{2}, {transport.requests.back().request_id}, now);
  reader.poll(now);
  EXPECT_EQ(transport.requests.back().logs.size(), 1);
}

// Half of the peers answer each request late and without chunks, as after a change of leaders.
TEST(EventReaderBudgetTest, MessagesArePerPeerAndDoNotGrowWithTheBacklog) {
  constexpr std::uint32_t kPeerCount = 10;
  RequestCounter transport;
  GroupLocator locator{transport, 0};
  EventReader reader{transport, locator, {.partition_count = 1000}};
  reader.start([](std::uint32_t, const LoggedEvent&) {});
  MonotonicTime now = reader.poll({});
  for (std::uint32_t partition = 0; partition < 1000; ++partition) {
    locator.handle_location({.group = GroupId::for_partition(partition),
                             .term = 1,
                             .leader = NodeId{2 + partition % kPeerCount}});
  }
  now = reader.poll(now);
  ASSERT_EQ(transport.requests.size(), kPeerCount);
  for (const ReadEvents& request : transport.requests) EXPECT_EQ(request.logs.size(), 100);
  for (std::size_t poll_count = 1; poll_count < 100; ++poll_count) {
    for (const ReadEvents& request : std::vector(transport.requests)) {
      for (std::uint32_t peer = 0; peer < kPeerCount / 2; ++peer) {
        reader.handle_reply(NodeId{2 + peer}, {request.request_id}, now);
      }
    }
    ASSERT_LE(transport.requests.size(), poll_count * kPeerCount);
    now = reader.poll(now);
  }
  EXPECT_GT(transport.requests.size(), 99 * kPeerCount / 2);
}

TEST_F(EventReaderTest, OwnStallKeepsTheConnection) {
  for (int count = 0; count < 3; ++count) reader.poll(now += 10s);
  EXPECT_EQ(transport.disconnect_count, 0);
}

}  // namespace
}  // namespace chainkeeper
