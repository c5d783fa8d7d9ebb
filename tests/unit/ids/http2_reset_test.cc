// HTTP/2 streams that one endpoint cancels with RST_STREAM.
#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

// Its methods return whether the frame is forwarded.
class IdsHttp2ResetTest : public testing::Test {
 protected:
  IdsHttp2ResetTest() {
    const std::string settings = make_http2_frame(4, 0, 0, "");
    connection_.write(detector_, kOut, kHttp2ClientPreface + settings);
    connection_.write(detector_, kIn, settings);
  }

  bool send_request(char stream_id, bool has_body = false) {
    return send_frame(kOut,
                      make_http2_frame(1, has_body ? 4 : 5, stream_id,
                                       make_hpack_field(":method", has_body ? "POST" : "GET") +
                                           make_hpack_field(":path", "/file")));
  }

  bool send_response(char stream_id,
                     const std::string& fields = make_hpack_field(":status", "200")) {
    return send_frame(kIn, make_http2_frame(1, 4, stream_id, fields));
  }

  bool send_data(Direction direction, char stream_id, const std::string& bytes) {
    return send_frame(direction, make_http2_frame(0, 0, stream_id, bytes));
  }

  bool send_reset(Direction direction, char stream_id) {
    return send_frame(direction, make_http2_frame(3, 0, stream_id, std::string(4, '\0')));
  }

 private:
  bool send_frame(Direction direction, const std::string& frame) {
    return detector_.send(connection_.make_next_segment(direction, frame)).is_forwarded;
  }

  Detector detector_{R"(drop http any any -> any any (file.data; content:"MALWARE"; sid:1;))"};
  Connection connection_ = open_connection(detector_);
};

TEST_F(IdsHttp2ResetTest, CancelledDownloadsHideNoLaterOne) {
  for (char id = 1; id < 99; id += 2) {
    ASSERT_TRUE(send_request(id) && send_response(id) && send_data(kIn, id, "..") &&
                send_reset(kOut, id));
  }
  ASSERT_TRUE(send_request(99) && send_response(99));
  EXPECT_FALSE(send_data(kIn, 99, "MALWARE"));
}

TEST_F(IdsHttp2ResetTest, ResponsesThatCrossTheirResetsHideNoPendingRequest) {
  for (char id = 1; id <= 99; id += 2) ASSERT_TRUE(send_request(id));
  for (char id = 1; id < 99; id += 2) ASSERT_TRUE(send_reset(kOut, id) && send_response(id));
  ASSERT_TRUE(send_response(99));
  EXPECT_FALSE(send_data(kIn, 99, "MALWARE"));
}

TEST_F(IdsHttp2ResetTest, RefusedUploadsHideNoLaterOne) {
  for (char id = 1; id < 99; id += 2) {
    ASSERT_TRUE(send_request(id, /*has_body=*/true) && send_reset(kIn, id));
  }
  ASSERT_TRUE(send_request(99, /*has_body=*/true));
  EXPECT_FALSE(send_data(kOut, 99, "MALWARE"));
}

TEST_F(IdsHttp2ResetTest, DataIsInspectedUntilItsSenderHasReadTheReset) {
  ASSERT_TRUE(send_request(1) && send_request(3) && send_response(1) && send_data(kIn, 1, "MAL"));
  ASSERT_TRUE(send_reset(kOut, 1) && send_response(3));
  EXPECT_FALSE(send_data(kIn, 1, "WARE"));
}

TEST_F(IdsHttp2ResetTest, TheRangesOfTwoStreamsAreJoined) {
  const auto send_range_head = [&](std::uint32_t stream_id, const char* range) {
    return send_request(stream_id) &&
           send_response(stream_id, make_hpack_field(":status", "206") +
                                        make_hpack_field("content-range", range));
  };
  ASSERT_TRUE(send_range_head(1, "bytes 0-2/7") && send_data(kIn, 1, "MAL"));
  ASSERT_TRUE(send_range_head(3, "bytes 3-6/7"));
  EXPECT_FALSE(send_data(kIn, 3, "WARE"));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
