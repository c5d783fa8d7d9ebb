// The input is a sequence of segments, datagrams, fragments and delays. Two detectors with small
// limits receive it, and one of them fails over at times. They must agree, throw no exception, and
// free all their state in the end.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "unit/ids/flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

constexpr std::string_view kRules = R"(
alert ip any any -> any any (content:"aaaaaaaaaab"; flowbits:toggle,bit; sid:1;)
alert tcp any any -> any any (content:"ab"; content:"c"; distance:3; content:!"ddd"; sid:2;)
alert tcp any any -> any any (content:"b"; depth:9; pcre:"/^a*c/R"; flowbits:isset,bit; sid:3;)
alert tcp any any -> any any (pcre:"/(?<=aa)[bc]{2,}d/"; stream_size:both,>,9; sid:4;)
alert tcp any any -> any any (content:"J"; byte_jump:1,0,relative; content:"a"; distance:-9; sid:5;)
alert ip any any -> any any (byte_extract:1,0,size; content:"x"; depth:size; sid:6;)
alert dns any any -> any any (dns.query; content:"a"; sid:7;)
alert tls any any -> any any (tls.sni; content:"a"; sid:8;)
drop ip any any -> any any (content:"DR"; detection_filter:track by_src, count 1, seconds 9; sid:9;)
pass tcp any any -> any any (content:"PA"; sid:10;)
drop tcp any any -> any any (content:"E"; startswith; content:"F"; endswith; sid:11;)
alert tcp any any -> any any (content:"N"; pcre:!"/^a+b/R"; pcre:"/c\b/R"; sid:12;)
alert tcp any any -> any any (content:"I"; content:!"a"; within:9; isdataat:!20,relative; sid:13;)
alert tcp any any -> any any (content:"aa"; sid:14;)
rejectboth ip any any -> any any (content:"RJ"; dsize:<9; xbits:isnotset,x,track ip_src; sid:15;)
alert ip any any -> any any (content:"X"; flowint:n,+,1; xbits:toggle,x,track ip_dst; sid:16;)
alert ip any any -> any any (tcp.mss:<99; sid:17;)
reject ip any any -> any any (fragbits:M; fragoffset:320; sid:18;)
)";

Detector make_detector(std::string_view limit_action, bool normalizes) {
  return Detector(
      std::string(kRules),
      {.settings = fmt::format("stream_depth = 9000\nmatch_span = 64\nmax_flows = 3\n"
                               "max_out_of_order_bytes = 5000\nmax_buffer_bytes = 30000\n"
                               "max_alerts_per_flow = 9\nlimit_action = '{}'\nnormalize = {}",
                               limit_action, normalizes),
       .partition_count = 1});
}

std::vector<HarnessInput> draw_packets(FuzzedDataProvider& input, Connection& connection) {
  const Direction direction = input.ConsumeBool() ? kOut : kIn;
  std::string payload = input.ConsumeRandomLengthString(40);
  if (input.ConsumeBool()) payload.append(input.ConsumeIntegral<std::uint8_t>() * 8, 'a');
  HarnessInput packet;
  switch (input.ConsumeIntegralInRange(-2, 4)) {
    case -2:
      packet = make_urgent_segment({}, input.ConsumeIntegral<std::int8_t>(), payload,
                                   input.ConsumeIntegral<std::uint8_t>());
      break;
    case -1: {
      const auto offset = input.ConsumeIntegral<std::int8_t>();
      const auto timestamp = input.ConsumeIntegral<std::uint8_t>();
      packet = make_timestamped_segment({}, direction, offset, timestamp, payload,
                                        input.ConsumeIntegral<std::uint8_t>() ^ kTcpAck);
      if (input.ConsumeBool()) {  // Other options, or malformed ones.
        packet = replace_tcp_word(packet, kUrgentPointerOffset + 2,
                                  input.ConsumeIntegral<std::uint16_t>());
      }
      break;
    }
    case 0:
      packet = {kOut, build_packet({.source = connection.local,
                                    .destination = connection.remote,
                                    .payload = payload})};
      break;
    case 1:
      packet = connection.make_segment(direction, input.ConsumeIntegral<std::int32_t>(), payload,
                                       input.ConsumeIntegral<std::uint8_t>());
      break;
    case 2:
      packet = connection.make_segment(direction, input.ConsumeIntegral<std::int8_t>() - 1, payload,
                                       input.ConsumeIntegral<std::uint8_t>());
      break;
    case 3:
      connection.sent_byte_counts[static_cast<std::size_t>(direction)] +=
          input.ConsumeIntegral<std::int8_t>();
      [[fallthrough]];
    default:
      packet = connection.make_next_segment(direction, payload);
  }
  if (input.ConsumeIntegral<std::uint8_t>() >= 224) packet.bytes.back() ^= 1U;  // A bad checksum.
  if (!input.ConsumeBool()) return {packet};
  std::vector<HarnessInput> fragments;
  const std::size_t fragment_bytes = input.ConsumeIntegralInRange(3, 40) * 8;
  const auto loss_mask = input.ConsumeIntegral<std::uint8_t>();
  for (std::size_t index = 0;
       PacketBytes & fragment : fragment_packet(packet.bytes, fragment_bytes, 1)) {
    if (((loss_mask >> (index++ % 8)) & 1U) == 0)
      fragments.push_back({packet.direction, std::move(fragment)});
  }
  return fragments;
}

void run_sequence(FuzzedDataProvider& input) {
  // A new detector compiles its rules, which would take most of the time. Its state is gone after
  // each input, apart from the counters.
  static std::array detectors{make_detector("forward", false), make_detector("forward", false),
                              make_detector("drop", false),    make_detector("drop", false),
                              make_detector("forward", true),  make_detector("forward", true),
                              make_detector("drop", true),     make_detector("drop", true)};
  const std::size_t first = 2 * input.ConsumeIntegralInRange(0, 3);
  const std::span pair(&detectors[first], 2);
  std::array<Connection, 4> connections{{{},
                                         {kClientV6, kServerV6},
                                         {kClient, {kServer.address, 53}},
                                         {kClient, {kServer.address, 443}}}};
  while (input.remaining_bytes() > 0) {
    const auto choice = input.ConsumeIntegral<std::uint8_t>();
    for (Detector& detector : pair) {
      if (choice >= 208 && choice < 216) connections[choice % connections.size()].open(detector);
      if (choice == 221) detector.recover_from_survivor();
      if (choice == 222) detector.release_subscriber(kClient.address);
      if (choice == 223) detector.finish_capture();
      if (choice >= 240) detector.advance_time(std::chrono::seconds(choice >= 248 ? 70 : 3));
    }
    if (choice >= 224) pair[1].fail_over();
    for (const HarnessInput& packet :
         draw_packets(input, connections[choice % connections.size()])) {
      const std::string reason = pair[0].send(packet).drop_reason;
      if (reason == "exception" || reason != pair[1].send(packet).drop_reason) std::abort();
    }
  }
  if (pair[0].take_events() != pair[1].take_events()) std::abort();
  for (Detector& detector : pair) {
    detector.advance_time(std::chrono::hours(5));
    if (detector.count_expiring_rows() != 0) std::abort();
  }
}

}  // namespace
}  // namespace chainkeeper::ids_testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  chainkeeper::ids_testing::run_sequence(input);
  return 0;
}
