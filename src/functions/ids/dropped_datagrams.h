// The datagrams whose completing fragment a rule with a rate condition has dropped.
//
// Their receivers keep the other fragments, so a replacement for the dropped one must not pass.
// Only the complete phase knows that verdict. The Defragmenter takes the datagram for delivered.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "chainkeeper/context.h"
#include "fragment_history.h"
#include "settings.h"

namespace chainkeeper::ids {

class DroppedDatagrams {
 public:
  // The start of a datagram's data, which usually has its checksum or sequence number.
  using Prefix = std::array<std::uint8_t, 8>;

  // Deferred to the complete phase.
  struct FragmentReport {
    static constexpr std::uint8_t kCode = 18;
    using Result = std::uint8_t;

    DatagramKey key;
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    Prefix prefix{};  // Set if `begin` is 0 or the fragment completes a datagram.
    std::uint8_t completes_datagram = 0;
    std::uint8_t has_rate_match = 0;
    std::array<std::uint8_t, 2> reserved{};

    void set_prefix(ByteView data);
    std::uint64_t get_shard_key() const { return 0; }
  };

  DroppedDatagrams(TableSetup& setup, const Settings& settings);

  static FragmentReport make_report(const Packet& fragment);

  // Complete phase. `is_dropped` is the rules' verdict on the current packet.
  void apply_results(std::span<const OperationResult> results, bool is_dropped, Context& context);
  void release_subscriber(const IpAddress& subscriber);

 private:
  struct Datagram {
    // The range that encloses the dropped fragments.
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    Prefix prefix{};
  };

  using Row = Table<DatagramKey, Datagram>::Row;

  Row insert_datagram(const DatagramKey& key);
  void erase_datagram(const Row& row);
  void apply_report(const FragmentReport& report, bool is_dropped, Context& context);

  const Settings& settings_;
  Table<DatagramKey, Datagram> datagrams_;
  Table<std::uint64_t, std::uint32_t> row_counts_;  // For each group of datagrams_.
};

}  // namespace chainkeeper::ids
