#include "launcher/kept_programs.h"

#include <fcntl.h>

#include <future>

#include <gtest/gtest.h>

#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

// A child that inherits the descriptor of the copy keeps that program from being executed.
TEST(KeptProgramsTest, CopyHasNoDescriptorThatAChildWouldInherit) {
  const TemporaryDirectory directory;
  const std::filesystem::path programs = std::filesystem::canonical(directory.get_path()) / "kept";
  auto copy = std::async(std::launch::async, [&] { keep_running_program(programs, BuildId{1}); });
  while (copy.wait_for(std::chrono::seconds{0}) != std::future_status::ready) {
    for (const std::filesystem::path& link : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code error;
      if (read_symlink(link, error).parent_path() != programs) continue;
      ASSERT_NE(fcntl(std::stoi(link.filename()), F_GETFD), 0);
    }
  }
  copy.get();
  const std::filesystem::path path = programs / to_string(BuildId{1});
  EXPECT_EQ(file_size(path), std::filesystem::file_size("/proc/self/exe"));
  EXPECT_EQ(status(path).permissions(), std::filesystem::status("/proc/self/exe").permissions());
}

}  // namespace
}  // namespace chainkeeper
