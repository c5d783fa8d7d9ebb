// Reads any bytes as a capture, and orders its fragments.
#include "base/invariant.h"
#include "chainkeeper/config.h"
#include "traffic/capture.h"
#include "traffic/fragment_hoisting.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  try {
    Capture capture = parse_capture("input", {data, size});
    const std::size_t packet_count = capture.packets.size();
    hoist_first_fragments(capture.packets);
    CHECK_INVARIANT(capture.packets.size() == packet_count, "{} packets became {}", packet_count,
                    capture.packets.size());
    Time time;
    for (const CapturedPacket& packet : capture.packets) {
      CHECK_INVARIANT(packet.time >= time && packet.data + packet.byte_count <= data + size,
                      "frame {} is out of order or out of bounds", packet.frame_index);
      time = packet.time;
    }
  } catch (const InputError&) {
    // The expected result for most inputs.
  }
  return 0;
}
