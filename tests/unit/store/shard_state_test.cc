#include "store/shard/shard_state.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

constexpr std::uint64_t kAllocationFailure = 1001;
constexpr std::uint64_t kInvalidAmount = 1002;

struct Add {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;
  std::uint64_t amount = 0;
  std::uint64_t get_shard_key() const { return 0; }
};

class Sum : public SharedState {
 public:
  explicit Sum(SharedSetup& setup) : sums_(setup, "sums") {
    setup.add_operation<Add>([this](const Add& add, Time) {
      if (add.amount == kAllocationFailure) throw std::bad_alloc();
      if (add.amount == kInvalidAmount) throw std::invalid_argument("amount");
      return *sums_.find_or_insert(0) += add.amount;
    });
  }

 private:
  Table<int, std::uint64_t> sums_;
};

class ShardStateTest : public testing::Test {
 protected:
  std::unique_ptr<ShardState> make_state() {
    return std::make_unique<ShardState>(
        type, 0, [this](const NodeId&, const ShardReply& sent) { reply = sent; });
  }

  // Sends the only operation of `batch`.
  ShardStatus add(BatchIndex batch, std::uint64_t amount, BatchIndex checkpoint = 0) {
    ByteWriter operations;
    write_operation(operations, {{}, Add::kCode, true, get_bytes(amount)});
    const ShardRequest request{.id = {.recovery_epoch = recovery_epoch, .batch = batch},
                               .first_index = batch - 1,
                               .checkpoint = checkpoint,
                               .is_oldest = is_oldest,
                               .operations = operations.get_view()};
    state->apply_entry(0, encode_to_bytes(ShardEntry{.request = request}));
    return reply.status;
  }

  std::uint64_t get_result() const {
    return load_unaligned<std::uint64_t>(reply.results.data() + 1);
  }

  FunctionType type{
      .create_shared_state = [](SharedSetup& setup) { return std::make_unique<Sum>(setup); }};
  std::unique_ptr<ShardState> state = make_state();
  ShardReply reply;
  RecoveryEpoch recovery_epoch = 0;
  bool is_oldest = false;
};

TEST_F(ShardStateTest, OnlyADeterministicExceptionBecomesAResult) {
  EXPECT_EQ(add(1, kInvalidAmount), ShardStatus::kExecuted);
  EXPECT_EQ(reply.results.size(), 1);
  EXPECT_THROW(add(2, kAllocationFailure), std::bad_alloc);
  EXPECT_EQ(reply.id.batch, 1);
}

TEST_F(ShardStateTest, AnswersARepeatWithItsFirstResult) {
  add(1, 5);
  add(2, 7);
  EXPECT_EQ(add(1, 5), ShardStatus::kExecuted);
  EXPECT_EQ(get_result(), 5);
  add(3, 1);
  EXPECT_EQ(get_result(), 13);
}

TEST_F(ShardStateTest, RefusesAGap) {
  EXPECT_EQ(add(2, 7), ShardStatus::kGap);
  add(1, 5);
  EXPECT_EQ(get_result(), 5);
}

TEST_F(ShardStateTest, AnswersStaleAtOrBeforeTheCheckpoint) {
  add(1, 5);
  add(2, 7, /*checkpoint=*/1);
  EXPECT_EQ(add(1, 5), ShardStatus::kStale);
  EXPECT_EQ(add(2, 7), ShardStatus::kExecuted);
  EXPECT_EQ(get_result(), 12);
}

TEST_F(ShardStateTest, DetectsARepeatWithOtherOperations) {
  add(1, 5);
  EXPECT_EQ(add(1, 6), ShardStatus::kMismatch);
}

TEST_F(ShardStateTest, NewEpochStartsAtItsOldestRequestAndEndsTheEarlierEpoch) {
  recovery_epoch = 1;
  EXPECT_EQ(add(5, 7), ShardStatus::kGap);
  is_oldest = true;
  EXPECT_EQ(add(4, 7), ShardStatus::kExecuted);
  EXPECT_EQ(add(6, 7), ShardStatus::kGap);
  recovery_epoch = 0;
  EXPECT_EQ(add(5, 7), ShardStatus::kStale);
}

TEST_F(ShardStateTest, NewEpochExecutesOnlyTheRequestsThatChanged) {
  add(1, 5);
  add(2, 7);
  add(3, 1);
  recovery_epoch = 1;
  is_oldest = true;
  add(1, 5);
  EXPECT_EQ(get_result(), 5);
  EXPECT_EQ(add(2, 100), ShardStatus::kExecuted);
  EXPECT_EQ(get_result(), 113);
  add(3, 1);
  EXPECT_EQ(get_result(), 13);
  EXPECT_EQ(add(2, 7), ShardStatus::kMismatch);
}

TEST_F(ShardStateTest, SnapshotHasTheMarksAndResultsOfItsOwnIndex) {
  add(1, 5);
  Snapshot snapshot = state->take_snapshot(/*is_for_replica=*/true);
  add(2, 7);
  state = make_state();
  for (SnapshotPiece& piece : snapshot) state->load_piece(std::move(piece));
  add(1, 5);
  EXPECT_EQ(get_result(), 5);
  add(2, 7);
  EXPECT_EQ(get_result(), 12);
}

TEST_F(ShardStateTest, DigestCoversTheResultLog) {
  const auto compute_digest = [&] {
    PageDigest digest(0);
    state->add_to_digest(digest);
    return digest.get_hash();
  };
  add(1, 5);
  const std::uint64_t digest = compute_digest();
  reply.results.get_mutable_data()[1] ^= 1U;  // The reply shares its buffer with the log.
  EXPECT_NE(compute_digest(), digest);
}

}  // namespace
}  // namespace chainkeeper
