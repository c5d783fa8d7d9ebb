#include "net/hang_notifier.h"

#include <array>
#include <csignal>
#include <mutex>

#include "base/monotonic_time.h"
#include "net/node.h"

namespace chainkeeper {
namespace {

constexpr Duration kProgressCheckInterval = 50ms;
constexpr std::size_t kSignalStackBytes = std::size_t{64} << 10U;

thread_local HangNotifier* thread_notifier = nullptr;
std::array<struct sigaction, NSIG> previous_actions;

void handle_fatal_signal(int signal, siginfo_t* info, void* /*context*/) {
  if (thread_notifier != nullptr) thread_notifier->send_notices();
  sigaction(signal, &previous_actions[signal], nullptr);
  // A faulting instruction raises its signal again after the return, with the original siginfo.
  if (info->si_code <= 0) raise(signal);
}

void install_fatal_signal_handlers() {
  struct sigaction action {};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT}) {
    sigaction(signal, &action, &previous_actions[signal]);
  }
}

// A stack overflow leaves no room for the handler on the thread's own stack.
void install_signal_stack() {
  stack_t stack{};
  if (sigaltstack(nullptr, &stack) != 0 || stack.ss_flags != SS_DISABLE) return;
  thread_local std::vector<std::uint8_t> memory(kSignalStackBytes);
  stack = {.ss_sp = memory.data(), .ss_size = memory.size()};
  sigaltstack(&stack, nullptr);
}

}  // namespace

HangNotifier::HangNotifier(DatagramPort& port)
    : port_(port), watchdog_([this](const std::stop_token& stop) { watch_progress(stop); }) {
  thread_notifier = this;
  install_signal_stack();
  static std::once_flag installation;
  std::call_once(installation, install_fatal_signal_handlers);
}

HangNotifier::~HangNotifier() { thread_notifier = nullptr; }

void HangNotifier::set_notices(std::vector<TaggedDatagram> notices) {
  while (is_locked_.test_and_set()) std::this_thread::yield();
  notices_.swap(notices);
  is_locked_.clear();
}

void HangNotifier::send_notices() {
  if (is_locked_.test_and_set()) return;
  const std::uint32_t tag = tag_.load(std::memory_order_relaxed);
  const std::uint64_t suffix = suffix_.load(std::memory_order_relaxed);
  for (const TaggedDatagram& notice : notices_) {
    if (notice.tag != tag) continue;
    port_.send_notice(notice.recipient, {notice.bytes.get_view(), get_bytes(suffix)});
  }
  is_locked_.clear();
}

// Checks are counted instead of timed, so that a pause of the process counts as only one.
void HangNotifier::watch_progress(const std::stop_token& stop) {
  std::int64_t failed_check_count = 0;
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(kProgressCheckInterval);
    failed_check_count = has_progress_.exchange(false) ? 0 : failed_check_count + 1;
    if (failed_check_count >= kHangTimeout / kProgressCheckInterval) send_notices();
  }
}

}  // namespace chainkeeper
