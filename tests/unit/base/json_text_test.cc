#include "base/json_text.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace chainkeeper {
namespace {

TEST(JsonTextTest, ReplacesInvalidUtf8) {
  EXPECT_EQ(format_json_line("a\xff\n"), "\"a\xef\xbf\xbd\\n\"");
}

TEST(JsonTextTest, EqualsTheLibraryOutputForEveryTypeAndByte) {
  nlohmann::json value = nlohmann::json::parse(
      R"({"numbers": [0, -1, 1.5], "null": null, "empty": {}, "max": 18446744073709551615,
          "nested": {"true": true, "false": false, "negative": -7, "float": 2.0, "": ""}})");
  for (int byte = 0; byte <= UINT8_MAX; ++byte) {
    const std::string text{'a', static_cast<char>(byte)};
    value[text] = text;
  }
  EXPECT_EQ(format_json_line(value),
            value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace
}  // namespace chainkeeper
