#include "chainkeeper/blob_table.h"

#include <gtest/gtest.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

// Stores each payload under its source port, and reports the previous value.
class BlobFunction : public Function {
 public:
  explicit BlobFunction(TableSetup& setup) : blobs_(setup, "blobs", {.max_row_count = 5}) {}

  void process_packet(const Packet& packet, Context& context) override {
    std::vector<char> previous;
    blobs_.read(packet.flow.local_port, previous);
    context.emit_event("write",
                       {{"previous", std::string(previous.begin(), previous.end())},
                        {"is_written", blobs_.write(packet.flow.local_port, packet.payload)}});
  }

 private:
  BlobTable<std::uint16_t, 20> blobs_;
};

FunctionType make_blob_type() {
  return {.name = "blob",
          .needs_payload = true,
          .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
            return [](TableSetup& setup, std::uint32_t) {
              return std::make_unique<BlobFunction>(setup);
            };
          }};
}

class BlobTableTest : public testing::Test {
 protected:
  Json write(std::uint16_t key, const std::string& value) {
    harness.send_packet(Direction::kOutbound,
                        build_packet({.source = make_endpoint("10.0.0.1", key),
                                      .destination = make_endpoint("203.0.113.9", 9),
                                      .payload = value}));
    return harness.take_events().at(0);
  }

  Harness harness{{make_blob_type()},
                  "[network]\nsubscriber_prefixes = ['10.0.0.0/8']\n[[function]]\ntype = 'blob'"};
};

TEST_F(BlobTableTest, GrowsShrinksAndSurvivesFailover) {
  std::string previous;
  for (const std::size_t size : {1, 20, 21, 100, 39, 0, 7}) {
    const std::string value(size, static_cast<char>('a' + size % 26));
    EXPECT_EQ(write(1, value)["previous"], previous);
    EXPECT_EQ(harness.count_rows("blob", "blobs"), (size + 19) / 20);
    harness.fail_over();
    previous = value;
  }
}

TEST_F(BlobTableTest, AFullTableKeepsTheOldValue) {
  write(1, std::string(60, 'a'));
  write(2, "old");
  EXPECT_EQ(write(2, std::string(41, 'b'))["is_written"], false);
  const Json result = write(2, std::string(40, 'b'));
  EXPECT_EQ(result["previous"], "old");
  EXPECT_EQ(result["is_written"], true);
}

TEST_F(BlobTableTest, RewritingEqualBytesProducesNoDelta) {
  write(1, std::string(70, 'a'));
  const std::size_t delta_byte_count = harness.count_delta_bytes();
  write(1, std::string(70, 'a'));
  EXPECT_EQ(harness.count_delta_bytes(), delta_byte_count);
  write(1, std::string(71, 'a'));
  EXPECT_LT(harness.count_delta_bytes() - delta_byte_count, 48);
}

}  // namespace
}  // namespace chainkeeper
