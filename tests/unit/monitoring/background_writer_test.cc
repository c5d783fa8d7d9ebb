#include "monitoring/background_writer.h"

#include <fcntl.h>

#include <future>

#include <gmock/gmock.h>

#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

TEST(BackgroundWriterTest, DropsAndCountsWritesBeyondItsLimitAndKeepsTheOrder) {
  std::promise<void> release;
  std::vector<int> order;
  BackgroundWriter writer(/*max_byte_count=*/30);
  ASSERT_TRUE(writer.post_write(10, [future = release.get_future().share()] { future.wait(); }));
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(writer.post_write(10, [&order, index] { order.push_back(index); }), index < 2);
  }
  EXPECT_FALSE(writer.wait_for_writes(1ms));
  release.set_value();
  ASSERT_TRUE(writer.wait_for_writes(60s));
  EXPECT_THAT(order, testing::ElementsAre(0, 1));
  EXPECT_EQ(writer.get_lost_count(), 3);
  EXPECT_NO_THROW(writer.throw_if_failed());
}

TEST(BackgroundWriterTest, ReportsAFullDisk) {
  const FileDescriptor file(check_system_call(open("/dev/full", O_WRONLY), "/dev/full"));
  BackgroundWriter writer(/*max_byte_count=*/100);
  ASSERT_TRUE(writer.post_text(file.get(), "text"));
  ASSERT_TRUE(writer.wait_for_writes(60s));
  EXPECT_EQ(writer.get_lost_count(), 1);
  EXPECT_THAT([&] { writer.throw_if_failed(); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("No space")));
}

}  // namespace
}  // namespace chainkeeper
