#include <poll.h>

#include <set>
#include <thread>
#include <vector>

#include <gmock/gmock.h>

#include "gateway/flow_hash.h"
#include "gateway/gateway.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

TEST(GatewayThreadsTest, DefaultCountFitsTheCpusQueuesAndPartitions) {
  for (const std::size_t cpu_count : {1, 2, 7}) {
    EXPECT_EQ(choose_gateway_thread_count(cpu_count, SIZE_MAX, 16), 1);
  }
  EXPECT_EQ(choose_gateway_thread_count(16, SIZE_MAX, 16), 4);
  EXPECT_EQ(choose_gateway_thread_count(256, SIZE_MAX, 16), 8);
  EXPECT_EQ(choose_gateway_thread_count(256, 2, 16), 2);
  EXPECT_EQ(choose_gateway_thread_count(256, SIZE_MAX, 12), 6);
}

TEST(GatewayThreadsTest, ThreadsGetEqualSharesAndPartitionsFewSenders) {
  struct Case {
    std::uint32_t partition_count;
    std::size_t thread_count;
    std::size_t max_sender_count;
  };
  constexpr std::uint32_t kFlowCount = 4000;
  std::vector<PacketBytes> packets;
  packets.reserve(kFlowCount);
  for (std::uint32_t index = 0; index < kFlowCount; ++index) {
    packets.push_back(build_packet({{IpAddress::from_ipv4(0x64400000 + index)}, kServer}));
  }
  for (const Case& test : {Case{16, 8, 1}, {12, 3, 1}, {12, 8, 2}, {7, 5, 2}, {2, 8, 4}}) {
    std::vector<double> loads(test.thread_count);
    for (std::uint32_t partition = 0; partition < test.partition_count; ++partition) {
      std::set<std::size_t> senders;
      for (const PacketBytes& packet : packets) {
        const std::size_t index =
            choose_sending_thread(packet, partition, test.partition_count, test.thread_count);
        senders.insert(index);
        ++loads.at(index);
      }
      EXPECT_LE(senders.size(), test.max_sender_count);
    }
    const double mean = 1.0 * kFlowCount * test.partition_count / test.thread_count;
    EXPECT_THAT(loads, testing::Each(testing::DoubleNear(mean, mean / 10)));
  }
}

TEST(GatewayThreadsTest, FragmentsHaveTheThreadOfTheirFlow) {
  const std::string payload(200, 'x');
  for (const auto& [client, server] :
       {std::pair{kSubscriber, kServer}, {kSubscriberV6, kServerV6}}) {
    const PacketBytes whole = build_packet({client, server, kUdp, payload});
    for (const PacketBytes& fragment : fragment_packet(whole, 64, 7)) {
      EXPECT_EQ(choose_sending_thread(fragment, 0, 1, 64), choose_sending_thread(whole, 0, 1, 64));
    }
  }
}

TEST(HandoffQueueTest, DiscardsBuffersBeyondItsBound) {
  HandoffQueue queue(/*max_byte_count=*/2000);
  const auto push_kilobyte = [&] {
    ByteWriter buffer(/*capacity=*/1000);
    buffer.write(std::array<std::uint8_t, 1000>{});
    const bool is_queued = queue.push_buffer(buffer);
    EXPECT_EQ(buffer.size(), is_queued ? 0 : 1000);
    return is_queued;
  };
  EXPECT_TRUE(push_kilobyte());
  EXPECT_TRUE(push_kilobyte());
  EXPECT_FALSE(push_kilobyte());
  int count = 0;
  queue.consume_buffers([&](const ByteWriter&) { ++count; });
  EXPECT_EQ(count, 2);
  EXPECT_TRUE(push_kilobyte());
}

TEST(HandoffQueueTest, ConcatenatesSparseBuffersOfABacklog) {
  HandoffQueue queue(/*max_byte_count=*/2000);
  for (int index = 0; index < 500; ++index) {
    ByteWriter buffer(/*capacity=*/1000);
    buffer.write(index);
    ASSERT_TRUE(queue.push_buffer(buffer));
  }
  int count = 0;
  queue.consume_buffers([&](const ByteWriter& buffer) {
    for (ByteReader reader(buffer.get_view()); !reader.is_at_end();)
      EXPECT_EQ(reader.read<int>(), count++);
  });
  EXPECT_EQ(count, 500);
}

TEST(HandoffQueueTest, WakesAPollingConsumerOnlyWhenItStopsPolling) {
  HandoffQueue queue(SIZE_MAX);
  pollfd request{queue.get_descriptor(), POLLIN};
  queue.set_polled(true);
  ByteWriter buffer;
  buffer.write(0);
  queue.push_buffer(buffer);
  EXPECT_EQ(poll(&request, 1, /*timeout=*/0), 0);
  queue.set_polled(false);
  EXPECT_EQ(poll(&request, 1, /*timeout=*/0), 1);
}

TEST(HandoffQueueTest, WakesTheConsumerForEveryBufferAndKeepsEachProducersOrder) {
  constexpr int kProducerCount = 3;
  constexpr int kBufferCount = 20'000;
  HandoffQueue queue(SIZE_MAX);
  std::vector<std::jthread> producers(kProducerCount);
  for (int producer = 0; producer < kProducerCount; ++producer) {
    producers[producer] = std::jthread([&queue, producer] {
      ByteWriter buffer;
      for (int index = 0; index < kBufferCount; ++index) {
        buffer.write(producer);
        buffer.write(index);
        queue.push_buffer(buffer);
      }
    });
  }
  std::vector<int> counts(kProducerCount);
  while (counts != std::vector(kProducerCount, kBufferCount)) {
    pollfd request{queue.get_descriptor(), POLLIN};
    ASSERT_EQ(poll(&request, 1, /*timeout=*/60'000), 1);
    queue.consume_buffers([&](const ByteWriter& buffer) {
      ByteReader reader(buffer.get_view());
      const int producer = reader.read<int>();
      EXPECT_EQ(reader.read<int>(), counts.at(producer)++);
    });
  }
}

}  // namespace
}  // namespace chainkeeper
