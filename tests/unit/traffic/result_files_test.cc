#include "traffic/result_files.h"

#include <gtest/gtest.h>

#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

using Status = PacketResult::Status;

class ResultFilesTest : public testing::Test {
 protected:
  std::string read_output() const { return std::string(get_text(MappedFile(path_).get_view())); }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "output";
};

TEST_F(ResultFilesTest, KeepsNamesAsTextInPacketRows) {
  LoadedChain chain;
  chain.config.functions = {{.name = "=1+1"}};
  chain.types = {{.drop_reasons = {"a,\"b\""}}};
  const std::vector<PacketResult> results{
      {.sequence = 0, .latency = Duration{1500}, .egress_index = 4, .status = Status::kForwarded},
      {.sequence = 7,
       .frame_index = 2,
       .partition = 3,
       .status = Status::kDropped,
       .drop_stage = 1},
      {.frame_index = 3, .partition = 3},
      {.frame_index = 4, .partition = 3, .status = Status::kInFlight}};
  write_packets_csv(path_, chain, results);
  EXPECT_EQ(read_output(),
            "input_index,partition,sequence,verdict,function,reason,egress_index,latency_us\n"
            "0,0,0,forward,,,4,2\n"
            "2,3,7,drop,'=1+1,\"a,\"\"b\"\"\",,0\n"
            "3,,,unsent,,,,\n"
            "4,3,,lost,,,,\n");
}

TEST_F(ResultFilesTest, OrdersEventsByTimeAndThenByLogPosition) {
  StoreHistory history;
  history.partitions = {{{FunctionEvent{.json = "2,z"}, FunctionEvent{.json = "2,a"}}},
                        {{FunctionEvent{.json = "1,m"}}}};
  write_events_jsonl(path_, history);
  EXPECT_EQ(read_output(), "1,m\n2,z\n2,a\n");
}

}  // namespace
}  // namespace chainkeeper
