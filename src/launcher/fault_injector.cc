#include "launcher/fault_injector.h"

#include <limits>

#include "launcher/fault_targets.h"

namespace chainkeeper {
namespace {

constexpr Duration kMaxLookupWait = 20ms;

}  // namespace

FaultInjector::FaultInjector(LocalCluster& cluster, FaultSchedule schedule)
    : context_{cluster, cancellation_.get_future()}, schedule_(std::move(schedule)) {}

FaultInjector::~FaultInjector() { cancellation_.set_value(); }

bool FaultInjector::is_finished() const {
  return tasks_.size() == schedule_.size() && std::ranges::all_of(tasks_, [](const auto& task) {
           return task.wait_for(0s) == std::future_status::ready;
         });
}

void FaultInjector::finish() {
  start_due_faults(1);
  for (const std::shared_future<void>& task : tasks_) task.get();
}

void FaultInjector::start_due_faults(double sent_fraction) {
  while (tasks_.size() < schedule_.size() && schedule_[tasks_.size()].at <= sent_fraction) {
    const Fault& fault = schedule_[tasks_.size()];
    auto task = std::make_unique<FaultTask>(context_, fault, last_request_);
    const std::future<void> injection = task->get_injection();
    if (task->needs_controller()) last_request_ = task->get_request();
    tasks_.push_back(std::async(std::launch::async, [task = std::move(task)]() mutable {
      // Destroying the task releases those that wait for its steps.
      std::exchange(task, nullptr)->run_fault();
    }));
    // A lookup, or the start of the target, can take seconds. Any other timeout would let later
    // packets and faults overtake this fault whenever its thread starts late.
    if (needs_lookup(context_.cluster, fault.target) ||
        find_target_processes(context_.cluster, fault.target).empty()) {
      injection.wait_for(kMaxLookupWait);
    } else {
      injection.wait();
    }
  }
  next_fraction_ = tasks_.size() < schedule_.size() ? schedule_[tasks_.size()].at
                                                    : std::numeric_limits<double>::infinity();
}

}  // namespace chainkeeper
