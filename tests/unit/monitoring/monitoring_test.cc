#include <gmock/gmock.h>
#include <httplib.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <future>

#include <nlohmann/json.hpp>

#include "base/monotonic_time.h"
#include "monitoring/json_log.h"
#include "monitoring/metrics_server.h"
#include "monitoring/process_metrics.h"
#include "support/raw_connection.h"

namespace chainkeeper {
namespace {

constexpr SocketAddress kAnyLoopbackPort{0x7f000001, 0};

httplib::Result scrape_metrics(const MetricsServer& server) {
  return httplib::Client("127.0.0.1", server.get_address().port).Get("/metrics");
}

TEST(MetricSetTest, GroupsSamplesAndEscapesLabels) {
  MetricSet metrics;
  metrics.add_sample("a_total", "A.", 1, {{"name", "q\"b\\n\n\xff"}});
  metrics.add_sample("b", "B.", 2);
  metrics.add_sample("a_total", "A.", 3, {{"name", "x"}, {"role", "y"}});
  EXPECT_EQ(metrics.format_text(), R"(# HELP chainkeeper_a_total A.
# TYPE chainkeeper_a_total counter
chainkeeper_a_total{name="q\"b\\n\n)"
                                   "\uFFFD"
                                   R"("} 1
chainkeeper_a_total{name="x",role="y"} 3
# HELP chainkeeper_b B.
# TYPE chainkeeper_b gauge
chainkeeper_b 2
)");
}

TEST(ProcessMetricsTest, CountsNoReplicaThatWasRemoved) {
  MetricSet metrics;
  add_node_metrics({.replicas = {{.is_empty = true}, {.is_empty = false}}}, metrics);
  EXPECT_THAT(metrics.format_text(), testing::HasSubstr("\nchainkeeper_store_replicas 1\n"));
}

TEST(MetricsServerTest, FormatsOffTheLoopAndNeverServesAnOldSnapshot) {
  MetricsServer server(kAnyLoopbackPort);
  EXPECT_FALSE(server.is_snapshot_requested());
  auto scrape = std::async(std::launch::async, scrape_metrics, std::cref(server));
  while (scrape.wait_for(1ms) != std::future_status::ready) {
    if (!server.is_snapshot_requested()) continue;
    server.publish_snapshot([loop_thread = std::this_thread::get_id()](MetricSet& metrics) {
      metrics.add_sample("on_loop_thread", "Test.", std::this_thread::get_id() == loop_thread);
    });
  }
  EXPECT_THAT(scrape.get()->body, testing::EndsWith("\nchainkeeper_on_loop_thread 0\n"));
  EXPECT_EQ(scrape_metrics(server)->status, 503);
}

TEST(MetricsServerTest, RefusesAPortThatAnotherServerUses) {
  const MetricsServer first(kAnyLoopbackPort);
  EXPECT_THAT([&] { const MetricsServer second(first.get_address()); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("already in use")));
}

TEST(MetricsServerTest, ClosesAConnectionWhoseRequestNeverEnds) {
  const MetricsServer server(kAnyLoopbackPort);
  const std::string text(4096, 'a');
  const std::vector<std::pair<std::string, std::string>> requests{
      {"GET /", text},
      {"GET /metrics HTTP/1.1\r\n", "X-Padding: " + text + "\r\n"},
      {"POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", "1000\r\n" + text + "\r\n"}};
  constexpr std::size_t kMaxByteCount = std::size_t{64} << 20U;  // Above the kernel's buffers.
  for (const auto& [start, repeated] : requests) {
    const RawConnection connection(server.get_address());
    ASSERT_TRUE(connection.send_text(start));
    std::size_t byte_count = 0;
    while (byte_count < kMaxByteCount && connection.send_text(repeated)) {
      byte_count += repeated.size();
    }
    EXPECT_LT(byte_count, kMaxByteCount) << start;
  }
}

TEST(MetricsServerTest, IdleConnectionsNeitherAccumulateNorPreventAScrape) {
  MetricsServer server(kAnyLoopbackPort);
  std::list<RawConnection> connections;
  for (int index = 0; index < 100; ++index) connections.emplace_back(server.get_address());
  auto scrape = std::async(std::launch::async, scrape_metrics, std::cref(server));
  while (scrape.wait_for(1ms) != std::future_status::ready) {
    if (server.is_snapshot_requested()) server.publish_snapshot([](MetricSet&) {});
  }
  const httplib::Result result = scrape.get();
  ASSERT_TRUE(result);
  EXPECT_EQ(result->status, 200);
  EXPECT_LE(std::ranges::count_if(connections, &RawConnection::is_open), 32);
}

TEST(JsonLogTest, WritesAnyMessageAsOneLine) {
  std::ostringstream stream;
  spdlog::logger logger("test", std::make_shared<spdlog::sinks::ostream_sink_st>(stream));
  logger.set_formatter(make_json_log_formatter("store \"0\""));
  logger.warn("{}", "a\n\"b\"\\\x01\xff");
  EXPECT_EQ(stream.str().find('\n'), stream.str().size() - 1);
  const auto line = nlohmann::json::parse(stream.str());
  EXPECT_EQ(line["level"], "warning");
  EXPECT_EQ(line["node"], "store \"0\"");
  EXPECT_EQ(line["message"], "a\n\"b\"\\\x01\uFFFD");
}

}  // namespace
}  // namespace chainkeeper
