#include "bench/mobile_content.h"

#include <string>
#include <utility>

#include "bench/handshakes.h"
#include "bench/web_content.h"

namespace chainkeeper::bench {

MobileContent::MobileContent(std::uint64_t seed, PayloadPool& pool) {
  Random random(seed, kMobileContentStream);
  std::string records;
  while (records.size() < kCiphertextBytes)
    records += make_tls_data_record(kTlsRecordBytes, random);
  tls_offset_ = pool.append_bytes(records + records.substr(0, kFullPacketBytes));

  std::string packets = random.generate_bytes(kCiphertextBytes + kFullPacketBytes);
  for (std::size_t offset = 0; offset < kCiphertextBytes; offset += kQuicPacketSpacing) {
    packets[offset] =
        static_cast<char>(0x40 + random.generate_below(0x40));  // RFC 9000 section 17.3.
  }
  quic_offset_ = pool.append_bytes(packets);

  const auto add_exchange = [&](FlowProtocol protocol, const std::vector<Flight>& flights) {
    Exchange& exchange = exchanges_[static_cast<std::size_t>(protocol)].emplace_back();
    for (const auto& [direction, bytes] : flights) {
      exchange.push_back(
          {direction, pool.append_bytes(bytes), static_cast<std::uint32_t>(bytes.size())});
    }
  };
  for (std::uint32_t index = 0; index < kExchangeCount; ++index) {
    add_exchange(FlowProtocol::kTls, make_tls_handshake(random));
    add_exchange(FlowProtocol::kQuic, make_quic_handshake(random));
    add_exchange(FlowProtocol::kDns, make_dns_exchange(random));
    auto [request, response] = make_http_exchange(random);
    add_exchange(FlowProtocol::kHttp, {{Direction::kOutbound, std::move(request)},
                                       {Direction::kInbound, std::move(response)}});
  }
}

}  // namespace chainkeeper::bench
