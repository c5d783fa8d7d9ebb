#include "net/socket_transport.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include <fstream>
#include <list>
#include <random>
#include <sstream>
#include <thread>

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "chainkeeper/config.h"
#include "stepping_clock.h"
#include "support/loopback_address.h"
#include "support/raw_connection.h"

namespace chainkeeper {
namespace {

const SocketAddress kLoopback{get_process_loopback_ip(), 0};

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
    if (on_message) on_message();
    dispatch(message, [&](const Payload& payload) {
      messages.emplace_back(get_text(payload.bytes.get_view()));
    });
  }
  void handle_datagram(const SocketAddress&, ByteView datagram, MonotonicTime now) override {
    if (on_datagram) on_datagram(now);
    datagram_types.push_back(datagram[0]);
    datagram_sizes.push_back(datagram.size());
  }
  void handle_disconnect(const NodeId& peer, MonotonicTime) override {
    disconnected.push_back(peer);
  }
  MonotonicTime poll(MonotonicTime) override { return MonotonicTime::max(); }

  std::optional<SocketTransport> transport{std::in_place, kLoopback,
                                           /*allows_fault_injection=*/true};
  std::function<void()> on_message;
  std::function<void(MonotonicTime)> on_datagram;
  NodeId last_sender;
  std::vector<std::string> messages;
  std::vector<std::uint8_t> datagram_types;
  std::vector<std::size_t> datagram_sizes;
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

  // A sender lends pages once its peer has answered.
  void start_lending() {
    sender.transport->enable_zero_copy();
    sender.transport->send_message(receiver.transport->get_id(), make_payload("request"));
    ASSERT_TRUE(run_until([&] { return !receiver.messages.empty(); }));
    receiver.transport->send_message(receiver.last_sender, make_payload("reply"));
    ASSERT_TRUE(run_until([&] { return !sender.messages.empty(); }));
    receiver.messages.clear();
  }

  RecordingNode sender;
  RecordingNode receiver;
};

TEST_F(SocketTransportTest, SilentPeerIsListedUntilItClosesItsConnection) {
  const NodeId peer = sender.transport->get_id();
  const auto is_listed_after = [&](Duration silence) {
    return receiver.transport->list_peers(get_monotonic_time() + silence).contains(peer.address);
  };
  sender.transport->announce_address(receiver.transport->get_id());
  ASSERT_TRUE(run_until([&] { return is_listed_after(0s); }));
  EXPECT_TRUE(is_listed_after(kPeerListDuration / 2));
  EXPECT_TRUE(is_listed_after(3600s));

  // As after a cut, the receiver gives the connection up.
  receiver.transport->disconnect(peer);
  ASSERT_TRUE(run_until([&] { return !sender.disconnected.empty(); }));
  EXPECT_TRUE(is_listed_after(3600s));
  EXPECT_FALSE(is_listed_after(kPeerListDuration));

  sender.transport->send_message(receiver.transport->get_id(), make_payload("returned"));
  ASSERT_TRUE(run_until([&] { return !receiver.messages.empty(); }));
  sender.transport.reset();
  EXPECT_TRUE(run_until([&] { return !is_listed_after(0s); }));
}

// An earlier time would make a store node's estimate of the sender's clock too early.
TEST_F(SocketTransportTest, TimeOfADatagramFollowsItsSending) {
  MonotonicTime send_time;
  const auto send_datagram = [&] {
    send_time = get_monotonic_time();
    sender.transport->send_datagram(receiver.transport->get_id().address, make_payload("datagram"));
    sender.transport->flush();
  };
  receiver.on_datagram = [&](MonotonicTime now) {
    EXPECT_GE(now, send_time);
    send_datagram();
  };
  send_datagram();
  ASSERT_TRUE(run_until([&] { return receiver.datagram_types.size() >= 3; }));
}

TEST_F(SocketTransportTest, ConnectionThatTheProcessHasNotAcceptedIsUnreadInput) {
  const NodeId sender_id = sender.transport->get_id();
  EXPECT_FALSE(receiver.transport->get_stream_status(sender_id).has_unread_input);
  sender.transport->send_message(receiver.transport->get_id(), make_payload("first"));
  for (const MonotonicTime end = get_monotonic_time() + 60s;
       !receiver.transport->get_stream_status(sender_id).has_unread_input;) {
    ASSERT_LT(get_monotonic_time(), end);
    std::this_thread::sleep_for(1ms);
  }
}

TEST_F(SocketTransportTest, StreamStatusCountsBytesThatTheProcessHasNotRead) {
  const NodeId sender_id = sender.transport->get_id();
  const NodeId receiver_id = receiver.transport->get_id();
  EXPECT_FALSE(sender.transport->get_stream_status(receiver_id).is_acknowledged);
  sender.transport->send_message(receiver_id, make_payload("first"));
  ASSERT_TRUE(run_until([&] { return !receiver.messages.empty(); }));
  const StreamStatus before = receiver.transport->get_stream_status(sender_id);
  EXPECT_FALSE(before.has_unread_input);

  sender.transport->send_message(receiver_id, make_payload(std::string(1000, 'x')));
  sender.transport->flush();
  for (const MonotonicTime end = get_monotonic_time() + 60s;
       !sender.transport->get_stream_status(receiver_id).is_acknowledged;) {
    ASSERT_LT(get_monotonic_time(), end);
    std::this_thread::sleep_for(1ms);
  }

  const StreamStatus after = receiver.transport->get_stream_status(sender_id);
  EXPECT_TRUE(after.has_unread_input);
  EXPECT_NEAR(after.received_byte_count - before.received_byte_count, 1000, 32);
}

TEST_F(SocketTransportTest, ReadsHeartbeatsBetweenTwoSlowMessages) {
  RecordingNode other_sender;
  const auto send_messages = [&] {
    for (RecordingNode* node : {&sender, &other_sender}) {
      node->transport->send_message(receiver.transport->get_id(), make_payload("batch"));
      node->transport->flush();
    }
  };
  send_messages();
  ASSERT_TRUE(run_until([&] {
    other_sender.transport->run_once(other_sender, 100us);
    return receiver.messages.size() == 2;
  }));
  std::vector<std::size_t> heartbeat_counts;
  receiver.on_message = [&] {
    heartbeat_counts.push_back(receiver.datagram_types.size());
    sender.transport->send_encoded_datagram(receiver.transport->get_id().address,
                                            get_text_bytes("heartbeat"));
    std::this_thread::sleep_for(20ms);
  };
  send_messages();

  ASSERT_TRUE(run_until([&] { return receiver.messages.size() == 4; }));
  EXPECT_EQ(heartbeat_counts, (std::vector<std::size_t>{0, 1}));
}

TEST_F(SocketTransportTest, CountsOnlyInputAsBusyTimeWhilePolling) {
  receiver.transport->set_busy_poll_duration(60s);
  sender.transport->send_message(receiver.transport->get_id(), make_payload("input"));
  ASSERT_TRUE(run_until([&] { return !receiver.messages.empty(); }));
  receiver.transport->run_once(receiver, 1ms);
  const Duration busy_time = receiver.transport->get_busy_time();
  EXPECT_GT(busy_time, 0s);
  for (int round = 0; round < 20; ++round) receiver.transport->run_once(receiver, 1ms);
  EXPECT_EQ(receiver.transport->get_busy_time(), busy_time);
}

TEST_F(SocketTransportTest, NeitherThrowsNorSpinsWithoutFreeDescriptors) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "UBSan opens a pipe to check a virtual call, and reports an error if it cannot";
#endif
  sender.transport->send_message(receiver.transport->get_id(), make_payload("queued"));
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted{0, limit.rlim_max};
  const MonotonicTime start_time = get_monotonic_time();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  receiver.transport->send_message(sender.transport->get_id(), make_payload("lost"));
  EXPECT_GT(receiver.transport->get_max_payload_bytes(sender.transport->get_id().address), 0);
  for (int round = 0; round < 10; ++round) receiver.transport->run_once(receiver, 5ms);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);

  EXPECT_GE(get_monotonic_time() - start_time, 25ms);
  EXPECT_EQ(receiver.disconnected.size(), 1);
  EXPECT_TRUE(run_until([&] { return !receiver.messages.empty(); }));
}

TEST_F(SocketTransportTest, IdleConnectionsNeitherAccumulateNorLockOutAPeer) {
  std::list<RawConnection> connections;
  for (int index = 0; index < 400; ++index) {
    connections.emplace_back(receiver.transport->get_id().address);
  }
  const auto count_open = [&] {
    return std::ranges::count_if(connections, &RawConnection::is_open);
  };
  sender.transport->send_message(receiver.transport->get_id(), make_payload("last in the queue"));
  ASSERT_TRUE(run_until([&] { return !receiver.messages.empty(); }));
  EXPECT_LE(count_open(), 256);
  EXPECT_TRUE(run_until([&] { return count_open() == 0; }));
}

// A peer abandons a connection that waits in the listener's queue for 300 ms.
TEST_F(SocketTransportTest, IdleConnectionsNeverPauseTheListener) {
  std::list<RawConnection> connections;
  for (int index = 0; index < 400; ++index) {
    connections.emplace_back(receiver.transport->get_id().address);
  }
  for (int index = 0; index < 800; ++index) receiver.transport->run_once(receiver, 0ms);
  EXPECT_LE(std::ranges::count_if(connections, &RawConnection::is_open), 256);
}

TEST_F(SocketTransportTest, InvalidHandshakesCannotFillTheLog) {
  std::ostringstream log;
  auto& sinks = spdlog::default_logger()->sinks();
  sinks.push_back(std::make_shared<spdlog::sinks::ostream_sink_st>(log));
  for (int index = 0; index < 20; ++index) {
    Connection connection(start_connection(receiver.transport->get_id().address),
                          /*lends_pages=*/false);
    MessageBuffer greeting;
    greeting.write_bytes(get_text_bytes("invalid"));
    connection.queue_message(greeting);
    EXPECT_TRUE(run_until([&] { return !connection.flush() || !connection.discard_input(); }));
  }
  sinks.pop_back();
  EXPECT_EQ(std::ranges::count(log.str(), '\n'), 1);
}

TEST_F(SocketTransportTest, NeverConnectsToItselfAtThePortOfADeadPeer) {
  // A refused attempt shows a port that the kernel uses as a source port.
  const SocketAddress dead_address = receiver.transport->get_id().address;
  receiver.transport.reset();
  const SocketAddress address = get_local_address(start_connection(dead_address));
  for (int attempt = 0; attempt < 50'000; ++attempt) {
    const FileDescriptor socket = start_connection(address);
    ASSERT_FALSE(socket.is_open() && get_local_address(socket) == address);
  }
}

TEST_F(SocketTransportTest, MovesToTheConnectionOfALowerPeerAfterASimultaneousOpen) {
  const FileDescriptor listener = open_stream_listener(kLoopback);
  const NodeId peer{1, get_local_address(listener)};
  const NodeId id = sender.transport->get_id();
  std::optional<SteppingClock> clock(std::in_place);  // Makes the two opens simultaneous.
  sender.transport->send_message(peer, make_payload("first"));
  Connection connection(start_connection(id.address), /*lends_pages=*/false);
  connection.queue_message(Handshake(peer, id, nullptr).start());
  MessageBuffer request;
  request.write(Payload::kType);
  encode(request, make_payload("request"));
  const auto send_request = [&] {
    const std::size_t count = sender.messages.size();
    connection.queue_message(request);
    return run_until([&] { return connection.flush() && sender.messages.size() > count; });
  };
  ASSERT_TRUE(send_request());
  clock.reset();

  bool has_reply = false;
  for (int attempt = 0; attempt < 100 && !has_reply; ++attempt) {
    ASSERT_TRUE(send_request());
    sender.transport->send_message(peer, make_payload("reply"));
    const MonotonicTime end_time = get_monotonic_time() + 300ms;  // Beyond a delayed ACK.
    ASSERT_TRUE(run_until([&] {
      connection.receive([&](ByteView, const SharedBytes*) { has_reply = true; });
      return has_reply || get_monotonic_time() > end_time;
    }));
  }
  EXPECT_TRUE(has_reply);
  EXPECT_TRUE(sender.disconnected.empty());
}

TEST_F(SocketTransportTest, RepliesOnANewConnectionWhileAnAbandonedOneStaysOpen) {
  const NodeId receiver_id = receiver.transport->get_id();
  Connection abandoned(start_connection(receiver_id.address), /*lends_pages=*/false);
  abandoned.queue_message(Handshake(sender.transport->get_id(), receiver_id, nullptr).start());
  const MonotonicTime end_time = get_monotonic_time() + 700ms;
  ASSERT_TRUE(run_until([&] { return abandoned.flush() && get_monotonic_time() > end_time; }));

  sender.transport->send_message(receiver_id, make_payload("request"));
  ASSERT_TRUE(run_until([&] { return !receiver.messages.empty(); }));
  receiver.transport->send_message(receiver.last_sender, make_payload("reply"));

  EXPECT_TRUE(run_until([&] { return !sender.messages.empty(); }));
  EXPECT_TRUE(receiver.disconnected.empty());
}

TEST_F(SocketTransportTest, DeliversMessagesOfAnySizeInOrderAndRepliesOnTheSameConnection) {
  sender.transport->enable_zero_copy();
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

TEST_F(SocketTransportTest, KeepsLentPagesUntilThePeerHasReadThem) {
  start_lending();
  const Payload payload = make_payload(std::string(2'000'000, 'a'));
  sender.transport->send_message(receiver.transport->get_id(), payload);
  for (int count = 0; count < 20; ++count) sender.transport->run_once(sender, 1ms);
  EXPECT_FALSE(payload.bytes.is_unique());
  ASSERT_TRUE(run_until([&] {
    sender.transport->send_message(receiver.transport->get_id(),
                                   make_payload(std::string(50'000, 'b')));
    return payload.bytes.is_unique();
  }));
  EXPECT_TRUE(receiver.messages.at(0) == std::string(2'000'000, 'a'));
}

TEST_F(SocketTransportTest, KeepsLentPagesAfterADisconnectUntilThePeerCloses) {
  start_lending();
  sender.transport->set_max_pause(1ms);  // So that the quarantine alone cannot keep the pages.
  const Payload payload = make_payload(std::string(30'000, 'a'));
  sender.transport->send_message(receiver.transport->get_id(), payload);
  for (int count = 0; count < 20; ++count) sender.transport->run_once(sender, 1ms);
  sender.transport->disconnect(receiver.transport->get_id());
  for (int count = 0; count < 20; ++count) sender.transport->run_once(sender, 1ms);
  EXPECT_FALSE(payload.bytes.is_unique());
  ASSERT_TRUE(run_until([&] { return payload.bytes.is_unique(); }));
  EXPECT_TRUE(receiver.messages == std::vector{std::string(30'000, 'a')});
}

TEST_F(SocketTransportTest, KeepsLentPagesForTwiceTheMaximumPauseAfterAFailure) {
  start_lending();
  sender.transport->set_max_pause(500ms);
  const Payload payload = make_payload(std::string(30'000, 'a'));
  sender.transport->send_message(receiver.transport->get_id(), payload);
  for (int count = 0; count < 20; ++count) sender.transport->run_once(sender, 1ms);
  const MonotonicTime failure_time = get_monotonic_time();
  receiver.transport.reset();
  ASSERT_TRUE(run_until([&] { return payload.bytes.is_unique(); }));
  EXPECT_GE(get_monotonic_time() - failure_time, 1s);
}

TEST_F(SocketTransportTest, DiscardsInputThatALenderSentDuringALongPause) {
  start_lending();
  sender.transport->send_message(receiver.transport->get_id(), make_payload("stale"));
  sender.transport->flush();
  receiver.transport->set_max_pause(10ms);
  std::this_thread::sleep_for(20ms);
  ASSERT_TRUE(run_until([&] { return !sender.disconnected.empty(); }));
  EXPECT_TRUE(receiver.messages.empty());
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

TEST_F(SocketTransportTest, DeliversSegmentedDatagramsWithTheirOwnSizesInOrder) {
  std::mt19937 random(1);
  std::vector<std::size_t> expected_sizes;
  for (int index = 0; index < 100; ++index) {
    expected_sizes.push_back(1 + random() % (index % 30 == 0 ? 20'000 : 1400));
    sender.transport->send_encoded_datagram(
        receiver.transport->get_id().address,
        std::vector(expected_sizes.back(), kFirstBulkDatagramType));
  }
  ASSERT_TRUE(run_until([&] { return receiver.datagram_sizes.size() == expected_sizes.size(); }));
  EXPECT_EQ(receiver.datagram_sizes, expected_sizes);
}

TEST_F(SocketTransportTest, PadsADatagramOnlyUpToItsOwnLimit) {
  const FileDescriptor socket = open_shared_datagram_socket(kLoopback);
  const std::vector<std::uint8_t> bytes(1400, kFirstBulkDatagramType);
  const std::vector<std::pair<std::size_t, std::size_t>> sizes_and_limits{
      {1400, 1400}, {300, 1400}, {1400, 1400}, {100, 500},
      {1400, 1400}, {1000, 0},   {700, 0},     {1200, 0}};
  for (const SocketAddress& to :
       {get_local_address(socket), receiver.transport->get_id().address}) {
    for (const auto& [byte_count, limit] : sizes_and_limits) {
      sender.transport->send_bulk_datagram(
          to, {ByteView(bytes).first(24), ByteView(bytes).first(byte_count - 24), limit});
    }
  }
  std::vector<ssize_t> wire_sizes;
  ASSERT_TRUE(run_until([&] {
    const ssize_t byte_count = recv(socket.get(), nullptr, 0, MSG_TRUNC);
    if (byte_count > 0) wire_sizes.push_back(byte_count);
    return std::min(wire_sizes.size(), receiver.datagram_sizes.size()) == sizes_and_limits.size();
  }));
  EXPECT_EQ(wire_sizes, (std::vector<ssize_t>{1402, 1402, 1402, 102, 1402, 1002, 702, 1202}));
  EXPECT_EQ(receiver.datagram_sizes,
            (std::vector<std::size_t>{1400, 300, 1400, 100, 1400, 1000, 700, 1200}));
}

class ClusterKeyTest : public SocketTransportTest {
 protected:
  ClusterKeyTest() {
    sender.transport.emplace(kLoopback, false, key);
    receiver.transport.emplace(kLoopback, false, key);
  }
  ~ClusterKeyTest() override { std::filesystem::remove(path); }

  KeyRing generate_key() const {
    std::filesystem::remove(path);
    generate_key_file(path);
    return read_key_file(path);
  }

  // Expects that the receiver has got nothing before a message and a datagram that are valid.
  void expect_nothing_received() {
    sender.transport.emplace(kLoopback, false, key);
    sender.transport->send_message(receiver.transport->get_id(), make_payload("valid"));
    sender.transport->send_encoded_datagram(receiver.transport->get_id().address,
                                            std::array<std::uint8_t, 1>{2});
    ASSERT_TRUE(
        run_until([&] { return !receiver.messages.empty() && !receiver.datagram_types.empty(); }));
    EXPECT_EQ(receiver.messages, std::vector<std::string>{"valid"});
    EXPECT_EQ(receiver.datagram_types, std::vector<std::uint8_t>{2});
  }

  std::filesystem::path path = testing::TempDir() + "key-" + std::to_string(generate_random_id());
  KeyRing key = generate_key();
};

TEST_F(ClusterKeyTest, RefusesAPeerWithNoKeyOrAnotherKey) {
  for (const auto& other_key : {std::optional<KeyRing>(), std::optional(generate_key())}) {
    sender.transport.emplace(kLoopback, false, other_key);
    sender.disconnected.clear();
    sender.transport->send_encoded_datagram(receiver.transport->get_id().address,
                                            std::vector<std::uint8_t>(40, 1));
    sender.transport->send_message(receiver.transport->get_id(), make_payload("invalid"));
    ASSERT_TRUE(run_until([&] { return !sender.disconnected.empty(); }));
  }
  expect_nothing_received();
}

class KeyRotationTest : public ClusterKeyTest {
 protected:
  // Returns the rings after each of the three steps.
  std::array<KeyRing, 3> plan_rotation(bool has_equal_ids) const {
    std::array steps{key, key, key};
    do {
      steps[0].next = ClusterKey::generate();
    } while ((steps[0].next->get_id() == key.active.get_id()) != has_equal_ids);
    (steps[1] = steps[0]).activate_next_key();
    (steps[2] = steps[1]).retire_previous_key();
    return steps;
  }

  static void send_both_kinds(RecordingNode& from, const RecordingNode& to) {
    from.transport->send_message(to.transport->get_id(), make_payload("message"));
    from.transport->send_encoded_datagram(to.transport->get_id().address,
                                          std::vector<std::uint8_t>(99, 2));
  }

  void exchange_both_kinds() {
    const std::size_t expected_count = sender.messages.size() + 1;
    for (const auto& [from, to] : {std::pair(&sender, &receiver), std::pair(&receiver, &sender)}) {
      send_both_kinds(*from, *to);
      ASSERT_TRUE(run_until([&, node = to] {
        return node->messages.size() == expected_count &&
               node->datagram_sizes.size() == expected_count;
      }));
    }
  }
};

TEST_F(KeyRotationTest, LosesNothingAndKeepsTheConnectionInAnyOrder) {
  exchange_both_kinds();
  for (int round = 0; round < 16; ++round) {
    const std::array steps = plan_rotation(/*has_equal_ids=*/round >= 8);
    for (int step = 0; step < 3; ++step) {
      const int first_index = round >> step & 1;
      for (const int index : {first_index, 1 - first_index}) {
        (index == 0 ? sender : receiver).transport->set_keys(steps[step]);
        exchange_both_kinds();
      }
    }
    key = steps[2];
  }
  EXPECT_TRUE(sender.disconnected.empty() && receiver.disconnected.empty());
}

TEST_F(KeyRotationTest, RetirementEndsTheOpenConnectionAndSessionOfTheOldKey) {
  for (const bool has_equal_ids : {false, true}) {
    exchange_both_kinds();
    const KeyRing retired = plan_rotation(has_equal_ids)[2];
    send_both_kinds(sender, receiver);  // They wait in the receiver's sockets.
    sender.transport->flush();
    receiver.transport->set_keys(retired);
    receiver.messages.clear();
    receiver.datagram_types.clear();
    for (const std::size_t disconnect_count : {1, 2}) {  // The open connection, and a new one.
      send_both_kinds(sender, receiver);
      ASSERT_TRUE(run_until([&] { return sender.disconnected.size() >= disconnect_count; }));
    }
    key = retired;
    expect_nothing_received();
    for (RecordingNode* node : {&sender, &receiver}) {
      node->messages.clear();
      node->datagram_sizes.clear();
      node->disconnected.clear();
    }
  }
}

TEST_F(KeyRotationTest, AProofHoldsOnlyOnceAndOnItsOwnConnection) {
  const KeyRing ring = plan_rotation(/*has_equal_ids=*/false)[1];
  const KeyFingerprint old_key = key.active.get_fingerprint();
  const ChangeLinkKey change = *LinkKeys(old_key, {{1}, {2}}).change_output_key(ring.active);
  EXPECT_THROW(LinkKeys(old_key, {{2}, {3}}).change_input_key(change, ring), DecodeError);
  EXPECT_THROW(LinkKeys(old_key, {{1}, {2}}).change_input_key(change, ring), DecodeError);
  LinkKeys peer(old_key, {{2}, {1}});
  EXPECT_THROW(peer.change_input_key(change, key), DecodeError);
  EXPECT_EQ(peer.get_input_key(), old_key);
  peer.change_input_key(change, ring);
  EXPECT_EQ(peer.get_input_key(), ring.active.get_fingerprint());
  EXPECT_THROW(peer.change_input_key(change, ring), DecodeError);
}

TEST_F(KeyRotationTest, TheFileKeepsEachRingItsModeAndTheFirstFingerprint) {
  const KeyRing first = key;
  std::filesystem::permissions(path, std::filesystem::perms{0640});
  for (int round = 0; round < 40; ++round) {
    for (const KeyRing& ring : plan_rotation(/*has_equal_ids=*/false)) {
      replace_key_file(path, ring);
      ASSERT_EQ(read_key_file(path), ring);
      EXPECT_TRUE(ring.follows_ring(key) && ring.follows_ring(first));
      EXPECT_EQ(first.follows_ring(ring), ring.retired.empty());
      EXPECT_EQ(ring.get_first_fingerprint(), first.active.get_fingerprint());
      key = ring;
    }
  }
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0640});
  EXPECT_FALSE(KeyRing{ClusterKey::generate()}.follows_ring(key));
  const std::string other = ClusterKey::generate().format_text();
  std::ofstream(path) << "\xef\xbb\xbf" << other << "\r\n\r\nnext " << first.active.format_text()
                      << " \r\n";
  EXPECT_EQ(read_key_file(path).next, first.active);
  for (const char* rest : {"next", "next 12", "retired x", "retired 1 other 2"}) {
    std::ofstream(path) << other << "\n" << rest;
    EXPECT_THROW(read_key_file(path), InputError) << rest;
  }
}

TEST_F(ClusterKeyTest, DeliversTheDatagramsThatWaitedForTheChallengeInOrder) {
  std::vector<std::size_t> expected_sizes{1, 1400, 300, 1400, 20'000, 1400, 7};
  for (const std::size_t size : expected_sizes) {
    const std::vector bytes(size, kFirstBulkDatagramType);
    sender.transport->send_bulk_datagram(receiver.transport->get_id().address, {bytes, {}, 1400});
  }
  ASSERT_TRUE(run_until([&] { return receiver.datagram_sizes.size() == expected_sizes.size(); }));
  EXPECT_EQ(receiver.datagram_sizes, expected_sizes);
}

TEST_F(ClusterKeyTest, ARestartedReceiverRefusesARecordedDatagramAndAcceptsNewOnes) {
  const SocketAddress address = receiver.transport->get_id().address;
  const auto send_until_received = [&](std::uint8_t type) {
    return run_until([&] {
      sender.transport->send_encoded_datagram(address, std::array{type});
      return std::ranges::count(receiver.datagram_types, type) > 0;
    });
  };
  ASSERT_TRUE(send_until_received(2));
  receiver.transport.reset();
  std::array<std::uint8_t, 100> recorded{};
  ssize_t byte_count = 0;
  {
    const FileDescriptor recorder = open_shared_datagram_socket(address);
    sender.transport->send_encoded_datagram(address, std::array<std::uint8_t, 1>{1});
    ASSERT_TRUE(run_until([&] {
      if (recorded[0] != 1) byte_count = recv(recorder.get(), recorded.data(), recorded.size(), 0);
      return recorded[0] == 1;
    }));
  }
  receiver.transport.emplace(address, false, key);
  ASSERT_TRUE(send_until_received(3));

  const SocketAddress sender_address = sender.transport->get_id().address;
  sender.transport.reset();
  const sockaddr_in native = to_sockaddr(address);
  for (const SocketAddress& source : {sender_address, kLoopback}) {
    ASSERT_EQ(sendto(open_datagram_socket(source).get(), recorded.data(), byte_count, 0,
                     reinterpret_cast<const sockaddr*>(&native), sizeof(native)),
              byte_count);
  }
  sender.transport.emplace(sender_address, false, key);
  ASSERT_TRUE(send_until_received(4));
  EXPECT_EQ(std::ranges::count(receiver.datagram_types, 1), 0);
}

TEST_F(ClusterKeyTest, AHungLoopNotifiesAPeerToWhichItHasSentNothing) {
  sender.transport->enable_hang_notices();
  sender.transport->set_hang_notices(
      {{receiver.transport->get_id().address, encode_to_bytes(std::uint8_t{9})}});
  for (const MonotonicTime end = get_monotonic_time() + 60s; receiver.datagram_types.empty();) {
    ASSERT_LT(get_monotonic_time(), end);
    for (int count = 0; count < 2; ++count) sender.transport->run_once(sender, 1ms);
    receiver.transport->run_once(receiver, 2 * kHangTimeout);
  }
  EXPECT_EQ(receiver.datagram_types.front(), 9);
}

TEST_F(ClusterKeyTest, RecordedOrTruncatedGreetingsNeverPauseTheListener) {
  const SteppingClock clock;
  for (const bool is_truncated : {false, true}) {
    receiver.transport.emplace(kLoopback, false, key);
    const NodeId receiver_id = receiver.transport->get_id();
    ByteWriter bytes;
    Handshake({1}, receiver_id, &key).start().visit_parts([&](ByteView part) {
      bytes.write_bytes(part);
    });
    MessageBuffer greeting;
    greeting.write_bytes(bytes.get_view().first(bytes.size() - (is_truncated ? 1 : 0)));
    const MonotonicTime start_time = get_monotonic_time();
    std::list<Connection> connections;
    for (int index = 0; index < 258; ++index) {
      connections.emplace_back(start_connection(receiver_id.address), /*lends_pages=*/false);
      connections.back().queue_message(greeting);
      while (connections.back().get_queued_byte_count() > 0)
        ASSERT_TRUE(connections.back().flush());
      const Duration max_wait = index == 0 || index == 257 ? 10ms : 0ms;
      for (int round = 0; round < 4; ++round) receiver.transport->run_once(receiver, max_wait);
      if (index == 0) connections.clear();  // The original.
    }
    for (int round = 0; connections.front().discard_input(); ++round) {
      ASSERT_LT(round, 1000) << "the oldest connection stays open";
      receiver.transport->run_once(receiver, 10ms);
    }
    EXPECT_LT(get_monotonic_time() - start_time, 250ms) << "a pause would have ended";
  }
}

TEST_F(ClusterKeyTest, RefusesARecordedHandshake) {
  const auto to_bytes = [](const MessageBuffer& message) {
    ByteWriter writer;
    message.visit_parts([&](ByteView part) { writer.write_bytes(part); });
    return writer.release();
  };
  Handshake initiator({1}, {2}, &key);
  Handshake acceptor({2}, {}, &key);
  const SharedBytes hello = to_bytes(initiator.start());
  const SharedBytes challenge = to_bytes(*acceptor.handle_message(hello.get_view()));
  const SharedBytes proof = to_bytes(*initiator.handle_message(challenge.get_view()));
  acceptor.handle_message(proof.get_view());
  EXPECT_TRUE(acceptor.is_complete());

  Handshake second_acceptor({2}, {}, &key);
  second_acceptor.handle_message(hello.get_view());
  EXPECT_THROW(second_acceptor.handle_message(proof.get_view()), DecodeError);
}

TEST_F(ClusterKeyTest, DeliversEncryptedMessagesOfAnySize) {
  sender.transport->enable_zero_copy();
  std::vector<std::string> expected{"", std::string(5'000'000, 'a')};
  for (const std::size_t boundary : {1024, 12'288, 16'384, 65'536}) {
    for (std::size_t size = boundary - 30; size < boundary + 10; ++size) {
      expected.emplace_back(size, 'b');
    }
  }
  for (const std::string& text : expected) {
    sender.transport->send_message(receiver.transport->get_id(), make_payload(text));
  }
  ASSERT_TRUE(run_until([&] { return receiver.messages.size() == expected.size(); }));
  EXPECT_TRUE(receiver.messages == expected);
  receiver.transport->send_message(receiver.last_sender, make_payload("reply"));
  EXPECT_TRUE(run_until([&] { return !sender.messages.empty(); }));
}

TEST_F(ClusterKeyTest, RefusesAnExposedAddressWithoutAKey) {
  EXPECT_THROW(SocketTransport({0xc0000201, 0}, false, std::nullopt), InputError);
}

TEST_F(ClusterKeyTest, RefusesAKeyFileThatIsShortOrReadableByOthersOrExists) {
  EXPECT_THROW(generate_key_file(path), InputError);
  std::filesystem::permissions(path, std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_THROW(read_key_file(path), InputError);
  generate_key();
  std::ofstream(path) << "0123\n";
  EXPECT_THROW(read_key_file(path), InputError);
}

}  // namespace
}  // namespace chainkeeper
