// Altered messages and datagrams of a peer that has the cluster key.
#include <gmock/gmock.h>

#include "net/datagram_key.h"
#include "net/handshake.h"

namespace chainkeeper {
namespace {

using Bytes = std::vector<std::uint8_t>;
using enum PacketAuthentication;

constexpr SocketAddress kFirstHost{0xc000'0201, 7000};
constexpr SocketAddress kSecondHost{0xc000'0202, 7000};

ClusterKey create_random_key() {
  const std::string path = testing::TempDir() + "key-" + std::to_string(generate_random_id());
  ClusterKey::generate_file(path);
  const ClusterKey key = ClusterKey::read_file(path);
  std::filesystem::remove(path);
  return key;
}

Bytes flatten_message(const MessageBuffer& message) {
  Bytes bytes;
  message.visit_parts([&](ByteView part) { bytes.insert(bytes.end(), part.begin(), part.end()); });
  return bytes;
}

class AuthenticationTest : public testing::Test {
 protected:
  void complete_handshake(bool client_allows_plaintext = false,
                          bool server_allows_plaintext = false) {
    connect_nodes({}, {}, client_allows_plaintext ? kNever : kAlways,
                  server_allows_plaintext ? kNever : kAlways);
  }

  void connect_nodes(const SocketAddress& from, const SocketAddress& to,
                     PacketAuthentication client_setting, PacketAuthentication server_setting) {
    Handshake initiator({1, from}, {2, to}, &key, client_setting);
    Handshake acceptor({2, to}, {}, &key, server_setting);
    Bytes message = flatten_message(initiator.start());
    for (Handshake* receiver : {&acceptor, &initiator, &acceptor}) {
      message = flatten_message(receiver->handle_message(message).value_or(MessageBuffer{}));
    }
    ASSERT_TRUE(initiator.is_complete() && acceptor.is_complete() && message.empty());
    client = initiator.take_tls_session();
    server = acceptor.take_tls_session();
  }

  Bytes encrypt_text(std::string_view text) const {
    MessageBuffer message;
    message.write_bytes(get_text_bytes(text));
    return flatten_message(client->encrypt_message(message));
  }

  ClusterKey key = create_random_key();
  std::unique_ptr<TlsSession> client;
  std::unique_ptr<TlsSession> server;
};

TEST_F(AuthenticationTest, UsesPlaintextOnlyIfBothEndsAllowIt) {
  for (const bool client_allows_plaintext : {false, true}) {
    for (const bool server_allows_plaintext : {false, true}) {
      complete_handshake(client_allows_plaintext, server_allows_plaintext);
      EXPECT_EQ(client == nullptr, client_allows_plaintext && server_allows_plaintext);
      EXPECT_EQ(server == nullptr, client == nullptr);
    }
  }
}

TEST_F(AuthenticationTest, NodesUseTlsBetweenHostsUnlessBothOptOut) {
  connect_nodes(kFirstHost, kSecondHost, kBetweenHosts, kBetweenHosts);
  EXPECT_TRUE(client && server);
  connect_nodes(kFirstHost, {kFirstHost.ip, 7001}, kBetweenHosts, kBetweenHosts);
  EXPECT_FALSE(client || server);
  connect_nodes(kFirstHost, kSecondHost, kNever, kNever);
  EXPECT_FALSE(client || server);
  EXPECT_THAT([&] { connect_nodes(kFirstHost, kSecondHost, kNever, kBetweenHosts); },
              testing::ThrowsMessage<DecodeError>(
                  testing::HasSubstr("only the peer has CHAINKEEPER_AUTHENTICATE_PACKETS=0")));
}

TEST_F(AuthenticationTest, ByDefaultNoByteOfAPacketCanChangeBetweenHosts) {
  unsetenv("CHAINKEEPER_AUTHENTICATE_PACKETS");
  const DatagramKey datagram_key(key);
  Bytes bytes(1400, kFirstBulkDatagramType);
  const AuthenticationTag tag = datagram_key.compute_tag(kFirstHost, kSecondHost, {bytes});
  EXPECT_TRUE(datagram_key.verify_tag(tag, kFirstHost, kSecondHost, bytes));
  ++bytes.back();
  EXPECT_FALSE(datagram_key.verify_tag(tag, kFirstHost, kSecondHost, bytes));
}

TEST_F(AuthenticationTest, RefusesThePacketsOfAHostThatHasOptedOutAlone) {
  const DatagramKey sender(key, kNever);
  const Bytes bytes(1400, kFirstBulkDatagramType);
  const AuthenticationTag tag = sender.compute_tag(kFirstHost, kSecondHost, {bytes});
  EXPECT_TRUE(sender.verify_tag(tag, kFirstHost, kSecondHost, bytes));
  EXPECT_FALSE(DatagramKey(key, kBetweenHosts).verify_tag(tag, kFirstHost, kSecondHost, bytes));
}

TEST_F(AuthenticationTest, RefusesAHelloWithAnAlteredSender) {
  Bytes hello = flatten_message(Handshake({0x4141'4141'4141'4141}, {2}, &key).start());
  ++*std::search_n(hello.begin(), hello.end(), 8, 0x41);
  EXPECT_THROW(Handshake({2}, {}, &key).handle_message(hello), DecodeError);
}

TEST_F(AuthenticationTest, RefusesAMessageWithAnyAlteredByte) {
  complete_handshake();
  const std::size_t byte_count = encrypt_text("block").size();
  for (std::size_t index = 0; index < byte_count; ++index) {
    complete_handshake();
    Bytes records = encrypt_text("block");
    records[index] ^= 1U;
    EXPECT_THROW(server->decrypt_message(records), DecodeError) << index;
  }
}

TEST_F(AuthenticationTest, RefusesInjectedRepeatedSkippedAndTruncatedMessages) {
  complete_handshake();
  EXPECT_THROW(server->decrypt_message(get_text_bytes("unblock 100.64.0.7")), DecodeError);

  complete_handshake();
  const Bytes first = encrypt_text("first");
  EXPECT_EQ(get_text(server->decrypt_message(first).get_view()), "first");
  EXPECT_THROW(server->decrypt_message(first), DecodeError);

  complete_handshake();
  encrypt_text("skipped");
  EXPECT_THROW(server->decrypt_message(encrypt_text("second")), DecodeError);

  complete_handshake();
  Bytes records = encrypt_text(std::string(20'000, 'a'));
  records.resize(5 + load_big_endian16(&records[3]));  // The first of two whole records.
  EXPECT_THROW(server->decrypt_message(records), DecodeError);
}

TEST_F(AuthenticationTest, WholeDatagramTagCoversEveryByteAndCannotBeDowngraded) {
  const DatagramKey datagram_key(key);
  const SocketAddress from{1, 2};
  const SocketAddress to{3, 4};
  for (const std::uint8_t type : {kFirstBulkDatagramType, kContinuationDatagramType}) {
    Bytes bytes(1400, type);
    AuthenticationTag tag =
        datagram_key.compute_tag(from, to,
                                 {ByteView(bytes).first(24), ByteView(bytes).subspan(24), 0,
                                  /*is_authenticated_whole=*/true});
    EXPECT_TRUE(datagram_key.verify_tag(tag, from, to, bytes));
    for (std::uint8_t& byte : bytes) {
      byte ^= 1U;
      EXPECT_FALSE(datagram_key.verify_tag(tag, from, to, bytes));
      byte ^= 1U;
    }
    tag[0] ^= 1U;
    EXPECT_FALSE(datagram_key.verify_tag(tag, from, to, bytes));
  }
}

}  // namespace
}  // namespace chainkeeper
