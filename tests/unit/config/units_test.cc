#include "config/units.h"

#include <gtest/gtest.h>

#include "base/monotonic_time.h"
#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

TEST(UnitsTest, ParsesDecimalValuesExactly) {
  EXPECT_EQ(parse_duration("150ms"), 150ms);
  EXPECT_EQ(parse_duration("0.3s"), 300ms);
  EXPECT_EQ(parse_duration("1.5 h"), 5400s);
  EXPECT_EQ(parse_duration("365d"), 365 * 86400s);
  EXPECT_EQ(parse_byte_count("1500"), 1500);
  EXPECT_EQ(parse_byte_count("256kB"), 256000);
  EXPECT_EQ(parse_byte_count("1MiB"), 1048576);
  EXPECT_EQ(parse_bits_per_second("1.5Gbit/s"), 1500000000);
}

TEST(UnitsTest, AcceptsCommonSpellings) {
  EXPECT_EQ(parse_duration("5min"), 300s);
  EXPECT_EQ(parse_duration("2 hours"), 7200s);
  EXPECT_EQ(parse_byte_count("256KB"), 256000);
  EXPECT_EQ(parse_bits_per_second("50 Mbps"), 50000000);
  EXPECT_EQ(parse_bits_per_second("1Gb/s"), 1000000000);
}

TEST(UnitsTest, RejectsAmbiguousAndOutOfRangeValues) {
  for (const char* text : {"", "5", "s", "-1s", "1.s", "1.2.3s", "1e3s", "366d", "0.1ns",
                           "999999999999999999999d", "9999999999999999999999999999999999999999s"}) {
    EXPECT_THROW(parse_duration(text), InputError) << text;
  }
  for (const char* text : {"1mb", "1Kb", "1Mbit", "1025TiB"}) {
    EXPECT_THROW(parse_byte_count(text), InputError) << text;
  }
  for (const char* text : {"50", "50MB/s", "50MBps", "50mbps"}) {
    EXPECT_THROW(parse_bits_per_second(text), InputError) << text;
  }
}

}  // namespace
}  // namespace chainkeeper
