// Messages that their receivers accept although they are rare or malformed.
#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kPlainRequest = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";
const std::string kOkLine = "HTTP/1.1 200 OK\r\n";

TEST(IdsUnusualMessageTest, APageOfImagesLeavesStepsForTheNextFile) {
  Detector detector(make_rule("http", R"(file.magic; content:"PDF document";)"));
  for (int index = 0; index <= 500; ++index) {
    const std::string body = index < 500 ? "GIF89a\1\0\1\0\0\0\0"s : "%PDF-1.4\n%%%%";
    play_conversation(detector, {kPlainRequest, make_http_message(kOkLine, body)});
  }
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
