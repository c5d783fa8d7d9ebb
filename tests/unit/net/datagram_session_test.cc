// Altered, repeated, reordered and misdirected datagrams of a peer that has the cluster key.
#include <gtest/gtest.h>

#include <random>
#include <set>
#include <thread>

#include "net/datagram_backlog.h"
#include "net/datagram_decryptor.h"
#include "net/datagram_encryptor.h"

namespace chainkeeper {
namespace {

using Bytes = std::vector<std::uint8_t>;
using enum DatagramDecryptor::Result;

constexpr SocketAddress kSenderAddress{0xc000'0201, 7000};
constexpr SocketAddress kReceiverAddress{0xc000'0202, 7000};

struct WireDatagram {
  Bytes bytes;
  DatagramTrailer trailer;
};

class DatagramSessionTest : public testing::Test {
 protected:
  DatagramSessionTest() { EXPECT_TRUE(sender->handle_challenge(kReceiverAddress, challenge)); }

  DatagramTrailer request_challenge() {
    const auto probe = load_unaligned<DatagramTrailer>(&sender->make_probe(kReceiverAddress)[1]);
    return load_unaligned<DatagramTrailer>(
        &receiver->make_challenges(kSenderAddress, probe).at(0)[1]);
  }

  WireDatagram encrypt_datagram(std::uint8_t type = kFirstBulkDatagramType) {
    WireDatagram datagram{Bytes(100, type)};
    datagram.trailer = sender->encrypt_in_place(kReceiverAddress, datagram.bytes);
    return datagram;
  }

  DatagramDecryptor::Result receive_datagram(WireDatagram datagram,
                                             const SocketAddress& from = kSenderAddress) {
    const auto result = receiver->decrypt_in_place(from, datagram.bytes, datagram.trailer);
    EXPECT_TRUE(result != kAccepted || datagram.bytes == Bytes(100, datagram.bytes[0]));
    return result;
  }

  ClusterKey key = ClusterKey::generate();
  std::optional<DatagramEncryptor> sender{std::in_place, key, kSenderAddress};
  std::optional<DatagramDecryptor> receiver{std::in_place, std::vector{key}, kReceiverAddress};
  DatagramTrailer challenge = request_challenge();
};

TEST_F(DatagramSessionTest, RefusesAnyAlteredBitAndThenAcceptsTheOriginal) {
  for (int round = 0; round < 2; ++round) {  // As the session's first datagram, and as a later one.
    WireDatagram datagram = encrypt_datagram();
    // The port takes the size from the trailer, and passes that many bytes.
    const MutableByteView fields(reinterpret_cast<std::uint8_t*>(&datagram.trailer) + 2, 38);
    for (const MutableByteView part : {MutableByteView(datagram.bytes), fields}) {
      for (std::size_t bit = 0; bit < 8 * part.size(); ++bit) {
        part[bit / 8] ^= 1U << (bit % 8);
        EXPECT_NE(receive_datagram(datagram), kAccepted) << bit;
        part[bit / 8] ^= 1U << (bit % 8);
      }
    }
    for (const std::size_t size : {1, 99, 101}) {
      WireDatagram resized = datagram;
      resized.bytes.resize(size);
      EXPECT_NE(receive_datagram(resized), kAccepted);
    }
    EXPECT_EQ(receive_datagram(datagram), kAccepted);
  }
}

TEST_F(DatagramSessionTest, AcceptsEachReorderedDatagramOnce) {
  std::vector<WireDatagram> datagrams(ReplayWindow::kMaxCounterDistance + 1);
  std::ranges::generate(datagrams, [&] { return encrypt_datagram(); });
  std::ranges::shuffle(datagrams, std::mt19937(1));
  for (const auto expected : {kAccepted, kRefused}) {
    for (const WireDatagram& datagram : datagrams) ASSERT_EQ(receive_datagram(datagram), expected);
  }
}

TEST_F(DatagramSessionTest, ControlDatagramsDoNotMoveTheWindowOfQueuedBulkDatagrams) {
  const WireDatagram queued = encrypt_datagram();
  for (int count = 0; count < 10'000; ++count) {
    ASSERT_EQ(receive_datagram(encrypt_datagram(1)), kAccepted);
  }
  EXPECT_EQ(receive_datagram(queued), kAccepted);
}

TEST_F(DatagramSessionTest, RefusesADatagramThatIsReflectedOrHasAnotherAddress) {
  const WireDatagram datagram = encrypt_datagram();
  EXPECT_NE(receive_datagram(datagram, {kSenderAddress.ip, 7001}), kAccepted);
  EXPECT_NE(receive_datagram(datagram, kReceiverAddress), kAccepted);
  receiver.emplace(std::vector{key}, kSenderAddress);
  EXPECT_NE(receive_datagram(datagram, kReceiverAddress), kAccepted);
  receiver.emplace(std::vector{key}, SocketAddress{0xc000'0203, 7000});
  EXPECT_NE(receive_datagram(datagram), kAccepted);
}

TEST_F(DatagramSessionTest, ARestartedOrForgetfulReceiverRefusesARecording) {
  for (const bool is_restart : {true, false}) {
    const WireDatagram recorded = encrypt_datagram();
    ASSERT_EQ(receive_datagram(recorded), kAccepted);
    if (is_restart) receiver.emplace(std::vector{key}, kReceiverAddress);
    for (int count = 0; count < 7; ++count) receiver->expire_sessions();
    EXPECT_EQ(receive_datagram(recorded), kNeedsChallenge);
    ASSERT_TRUE(sender->handle_challenge(kReceiverAddress, request_challenge()));
    EXPECT_EQ(receive_datagram(encrypt_datagram()), kAccepted);
    EXPECT_NE(receive_datagram(recorded), kAccepted);
  }
}

TEST_F(DatagramSessionTest, AnActiveSessionOutlivesTheChangeOfTheChallenge) {
  ASSERT_EQ(receive_datagram(encrypt_datagram()), kAccepted);
  sender.emplace(key, kSenderAddress);
  ASSERT_TRUE(sender->handle_challenge(kReceiverAddress, request_challenge()));
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(receive_datagram(encrypt_datagram()), kAccepted);
    sender->expire_sessions();
    receiver->expire_sessions();
  }
  EXPECT_NE(request_challenge().counter, challenge.counter);
}

TEST_F(DatagramSessionTest, ASenderForgetsAnIdleSessionBeforeItsReceiverDoes) {
  const WireDatagram datagram = encrypt_datagram();
  ASSERT_EQ(receive_datagram(datagram), kAccepted);
  for (int count = 0; count < 5; ++count) receiver->expire_sessions();
  for (int count = 0; count < 4; ++count) sender->expire_sessions();
  EXPECT_FALSE(sender->has_challenge(kReceiverAddress));
  EXPECT_EQ(receive_datagram(datagram), kRefused);
}

TEST_F(DatagramSessionTest, RefusesAnAlteredOrRecordedChallenge) {
  EXPECT_FALSE(sender->handle_challenge(kReceiverAddress, challenge));
  receiver.emplace(std::vector{key}, kReceiverAddress);
  DatagramTrailer next = request_challenge();
  for (std::uint8_t& byte : MutableByteView(reinterpret_cast<std::uint8_t*>(&next) + 3, 37)) {
    byte ^= 1U;
    EXPECT_FALSE(sender->handle_challenge(kReceiverAddress, next));
    byte ^= 1U;
  }
  EXPECT_TRUE(sender->handle_challenge(kReceiverAddress, next));
  EXPECT_FALSE(sender->handle_challenge(kReceiverAddress, challenge));
}

// Equal plaintexts give equal ciphertexts exactly if a key and a nonce repeat.
TEST_F(DatagramSessionTest, NoKeystreamRepeatsAmongRestartsRecordedChallengesAndThreads) {
  std::mt19937 random(1);
  std::vector<DatagramTrailer> challenges{challenge};
  std::vector<Bytes> ciphertexts;
  std::vector<Bytes> notice_ciphertexts;
  const auto record_ciphertext = [](Bytes bytes, std::vector<Bytes>& destination) {
    for (std::uint8_t& byte : std::span(bytes).subspan(1)) byte ^= bytes[0];
    destination.emplace_back(bytes.begin() + 1, bytes.end());
  };
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    sender.emplace(key, kSenderAddress);
    const std::jthread watchdog([&] {
      for (int count = 0; count < 1000;) {
        Bytes bytes(100, 1);
        if (!sender->encrypt_notice(kReceiverAddress, bytes)) continue;
        record_ciphertext(bytes, notice_ciphertexts);
        ++count;
      }
    });
    for (int step = 0; step < 1000; ++step) {
      if (random() % 20 == 0) receiver.emplace(std::vector{key}, kReceiverAddress);
      if (random() % 10 == 0) challenges.push_back(request_challenge());
      if (random() % 50 == 0) {
        for (int count = 0; count < 4; ++count) sender->expire_sessions();
      }
      const std::size_t age = random() % std::min<std::size_t>(challenges.size(), 4);
      sender->handle_challenge(kReceiverAddress, challenges[challenges.size() - 1 - age]);
      record_ciphertext(encrypt_datagram(step % 2 == 0 ? 1 : 200).bytes, ciphertexts);
    }
  }
  std::set<Bytes> distinct(ciphertexts.begin(), ciphertexts.end());
  distinct.insert(notice_ciphertexts.begin(), notice_ciphertexts.end());
  EXPECT_EQ(distinct.size(), 20'000);
}

TEST(ReplayWindowTest, EqualsASetWithinItsDistance) {
  std::mt19937_64 random(1);
  ReplayWindow window;
  std::set<std::uint64_t> accepted{20'000};
  ASSERT_TRUE(window.insert_counter(20'000));
  for (int step = 0; step < 300'000; ++step) {
    const std::uint64_t highest = *accepted.rbegin();
    const std::uint64_t counter =
        step % 5000 == 0 ? highest + random() % 20'000 : highest + 50 - random() % 9000;
    if (window.insert_counter(counter)) {
      ASSERT_TRUE(accepted.insert(counter).second) << counter;
    } else {
      ASSERT_TRUE(accepted.contains(counter) ||
                  counter + ReplayWindow::kMaxCounterDistance < highest);
    }
  }
}

TEST(DatagramBacklogTest, KeepsOnlyTheLatestDatagramsOfAnAbsentPeer) {
  DatagramBacklog backlog;
  const Bytes bytes(60'000, 1);
  const MonotonicTime start{1s};
  for (int count = 0; count < 100; ++count) backlog.add_datagram(kSenderAddress, {bytes}, start);
  EXPECT_EQ(backlog.take_datagrams(kSenderAddress).size(), 17);
  for (const Duration delay : {0ms, 150ms, 300ms}) {
    backlog.add_datagram(kSenderAddress, {bytes}, start + delay);
  }
  backlog.add_datagram(kReceiverAddress, {bytes}, start);
  backlog.drop_idle_queues(start + 200ms);
  EXPECT_EQ(backlog.take_datagrams(kSenderAddress).size(), 2);
  EXPECT_TRUE(backlog.take_datagrams(kReceiverAddress).empty());
}

}  // namespace
}  // namespace chainkeeper
