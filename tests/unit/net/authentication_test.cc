// Altered messages of a peer that has the cluster key.
#include <gmock/gmock.h>

#include "base/byte_reader.h"
#include "net/handshake.h"
#include "support/link_encryption.h"

namespace chainkeeper {
namespace {

using Bytes = std::vector<std::uint8_t>;
using enum PacketAuthentication;

constexpr SocketAddress kFirstHost{0xc000'0201, 7000};
constexpr SocketAddress kSecondHost{0xc000'0202, 7000};

class AuthenticationTest : public testing::Test {
 protected:
  void complete_handshake(bool client_allows_plaintext = false,
                          bool server_allows_plaintext = false) {
    connect_nodes({}, {}, client_allows_plaintext ? kNever : kAlways,
                  server_allows_plaintext ? kNever : kAlways);
  }

  void connect_nodes(const SocketAddress& from, const SocketAddress& to,
                     PacketAuthentication client_setting, PacketAuthentication server_setting) {
    Handshake initiator({1, from}, {2, to}, &keys, client_setting);
    Handshake acceptor({2, to}, {}, &keys, server_setting);
    Bytes message = flatten_message(initiator.start());
    for (Handshake* receiver : {&acceptor, &initiator, &acceptor}) {
      message = flatten_message(receiver->handle_message(message).value_or(MessageBuffer{}));
    }
    ASSERT_TRUE(initiator.is_complete() && acceptor.is_complete() && message.empty());
    client = initiator.take_cipher();
    server = acceptor.take_cipher();
  }

  Bytes encrypt_text(std::string_view text) const {
    MessageBuffer message;
    message.write_bytes(get_text_bytes(text));
    MessageBuffer frame;
    client->encrypt_message(message, frame);
    return flatten_message(frame);
  }

  std::string decrypt_text(Bytes frame) const {
    return std::string(get_text(server->decrypt_message(frame)));
  }

  KeyRing keys{ClusterKey::generate()};
  std::unique_ptr<StreamCipher> client;
  std::unique_ptr<StreamCipher> server;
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

TEST_F(AuthenticationTest, NodesEncryptBetweenHostsUnlessBothOptOut) {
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

TEST_F(AuthenticationTest, RefusesAHelloWithAnAlteredSender) {
  Bytes hello = flatten_message(Handshake({0x4141'4141'4141'4141}, {2}, &keys).start());
  ++*std::search_n(hello.begin(), hello.end(), 8, 0x41);
  EXPECT_THROW(Handshake({2}, {}, &keys).handle_message(hello), DecodeError);
}

TEST_F(AuthenticationTest, RefusesAMuchLaterProtocolUnlessItAcceptsAny) {
  Bytes hello = flatten_message(Handshake({1}, {2}, nullptr).start());
  hello.at(6) += 2;  // The newest version in the magic.
  EXPECT_THROW(Handshake({2}, {}, nullptr).handle_message(hello), DecodeError);
  Handshake acceptor({2}, {}, nullptr);
  acceptor.accept_any_protocol();
  acceptor.handle_message(hello);
  EXPECT_TRUE(acceptor.is_complete());
}

TEST_F(AuthenticationTest, RefusesAMessageWithAnyAlteredByte) {
  complete_handshake();
  const std::size_t byte_count = encrypt_text("block").size();
  for (std::size_t index = 0; index < byte_count; ++index) {
    complete_handshake();
    Bytes records = encrypt_text("block");
    records[index] ^= 1U;
    EXPECT_THROW(decrypt_text(records), DecodeError) << index;
  }
}

TEST_F(AuthenticationTest, RefusesInjectedRepeatedSkippedAndTruncatedMessages) {
  complete_handshake();
  EXPECT_THROW(decrypt_text(Bytes(30, 1)), DecodeError);

  complete_handshake();
  const Bytes first = encrypt_text("first");
  EXPECT_EQ(decrypt_text(first), "first");
  EXPECT_THROW(decrypt_text(first), DecodeError);

  complete_handshake();
  encrypt_text("skipped");
  EXPECT_THROW(decrypt_text(encrypt_text("second")), DecodeError);

  for (const std::size_t byte_count : {1, 16, 16'400, 20'015}) {
    complete_handshake();
    Bytes frame = encrypt_text(std::string(20'000, 'a'));
    frame.resize(byte_count);
    EXPECT_THROW(decrypt_text(frame), DecodeError);
  }
}

TEST_F(AuthenticationTest, RefusesAReflectedMessageAndOneOfAnotherConnection) {
  complete_handshake();
  const Bytes frame = encrypt_text("block");
  Bytes reflected = frame;
  EXPECT_THROW(client->decrypt_message(reflected), DecodeError);
  complete_handshake();
  EXPECT_THROW(decrypt_text(frame), DecodeError);
}

}  // namespace
}  // namespace chainkeeper
