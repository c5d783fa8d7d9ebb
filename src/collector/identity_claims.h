// What the archived requests of a subscriber address say about its holders.
//
// A person is proven only between two requests of one of their sessions, and named only while the
// files have every request. So a gap, and the loss, the repetition and the order of requests, can
// withhold a name, but cannot create one.
#pragma once

#include <string>
#include <vector>

#include "collector/accounting_record.h"
#include "collector/identity_timeline.h"

namespace chainkeeper {

// `requests` are a result of date_requests: those of `address`, the other ones of the same
// sessions, and the clients' resets. Sets their `session_end`. Returns one interval for each
// uninterrupted time in which one kind of evidence names one identity. They can overlap.
std::vector<IdentityInterval> list_identity_claims(std::vector<AccountingRecord>& requests,
                                                   const std::string& address);

}  // namespace chainkeeper
