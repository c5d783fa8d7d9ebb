#include <cstddef>
#include <cstdint>

#include "base/invariant.h"
#include "net/datagram_bundler.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  if (size == 0) return 0;
  const std::uint8_t* previous_end = data;
  try {
    visit_bundled_datagrams({data, size}, [&](ByteView datagram) {
      CHECK_INVARIANT(!datagram.empty() && datagram.data() >= previous_end &&
                          datagram.data() + datagram.size() <= data + size,
                      "a datagram of {} bytes overlaps another, or the packet's end",
                      datagram.size());
      previous_end = datagram.data() + datagram.size();
    });
  } catch (const DecodeError&) {
    // A transport discards the rest of the packet.
  }
  return 0;
}
