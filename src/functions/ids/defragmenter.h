// Reassembles IP datagrams. Fragments are forwarded as they arrive, and the verdict on a datagram
// applies to the fragment that completes it.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "buffer_store.h"
#include "chainkeeper/context.h"
#include "counters.h"
#include "flow.h"
#include "fragment_history.h"
#include "settings.h"

namespace chainkeeper::ids {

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

  using ConflictHandler = std::function<void(const Packet& fragment, Context&)>;
  // Returns whether the completing fragment may be dropped.
  using DatagramHandler = std::function<bool(const Packet& datagram, const PacketHeaders&)>;

  Defragmenter(TableSetup& setup, const Settings& settings, QuotaTable& quotas,
               BufferStore& buffers, CounterTable& counters, ConflictHandler handle_conflict);

  // Calls `inspect` for each datagram that the fragment completes. With drop rules, these
  // include its combinations with the fragments in `history`.
  void add_fragment(const Arrival& arrival, FragmentHistory& history,
                    const DatagramHandler& inspect);

  // Returns whether the first fragment of the datagram of `fragment` awaits reassembly.
  bool has_first_fragment(const Packet& fragment) const;

  // `datagram` is being passed to a DatagramHandler. A checksum that is absent, or that covers the
  // final destination of a source route, is not bad.
  bool has_bad_checksum(const Packet& datagram) const;

  // Returns the data of the datagram that is being passed to a DatagramHandler.
  ByteView get_data() const { return get_text_bytes(data_); }

  void release_subscriber(const IpAddress& subscriber);

 private:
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
    bool uses_fragment_quota = false;       // False only in a row that an older program saved.
    std::uint8_t is_later_version : 1 = 0;  // It is not counted as a datagram.
    std::uint8_t was_complete : 1 = 0;      // With a fragment that may have been dropped.
    // Its fragments have completed the older row, whose data is then its kRetainedBytes blob.
    std::uint8_t has_completed_older : 1 = 0;
    std::uint8_t is_restarted : 1 = 0;  // Its fragments may be delivered, so overlaps are no fault.
    std::uint8_t reserved : 4 = 0;
  };

  using Row = Table<DatagramKey, Datagram>::Row;

  static BufferOwner get_owner(const DatagramKey& key, Datagram& datagram);
  bool is_stale(const Row& row, Time now) const;
  Row create_row(const DatagramKey& key, const Row& older, const Arrival& arrival);
  Row copy_row(const Row& original, const DatagramKey& key, const Arrival& arrival);
  bool has_inspected_data(const Row& row, Time now);
  bool restart_older_row(const Row& older, const Row& newer);
  bool conflicts_with_row(const Row& row, const Packet& fragment);
  bool completes_held_ranges(Datagram datagram, const Packet& fragment);
  bool completes_row(const Row& row, const Packet& fragment);
  bool join_fragment(const Row& row, const Arrival& arrival);
  std::optional<Packet> assemble_datagram(const Row& row, const Packet& fragment);
  std::optional<Packet> parse_datagram(const Datagram& joined, const Packet& fragment);
  PacketHeaders get_headers(const Packet& datagram, const Packet& fragment) const;
  void inspect_history(const Arrival& arrival, FragmentHistory& history, bool completes_datagram,
                       bool may_be_dropped, const DatagramHandler& inspect);
  static void record_fragment(Datagram& datagram, const Packet& fragment, bool is_first);
  bool check_overlap(const Arrival& arrival, const BufferOwner& owner, Datagram& datagram);
  template <typename Allocate>
  bool allocate_or_evict(const DatagramKey& key, const Arrival& arrival, Allocate allocate);
  void erase_datagram(const Row& row);

  const Settings& settings_;
  QuotaTable& quotas_;
  BufferStore& buffers_;
  ConflictHandler handle_conflict_;
  // Versions 0 and 1 are reassemblies that began at different times. See also kLastBytesVersion.
  Table<DatagramKey, Datagram> datagrams_;
  std::vector<Row> evictable_rows_;
  RangeSet held_;
  RangeSet missing_;
  std::string data_;                         // Of the latest datagram.
  std::vector<std::string> inspected_data_;  // The versions that the current fragment completes.
  std::string older_data_;                   // The one of them from the older row, if any.
  CountedMatches counted_matches_;
  bool has_route_ = false;  // Of the latest datagram.
  std::size_t transport_offset_ = 0;
};

}  // namespace chainkeeper::ids
