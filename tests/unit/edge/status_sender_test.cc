#include "edge/status_sender.h"

#include <gmock/gmock.h>

namespace chainkeeper {
namespace {

// The port of an address is the largest payload of its path.
class StatusSenderTest : public testing::Test, public Transport {
 protected:
  const NodeId& get_id() const override { return id; }
  void send_encoded_message(const NodeId& /*to*/, const MessageBuffer& /*message*/) override {}
  void disconnect(const NodeId& /*peer*/) override {}
  std::size_t get_max_payload_bytes(const SocketAddress& to) override { return to.port; }
  void send_encoded_datagram(const SocketAddress& to, ByteView datagram) override {
    EXPECT_LE(datagram.size() + kDatagramTrailerBytes, to.port);
    ByteReader reader(datagram.subspan(1));
    statuses[to.port] = decode_whole<EdgeStatus>(reader);
  }

  NodeId id{.incarnation = 1};
  std::map<std::uint16_t, EdgeStatus> statuses;
};

TEST_F(StatusSenderTest, StatusFitsThePathOfEachStoreNode) {
  StatusSender sender(*this, /*cluster_id=*/1, EdgeRole::kGateway,
                      {std::string(kMaxGatewayNameBytes, 'g')});
  sender.set_store_addresses({{1, 548}, {1, 672}, {1, 1472}});
  const MonotonicTime now{1000s};
  EdgeProgress progress;
  for (std::uint16_t partition = 0; partition < 32; ++partition)
    progress.partitions[partition].own.add_pending_packet(now - 1s - partition * 1s);
  sender.send_status(progress, now);

  ASSERT_EQ(statuses.size(), 3);
  EXPECT_EQ(statuses.at(1472).progress.partitions.size(), kMaxListedPartitionCount);
  for (const auto& [port, status] : statuses) {
    for (const auto& [partition, expected] : progress.partitions) {
      EXPECT_LE(status.progress.get_progress(partition).own.complete_until,
                expected.own.complete_until);
    }
  }
}

}  // namespace
}  // namespace chainkeeper
