// Reassembles IP datagrams. Fragments are forwarded as they arrive, and the verdict on a datagram
// applies to the fragment that completes it.
//
// With `normalize`, they leave with the identification of their reassembly, which its completion or
// timeout retires. No later fragment can then complete a dropped or partly lost datagram.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "buffer_store.h"
#include "chainkeeper/context.h"
#include "chainkeeper/host_id.h"
#include "counters.h"
#include "flow.h"
#include "identification_allocator.h"
#include "settings.h"

namespace chainkeeper::ids {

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
  // These four come from the first fragment.
  std::uint16_t local_port = 0;
  std::uint16_t public_port = 0;
  std::uint16_t transport_offset = 0;
  std::uint8_t protocol = 0;
  bool is_void = false;
  bool is_blocked = false;
  DropReason block_reason = DropReason::kDropRule;
  bool is_renumbered = false;
  bool was_complete = false;  // With a fragment that may have been dropped.
  std::uint32_t forwarded_ip_id = 0;
  std::uint32_t reserved = 0;
};

// A datagram counts against the buffer quota even while it holds no bytes.
inline constexpr std::int64_t kDatagramRowBytes = 80;

class Defragmenter {
 public:
  struct Arrival {
    const Packet& fragment;
    Context& context;
    Counters& counters;
    Direction pool;  // For the memory of a new datagram.
    // Drops this fragment and the datagram's later ones. They are still reassembled, so that the
    // last one frees the memory.
    std::optional<DropReason> block_reason;
  };

  using AnomalyHandler =
      std::function<void(const Packet& fragment, Context&, std::string_view event_name)>;
  // Returns whether the completing fragment may be dropped.
  using DatagramHandler = std::function<bool(const Packet& datagram, const PacketHeaders&)>;

  Defragmenter(TableSetup& setup, const Settings& settings, QuotaTable& quotas,
               BufferStore& buffers, CounterTable& counters, AnomalyHandler report_anomaly);

  // Calls `inspect` if the fragment completes a datagram.
  void add_fragment(const Arrival& arrival, const DatagramHandler& inspect);

  // Returns whether the first fragment of the datagram of `fragment` awaits reassembly.
  bool has_first_fragment(const Packet& fragment) const;

  // `network` is the header of the segment that a DatagramHandler has. A checksum that covers the
  // final destination of a source route is not bad.
  bool has_bad_tcp_checksum(ByteView network) const;

  void release_subscriber(const HostRange& hosts);

  const IdentificationAllocator& get_identifications() const { return identifications_; }

 private:
  using Row = Table<DatagramKey, Datagram>::Row;

  static BufferOwner get_owner(const DatagramKey& key, Datagram& datagram) {
    return {key.flow, datagram.allocation, key.direction, Resource::kFragmentBytes};
  }
  Row create_row(const DatagramKey& key, const Arrival& arrival);
  bool contradicts_datagram(const BufferOwner& owner, const Datagram& datagram,
                            const Packet& fragment);
  bool check_overlap(const Arrival& arrival, const BufferOwner& owner, Datagram& datagram,
                     bool is_contradiction);
  bool inspect_datagram(const Arrival& arrival, const BufferOwner& owner, const Datagram& joined,
                        const DatagramHandler& inspect);
  template <typename Allocate>
  bool allocate_or_evict(const DatagramKey& key, const Arrival& arrival, Allocate allocate);
  void erase_datagram(const Row& row);

  const Settings& settings_;
  QuotaTable& quotas_;
  BufferStore& buffers_;
  AnomalyHandler report_anomaly_;
  Table<DatagramKey, Datagram> datagrams_;
  IdentificationAllocator identifications_;
  std::vector<Row> evictable_rows_;
  RangeSet held_;  // Of the current fragment's datagram.
  RangeSet missing_;
  // These three describe the latest datagram.
  std::string data_;
  bool has_route_ = false;
  std::size_t transport_offset_ = 0;
};

}  // namespace chainkeeper::ids
