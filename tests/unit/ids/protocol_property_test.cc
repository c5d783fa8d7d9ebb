// Any cut, reordering or retransmission of a stream, and a failover at any packet, give the alerts
// of the stream in one segment. CHAINKEEPER_SEED_COUNT sets the number of seeds.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <iterator>
#include <random>
#include <set>
#include <thread>

#include "protocol_fixture.h"
#include "support/seed_count.h"

namespace chainkeeper::ids_testing {
namespace {

class ProtocolScenario {
 public:
  explicit ProtocolScenario(std::uint64_t seed) : random_(seed) {}

  std::string draw_rules(const std::vector<std::vector<std::string>>& keyword_groups) {
    std::vector<std::string> options(30);
    for (std::string& item : options) {
      const std::vector<std::string> keywords = draw_item(keyword_groups);
      if (draw_number(0, 5) == 0) item = draw_checks();
      for (std::size_t count = draw_number(0, 3) == 0 ? 2 : 1; count > 0; --count) {
        item += draw_item(keywords);
        item += draw_checks();
      }
    }
    return make_numbered_rules("tcp", options);
  }

  Conversation draw_http_conversation() {
    Conversation streams(2);
    for (std::size_t count = draw_number(1, 4); count > 0; --count) {
      const auto method = draw_item<std::string>({"POST", "PUT", "HEAD"});
      streams[0] += draw_http_message(fmt::format("{} /{} HTTP/1.1\r\n", method, draw_text(30)));
      if (draw_number(0, 4) == 0) streams[1] += "HTTP/1.1 100 Continue\r\n\r\n";
      const std::string response = draw_http_message("HTTP/1.1 200 OK\r\n");
      streams[1] += method == "HEAD" ? response.substr(0, response.find("\r\n\r\n") + 4) : response;
    }
    // The close may cut the last message short.
    for (std::string& stream : streams)
      stream.resize(stream.size() - draw_item<std::size_t>({0, 0, 9}));
    return streams;
  }

  Conversation draw_http2_conversation() {
    Conversation streams{kHttp2ClientPreface, make_http2_frame(4, 0, 0, "")};
    for (std::string& stream : streams) {
      for (const char stream_id : {1, 3}) {
        stream +=
            make_http2_frame(1, 4, stream_id,
                             "\x88" + make_hpack_field(":path", draw_text(30)) +
                                 (stream_id == 1 ? make_hpack_field("x", draw_text(30)) : "\xbf"));
      }
      for (int count = 0; count < 8; ++count) {
        stream += make_http2_frame(0, count == 7 ? 9 : 8, draw_item<char>({1, 3}),
                                   "\2" + draw_text(60) + "ab");
      }
    }
    return streams;
  }

  Conversation draw_tls_conversation() {
    std::string certificate = kEvilCertificate;
    certificate.replace(certificate.rfind("evil.example"), 12, draw_text(12, 12));
    const std::string ciphertext = "\x17\3\3" + add_length(2, draw_text(99));
    return {make_client_hello(draw_text(30), draw_number(20, 2000)) + ciphertext,
            make_tls_records(make_server_handshake(certificate), draw_number(1, 600)) + ciphertext};
  }

  // Returns the number of alerts.
  std::size_t expect_equal_alerts(const std::string& rules, const Conversation& streams) {
    Detector detector(rules, {.settings = "body_depth = 1024", .partition_count = 1});
    const auto expected = play_streams(detector, streams, /*is_disturbed=*/false);
    for (int count = 0; count < 4; ++count) {
      std::vector<std::string> differences;
      std::ranges::set_symmetric_difference(play_streams(detector, streams, /*is_disturbed=*/true),
                                            expected, std::back_inserter(differences));
      EXPECT_EQ(differences, std::vector<std::string>{}) << rules;
    }
    return expected.size();
  }

 private:
  std::size_t draw_number(std::size_t minimum, std::size_t maximum) {
    return minimum + random_() % (maximum - minimum + 1);
  }

  template <typename Item>
  Item draw_item(const std::vector<Item>& items) {
    return items[draw_number(0, items.size() - 1)];
  }

  std::string draw_text(std::size_t max_size, std::size_t min_size = 1) {
    std::string text(draw_number(min_size, max_size), '\0');
    for (char& character : text) character = static_cast<char>('a' + draw_number(0, 3));
    return text;
  }

  std::string draw_checks() {
    std::string checks;
    for (std::size_t count = draw_number(1, 3); count > 0; --count) {
      const auto format = draw_item<std::string>(
          {R"(content:"{}";)", R"(content:"{}"; nocase;)", R"(content:"{}"; distance:{};)",
           R"(content:"{}"; within:{};)", R"(content:"{}"; depth:{};)",
           R"(content:"{}"; offset:{};)", R"(content:"{}"; distance:-{};)",
           R"(content:"{}"; endswith;)", R"(content:!"ab{}";)", R"(content:!"{}"; within:{};)",
           R"(pcre:"/{}[ab]c/";)", R"(pcre:"/^.{}/R";)", R"(pcre:"/{}.*?dd/R";)",
           R"(pcre:"/{}$/";)", "isdataat:{1},relative;", "isdataat:!{1},relative;",
           "byte_test:1,>,98,{1},relative;", "byte_jump:1,{1},relative;"});
      const std::string text = draw_text(4);
      checks += fmt::format(fmt::runtime(format), text, draw_number(4, 40));
    }
    return checks;
  }

  std::string draw_http_message(std::string head) {
    const auto coding =
        draw_item<std::string>({"identity", "identity", "gzip", "deflate", "br", "zstd"});
    head += fmt::format("Content-Encoding: {}\r\nX: {}\r\n", coding, draw_text(40));
    const std::string body =
        compress_content(coding, draw_text(draw_item<std::size_t>({20, 200, 1500}), 0));
    return make_http_message(head, body, draw_item<std::size_t>({0, 0, 7, 100}));
  }

  std::vector<HarnessInput> draw_segments(const Connection& connection, Direction direction,
                                          std::string_view stream) {
    const auto max_size = draw_item<std::size_t>({3, 30, 300});
    std::vector<HarnessInput> segments;
    const auto add_segment = [&](std::size_t offset) {
      const std::string_view payload = stream.substr(offset, draw_number(1, max_size));
      segments.push_back(
          connection.make_segment(direction, static_cast<std::int64_t>(offset), payload));
      return payload.size();
    };
    for (std::size_t offset = 0; offset < stream.size();) {
      offset += add_segment(offset);
      if (draw_number(0, 9) == 0) add_segment(draw_number(0, stream.size() - 1));
    }
    for (std::size_t count = draw_item<std::size_t>({0, 3, 50}); count > 0; --count) {
      const std::size_t index = draw_number(0, segments.size() - 1);
      std::swap(segments[index],
                segments[std::min(index + draw_number(1, 9), segments.size() - 1)]);
    }
    return segments;
  }

  // Returns the alerts, without the fields that identify a packet or a flow.
  std::multiset<std::string> play_streams(Detector& detector, const Conversation& streams,
                                          bool is_disturbed) {
    Connection connection = open_connection(detector);
    for (const Direction direction : {kOut, kIn}) {
      const std::string& stream = streams[static_cast<std::size_t>(direction)];
      const std::vector segments = is_disturbed
                                       ? draw_segments(connection, direction, stream)
                                       : std::vector{connection.make_segment(direction, 0, stream)};
      for (const HarnessInput& segment : segments) {
        // A new thread has no cached decompressor, like the instance that takes over.
        if (is_disturbed && draw_number(0, segments.size() / 8) == 0) {
          detector.fail_over();
          std::jthread([&] { EXPECT_TRUE(detector.send(segment).is_forwarded); }).join();
        } else {
          EXPECT_TRUE(detector.send(segment).is_forwarded);
        }
      }
      connection.sent_byte_counts[static_cast<std::size_t>(direction)] = std::ssize(stream);
    }
    for (const Direction direction : {kOut, kIn}) {
      detector.send(connection.make_next_segment(direction, "", kTcpFin | kTcpAck));
    }
    detector.advance_time(std::chrono::hours(3));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
    std::multiset<std::string> alerts;
    for (Json& alert : detector.take_events_of("alert")) {
      for (const char* field : {"timestamp", "sequence", "flow_id"}) alert.erase(field);
      alerts.insert(alert.dump());
    }
    return alerts;
  }

  std::mt19937_64 random_;
};

void check_protocol_seeds(Conversation (ProtocolScenario::*draw_conversation)(),
                          const std::vector<std::vector<std::string>>& keyword_groups) {
  const std::size_t seed_count = get_seed_count(60);
  std::size_t alert_count = 0;
  for (std::size_t seed = 0; seed < seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ProtocolScenario scenario(seed);
    const std::string rules = scenario.draw_rules(keyword_groups);
    alert_count += scenario.expect_equal_alerts(rules, (scenario.*draw_conversation)());
  }
  EXPECT_GT(alert_count, seed_count);
}

const std::vector<std::vector<std::string>> kHttpKeywordGroups{
    {"http.uri;", "http.header;", "http.request_body;", "http.request_body; to_lowercase;"},
    {"http.start;", "http.response_body;"},
    {"file.data;"}};

TEST(IdsProtocolPropertyTest, HttpAlertsDoNotDependOnSegmentsOrFailovers) {
  check_protocol_seeds(&ProtocolScenario::draw_http_conversation, kHttpKeywordGroups);
}

TEST(IdsProtocolPropertyTest, Http2AlertsDoNotDependOnSegmentsOrFailovers) {
  check_protocol_seeds(&ProtocolScenario::draw_http2_conversation, kHttpKeywordGroups);
}

TEST(IdsProtocolPropertyTest, TlsAlertsDoNotDependOnSegmentsOrFailovers) {
  check_protocol_seeds(
      &ProtocolScenario::draw_tls_conversation,
      {{"tls.sni;", "ja3.hash;"}, {"tls.certs;", "tls.cert_subject;", "ja3s.hash;"}});
}

}  // namespace
}  // namespace chainkeeper::ids_testing
