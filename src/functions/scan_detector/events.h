// The events and operator commands of the scan detector.
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "reload_tracker.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// Executes {"action": "block" or "unblock", "address": ...}. Each command ends in one
// `scan_command` event, which has an `error` if the command changed nothing.
void execute_command(const Json& command, const Settings& settings, std::uint32_t partition,
                     ReloadTracker& reloads, Context& context);
void emit_command_result(const AddressPlan& plan, const SetBlock& operation, bool has_succeeded,
                         Context& context);

// Emits the event, if any, that `detection` calls for.
void emit_detection_event(const AddressPlan& plan, HostId source, const Detection& detection,
                          Context& context);

}  // namespace chainkeeper::scan_detector
