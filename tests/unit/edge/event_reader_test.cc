#include "edge/event_reader.h"

#include <gmock/gmock.h>

#include <string>
#include <vector>

namespace chainkeeper {
namespace {

class RequestCounter final : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer&) override { ++queued_count; }
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  void disconnect(const NodeId&) override {
    queued_count = 0;
    ++disconnect_count;
  }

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
    reader.handle_chunk(chunk, now);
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

TEST_F(EventReaderTest, OwnStallKeepsTheConnection) {
  for (int count = 0; count < 3; ++count) reader.poll(now += 10s);
  EXPECT_EQ(transport.disconnect_count, 0);
}

}  // namespace
}  // namespace chainkeeper
