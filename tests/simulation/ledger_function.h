// "ledger": a function whose commands insert and erase durable rows, in its partition and in a
// shard. Each insertion also emits a record.
#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper::simulation {

inline constexpr std::string_view kLedgerTable = "entries";  // Its key is the command's `id`.
inline constexpr std::size_t kLedgerRowBytes = 88;  // No other table of the function has this size.
inline constexpr std::string_view kLedgerRecord = "ledger_entry";

// A command is {"id": NUMBER, "is_present": BOOLEAN}.
FunctionType make_ledger_type();

}  // namespace chainkeeper::simulation
