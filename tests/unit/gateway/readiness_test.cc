#include "gateway/readiness.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(ReadinessJudgeTest, KeepsALessPreferredRouteWhileTheWholeClusterStalls) {
  ReadinessJudge judge;
  const MonotonicTime start{100s};
  EXPECT_EQ(judge.judge_answers(0, 4, start), Readiness::kNone);
  EXPECT_EQ(judge.judge_answers(4, 4, start), Readiness::kFull);
  EXPECT_EQ(judge.judge_answers(0, 4, start + 29s), Readiness::kPartial);
  EXPECT_EQ(judge.judge_answers(0, 4, start + 30s), Readiness::kNone);
}

}  // namespace
}  // namespace chainkeeper
