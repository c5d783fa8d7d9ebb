#include "net/datagram_bundler.h"

#include <array>
#include <map>
#include <random>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

using DatagramBytes = std::vector<std::uint8_t>;

TEST(DatagramBundlerTest, KeepsTheBytesAndOrderOfEachPeersBulkDatagrams) {
  std::mt19937 random(1);
  std::map<SocketAddress, std::vector<DatagramBytes>> sent;
  std::map<SocketAddress, std::vector<DatagramBytes>> received;
  DatagramBundler bundler([&](const SocketAddress& to, const BulkDatagram& packet) {
    int count = 0;
    visit_bundled_datagrams(packet.header, [&](ByteView datagram) {
      received[to].emplace_back(datagram.begin(), datagram.end());
      ++count;
    });
    EXPECT_TRUE(count == 1 || packet.size() <= kBaseDatagramBytes);
  });
  for (int index = 0; index < 20'000; ++index) {
    const SocketAddress peer{static_cast<std::uint32_t>(random() % (index < 10'000 ? 3 : 100)), 1};
    DatagramBytes bytes(1 + random() % (random() % 8 == 0 ? 600 : 150), random() % 256);
    bytes[0] = kFirstBulkDatagramType;
    bundler.send(peer, {.header = bytes, .may_share_packet = random() % 4 != 0});
    sent[peer].push_back(std::move(bytes));
    if (random() % 500 == 0) bundler.flush();
  }
  bundler.flush();
  EXPECT_EQ(received, sent);
}

TEST(DatagramBundlerTest, SendsOnePacketPerPeerAndReceiveQueue) {
  std::vector<bool> bulk_flags;
  DatagramBundler bundler([&](const SocketAddress&, const BulkDatagram& packet) {
    bulk_flags.push_back(packet.header[0] >= kFirstBulkDatagramType);
  });
  for (int count = 0; count < 10; ++count) {
    for (const std::uint8_t type : {std::uint8_t{3}, kFirstBulkDatagramType})
      bundler.send({1, 1}, {.header = {&type, 1}, .may_share_packet = true});
  }
  bundler.flush();
  EXPECT_EQ(bulk_flags, (std::vector{false, true}));
}

TEST(DatagramBundlerTest, BundleFitsThePathOfEachOfItsDatagrams) {
  std::vector<std::size_t> packet_sizes;
  DatagramBundler bundler([&](const SocketAddress&, const BulkDatagram& packet) {
    packet_sizes.push_back(packet.size());
  });
  const DatagramBytes bytes(398, kFirstBulkDatagramType);
  for (const std::size_t max_byte_count : {1400, 1400, 1400, 1400, 900, 1400, 1400, 600})
    bundler.send({1, 1}, {bytes, {}, max_byte_count, /*may_share_packet=*/true});
  bundler.flush();
  EXPECT_EQ(packet_sizes, (std::vector<std::size_t>{1201, 801, 801, 398}));
}

TEST(DatagramBundlerTest, RejectsATruncatedOrEmptyDatagram) {
  for (const DatagramBytes& packet : {DatagramBytes{127, 2, 0, 3}, DatagramBytes{254, 0, 0}})
    EXPECT_THROW(visit_bundled_datagrams(packet, [](ByteView) { FAIL(); }), DecodeError);
}

}  // namespace
}  // namespace chainkeeper
