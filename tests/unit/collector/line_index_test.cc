// A scan of a plain file through its LineIndex, while a collector changes that file.
#include <fstream>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "chainkeeper/config.h"
#include "collector/event_scanner.h"
#include "collector/line_hash.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;

class LineIndexTest : public testing::Test {
 protected:
  static constexpr int kLineCount = 60'000;  // They fill several blocks of the scanner.

  LineIndexTest() {
    write_lines(kLineCount);
    scan_event_lines(
        path, [](std::string_view) { return false; }, {}, &index_);
  }

  static std::string format_numbered_line(int number) {
    return fmt::format(R"({{"imsi":"{}","number":{}}})", number % 25'000, number);
  }

  void write_lines(int count) const {
    std::string lines;
    for (int number = 0; number < count; ++number) lines += format_numbered_line(number) + "\n";
    std::ofstream(path) << add_line_hashes(lines, /*offset=*/0);
  }

  std::vector<std::string> read_lines_of_imsi(const std::string& imsi) const {
    std::vector<std::string> lines;
    const std::uint64_t byte_count = scan_indexed_lines(
        path, index_, {{KeyField::kImsi, imsi}}, [](std::string_view) { return true; },
        [&](std::string_view line) { lines.emplace_back(line); });
    EXPECT_EQ(byte_count, file_size(path));
    return lines;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "events.jsonl";

 private:
  LineIndex index_;
};

TEST_F(LineIndexTest, ReadsTheHeaderTheLinesOfAKeyAndAllNewLines) {
  write_lines(kLineCount + 1);
  EXPECT_THAT(
      read_lines_of_imsi("7"),
      ElementsAre(format_numbered_line(0), format_numbered_line(7), format_numbered_line(25'007),
                  format_numbered_line(50'007), format_numbered_line(kLineCount)));
}

TEST_F(LineIndexTest, ReadsATruncatedFileWhole) {
  write_lines(10);
  EXPECT_EQ(read_lines_of_imsi("7").size(), 10);
}

TEST_F(LineIndexTest, NamesALineThatWasDamagedLater) {
  std::fstream(path).seekp(-40, std::ios::end) << 'x';
  EXPECT_THAT(
      [&] { read_lines_of_imsi("9999"); },
      testing::ThrowsMessage<InputError>(testing::HasSubstr(":60000: the file is damaged")));
}

}  // namespace
}  // namespace chainkeeper
