#include "verify/state_listing.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "unit/verify/model_cluster.h"

namespace chainkeeper {
namespace {

TEST(StateListingTest, ListsTheRowsOfEveryPartition) {
  const ModelHistory history = run_model_cluster();
  std::set<std::string> subscribers;
  visit_state_rows(history.chains[0], history.store.final_snapshots, [&](const Json& row) {
    if (row["function"] == "nat" && row["table"] == "subscribers") subscribers.insert(row["key"]);
  });
  EXPECT_EQ(subscribers.size(), 40);
}

TEST(StateListingTest, ReplacesInvalidUtf8) {
  EXPECT_EQ(format_json_line("a\xff\n"), "\"a\xef\xbf\xbd\\n\"");
}

}  // namespace
}  // namespace chainkeeper
