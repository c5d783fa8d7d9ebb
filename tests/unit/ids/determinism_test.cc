// A result depends on no cache of a thread, and on no property of its host.
#include <cstdlib>
#include <random>
#include <thread>

#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kBodySignatureRule = make_rule("http", R"(file.data; content:"MALWARE";)");

// A new thread has no cached decoder and no match data.
void send_on_new_thread(Detector& detector, const HarnessInput& packet) {
  std::thread([&] { detector.send(packet); }).join();
}

std::string make_zstd_block(unsigned type, const std::string& data, bool is_last = false) {
  const std::size_t header = data.size() << 3U | type << 1U | (is_last ? 1 : 0);
  return std::string(get_text(get_bytes(header)).substr(0, 3)) + data;
}

const std::string kZstdMagic = "\x28\xb5\x2f\xfd";
const std::string kZstdSignatureFrame = kZstdMagic + "\x20\7" + make_zstd_block(0, "MALWARE", true);

// Sends each part of a response body in one segment, to a detector that stays on one thread and to
// one that starts afresh for each packet. Returns the alerts, which must be equal, as must the
// rows.
AlertCounts compare_warm_and_fresh(const std::string& coding,
                                   const std::vector<std::string>& parts) {
  Detector warm(kBodySignatureRule, {.partition_count = 1});
  Detector fresh(kBodySignatureRule, {.partition_count = 1});
  open_connection(warm);
  Connection connection = open_connection(fresh);
  std::vector<HarnessInput> packets{
      connection.make_next_segment(kOut, "GET / HTTP/1.1\r\n\r\n"),
      connection.make_next_segment(kIn,
                                   "HTTP/1.1 200 OK\r\nContent-Encoding: " + coding + "\r\n\r\n")};
  for (const std::string& part : parts) packets.push_back(connection.make_next_segment(kIn, part));
  for (const HarnessInput& packet : packets) {
    warm.send(packet);
    fresh.fail_over();
    send_on_new_thread(fresh, packet);
    EXPECT_EQ(warm.compute_state_digest(), fresh.compute_state_digest());
  }
  AlertCounts alerts = warm.take_alerts();
  EXPECT_EQ(alerts, fresh.take_alerts());
  return alerts;
}

std::string generate_text(std::mt19937& random, std::size_t size) {
  const unsigned alphabet_size = 2 + random() % 200;
  std::string text;
  while (text.size() < size) {
    if (text.size() > 50 && random() % 300 == 0) text += text.substr(random() % text.size(), 40);
    text += static_cast<char>(std::min(random() % alphabet_size, random() % alphabet_size));
  }
  return text;
}

// Ends a block after each `block_size` bytes, so that later ones can repeat a Huffman tree.
std::string compress_zstd_blocks(const std::string& text, std::size_t block_size, int level,
                                 bool declares_size) {
  std::string output(2 * text.size() + 1000, '\0');
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, level % 2);
  if (declares_size) ZSTD_CCtx_setPledgedSrcSize(context, text.size());
  ZSTD_outBuffer destination{output.data(), output.size(), 0};
  for (ZSTD_inBuffer source{text.data(), 0, 0}; source.size < text.size();) {
    source.size = std::min(source.size + block_size, text.size());
    ZSTD_compressStream2(context, &destination, &source, ZSTD_e_flush);
  }
  ZSTD_endStream(context, &destination);
  ZSTD_freeCCtx(context);
  return output.substr(0, destination.pos);
}

std::vector<std::string> cut_randomly(std::mt19937& random, const std::string& body) {
  std::vector<std::string> parts;
  for (std::size_t offset = 0; offset < body.size(); offset += parts.back().size()) {
    parts.push_back(body.substr(offset, 1 + random() % (random() % 2 == 0 ? 30 : body.size())));
  }
  return parts;
}

TEST(IdsDeterminismTest, ValidAndDamagedBodiesDecodeEquallyOnWarmAndFreshInstances) {
  for (unsigned seed = 0; seed < 400 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    const std::string coding =
        std::array{"gzip", "deflate", "raw deflate", "br", "zstd", "zstd", "zstd"}[seed % 7];
    SCOPED_TRACE(fmt::format("seed {}, {}", seed, coding));
    const std::string text = generate_text(random, 1 + random() % 3000) + "MALWARE";
    std::string body = coding == "zstd"
                           ? compress_zstd_blocks(text, 200 + random() % 2000, 3, seed % 2 == 0) +
                                 kZstdSignatureFrame
                           : compress_content(coding, text);
    if (coding == "zstd") body += compress_content(coding, generate_text(random, 1000));
    const bool is_damaged = random() % 4 != 0;
    if (is_damaged) {
      const std::size_t index = random() % (random() % 2 == 0 ? 8 : body.size());
      body[index] = static_cast<char>(body[index] ^ 1U << random() % 8);
    }
    if (is_damaged && coding == "zstd" && random() % 2 == 0) {
      // A frame with a random content size, whose last block may be empty.
      body.insert(0, kZstdMagic + '\x20' + static_cast<char>(random() % 256) +
                         make_zstd_block(0, text.substr(0, random() % 100)) +
                         make_zstd_block(0, text.substr(0, random() % 2), true));
    }
    const AlertCounts alerts = compare_warm_and_fresh(coding == "raw deflate" ? "deflate" : coding,
                                                      cut_randomly(random, body));
    if (!is_damaged) EXPECT_EQ(alerts, kOneAlert);
  }
}

TEST(IdsDeterminismTest, AZstdFrameWithAWrongContentSizeHidesNoLaterFrame) {
  const std::string frame =
      kZstdMagic + "\x20\x64" + make_zstd_block(0, "0123456789") + make_zstd_block(0, "", true);
  EXPECT_EQ(
      compare_warm_and_fresh("zstd", {frame.substr(0, 12), frame.substr(12), kZstdSignatureFrame}),
      kOneAlert);
}

TEST(IdsDeterminismTest, AZstdMatchBeyondTheWindowIsCopied) {
  const std::string text = (std::string(3997, '.') + "MAL").replace(4000 - 1100, 4, "WARE");
  std::string frame = kZstdMagic + "\0\0"s;
  for (std::size_t offset = 0; offset < text.size(); offset += 1000) {
    frame += make_zstd_block(0, text.substr(offset, 1000));
  }
  // One sequence that copies 4 bytes from the offset 1,100.
  const std::string last_block = make_zstd_block(2, decode_hex("000154000a014f04"), true);
  EXPECT_EQ(compare_warm_and_fresh("zstd", {frame.substr(0, 1400), frame.substr(1400, 1400),
                                            frame.substr(2800), last_block}),
            kOneAlert);
}

TEST(IdsDeterminismTest, ValidZstdFramesDecodeExactly) {
  Detector detector("");
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const std::string text = generate_text(random, 1 + random() % (seed % 3 == 0 ? 90000 : 4000));
    std::string digest(16, '\0');
    EVP_Digest(text.data(), text.size(), reinterpret_cast<std::uint8_t*>(digest.data()), nullptr,
               EVP_md5(), nullptr);
    detector.reload_rules(make_rule(
        "http", "file.data; to_md5; content:\"|" + boost::algorithm::hex(digest) + "|\";"));
    const std::string skippable_frame = "\x50\x2a\x4d\x18\2\0\0\0ab"s;
    const std::string body = compress_zstd_blocks(text, 300 + random() % text.size(),
                                                  1 + static_cast<int>(seed % 9), seed % 2 == 0);
    play_conversation(detector, {"GET / HTTP/1.1\r\n\r\n",
                                 make_http_message("HTTP/1.1 200 OK\r\nContent-Encoding: zstd\r\n",
                                                   skippable_frame + body)});
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << "seed " << seed;
    detector.advance_time(std::chrono::seconds(10));
  }
}

// libzstd rejects a single damaged stream on every CPU, and one of four only without BMI2.
TEST(IdsDeterminismTest, ADamagedHuffmanStreamHidesNoLaterFrame) {
  const std::string tree = "\x80\x10";  // The symbols 0 and 1 have one bit each.
  // Each stream has a literal more than the header declares.
  const std::string one_stream = decode_hex("42c000") + tree + "\x2a\0"s;
  const std::string four_streams = decode_hex("060103") + tree + "\1\0\1\0\1\0\x2a\x2a\x2a\x2a\0"s;
  for (const std::string& block : {one_stream, four_streams}) {
    EXPECT_EQ(
        compare_warm_and_fresh(
            "zstd", {kZstdMagic + "\0\0"s + make_zstd_block(2, block, true), kZstdSignatureFrame}),
        kOneAlert);
  }
}

TEST(IdsDeterminismTest, APatternsHeapLimitIgnoresEarlierSearches) {
  const std::string rules =
      make_rule("udp", R"(dsize:>1000; pcre:"/^(?:a|b)*c/";)") +
      make_rule("udp", R"(dsize:<1000; pcre:"/(*LIMIT_HEAP=32)^(?:a|b)*c/";)", 2);
  Detector detector(rules);
  const auto send_short_datagram = [&] { detector.send_udp(std::string(200, 'a') + "c"); };
  std::thread(send_short_datagram).join();
  const AlertCounts fresh_alerts = detector.take_alerts();
  detector.send_udp(std::string(1400, 'a') + "c");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  send_short_datagram();
  EXPECT_EQ(detector.take_alerts(), fresh_alerts);
}

TEST(IdsDeterminismTest, TheLibrariesThatNodesCompareIncludeTheMagicDatabase) {
  const FunctionRegistry registry = get_builtin_functions();
  const FunctionType& type = *std::ranges::find(registry, "ids", &FunctionType::name);
  ASSERT_TRUE(type.describe_libraries);
  EXPECT_THAT(type.describe_libraries(),
              testing::AllOf(testing::HasSubstr("zstd "s + ZSTD_versionString()),
                             testing::ContainsRegex("database 0*[1-9a-f]")));
}

// Exits with 0 if the date of a Windows shortcut, 2024-01-01 02:00 UTC, is described as in UTC.
[[noreturn]] void describe_shortcut_and_exit() {
  const std::uint64_t file_time = (1704074400ULL + 11644473600ULL) * 10'000'000;
  const std::string date(get_text(get_bytes(file_time)));
  const std::string shortcut =
      decode_hex("4c0000000114020000000000c0000000000000460000000020000000") + date + date + date +
      std::string(32, '\0');
  Detector detector(make_rule("http", R"(file.magic; content:"ctime=Mon Jan  1 02:00:00 2024";)"));
  play_conversation(detector,
                    {"GET / HTTP/1.1\r\n\r\n", make_http_message("HTTP/1.1 200 OK\r\n", shortcut)});
  std::_Exit(detector.take_alerts() == kOneAlert ? 0 : 1);
}

TEST(IdsDeterminismTest, FileMagicIgnoresTheHostsTimeZone) {
  // This style starts the program again, which then repeats the test up to EXPECT_EXIT.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  if (!testing::internal::InDeathTestChild()) setenv("TZ", "JST-9", 1);  // NOLINT(*-mt-unsafe)
  EXPECT_EXIT(describe_shortcut_and_exit(), testing::ExitedWithCode(0), "");
  setenv("TZ", "UTC0", 1);  // NOLINT(*-mt-unsafe)
}

}  // namespace
}  // namespace chainkeeper::ids_testing
