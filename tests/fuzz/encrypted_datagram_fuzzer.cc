// Passes authentic, altered, repeated and arbitrary segments to a port that has a key.
#include <fuzzer/FuzzedDataProvider.h>
#include <poll.h>
#include <sys/socket.h>

#include <set>

#include "base/invariant.h"
#include "net/datagram_port.h"
#include "support/link_encryption.h"
#include "support/loopback_address.h"

namespace chainkeeper {
namespace {

using Bytes = std::vector<std::uint8_t>;

void fuzz_datagram_port(FuzzedDataProvider& input) {
  static const KeyRing keys{ClusterKey::generate()};
  static const NodeSockets sockets = open_node_sockets({get_process_loopback_ip(), 0});
  static const FileDescriptor socket = open_datagram_socket({get_process_loopback_ip(), 0});
  const SocketAddress from = get_local_address(socket);
  const SocketAddress to = get_local_address(sockets.listener);
  DatagramPort port(sockets, &keys);
  DatagramEncryptor sender(keys.active, from);
  std::multiset<Bytes> undelivered;
  std::size_t delivered_count = 0;
  const auto receive_segment = [&](Bytes segment) {
    port.receive_segment(from, segment, [&](const SocketAddress&, ByteView datagram) {
      CHECK_INVARIANT(!undelivered.extract(Bytes(datagram.begin(), datagram.end())).empty(),
                      "a datagram of {} bytes was forged or repeated", datagram.size());
      ++delivered_count;
    });
  };

  const SessionDatagram probe = sender.make_probe(to);
  receive_segment({probe.begin(), probe.end()});
  while (!sender.has_challenge(to)) {  // The socket may still hold the answers to earlier inputs.
    pollfd readiness{socket.get(), POLLIN};
    CHECK_INVARIANT(poll(&readiness, 1, 20'000) != 0, "a probe got no challenge");
    SessionDatagram challenge{};
    recv(socket.get(), challenge.data(), challenge.size(), 0);
    sender.handle_challenge(to, load_unaligned<DatagramTrailer>(&challenge[1]));
  }

  std::vector<Bytes> segments{Bytes(probe.begin(), probe.end())};
  for (int step = 0; step < 32 && input.remaining_bytes() > 0; ++step) {
    Bytes bytes = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>());
    if (input.ConsumeBool()) {
      bytes.insert(bytes.begin(), input.ConsumeIntegralInRange<std::uint8_t>(1, 255));
      undelivered.insert(bytes);
      const DatagramTrailer trailer = sender.encrypt_in_place(to, bytes);
      bytes.resize(bytes.size() + input.ConsumeIntegral<std::uint8_t>());
      bytes.insert(bytes.end(), get_bytes(trailer).begin(), get_bytes(trailer).end());
      segments.push_back(bytes);
      if (input.ConsumeBool()) continue;
      const std::size_t expected_count = delivered_count + 1;
      receive_segment(bytes);
      CHECK_INVARIANT(delivered_count == expected_count, "an authentic datagram was refused");
    } else {
      // The input is a mask for the end of an earlier segment, or else a segment.
      Bytes segment = segments[input.ConsumeIntegralInRange<std::size_t>(0, segments.size() - 1)];
      segment.resize(input.ConsumeBool() ? segment.size() : 0);
      segment.resize(std::max(segment.size(), bytes.size()));
      std::transform(bytes.begin(), bytes.end(), segment.rbegin(), segment.rbegin(),
                     std::bit_xor<>());
      receive_segment(segment);
    }
  }
  while (recv(socket.get(), nullptr, 0, 0) >= 0) {
  }
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  chainkeeper::fuzz_datagram_port(input);
  return 0;
}
