#include "instance/shard_request_sender.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class RequestRecorder : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer& message) override {
    message.visit_parts([&](ByteView bytes) {
      dispatch(bytes, [&](const ShardRequest& request) { batches.push_back(request.id.batch); });
    });
  }
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  void disconnect(const NodeId&) override {}

  std::vector<BatchIndex> batches;

 private:
  NodeId id_{1};
};

class ShardRequestSenderTest : public testing::Test {
 protected:
  using Batches = std::vector<BatchIndex>;

  void send_after(Duration delay, BatchIndex batch) {
    now += delay;
    sender.send_request(leader, {.id = {.batch = batch}}, now);
    sender.poll(now);
  }

  RequestRecorder transport;
  ShardRequestSender sender{transport};
  NodeId leader{2};
  MonotonicTime now{100s};
};

TEST_F(ShardRequestSenderTest, DelaysNoRequestToAFastLeader) {
  send_after(0ms, 1);
  send_after(500us, 2);
  sender.handle_reply(leader, now);
  send_after(5ms, 3);
  EXPECT_EQ(transport.batches, (Batches{1, 2, 3}));
}

TEST_F(ShardRequestSenderTest, SendsHeldRequestsInOrderWhenASlowLeaderReplies) {
  send_after(0ms, 1);
  send_after(2ms, 2);
  send_after(2ms, 3);
  EXPECT_EQ(transport.batches, Batches{1});
  sender.handle_reply(leader, now);
  send_after(0ms, 4);
  EXPECT_EQ(transport.batches, (Batches{1, 2, 3, 4}));
}

TEST_F(ShardRequestSenderTest, SendsHeldRequestsAtTheDeadlineWithoutAReply) {
  send_after(0ms, 1);
  send_after(2ms, 2);
  sender.poll(sender.poll(now));
  EXPECT_EQ(transport.batches, (Batches{1, 2}));
}

TEST_F(ShardRequestSenderTest, SpacesTheWritesOfManyClientsOnlyWhileTheLeaderIsSlow) {
  sender.set_client_count(1000);
  // Returns the time from a request to its write, after 100 round trips of `round_trip_time`.
  const auto measure_hold_time = [&](Duration round_trip_time) {
    Duration hold_time{};
    for (int count = 0; count < 100; ++count) {
      transport.batches.clear();
      send_after(0ms, 1);
      hold_time = transport.batches.empty() ? sender.poll(now) - now : 0s;
      sender.poll(now += hold_time);
      EXPECT_EQ(transport.batches, Batches{1});
      sender.handle_reply(leader, now += round_trip_time);
    }
    return hold_time;
  };
  EXPECT_EQ(measure_hold_time(40ms), 120ms);
  EXPECT_EQ(measure_hold_time(500us), 0s);
}

TEST_F(ShardRequestSenderTest, DelaysNoRequestToASlowLeaderWhileTheirMeanRateIsLow) {
  sender.set_client_count(1000);
  for (BatchIndex batch = 1; batch <= 100; ++batch) {
    send_after(batch % 3 == 1 ? 500ms : 0ms, batch);
    EXPECT_EQ(transport.batches.size(), batch);
    sender.handle_reply(leader, now += 40ms);
  }
}

}  // namespace
}  // namespace chainkeeper
