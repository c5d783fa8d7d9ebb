// Turns SIGINT, SIGTERM and SIGHUP into an exception, for a command that must undo its steps.
#pragma once

namespace chainkeeper {

// From now on the signals only set a flag. `operation_name` is a literal for the error message.
void defer_interrupts(const char* operation_name);

// Throws std::runtime_error if a signal has arrived since defer_interrupts.
void throw_if_interrupted();

}  // namespace chainkeeper
