// The input is a rule file, which is also read as a threshold file, a zero byte and a payload.
// Loading may fail only with InputError, and the rules that load must inspect the payload without
// an exception.
#include <cstdlib>
#include <optional>

#include "unit/ids/ids_fixture.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper::ids_testing;
  const std::string_view input = chainkeeper::get_text({data, size});
  const std::string_view rules = input.substr(0, input.find('\0'));
  const std::string_view payload = input.substr(rules.size(), 1000);
  std::optional<Detector> detector;
  try {
    detector.emplace(
        std::string(rules),
        ChainOptions{.settings = "threshold_files = ['test.rules']", .partition_count = 1});
  } catch (const chainkeeper::InputError&) {
    return 0;
  }
  const auto check_result = [](const chainkeeper::HarnessResult& result) {
    if (result.drop_reason == "exception") std::abort();
  };
  check_result(detector->send_udp(payload));
  // One stream has a handshake and arrives in order; the other has none and arrives in reverse.
  const Connection forward = open_connection(*detector);
  const Connection backward{kClientV6, kServerV6};
  constexpr std::int64_t kSegmentBytes = 11;
  const std::int64_t last_offset = std::ssize(payload) / kSegmentBytes * kSegmentBytes;
  for (std::int64_t offset = 0; offset <= last_offset; offset += kSegmentBytes) {
    check_result(
        detector->send(forward.make_segment(kOut, offset, payload.substr(offset, kSegmentBytes))));
    check_result(detector->send(backward.make_segment(
        kIn, last_offset - offset, payload.substr(last_offset - offset, kSegmentBytes))));
  }
  return 0;
}
