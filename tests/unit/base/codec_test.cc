#include "base/codec.h"

#include <map>
#include <vector>

#include <gtest/gtest.h>

#include "base/node_id.h"

namespace chainkeeper {
namespace {

struct Sample {
  NodeId id;
  bool flag = false;
  std::optional<std::uint16_t> port;
  std::string name;
  std::vector<std::uint64_t> numbers;
  std::map<std::uint8_t, std::string> names;
  std::variant<std::uint8_t, SocketAddress> choice;

  friend bool operator==(const Sample&, const Sample&) = default;
};

Sample make_sample() {
  return {{7, {1, 2}}, true, 80, "name", {1, 2, 3}, {{1, "a"}, {2, ""}}, SocketAddress{3, 4}};
}

TEST(CodecTest, DecodesWhatItEncodes) {
  EXPECT_EQ(decode_from_bytes<Sample>(encode_to_bytes(make_sample())), make_sample());
}

TEST(CodecTest, RejectsEveryTruncation) {
  const SharedBytes bytes = encode_to_bytes(make_sample());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ByteReader reader(bytes.get_view().first(size));
    EXPECT_THROW(decode<Sample>(reader), DecodeError) << size;
  }
}

TEST(CodecTest, RejectsACountBeyondTheInputWithoutAllocatingForIt) {
  EXPECT_THROW(decode_from_bytes<std::vector<std::uint64_t>>(encode_to_bytes(~std::uint32_t{0})),
               DecodeError);
}

TEST(CodecTest, RejectsAnUnknownVariantIndex) {
  EXPECT_THROW(decode_from_bytes<decltype(Sample::choice)>(encode_to_bytes(std::uint64_t{2})),
               DecodeError);
}

TEST(CodecTest, DecodesSharedBytesAsSlicesThatOutliveTheInput) {
  SharedBytes input = encode_to_bytes(SharedBytes::copy_from(get_text_bytes("payload")));
  const auto slice = decode_from_bytes<SharedBytes>(input);
  EXPECT_EQ(slice.data(), input.data() + sizeof(std::uint32_t));
  input = {};
  EXPECT_EQ(get_text(slice.get_view()), "payload");
}

}  // namespace
}  // namespace chainkeeper
