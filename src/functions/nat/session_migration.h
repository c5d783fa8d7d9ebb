// The owners of subscriber addresses in saved state.
#pragma once

#include <array>

#include "chainkeeper/migration.h"

namespace chainkeeper::nat {

// Those of state versions below 3.
inline constexpr std::array kRetiredSessionTables{"sessions",
                                                  "session_identities",
                                                  "session_count",
                                                  "session_histories",
                                                  "session_candidates",
                                                  "session_client_resets",
                                                  "session_early_stops",
                                                  "session_evicted_stops",
                                                  "session_incomplete_resets",
                                                  "session_directory",
                                                  "session_unmatched_stop_times"};

// Converts each session with an identity in those tables to an owner.
void import_session_owners(SavedTables& partition);

// Any address may have changed hands after the save of an outdated set.
void erase_session_owners(SavedTables& partition);

}  // namespace chainkeeper::nat
