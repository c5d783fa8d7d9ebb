// Feeds arbitrary headers and segments to a DatagramStream that has frames in flight.
#include <algorithm>
#include <vector>

#include "protocol/datagram_stream.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kPayloadBytes = 1472;

class SizeCheckingTransport final : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId& /*to*/, const MessageBuffer& /*message*/) override {}
  void disconnect(const NodeId& /*peer*/) override {}

  void send_encoded_datagram(const SocketAddress& /*to*/, ByteView datagram) override {
    CHECK_INVARIANT(datagram.size() + kDatagramTrailerBytes <= kPayloadBytes,
                    "a datagram has {} bytes", datagram.size());
  }

 private:
  NodeId id_;
};

void receive_datagram(ByteView datagram, DatagramStream& stream) {
  try {
    ByteReader reader(datagram);
    const auto header = decode<StreamHeader>(reader);
    stream.handle_datagram(header, reader.get_remaining(), datagram.size(),
                           [](ByteView frame) { return std::ranges::count(frame, 0xff) == 0; });
  } catch (const DecodeError&) {
    // A transport discards the input.
  }
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  SizeCheckingTransport transport;
  StreamOutput output{transport};
  DatagramStream stream;
  stream.set_max_payload_bytes(kPayloadBytes);
  ByteReader reader({data, size});
  for (MonotonicTime now; !reader.is_at_end(); now += 5ms) {
    const std::size_t byte_count = reader.read<std::uint8_t>();
    if (stream.can_send_frame()) {
      stream.send_frame(SharedBytes::copy_from(std::vector<std::uint8_t>(5 + 40 * byte_count)), now,
                        output);
    }
    receive_datagram(reader.read_bytes(std::min(byte_count, reader.get_remaining().size())),
                     stream);
    if (stream.has_lost_segments()) stream.resend_lost_segments(output);
    if (stream.is_report_due()) stream.send_report(/*is_probe=*/false, output);
  }
  return 0;
}
