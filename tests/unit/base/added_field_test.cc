// Three releases of one message. The reference for each encoding is a struct without added fields.
#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/codec.h"

namespace chainkeeper {
namespace {

struct ItemOfVersion7 {
  std::uint16_t first = 0;
  std::string last;
};

struct ItemOfVersion9 {
  std::uint16_t first = 0;
  AddedField<9, std::string> label;
  AddedField<8, std::uint32_t> weight;
  std::string last;
};

template <typename Item>
struct MessageWith {
  std::vector<Item> items;
  std::map<int, std::optional<Item>> by_number;
  std::variant<int, Item> choice;
};

template <typename Item>
MessageWith<Item> make_message() {
  const Item item{.first = 1, .last = "text"};
  return {{item, item}, {{3, item}, {4, std::nullopt}}, item};
}

template <typename T>
std::string encode_as_text(const T& value) {
  return std::string(get_text(encode_to_bytes(value).get_view()));
}

TEST(AddedFieldTest, DefaultsGiveTheOlderFormatInBothDirections) {
  const auto old_message = make_message<ItemOfVersion7>();
  const auto decoded = decode_from_bytes<MessageWith<ItemOfVersion9>>(encode_to_bytes(old_message));
  EXPECT_EQ(get_needed_version(decoded), 7);
  EXPECT_EQ(decoded.items.at(1).last, "text");
  EXPECT_EQ(encode_as_text(decoded), encode_as_text(old_message));
}

TEST(AddedFieldTest, OtherValuesFollowTheOlderFormatByVersion) {
  auto message = make_message<ItemOfVersion9>();
  message.by_number[3]->weight.value = 5;
  std::string expected = encode_as_text(
      std::pair(make_message<ItemOfVersion7>(), std::array<std::uint32_t, 4>{0, 0, 5, 0}));
  EXPECT_EQ(get_needed_version(message), 8);
  EXPECT_EQ(encode_as_text(message), expected);

  std::get<1>(message.choice).label.value = "new";
  expected += encode_as_text(std::array<std::string, 4>{"", "", "", "new"});
  EXPECT_EQ(get_needed_version(message), 9);
  EXPECT_EQ(encode_as_text(message), expected);
  const auto decoded = decode_from_bytes<decltype(message)>(encode_to_bytes(message));
  EXPECT_EQ(decoded.by_number.at(3)->weight.value, 5);
  EXPECT_EQ(std::get<1>(decoded.choice).label.value, "new");

  expected.pop_back();
  EXPECT_THROW(
      decode_from_bytes<decltype(message)>(SharedBytes::copy_from(get_text_bytes(expected))),
      DecodeError);
}

TEST(ProtocolVersionTest, AcceptsOnlyAPeerWithACommonVersion) {
  using std::string_view_literals::operator""sv;
  const auto check_peer = [](std::string_view magic) {
    check_protocol_magic(load_unaligned<std::uint64_t>(get_text_bytes(magic).data()), "the peer");
  };
  EXPECT_NO_THROW(check_peer("CHKEEP\x07\x00"sv));
  EXPECT_NO_THROW(check_peer("CHKEEP\x08\x01"sv));
  EXPECT_NO_THROW(check_peer("CHKEEP\x09\x01"sv));
  for (const std::string_view magic :
       {"CHKEEP\x06\x00"sv, "CHKEEP\x09\x00"sv, "CHKEEP\x0a\x01"sv, "OTHERS\x07\x00"sv}) {
    EXPECT_THROW(check_peer(magic), DecodeError) << magic;
  }
}

}  // namespace
}  // namespace chainkeeper
