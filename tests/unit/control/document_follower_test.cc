#include "control/document_follower.h"

#include <gtest/gtest.h>

#include "protocol/edge_frames.h"

namespace chainkeeper {
namespace {

class DocumentFollowerTest : public testing::Test, public Transport {
 protected:
  static constexpr std::uint64_t kClusterId = 7;

  DocumentFollowerTest() { follower_.set_known_description(5, {voters_[0].address}); }

  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId& to, const MessageBuffer&) override {
    requests_.push_back(to);
  }
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  void disconnect(const NodeId&) override {}

  void answer_query(std::size_t voter, std::uint64_t revision, MonotonicTime query_time) {
    ByteWriter datagram;
    set_datagram_header(datagram,
                        DocumentRevision{{kClusterId, query_time.time_since_epoch().count()},
                                         revision,
                                         voters_[voter],
                                         /*has_replica=*/true,
                                         voters_});
    follower_.handle_datagram(voters_[voter].address, datagram.get_view(), now_);
  }

  const NodeId id_{1};
  const std::vector<NodeId> voters_{{2, {1, 2}}, {3, {1, 3}}, {4, {1, 4}}};
  std::vector<NodeId> requests_;
  DocumentFollower follower_{*this, kClusterId};
  MonotonicTime now_{100s};
};

TEST_F(DocumentFollowerTest, LeaseNeedsAMajorityAndStartsAtItsQueries) {
  answer_query(0, 5, now_);
  EXPECT_LT(follower_.get_plan_expiry(), now_);
  answer_query(1, 5, now_ - kPlanLeaseDuration);
  EXPECT_LT(follower_.get_plan_expiry(), now_);
  answer_query(2, 5, now_ - 1s);
  EXPECT_GT(follower_.get_plan_expiry(), now_);
  EXPECT_LE(follower_.get_plan_expiry(), now_ - 1s + kPlanLeaseDuration);
}

TEST_F(DocumentFollowerTest, NewerDocumentIsFetchedAndRenewsNoLeaseUntilItIsKnown) {
  answer_query(0, 5, now_);
  answer_query(1, 6, now_);
  answer_query(2, 6, now_);
  EXPECT_LT(follower_.get_plan_expiry(), now_);
  EXPECT_EQ(requests_, std::vector{voters_[1]});
  follower_.set_known_description(6, {});
  EXPECT_GT(follower_.get_plan_expiry(), now_);
}

}  // namespace
}  // namespace chainkeeper
