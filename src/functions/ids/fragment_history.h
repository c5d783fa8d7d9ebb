// The recent fragments of each IP identification, including those of complete datagrams.
//
// A fragment can be lost behind the detector. Its receiver then keeps the other fragments, and
// joins them with later ones that have the same identification. Senders also reuse identifications,
// so a later fragment is not dropped for its differing bytes: its combinations are inspected.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "flow.h"
#include "settings.h"

namespace chainkeeper::ids {

// RFC 791 section 3.2 and RFC 8200 section 4.5. The ports of `flow` are zero.
struct DatagramKey {
  FlowKey flow;
  std::uint32_t ip_id = 0;
  Direction direction = Direction::kOutbound;
  std::uint8_t version = 0;  // Distinguishes the rows that a table has for one identification.
  std::array<std::uint8_t, 2> reserved{};
};

DatagramKey make_datagram_key(const Packet& fragment);

// Returns the table group of the datagrams that `subscriber` sends or receives.
std::uint64_t get_datagram_group(const IpAddress& subscriber, Direction direction);

class FragmentHistory {
 public:
  struct Record {
    Time expiry_time;
    std::uint64_t payload_hash = 0;
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    std::uint16_t local_port = 0;
    std::uint16_t public_port = 0;
    std::uint16_t transport_offset = 0;
    std::uint8_t protocol = 0;
    bool is_last = false;
  };

  // `first` is the fragment at offset 0 of `data`. Returns whether the fragment may be dropped.
  using CombinationHandler = std::function<bool(const Record& first, const std::string& data)>;

  FragmentHistory(TableSetup& setup, const Settings& settings, QuotaTable& quotas);

  // Calls `inspect` for the datagrams that `fragment` forms with earlier fragments, unless they do
  // not overlap at all. Returns false if `fragment` must be dropped: its combinations cannot all be
  // inspected, and an earlier datagram had low and unequal TTLs, so that only a part may have
  // arrived.
  bool add_fragment(const Packet& fragment, Direction pool, bool completes_datagram,
                    const CombinationHandler& inspect);

  void release_subscriber(const IpAddress& subscriber);

 private:
  struct History {
    Time partial_delivery_end;  // Until then, the receiver may have a part of a complete datagram.
    Time truncation_end;        // Until then, it may have fragments that are not recorded.
    std::uint32_t charged_byte_count = 0;
    std::uint16_t record_count = 0;
    Direction pool = Direction::kOutbound;
    // These three describe the fragments since the latest complete datagram.
    std::uint8_t ttl = 0;
    bool has_ttl = false;
    bool has_unequal_ttls = false;
    bool has_dropped_fragment = false;  // Or it may have.
    std::array<std::uint8_t, 5> reserved{};
  };

  using Row = Table<DatagramKey, History>::Row;
  using Blobs = BlobTable<DatagramKey>;
  using Combination = std::vector<std::size_t>;  // Indexes of records_, by ascending offset.

  bool list_combinations(std::size_t fragment_index, Time now);
  void extend_combination(Combination& combination, const std::vector<std::size_t>& candidates);
  bool inspect_combinations(DatagramKey key, const Packet& fragment, std::size_t fragment_index,
                            const CombinationHandler& inspect);
  void store_fragment(const Row& row, const Packet& fragment);
  void store_records(const DatagramKey& key);
  void record_ttl(History& history, const Packet& fragment, bool completes_datagram) const;
  bool charge_or_evict(const DatagramKey& key, Direction pool, std::int64_t byte_count, Time now);
  void erase_records(const Row& row);
  void erase_history(const Row& row);

  const Settings& settings_;
  QuotaTable& quotas_;
  Table<DatagramKey, History> histories_;
  Blobs blobs_;  // Version 0 has the records, and version N the payload of the Nth.
  std::vector<Record> records_;
  std::vector<Combination> combinations_;
  std::vector<char> payload_;
  std::string data_;
};

}  // namespace chainkeeper::ids
