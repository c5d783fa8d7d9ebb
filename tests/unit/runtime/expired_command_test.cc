#include "runtime/expired_command.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(ExpiredCommandTest, OnlyAnOldCommandOrReleaseWhoseSenderAskedForItLosesItsEffect) {
  const Time now{std::chrono::hours(1)};
  const std::vector<std::uint8_t> body = make_command_body(1, R"({"action": "a"})");
  ASSERT_EQ(body.size(), sizeof(IpAddress));
  for (const RecordKind kind :
       {RecordKind::kCommand, RecordKind::kRelease, RecordKind::kOutboundPacket}) {
    ByteWriter records;
    std::ranges::copy(body,
                      append_record(records, kind, now - 2 * kMaxCommandWait, body.size()).begin());
    for (const Time time : {now - kMaxCommandWait + Duration{1}, now - kMaxCommandWait}) {
      const MutableByteView copy = append_record(records, kind, now, body.size());
      std::ranges::copy(body, copy.begin());
      start_command_expiry(copy.data(), time);
    }
    EXPECT_TRUE(mark_expired_commands(records.get_view(), now - Duration{1}).empty());
    const std::vector<std::uint8_t> marked = mark_expired_commands(records.get_view(), now);
    ASSERT_EQ(marked.empty(), is_packet(kind));
    if (marked.empty()) continue;
    ByteReader reader(marked);
    for (int index = 0; index < 2; ++index) {
      const Record record = read_record(reader);
      EXPECT_TRUE(record.kind == kind && std::ranges::equal(record.body, body));
    }
    const Record expired = read_record(reader);
    EXPECT_EQ(expired.kind, RecordKind::kCommand);
    EXPECT_EQ(expired.body[0], kNoFunctionId);
    EXPECT_EQ(split_command_body(expired.body).command, "");
    EXPECT_TRUE(reader.is_at_end());
  }
}

}  // namespace
}  // namespace chainkeeper
