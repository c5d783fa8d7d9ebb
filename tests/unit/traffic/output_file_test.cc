#include "traffic/output_file.h"

#include <gtest/gtest.h>

#include <random>

#include "launcher/interrupt.h"
#include "traffic/mapped_file.h"

namespace chainkeeper {
namespace {

// The sizes cover direct writes, and writes after a flush that left the offset unaligned.
TEST(OutputFileTest, WritesEveryByteOfALargeFileInOrder) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "output";
  std::mt19937_64 random(1);
  std::vector<std::uint64_t> words(std::size_t{11} << 20U);
  std::ranges::generate(words, random);
  const std::string_view content(reinterpret_cast<const char*>(words.data()), words.size() * 8);
  {
    OutputFile file(path);
    const std::size_t flush_offset = (std::size_t{78} << 20U) + 1;
    for (std::string_view rest = content.substr(0, flush_offset); !rest.empty();) {
      const std::string_view part = rest.substr(0, random() % (std::size_t{1} << random() % 24));
      file.write(part);
      rest.remove_prefix(part.size());
    }
    file.flush();
    EXPECT_EQ(std::filesystem::file_size(path), flush_offset);
    file.write(content.substr(flush_offset));
  }
  EXPECT_TRUE(get_text(MappedFile(path).get_view()) == content);
}

TEST(OutputFileTest, ReportsAFullDiskAtTheFlush) {
  for (const std::size_t byte_count : {std::size_t{1}, std::size_t{9} << 20U}) {
    OutputFile file("/dev/full");
    file.write(std::string(byte_count, 'x'));
    EXPECT_THROW(file.flush(), std::system_error);
  }
}

}  // namespace
}  // namespace chainkeeper
