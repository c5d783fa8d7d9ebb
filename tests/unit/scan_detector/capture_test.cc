// A public capture of an nmap run, from the directory that CHAINKEEPER_CAPTURES names.
#include <cstdlib>

#include <gtest/gtest.h>

#include "scan_chain.h"
#include "traffic/capture.h"

namespace chainkeeper::scan_detector {
namespace {

const Endpoint kClient = make_endpoint("192.168.1.71");

// Addresses each reply to the translation of its request, and omits it if the request was dropped.
void replay_capture(const Capture& capture, ScanChain& chain) {
  std::map<std::uint16_t, Endpoint> translations;
  const Duration offset = chain.get_time() - capture.packets.at(0).time;
  for (const CapturedPacket& captured : capture.packets) {
    chain.advance_time(captured.time + offset - chain.get_time());
    PacketBytes packet(captured.data, captured.data + captured.byte_count);
    if (const Endpoint source = get_source_endpoint(packet); source.address == kClient.address) {
      const HarnessResult result = chain.send_packet(Direction::kOutbound, packet);
      if (result.is_forwarded) translations[source.port] = get_source_endpoint(result.bytes);
    } else if (const auto entry = translations.find(load_big_endian16(&packet[22]));
               entry != translations.end()) {
      store_big_endian32(&packet[16], entry->second.address.to_ipv4());
      store_big_endian16(&packet[22], entry->second.port);
      chain.send_packet(Direction::kInbound, packet);
    }
  }
}

TEST(ScanCaptureTest, LanScanHasFourFailedTargetsWithAndWithoutANat) {
  const char* directory = std::getenv("CHAINKEEPER_CAPTURES");
  if (directory == nullptr) GTEST_SKIP() << "CHAINKEEPER_CAPTURES is not set";
  const Capture capture = load_capture(std::filesystem::path(directory) / "lan-scan/input.pcap");
  for (const std::string& earlier_functions : {std::string(), make_nat_config()}) {
    for (const int threshold : {100, 5, 4}) {
      ScanChain chain(
          {.detector_keys = "failure_ratio = 1\nthreshold = " + std::to_string(threshold),
           .earlier_functions = earlier_functions,
           .subscriber_prefixes = "'192.168.1.71'"});
      replay_capture(capture, chain);
      const bool is_scan = threshold == 4;
      EXPECT_EQ(chain.take_scan_events().size(), is_scan ? 1U : 0U);
      EXPECT_EQ(chain.get_sources().size(), 1U);
      EXPECT_EQ(chain.get_counters(kClient), (SourceCounters{.attempts = 18,
                                                             .answered = is_scan ? 2 : 4,
                                                             .failed = 6,
                                                             .refused = is_scan ? 2 : 0,
                                                             .blocked = is_scan}));
    }
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
