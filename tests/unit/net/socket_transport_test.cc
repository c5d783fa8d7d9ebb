#include "net/socket_transport.h"

#include <random>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

constexpr SocketAddress kLoopback{0x7f000001, 0};

struct Payload {
  static constexpr std::uint8_t kType = 200;
  SharedBytes bytes;
};

Payload make_payload(std::string_view text) {
  return {SharedBytes::copy_from(get_text_bytes(text))};
}

class RecordingNode : public Node {
 public:
  void handle_message(const NodeId& from, ByteView message, MonotonicTime) override {
    last_sender = from;
    dispatch(message, [&](const Payload& payload) {
      messages.emplace_back(get_text(payload.bytes.get_view()));
    });
  }
  void handle_datagram(const SocketAddress&, ByteView datagram, MonotonicTime) override {
    datagram_types.push_back(datagram[0]);
  }
  void handle_disconnect(const NodeId& peer, MonotonicTime) override {
    disconnected.push_back(peer);
  }
  MonotonicTime poll(MonotonicTime) override { return MonotonicTime::max(); }

  std::optional<SocketTransport> transport{std::in_place, kLoopback,
                                           /*allows_fault_injection=*/true};
  NodeId last_sender;
  std::vector<std::string> messages;
  std::vector<std::uint8_t> datagram_types;
  std::vector<NodeId> disconnected;
};

class SocketTransportTest : public testing::Test {
 protected:
  bool run_until(const std::function<bool()>& is_done) {
    for (const MonotonicTime end = get_monotonic_time() + 60s; get_monotonic_time() < end;) {
      if (is_done()) return true;
      for (RecordingNode* node : {&sender, &receiver}) {
        if (node->transport) node->transport->run_once(*node, 100us);
      }
    }
    return false;
  }

  RecordingNode sender;
  RecordingNode receiver;
};

TEST_F(SocketTransportTest, DeliversMessagesOfAnySizeInOrderAndRepliesOnTheSameConnection) {
  std::mt19937 random(1);
  std::vector<std::string> expected;
  for (int index = 0; index < 2000; ++index) {
    const std::size_t max_size = index % 200 == 0 ? 5'000'000 : 3000;
    expected.push_back(std::to_string(index) + std::string(random() % max_size, 'a' + index % 26));
    sender.transport->send_message(receiver.transport->get_id(), make_payload(expected.back()));
  }
  ASSERT_TRUE(run_until([&] { return receiver.messages.size() == expected.size(); }));
  EXPECT_TRUE(receiver.messages == expected);

  receiver.transport->send_message(receiver.last_sender, make_payload("reply"));
  ASSERT_TRUE(run_until([&] { return !sender.messages.empty(); }));
  EXPECT_EQ(sender.last_sender, receiver.transport->get_id());
}

TEST_F(SocketTransportTest, RefusesAMessageForAnotherIncarnation) {
  NodeId old_id = receiver.transport->get_id();
  ++old_id.incarnation;
  sender.transport->send_message(old_id, make_payload("late"));
  ASSERT_TRUE(run_until([&] { return !sender.disconnected.empty(); }));
  EXPECT_EQ(sender.disconnected.front(), old_id);
  EXPECT_TRUE(receiver.messages.empty());
}

TEST_F(SocketTransportTest, ReportsAPeerThatExits) {
  const NodeId id = receiver.transport->get_id();
  sender.transport->send_message(id, make_payload("first"));
  ASSERT_TRUE(run_until([&] { return !receiver.messages.empty(); }));
  receiver.transport.reset();
  ASSERT_TRUE(run_until([&] { return !sender.disconnected.empty(); }));
  EXPECT_EQ(sender.disconnected.front(), id);
}

TEST_F(SocketTransportTest, ControlDatagramSurvivesAFullBulkQueue) {
  const std::vector<std::uint8_t> bulk(60'000, kFirstBulkDatagramType);
  const SocketAddress address = receiver.transport->get_id().address;
  for (int count = 0; count < 3000; ++count) sender.transport->send_encoded_datagram(address, bulk);
  sender.transport->send_encoded_datagram(address, std::array<std::uint8_t, 1>{1});
  ASSERT_TRUE(run_until([&] { return std::ranges::count(receiver.datagram_types, 1) == 1; }));
  EXPECT_LT(receiver.datagram_types.size(), 200);
}

TEST_F(SocketTransportTest, RefusesAPortThatAnotherNodeUses) {
  EXPECT_THROW(SocketTransport{receiver.transport->get_id().address}, std::system_error);
}

}  // namespace
}  // namespace chainkeeper
