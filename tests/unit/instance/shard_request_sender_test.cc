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
  void disconnect(const NodeId&) override { ++disconnect_count; }

  std::vector<BatchIndex> batches;
  int disconnect_count = 0;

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
  sender.handle_message(leader, /*is_shard_reply=*/true);
  send_after(5ms, 3);
  EXPECT_EQ(transport.batches, (Batches{1, 2, 3}));
}

TEST_F(ShardRequestSenderTest, SendsHeldRequestsInOrderWhenASlowLeaderReplies) {
  send_after(0ms, 1);
  send_after(2ms, 2);
  sender.handle_message(leader, /*is_shard_reply=*/false);
  send_after(2ms, 3);
  EXPECT_EQ(transport.batches, Batches{1});
  sender.handle_message(leader, /*is_shard_reply=*/true);
  send_after(0ms, 4);
  EXPECT_EQ(transport.batches, (Batches{1, 2, 3, 4}));
}

TEST_F(ShardRequestSenderTest, SendsHeldRequestsAtTheDeadlineWithoutAReply) {
  send_after(0ms, 1);
  send_after(2ms, 2);
  sender.poll(sender.poll(now));
  EXPECT_EQ(transport.batches, (Batches{1, 2}));
}

TEST_F(ShardRequestSenderTest, ResetsOnlyAConnectionThatStaysSilent) {
  send_after(0ms, 1);
  sender.handle_message(leader, /*is_shard_reply=*/false);
  sender.poll(now += 2s);
  EXPECT_EQ(transport.disconnect_count, 0);
  send_after(0ms, 2);
  sender.poll(now += 2s);
  sender.poll(now += 2s);
  EXPECT_EQ(transport.disconnect_count, 1);
}

}  // namespace
}  // namespace chainkeeper
