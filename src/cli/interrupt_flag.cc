#include "cli/interrupt_flag.h"

#include <atomic>
#include <stdexcept>
#include <string>

#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

std::atomic<bool> has_deferred_interrupt;
const char* interruptible_operation_name = "";

}  // namespace

void defer_interrupts(const char* operation_name) {
  interruptible_operation_name = operation_name;
  take_over_interrupts([](int) { has_deferred_interrupt = true; });
}

void throw_if_interrupted() {
  if (!has_deferred_interrupt) return;
  throw std::runtime_error(std::string("a signal has interrupted the ") +
                           interruptible_operation_name);
}

}  // namespace chainkeeper
