#include "unit/format/golden.h"

#include <filesystem>
#include <fstream>

#include <gtest/gtest.h>

namespace chainkeeper {

void FormatDescription::add_bytes(std::string_view label, ByteView bytes) {
  add_line(label, fmt::format("{:02x}", fmt::join(bytes, "")));
}

void FormatDescription::add_line(std::string_view label, std::string_view value) {
  text_ += fmt::format("{}: {}\n", label, value);
}

void FormatDescription::expect_golden(std::string_view name, std::uint32_t version) const {
  const std::string path =
      fmt::format(SOURCE_DIRECTORY "/tests/unit/format/golden/{}-{}.txt", name, version);
  if (secure_getenv("CHAINKEEPER_WRITE_GOLDEN") != nullptr && !std::filesystem::exists(path)) {
    std::ofstream(path) << text_;
  }
  std::ifstream file(path);
  EXPECT_EQ(text_, std::string(std::istreambuf_iterator<char>(file), {}))
      << "The format differs from " << path
      << ". Increase its version, and run this test with CHAINKEEPER_WRITE_GOLDEN=1.";
}

}  // namespace chainkeeper
