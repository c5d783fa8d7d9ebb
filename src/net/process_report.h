// Every SocketTransport describes its process on request, and names its peers. A client can thus
// find all processes of a cluster, also those that the controller does not know.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "base/added_field.h"
#include "base/monotonic_time.h"
#include "base/node_id.h"
#include "base/protocol_version.h"
#include "net/key_ring.h"

namespace chainkeeper {

// A connection to this incarnation reaches whichever process has the address.
inline constexpr std::uint64_t kAnyIncarnation = ~std::uint64_t{0};

// A peer that has not closed its connection may be paused or cut off, so it is listed for this long
// after its last input. Silence cannot tell it from a host that will never return.
inline constexpr Duration kPeerListDuration = std::chrono::hours{24};

struct RequestProcessReport {
  static constexpr std::uint8_t kType = 254;
  // Only to a process whose report has shown protocol 8, whichever one the cluster writes.
  AddedField<8, bool> includes_build;
};

struct ProcessReport {
  static constexpr std::uint8_t kType = 255;

  SocketAddress get_address() const {
    return addresses.empty() ? SocketAddress{} : *addresses.begin();
  }

  std::uint64_t process_id = 0;  // Random, and equal for all its transports.
  std::string command;           // Such as "collector".
  std::uint32_t pid = 0;
  ProtocolRange protocols = get_program_protocols();
  std::optional<SocketAddress> metrics_address;
  std::uint64_t key_file_id = 0;  // See KeyFileLocation.
  std::optional<KeyFingerprint> active_key;
  std::set<KeyFingerprint> accepted_keys;
  bool has_previous_key = false;
  std::set<SocketAddress> addresses;   // Of all its transports. Some may have no running loop.
  std::set<SocketAddress> peers;       // Of the one that answers.
  AddedField<8, std::uint64_t> build;  // Its BuildId. Only on request.
};

// Lists `address` in this process's reports while the object exists.
class ReportedAddress {
 public:
  explicit ReportedAddress(const SocketAddress& address);
  ReportedAddress(const ReportedAddress&) = delete;
  ReportedAddress& operator=(const ReportedAddress&) = delete;
  ~ReportedAddress();

 private:
  SocketAddress address_;
};

void set_reported_metrics_address(const SocketAddress& address);

void set_reported_build(std::uint64_t build);

// `keys` may be null.
ProcessReport make_process_report(const KeyRing* keys, std::set<SocketAddress> peers,
                                  const RequestProcessReport& request = {});

}  // namespace chainkeeper
