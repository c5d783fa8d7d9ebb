#include "verify/state_listing.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "unit/verify/model_cluster.h"

namespace chainkeeper {
namespace {

TEST(StateListingTest, ListsTheRowsOfEveryPartition) {
  const ModelHistory history = run_model_cluster();
  std::set<std::string> subscribers;
  for (const auto& [group, snapshot] : history.store.final_snapshots) {
    visit_state_rows(history.chains[0], /*function_index=*/0, group, snapshot, Time(),
                     [&](std::string_view table, const Json& key, const Json&) {
                       if (table == "subscribers") subscribers.insert(key);
                     });
  }
  EXPECT_EQ(subscribers.size(), 40);
}

TEST(StateListingTest, DescribesOnlyTheSelectedTable) {
  const ModelHistory history = run_model_cluster();
  const auto& [group, snapshot] = *history.store.final_snapshots.find(GroupId::for_partition(0));
  std::set<std::string> tables;
  visit_state_rows(
      history.chains[0], /*function_index=*/0, group, snapshot, Time(),
      [&](std::string_view table, const Json&, const Json&) { tables.emplace(table); }, "mappings");
  EXPECT_THAT(tables, testing::ElementsAre("mappings"));
}

TEST(StateListingTest, FormatsRowsAsJsonObjects) {
  StateRowFormatter formatter("a\"b");
  std::string text;
  std::string expected;
  for (const char* table : {"", "flows", "flows", "x\\"}) {
    formatter.append_row(table, "key", {{"count", 1}}, text);
    const Json row{
        {"function", "a\"b"}, {"table", table}, {"key", "key"}, {"value", {{"count", 1}}}};
    expected += row.dump() + '\n';
  }
  EXPECT_EQ(text, expected);
}

}  // namespace
}  // namespace chainkeeper
