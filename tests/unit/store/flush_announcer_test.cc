#include "store/partition/flush_announcer.h"

#include <random>

#include <gtest/gtest.h>

#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

// The oracle is the list of all changes. Batch b is entry b, and each change has its own host.
TEST(FlushAnnouncerTest, EachUnflushedChangeIsAnnouncedOnceBeforeTheOutcomesOfItsBatch) {
  SocketTransport transport({0x7f000001, 0});  // A partition's gate sends nothing.
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    constexpr BatchIndex kLastBatch = 30;
    ReleaseGate gate;
    std::vector<BatchIndex> batches;  // By host.
    for (BatchIndex batch = 1; batch <= kLastBatch; ++batch) {
      std::vector<HostRange> ranges(random() % 5 * 256 + random() % 2);
      for (HostRange& range : ranges) {
        range.first = range.last = static_cast<HostId>(batches.size());
        batches.push_back(batch);
      }
      gate.add_barrier(batch, {.batch = batch - 1}, ranges, {});
    }

    FlushAnnouncer announcer(/*checkpoint=*/0);
    std::vector<bool> is_announced(batches.size());
    BatchIndex flushed_batch = 0;
    for (BatchIndex batch = 1; batch <= kLastBatch; batch += random() % 4) {
      for (bool is_last_notice = false; !is_last_notice;) {
        if (random() % 4 == 0) gate.remove_barriers(transport, ++flushed_batch);
        is_last_notice = announcer.fits_notice(gate, batch);
        const auto notice = announcer.take_notice(gate, kLastBatch, batch).value_or(FlushNotice{});
        ASSERT_LE(notice.changes.size(), FlushAnnouncer::kMaxChangeCount);
        for (const UnflushedChange& change : notice.changes) {
          const auto host = static_cast<std::size_t>(change.hosts.first);
          ASSERT_FALSE(is_announced[host]) << "seed " << seed;
          is_announced[host] = true;
        }
      }
      for (std::size_t host = 0; host < batches.size() && batches[host] <= batch; ++host)
        ASSERT_TRUE(is_announced[host] || batches[host] <= flushed_batch) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace chainkeeper
