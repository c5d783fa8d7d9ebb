// The events and operator commands of the scan detector.
#pragma once

#include "chainkeeper/context.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// Executes {"action": "block" or "unblock", "address": ...}. Each command ends in one
// `scan_command` event, which has an `error` if the command changed nothing.
void execute_command(const Json& command, const Settings& settings, Context& context);

// Emits the event, if any, that the result of a RecordFailure or SetBlock calls for.
void emit_result_event(const OperationResult& result, Context& context);

}  // namespace chainkeeper::scan_detector
