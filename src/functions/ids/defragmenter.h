// Reassembles IP datagrams. Fragments are forwarded as they arrive, and the verdict on a datagram
// applies to the fragment that completes it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "buffer_store.h"
#include "chainkeeper/context.h"
#include "counters.h"
#include "flow.h"
#include "settings.h"

namespace chainkeeper::ids {

class Defragmenter {
 public:
  Defragmenter(TableSetup& setup, const Settings& settings, QuotaTable& quotas,
               BufferStore& buffers, CounterTable& counters);

  // Returns the datagram if `fragment` completes it. Its payload is valid until the next call. If
  // the datagram is new, its memory comes from `pool`. A `block_reason` drops this fragment and the
  // datagram's later ones. They are still reassembled, so that the last one frees the memory.
  std::optional<Packet> add_fragment(const Packet& fragment, Direction pool,
                                     std::optional<DropReason> block_reason, Context& context,
                                     Counters& counters);

  // Returns whether the TCP checksum of the latest result of add_fragment is valid.
  bool has_valid_checksum(const Packet& datagram) const;

 private:
  // RFC 791 section 3.2 and RFC 8200 section 4.5. The ports of `flow` are zero.
  struct DatagramKey {
    FlowKey flow;
    std::uint32_t ip_id = 0;
    Direction direction = Direction::kOutbound;
    std::array<std::uint8_t, 3> reserved{};
  };

  struct Datagram {
    Allocation allocation;
    std::uint32_t byte_count = 0;  // 0 until the last fragment arrives.
    // These come from the first fragment.
    std::uint16_t local_port = 0;
    std::uint16_t public_port = 0;
    std::uint16_t transport_offset = 0;
    std::uint8_t protocol = 0;
    bool is_void = false;
    bool is_blocked = false;
    DropReason block_reason = DropReason::kDropRule;
    std::uint16_t reserved = 0;
  };

  using Row = Table<DatagramKey, Datagram>::Row;

  Row find_or_create(const DatagramKey& key, Direction pool, Time now, Counters& counters);
  bool check_overlap(const Packet& fragment, const BufferOwner& owner, Datagram& datagram,
                     Context& context, Counters& counters);
  void release(const Row& row);

  const Settings& settings_;
  QuotaTable& quotas_;
  BufferStore& buffers_;
  Table<DatagramKey, Datagram> datagrams_;
  RangeSet held_;
  std::string data_;  // Of the latest datagram.
  std::size_t transport_offset_ = 0;
};

}  // namespace chainkeeper::ids
