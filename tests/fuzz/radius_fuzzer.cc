// Input: a RADIUS packet. It is parsed as it is, and with a valid code, length and authenticator.
#include <nlohmann/json.hpp>

#include "base/byte_reader.h"
#include "base/invariant.h"
#include "radius/accounting_request.h"

namespace chainkeeper {
namespace {

constexpr const char* kSecret = "secret";

void check_request(ByteView packet, bool is_signed) {
  try {
    const auto request =
        parse_accounting_request(packet, {kSecret}, Time(std::chrono::seconds(1'800'000'000)));
    CHECK_INVARIANT(request || !is_signed, "a signed request was refused");
    if (!request) return;
    CHECK_INVARIANT(request->response.size() <= packet.size(), "the response has {} bytes",
                    request->response.size());
    for (const SessionReport& report : request->reports) {
      CHECK_INVARIANT(report.session_id != 0 && nlohmann::json::parse(report.client).is_object() &&
                          report.subscriber == get_host_key(report.subscriber) &&
                          nlohmann::json::parse(report.identity).is_object(),
                      "the report of {} is invalid", to_string(report.subscriber));
    }
  } catch (const DecodeError&) {
    // The server counts it as malformed.
  }
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  std::vector<std::uint8_t> packet(data, data + size);
  check_request(packet, /*is_signed=*/false);
  if (size < 20) return 0;
  std::fill_n(packet.begin(), 20, 0);
  packet[0] = 4;
  store_big_endian16(&packet[2], size);
  sign_radius_packet(packet, kSecret);
  check_request(packet, /*is_signed=*/true);
  return 0;
}
