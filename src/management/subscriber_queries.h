// What the running functions know about subscribers. Each function throws as FunctionQuerier does,
// and InputError if the chain has no function that can answer.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "management/function_querier.h"

namespace chainkeeper {

// Returns an object for each of `subscribers`, with its `address`, `partition`, the fields of each
// of its `functions`, and their `drop_reasons`.
Json describe_subscribers(FunctionQuerier& querier, const std::vector<IpAddress>& subscribers);

// Returns the subscribers that have a count, in the order of their addresses.
std::vector<IpAddress> find_subscribers(FunctionQuerier& querier, const SubscriberScan& scan);

// Returns the plans of every function, each with its `function`.
Json list_plans(FunctionQuerier& querier);

struct RankingOptions {
  std::string order = "bytes";  // Or "flows", "blocks" or "drops".
  std::uint32_t count = 20;
  Duration interval = 1s;  // Between the two scans that give a rate.
};

// Throws InputError.
void check_ranking_options(const RankingOptions& options);

// Returns the result of `top --json`.
Json rank_subscribers(FunctionQuerier& querier, const RankingOptions& options);

}  // namespace chainkeeper
