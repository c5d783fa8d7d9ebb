#include "protocol/datagram_stream.h"

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

#include <gtest/gtest.h>

#include "protocol/edge_frames.h"

namespace chainkeeper {
namespace {

using Bytes = std::vector<std::uint8_t>;

// One end of a stream, and the path that leaves it.
class StreamEnd final : public Transport {
 public:
  explicit StreamEnd(std::uint32_t seed) : random_(seed) {
    output_.header.write<std::uint8_t>(0);
    output_.continuation_header.write<std::uint8_t>(1);
    stream.set_max_payload_bytes(1472);
  }

  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer&) override {}
  void disconnect(const NodeId&) override {}

  void send_encoded_datagram(const SocketAddress&, ByteView datagram) override {
    const std::size_t byte_count = datagram.size() + kDatagramTrailerBytes;
    EXPECT_LE(byte_count, stream.get_max_payload_bytes());
    sent_byte_count += byte_count;
    if (datagram[0] == 1)
      largest_segment_byte_count = std::max(largest_segment_byte_count, byte_count);
    if (datagram[0] == 0 && run_length_ > max_run_length) path_.resize(path_.size() - run_length_);
    run_length_ = datagram[0] == 0 ? 0 : run_length_ + 1;
    if (byte_count > path_byte_count || draw_chance(loss_percent)) return;
    for (int count = draw_chance(reorder_percent) ? 2 : 1; count > 0; --count) {
      path_.emplace(draw_chance(reorder_percent) ? path_.begin() : path_.end(), datagram.begin(),
                    datagram.end());
    }
  }

  // Sends what the window allows, and delivers it to `peer`.
  void run_round(StreamEnd& peer) {
    now_ += 1ms;
    if (stream.has_lost_segments()) stream.resend_lost_segments(output_);
    for (; unsent_count > 0 && stream.can_send_frame(); --unsent_count) {
      Bytes frame(sizeof(FrameSize) + 1 + random_() % (draw_chance(50) ? 2000 : 65'000));
      std::ranges::generate(frame,
                            [value = random_()]() mutable { return (value += 40'503) >> 8U; });
      stream.send_frame(SharedBytes::copy_from(frame), now_, output_);
      expected_frames_.emplace_back(frame.begin() + sizeof(FrameSize), frame.end());
      frame_byte_count += frame.size();
    }
    if (!is_done() || stream.is_report_due()) stream.send_report(!is_done(), output_);
    for (; !path_.empty() && !draw_chance(reorder_percent / 10); path_.pop_front())
      deliver_datagram(path_.front(), peer.stream);
  }

  bool is_done() const { return unsent_count == 0 && expected_frames_.empty(); }

  DatagramStream stream;
  std::size_t path_byte_count = kMaxDatagramBytes;
  // The path drops a longer run of continuations as a whole. It requires that no other is lost.
  std::size_t max_run_length = SIZE_MAX;
  unsigned loss_percent = 0;
  unsigned reorder_percent = 0;  // As many are duplicated.
  unsigned refusal_percent = 0;
  std::size_t unsent_count = 0;
  std::size_t frame_byte_count = 0;
  std::size_t sent_byte_count = 0;
  std::size_t largest_segment_byte_count = 0;

 private:
  bool draw_chance(unsigned percent) { return random_() % 100 < percent; }

  void deliver_datagram(ByteView datagram, DatagramStream& receiver) {
    const auto handle_frame = [&](ByteView frame) {
      EXPECT_TRUE(std::ranges::equal(frame, expected_frames_.at(0)));
      if (draw_chance(refusal_percent)) return false;
      expected_frames_.pop_front();
      return true;
    };
    ByteReader reader(datagram);
    if (reader.read<std::uint8_t>() == 0) {
      const auto header = decode<StreamHeader>(reader);
      receiver.handle_datagram(header, reader.get_remaining(), datagram.size(), handle_frame);
    } else {
      const auto header = decode<SegmentHeader>(reader);
      receiver.handle_segment(header, reader.get_remaining(), datagram.size(), handle_frame);
    }
  }

  NodeId id_;
  std::mt19937 random_;
  StreamOutput output_{*this};
  MonotonicTime now_;
  std::size_t run_length_ = 0;
  std::deque<Bytes> path_;
  std::deque<Bytes> expected_frames_;
};

// Returns the number of round trips.
int exchange_frames(StreamEnd& first, StreamEnd& second, std::size_t frame_count) {
  first.unsent_count = second.unsent_count = frame_count;
  first.largest_segment_byte_count = second.largest_segment_byte_count = 0;
  int round_count = 0;
  for (; round_count < 10'000 && !(first.is_done() && second.is_done()); ++round_count) {
    first.run_round(second);
    second.run_round(first);
  }
  EXPECT_TRUE(first.is_done() && second.is_done());
  return round_count;
}

TEST(DatagramStreamTest, DeliversEachFrameOnceAndInOrderOnAnyPath) {
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    StreamEnd first(random());
    StreamEnd second(random());
    for (int phase = 0; phase < 3; ++phase) {
      for (StreamEnd* end : {&first, &second}) {
        end->stream.set_max_payload_bytes(random() % (seed % 2 == 0 ? 2000 : 70'000));
        end->path_byte_count = 548 + random() % 2000;
        end->loss_percent = random() % 30;
        end->reorder_percent = random() % 15;
        end->refusal_percent = random() % 20;
      }
      exchange_frames(first, second, 10);
    }
  }
}

TEST(DatagramStreamTest, ResendsOnlyWhatWasLost) {
  StreamEnd first(1);
  StreamEnd second(2);
  first.loss_percent = second.loss_percent = 5;
  const int round_count = exchange_frames(first, second, 500);
  EXPECT_LT(first.sent_byte_count, first.frame_byte_count * 111 / 100);
  EXPECT_GT(first.frame_byte_count / round_count, 64'000);
}

TEST(DatagramStreamTest, ResentSegmentsPassAQueueThatDropsLongRuns) {
  StreamEnd first(1);
  StreamEnd second(2);
  first.max_run_length = second.max_run_length = 10;
  EXPECT_LT(exchange_frames(first, second, 20), 200);
}

TEST(DatagramStreamTest, FollowsABlackHoleInEachDirectionAndItsEnd) {
  StreamEnd first(1);
  StreamEnd second(2);
  second.stream.set_max_payload_bytes(8972);
  first.path_byte_count = 972;
  second.path_byte_count = 1472;
  EXPECT_LT(exchange_frames(first, second, 4), 12);
  const auto run_for_two_seconds = [&] {
    for (int round = 0; round < 2000; ++round) {
      first.unsent_count = second.unsent_count = round % 50 == 0 ? 1 : 0;
      first.run_round(second);
      second.run_round(first);
    }
    exchange_frames(first, second, 10);
  };
  run_for_two_seconds();
  EXPECT_NEAR(first.largest_segment_byte_count, 972, 16);
  EXPECT_NEAR(second.largest_segment_byte_count, 1472, 16);
  first.path_byte_count = second.path_byte_count = kMaxDatagramBytes;
  run_for_two_seconds();
  EXPECT_EQ(first.largest_segment_byte_count, 1472);
  EXPECT_EQ(second.largest_segment_byte_count, 8972);
}

TEST(EdgeFramesTest, HeaderSizesMatchTheirEncoding) {
  const auto get_size = [](const auto&... headers) {
    return (encode_to_bytes(headers).size() + ...);
  };
  EXPECT_EQ(get_size(DatagramType{}, IngressHeader{}, StreamHeader{}), kIngressHeaderBytes);
  EXPECT_EQ(get_size(DatagramType{}, EgressHeader{}, StreamHeader{}), kEgressHeaderBytes);
  EXPECT_EQ(get_size(DatagramType{}, IngressContinuation{}, SegmentHeader{}),
            kIngressContinuationBytes);
}

}  // namespace
}  // namespace chainkeeper
