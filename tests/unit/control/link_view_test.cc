#include "control/link_view.h"

#include <gtest/gtest.h>

#include "net/process_report.h"

namespace chainkeeper {
namespace {

class LinkViewTest : public testing::Test {
 protected:
  LinkView make_view(const FailedLink& link) {
    registry.record_report(store, {.failed_links = {link}}, now);
    return LinkView(registry);
  }

  NodeRegistry registry{2s};
  NodeId store{1, {1, 1}};
  NodeId peer{2, {2, 1}};
  MonotonicTime now{100s};
};

TEST_F(LinkViewTest, ALinkIsCutOnlyIfItsStreamHasFailedForLongerThanAFailover) {
  registry.record_report(peer, {}, now);
  EXPECT_FALSE(make_view({peer, LinkFault::kSilent, 100ms}).has_failed_links());
  EXPECT_FALSE(make_view({peer, LinkFault::kDatagramsBlocked, 1s}).is_cut(peer, store));
  EXPECT_TRUE(make_view({peer, LinkFault::kStreamBlocked, 1s}).is_cut(peer, store));
}

TEST_F(LinkViewTest, APeerThatStoppedReportingIsNoFailedLink) {
  registry.record_report(peer, {}, now - 1s);
  EXPECT_FALSE(make_view({peer, LinkFault::kSilent, 1s}).has_failed_links());
}

TEST_F(LinkViewTest, ALinkToAWorkerIsOneToItsGateway) {
  const NodeId worker{3, {2, 2}};
  registry.record_report(peer, {.role = NodeRole::kGateway, .gateway = {.worker_ids = {worker}}},
                         now);
  EXPECT_TRUE(make_view({worker, LinkFault::kSilent, 1s}).is_cut(store, peer));
}

TEST_F(LinkViewTest, AStoreNodeThatOnlyAGatewayHearsIsUnreported) {
  const NodeId replaced{3, store.address};
  registry.record_report(replaced, {.name = "replaced"}, now - 20s);
  registry.record_report(store, {.name = "store"}, now - 10s);
  const auto report_silence = [&](const SocketAddress& address, Duration silence) {
    registry.record_report(
        peer,
        {.role = NodeRole::kGateway, .peer_silences = {{{kAnyIncarnation, address}, silence}}},
        now);
    registry.expire_nodes(now);
    return LinkView(registry);
  };
  EXPECT_EQ(report_silence(store.address, 100ms).get_unreported_nodes(), std::set{store});
  EXPECT_FALSE(report_silence(store.address, 10s).is_unreported(store));
  EXPECT_FALSE(report_silence(store.address, 100ms).has_unknown_store());
  EXPECT_TRUE(report_silence({9, 9}, 100ms).has_unknown_store());
}

}  // namespace
}  // namespace chainkeeper
