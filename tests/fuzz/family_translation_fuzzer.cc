// Input: a direction byte, a prefix length and a packet. The same bytes also serve as actions.
#include <vector>

#include "packet/checksum.h"
#include "runtime/outcome.h"
#include "support/translation_properties.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  if (size < 2) return 0;
  const auto direction = static_cast<Direction>(data[0] & 1U);
  std::vector<std::uint8_t> packet(data + 2, data + size);
  // The fuzzer would rarely find a valid header checksum.
  if (const std::size_t byte_count = ipv4::get_header_byte_count(packet)) {
    set_ipv4_checksum(MutableByteView(packet).first(byte_count));
  }
  check_translation_properties(packet, direction, data[1]);

  const std::size_t action_byte_count = std::min(packet.size(), (data[0] >> 5U) * sizeof(Action));
  Outcome outcome{.kind = get_record_kind(direction)};
  ByteWriter generated;
  MergedActions(ByteView(data, size).last(action_byte_count))
      .apply_next(packet, outcome, generated);
  visit_generated_packets(outcome, [](Direction, ByteView) {});
  return 0;
}
