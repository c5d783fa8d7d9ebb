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

}  // namespace
}  // namespace chainkeeper
