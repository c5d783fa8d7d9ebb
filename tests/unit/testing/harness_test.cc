#include "chainkeeper/harness.h"

#include <gmock/gmock.h>

#include "chainkeeper/program.h"

namespace chainkeeper {
namespace {

TEST(HarnessTest, RejectsACommandForAPartitionThatDoesNotExist) {
  Harness harness(get_builtin_functions(), R"(
    cluster.partitions = 4
    network.subscriber_prefixes = ["100.64.0.0/10"]
    function = [{type = "scan_detector"}])");
  const Json command = {{"action", "block"}, {"address", "100.64.0.7"}};

  EXPECT_NO_THROW(harness.send_command("scan_detector", command, 3));
  EXPECT_THAT(
      [&] { harness.send_command("scan_detector", command, 4); },
      testing::ThrowsMessage<std::invalid_argument>("partition is 4, expected less than 4"));
}

}  // namespace
}  // namespace chainkeeper
