// Puts the first fragment of each datagram ahead of its other fragments (RFC 4787 REQ-14), because
// only the first has ports, and a function cannot hold a packet.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/monotonic_time.h"
#include "chainkeeper/packet.h"

namespace chainkeeper {

struct FragmentLimits {
  Duration hold_timeout = 2s;
  std::size_t max_fragments_per_datagram = 64;
  // Both include bookkeeping. A subscriber is a local host in one direction; before translation
  // that is a public address.
  std::size_t max_subscriber_byte_count = std::size_t{1} << 20U;
  std::size_t max_total_byte_count = std::size_t{64} << 20U;
};

// Counts fragments that arrived before their first fragment, by what ended their wait.
struct FragmentCounters {
  std::uint64_t reordered_count = 0;
  std::uint64_t timeout_count = 0;
  std::uint64_t datagram_limit_count = 0;
  std::uint64_t subscriber_limit_count = 0;
  std::uint64_t total_limit_count = 0;
};

// Passes every packet to its sink exactly once, and drops none: at a timeout or a limit a fragment
// goes on without its first fragment, and the chain decides on it. At a byte limit the oldest
// datagram goes first, so a flood shortens the wait of others and never refuses them.
//
// It performs no I/O. `now` is the time since any fixed epoch, such as a capture's timestamp.
class FragmentOrderer {
 public:
  // `bytes` is valid during the call. The sink must not call the orderer.
  using Sink = std::function<void(ByteView bytes, Direction direction, std::uint64_t tag)>;

  explicit FragmentOrderer(Sink sink, FragmentLimits limits = {});

  // Accepts any bytes. The sink receives `tag` with them, at once unless they are held.
  void submit_packet(ByteView bytes, Direction direction, std::uint64_t tag, Duration now);

  // Releases the fragments that have been held for `hold_timeout`.
  void advance_time(Duration now);

  // Releases every held fragment, like a timeout.
  void release_all_fragments();
  std::size_t count_held_fragments() const;

  const FragmentCounters& get_counters() const { return counters_; }
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct SubscriberKey {
    IpAddress host;
    Direction direction{};
  };

  struct DatagramKey {
    IpAddress local_address;
    IpAddress remote_address;
    std::uint32_t ip_id = 0;
    std::uint16_t protocol = 0;  // 0 for IPv6, which does not use it (RFC 8200 section 4.5).
    Direction direction{};
    std::uint8_t reserved = 0;
  };

  // Hashes and compares keys as bytes. The hash is seeded per process.
  struct KeyTraits {
    std::size_t operator()(const PlainData auto& key) const {
      return absl::HashOf(get_text(get_bytes(key)));
    }
    template <PlainData Key>
    bool operator()(const Key& left, const Key& right) const {
      return std::memcmp(&left, &right, sizeof(Key)) == 0;
    }
  };

  struct HeldFragment {
    std::vector<std::uint8_t> bytes;
    std::uint64_t tag = 0;
  };

  struct Datagram;
  using DatagramList = std::list<Datagram>;
  using AgeList = std::list<DatagramList::iterator>;

  // It stays until its deadline even when complete, so that a duplicate fragment is not held.
  // From the first fragment on, each fragment refreshes the deadline; a held one does not.
  struct Datagram {
    DatagramKey key;
    Duration deadline{};
    bool has_first_fragment = false;
    std::vector<HeldFragment> held_fragments;
    AgeList::iterator subscriber_entry;
  };

  struct Subscriber {
    AgeList datagrams;  // Oldest first; never empty.
    std::size_t byte_count = 0;
  };

  static SubscriberKey get_subscriber_key(const DatagramKey& key);

  void submit_fragment(const Packet& fragment, ByteView bytes, std::uint64_t tag);
  Datagram& find_or_add_datagram(const DatagramKey& key);
  void refresh_deadline(Datagram& datagram);
  void add_bytes(const DatagramKey& key, std::ptrdiff_t byte_count);
  void enforce_byte_limits(const SubscriberKey& key);
  void release_fragments(Datagram& datagram, std::uint64_t& counter);
  void remove_datagram(DatagramList::iterator datagram, std::uint64_t& counter);

  Sink sink_;
  FragmentLimits limits_;
  FragmentCounters counters_;
  Duration now_ = Duration::min();  // Never decreases, so `datagrams_` is in deadline order.
  std::size_t byte_count_ = 0;
  DatagramList datagrams_;
  absl::flat_hash_map<DatagramKey, DatagramList::iterator, KeyTraits, KeyTraits> datagram_index_;
  absl::flat_hash_map<SubscriberKey, Subscriber, KeyTraits, KeyTraits> subscribers_;
};

}  // namespace chainkeeper
