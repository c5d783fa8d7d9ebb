// The input continues the valid start of a protocol. It is sent whole and in small segments, and as
// the frames of QUIC packets. The detector must throw no exception and free all of its state, and
// unless a parser gives up, the segments must raise every alert of the whole stream.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "unit/ids/protocol_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

std::string make_buffer_rules() {
  std::vector<std::string> options{
      R"(file.data; content:"a"; content:"b"; distance:2; content:!"c"; within:3;)",
      R"(content:"a"; http.method; content:"P";)", "app-layer-event:http.missing_host_header;",
      "tls.version:1.2;", "tls_cert_notafter:>2030;"};
  for (const char* keyword :
       {"http.uri", "http.host", "http.header", "http.header_names", "http.start",
        "http.request_header", "http.response_line", "file.name", "tls.sni", "tls.alpn", "ja3.hash",
        "ja3s.hash", "tls.certs", "tls.cert_subject", "quic.sni", "ssh.software", "dns.query"}) {
    options.push_back(fmt::format(R"({}; content:"a";)", keyword));
  }
  return make_numbered_rules("ip", options);
}

// Each is a direction and a valid stream, which the input overwrites from some offset on.
std::vector<std::pair<Direction, std::string>> make_valid_streams() {
  const std::string multipart = "Content-Type: multipart/a; boundary=b\r\n";
  const std::string part =
      "--b\r\nContent-Type: a; name=a\r\nContent-Transfer-Encoding: "
      "base64\r\n\r\nYWFhYg==\r\n--b--";
  std::vector<std::pair<Direction, std::string>> streams{
      {kOut,
       make_http_message("POST http://a:1/%u0061/../a?%61 HTTP/1.1\r\n" + multipart, part, 33)},
      {kOut, kHttp2ClientPreface +
                 make_http2_frame(1, 4, 1, "\x83" + make_hpack_field(":path", "/a")) +
                 make_http2_frame(0, 9, 1, "\1aaab.")},
      {kIn, make_http2_frame(4, 0, 0, "") + make_http2_frame(1, 4, 1, "\x88") +
                make_http2_frame(0, 0, 1, "aaab")},
      {kOut, make_client_hello("a")},
      {kIn, make_tls_records(make_server_handshake())},
      {kOut, "\x80" + add_length(3, decode_hex("000000000000000000000002000186a30000000400000001") +
                                        std::string(99, '\0'))},
      {kIn, "\x80" + add_length(3, decode_hex("0000000000000001") + std::string(99, '\0'))},
      {kOut, "SSH-2.0-a\r\n"},
      {kOut, "EHLO a\r\nBDAT 0\r\nDATA\r\n" + multipart + "\r\n" + part + "\r\n.\r\n"},
      {kOut, add_length(4, "\xfeSMB" + std::string(99, '\0'))},
      {kIn, add_length(4, "\xffSMB." + std::string(99, '\0'))}};
  for (const char* coding : {"gzip", "deflate", "br", "zstd"}) {
    streams.emplace_back(kIn, fmt::format("HTTP/1.1 200 a\r\nContent-Encoding: {}\r\n\r\n{}",
                                          coding, compress_content(coding, "aaaaaaaaab")));
  }
  return streams;
}

AlertCounts finish_flows(Detector& detector) {
  // Short timeouts keep a long run from reaching the end of the clock.
  detector.advance_time(std::chrono::seconds(20));
  if (detector.count_expiring_rows() != 0) std::abort();
  return detector.take_alerts();
}

void run_protocols(FuzzedDataProvider& input) {
  static Detector detector(
      make_buffer_rules(),
      {.settings = "body_depth = 1024\ntcp_timeout = '9s'\nunanswered_timeout = '9s'",
       .partition_count = 1});
  static const auto valid_streams = make_valid_streams();
  auto [direction, stream] =
      valid_streams[input.ConsumeIntegral<std::uint8_t>() % valid_streams.size()];
  const auto segment_size = input.ConsumeIntegralInRange<std::size_t>(1, 200);
  while (input.remaining_bytes() > 0 && stream.size() < 9000) {
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, stream.size());
    const std::string bytes = input.ConsumeRandomLengthString(1000);
    stream.replace(offset, bytes.size(), bytes);
    const std::string datagram =
        offset % 4 < 2 ? make_quic_initial(kQuicKeys[offset % 2], 0, bytes) : bytes;
    if (!detector.send_udp(datagram).is_forwarded) std::abort();
  }
  finish_flows(detector);
  const std::uint64_t malformed_count =
      detector.sum_counter("malformed_messages", "protocol_counters");
  std::vector<AlertCounts> results;
  for (const std::size_t size : {stream.size(), segment_size}) {
    Connection connection = open_connection(detector, kClient, {kServer.address, /*port=*/2049});
    for (std::size_t offset = 0; offset < stream.size(); offset += size) {
      const HarnessInput segment =
          connection.make_next_segment(direction, stream.substr(offset, size));
      if (!detector.send(segment).is_forwarded) std::abort();
    }
    results.push_back(finish_flows(detector));
  }
  if (detector.sum_counter("malformed_messages", "protocol_counters") != malformed_count) return;
  // A segment may start a message that the whole stream hides behind bytes of no protocol.
  for (const auto& [sid, count] : results[0]) {
    if (results[1][sid] < count) std::abort();
  }
}

}  // namespace
}  // namespace chainkeeper::ids_testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  chainkeeper::ids_testing::run_protocols(input);
  return 0;
}
