// Protocol detection, and the files in SMTP, SMB and NFS.
#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

TEST(IdsFileProtocolTest, DetectsEachProtocolOnAnyPort) {
  const std::vector<std::pair<std::string, std::string>> starts{
      {"http1", "get /"},
      {"http2", kHttp2ClientPreface},
      {"tls", "\x16\3\1"},
      {"ssh", "SSH-2.0-"},
      {"smtp", "ehlo "},
      {"ftp", "USER "},
      {"smb", "\0\0\0\x50\xfeSMB"s},
      {"dcerpc", "\5\0\x0b\3\x10\0\0\0"s},
      {"dns", "\0\x20id\1\0\0\1\0\0\0\0\0\0"s},
      {"failed", "\1"}};
  for (const auto& [protocol, expected_start] : starts) {
    for (const auto& [other, start] : starts) {
      SCOPED_TRACE(fmt::format("a rule for {} on {}", protocol, other));
      // SMB carries DCERPC.
      const int count = protocol == other || (protocol == "dcerpc" && other == "smb") ? 1 : 0;
      expect_alert_counts(protocol, {start + "evil"}, {{R"(content:"evil";)", count}});
      expect_alert_counts(
          "tcp", {start + "evil"},
          {{fmt::format(R"(app-layer-protocol:!{}; content:"evil";)", protocol), 1 - count}});
    }
  }
}

TEST(IdsFileProtocolTest, DecodesTheAttachmentsOfEachMail) {
  const std::string mail =
      "Content-Type: multipart/mixed;\r\n boundary=\"a\"\r\n\r\n--a\r\n\r\ntext\r\n"
      "--a\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n"
      "--b\r\nContent-Type: x/y; name=a.exe\r\nContent-Transfer-Encoding: BASE64\r\n\r\n"
      "TVpl\r\ndmls\r\n--b--\r\n--a--\r\n";
  expect_alert_counts(
      "smtp",
      {"EHLO a\r\nDATA\r\n" + mail + ".\r\nBDAT 9\r\n" + mail.substr(0, 9) +
       fmt::format("BDAT {} LAST\r\n", mail.size() - 9) + mail.substr(9) +
       "data\r\nContent-Disposition: attachment; filename=b\r\n\r\n..\r\n.\r\nQUIT\r\n"},
      {{R"(file.data; content:"MZevil"; bsize:6; fileext:exe;)", 2},
       {R"(file.data; content:"text";)", 0},
       {R"(file.data; content:".|0d 0a|"; bsize:3;)", 1}});
}

TEST(IdsFileProtocolTest, MatchesTheDataOfSmbReadsAndWrites) {
  // `fields` maps offsets to bytes. The data is at offset 120.
  const auto make_message = [](const std::string& magic, const std::map<int, char>& fields) {
    std::string message = magic + std::string(116, '\0') + "evil padding";
    for (const auto& [offset, value] : fields) message[offset] = value;
    return add_length(4, message);
  };
  expect_alert_counts("smb",
                      {make_message("\xffSMB", {{4, 0x2f}, {53, 4}, {55, 120}}) +
                           make_message("\xfeSMB", {{12, 9}, {66, 120}, {68, 4}}),
                       make_message("\xffSMB", {{4, 0x2e}, {43, 4}, {45, 120}}) +
                           make_message("\xfeSMB", {{12, 5}, {66, 120}, {68, 4}}) +
                           make_message("\xfeSMB", {{12, 8}, {66, 120}, {68, 4}})},
                      {{R"(file.data; content:"evil"; bsize:4;)", 4}});
}

TEST(IdsFileProtocolTest, MatchesTheDataOfNfsReadsAndWrites) {
  const auto make_message = [](std::vector<std::uint32_t> words,
                               const std::vector<std::uint32_t>& further_words) {
    words.insert(words.end(), further_words.begin(), further_words.end());
    return "\x80" + add_length(3, decode_hex(fmt::format("{:08x}", fmt::join(words, ""))) +
                                      add_length(4, "evil!") + "pad");
  };
  const std::vector<std::uint32_t> reply{9, 1, 0, 0, 0, 0, 0};
  Detector detector(make_rule("nfs", R"(file.data; content:"evil!"; bsize:5;)"));
  play_conversation(detector,
                    {make_message({9, 0, 2, 100003, 3, 7, 0, 0, 0, 0}, {4, 1, 0, 0, 5, 0}) +
                         make_message({9, 0, 2, 100003, 4, 1, 1, 4, 0, 0, 0},
                                      {0, 1, 2, 22, 0, 38, 0, 0, 0, 0, 0, 0, 0}),
                     make_message(reply, {0, 5, 1}) + make_message(reply, {0, 2, 22, 0, 25, 0, 1}) +
                         make_message(reply, {0, 1, 10, 0})},
                    /*segment_size=*/7, /*port=*/2049);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 4}}));
}

TEST(IdsFileProtocolTest, MatchesTheDataOfNfsReadsAndWritesOverUdp) {
  const auto make_message = [](const std::vector<std::uint32_t>& words) {
    return decode_hex(fmt::format("{:08x}", fmt::join(words, ""))) + add_length(4, "evil!") + "pad";
  };
  const std::string write = make_message({9, 0, 2, 100003, 3, 7, 0, 0, 0, 0, 4, 1, 0, 0, 5, 0});
  const std::string read_reply = make_message({9, 1, 0, 0, 0, 0, 0, 0, 5, 1});
  Detector detector(make_rule("nfs", R"(file.data; content:"evil!"; bsize:5;)") +
                    make_rule("nfs", R"(content:"pad";)", 2));
  detector.send_udp(read_reply, kServer, {kClient.address, 1}, kIn);
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  detector.send_udp(write);
  detector.fail_over();
  detector.send_udp(read_reply, kServer, kClient, kIn);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}, {2, 2}}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
