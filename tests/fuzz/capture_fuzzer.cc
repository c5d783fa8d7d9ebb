// Reads any bytes as a capture, and as one frame of any link type, and orders the fragments.
#include <algorithm>
#include <array>
#include <cstdint>

#include "base/byte_writer.h"
#include "base/invariant.h"
#include "chainkeeper/config.h"
#include "runtime/record.h"
#include "traffic/capture.h"
#include "traffic/capture_formats.h"
#include "traffic/fragment_hoisting.h"

namespace chainkeeper {
namespace {

// Returns the number of frames that were read or counted as skipped.
std::size_t check_capture(ByteView file) {
  Capture capture = parse_capture("input", file);
  const std::size_t packet_count = capture.packets.size();
  hoist_first_fragments(capture.packets);
  CHECK_INVARIANT(capture.packets.size() == packet_count, "{} packets became {}", packet_count,
                  capture.packets.size());
  Time time;
  ByteWriter copy;
  for (const CapturedPacket& packet : capture.packets) {
    CHECK_INVARIANT(packet.time >= time && packet.byte_count <= kMaxPacketBytes,
                    "frame {} is out of order or too large", packet.frame_index);
    time = packet.time;
    copy.clear();
    copy.write_bytes(packet.get_bytes());  // The sanitizer checks the bounds.
  }
  return packet_count + capture.skipped_frame_count;
}

// The first four bytes of `input` select the link type, the number of bytes that the snap length
// removed, and whether the frame is extended beyond kMaxPacketBytes.
ByteWriter wrap_frame(ByteView input) {
  const ByteView frame = input.subspan(4);
  const std::size_t extension_byte_count = input[3] == 0xff ? kMaxPacketBytes : 0;
  const std::uint32_t byte_count = frame.size() + extension_byte_count;
  ByteWriter file(40 + byte_count);
  file.write(std::array<std::uint32_t, 10>{kMicrosecondMagic, 0, 0, 0, 0,
                                           load_big_endian16(input.data()) % 512U, 1, 0, byte_count,
                                           byte_count + input[2] * input[2]});
  file.write_bytes(frame);
  std::fill_n(file.extend(extension_byte_count), extension_byte_count, 0);
  return file;
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  try {
    if (size >= 4 && data[0] < 2) {
      CHECK_INVARIANT(check_capture(wrap_frame({data, size}).get_view()) > 0,
                      "a frame was neither read nor counted");
    } else {
      check_capture({data, size});
    }
  } catch (const InputError&) {
    // The expected result for most inputs.
  }
  return 0;
}
