#pragma once

#include "instance/partition_cache.h"
#include "protocol/query_messages.h"

namespace chainkeeper {

// `cache` is that of the query's partition, or null.
FunctionAnswer answer_function_query(const FunctionQuery& query, const PartitionCache* cache);

}  // namespace chainkeeper
