#include "verify/final_history.h"

#include <gmock/gmock.h>

#include "support/discarding_transport.h"

namespace chainkeeper {
namespace {

// The collector waits for the same snapshot throughout, so only the events show progress.
TEST(FinalHistoryTest, EachArrivingEventRestartsTheProgressTimeout) {
  constexpr int kEventCount = 30;
  constexpr Duration kProgressTimeout = 10s;
  const ClusterLayout layout{.partition_count = 1};
  DiscardingTransport transport;
  ClusterClient client(transport, {layout});
  HistoryCollector collector(client, layout);
  const SharedBytes event =
      SharedBytes::copy_from(encode_to_bytes(LoggedEvent{FunctionEvent{.json = "{}"}}).get_view());

  MonotonicTime now;
  const auto wait_until = [&](const std::function<bool()>& is_done) {
    for (std::uint64_t index = 0; !is_done(); ++index) {
      now += 1s;
      if (index >= kEventCount) continue;
      const EventChunk chunk{.range = {{0, index}, {0, index + 1}},
                             .batches = {{{0, index + 1}, event}},
                             .has_more = true};
      client.get_event_reader().handle_reply({}, {.chunks = {chunk}}, now);
    }
  };
  const auto read_history = [&] {
    read_final_history(collector, {StampPosition{}}, wait_until, kProgressTimeout,
                       [&] { return now; });
  };

  EXPECT_THAT(read_history, testing::ThrowsMessage<HistoryTimeoutError>(
                                "the snapshot of partition 0 did not arrive in 10 s"));
  EXPECT_EQ(now.time_since_epoch() / 1s, kEventCount + kProgressTimeout / 1s + 1);
}

}  // namespace
}  // namespace chainkeeper
