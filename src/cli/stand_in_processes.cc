#include "cli/stand_in_processes.h"

#include <spdlog/spdlog.h>

#include "launcher/kept_programs.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr Duration kStandInCheckInterval = 500ms;
// A program that ends this soon is not offered for a while, so that the controller asks another
// host.
constexpr Duration kMinStandInLifetime = 2s;
constexpr Duration kStandInRetryDelay = 10s;

}  // namespace

StandInProcesses::StandInProcesses(std::filesystem::path program_directory, std::string parent_name,
                                   std::vector<std::string> arguments)
    : program_directory_(std::move(program_directory)),
      parent_name_(std::move(parent_name)),
      arguments_(std::move(arguments)),
      builds_(list_kept_programs(program_directory_)),
      thread_([this](const std::stop_token& token) { run_thread(token); }) {}

std::set<BuildId> StandInProcesses::list_builds() const {
  const std::scoped_lock lock(mutex_);
  return builds_;
}

void StandInProcesses::run_stand_ins(const std::set<StandIn>& stand_ins) {
  const std::scoped_lock lock(mutex_);
  stand_ins_ = stand_ins;
  wakeup_.notify_one();
}

void StandInProcesses::run_thread(const std::stop_token& token) {
  for (std::set<StandIn> stand_ins; !token.stop_requested();) {
    update_children(stand_ins);
    std::set<BuildId> builds = list_kept_programs(program_directory_);
    std::erase_if(builds,
                  [&](BuildId build) { return get_monotonic_time() < retry_times_[build]; });
    std::unique_lock lock(mutex_);
    builds_ = std::move(builds);
    wakeup_.wait_for(lock, token, kStandInCheckInterval, [&] { return stand_ins_ != stand_ins; });
    stand_ins = stand_ins_;
  }
}

void StandInProcesses::update_children(const std::set<StandIn>& stand_ins) {
  if (!group_ && stand_ins.empty()) return;
  if (!group_) group_.emplace(/*log_directory=*/"", /*list_path=*/"");
  const MonotonicTime now = get_monotonic_time();
  for (const std::string& crash : group_->remove_exited_processes()) spdlog::warn("{}", crash);
  std::erase_if(children_, [&](const auto& entry) {
    const auto& [stand_in, child] = entry;
    if (!stand_ins.contains(stand_in)) {
      group_->kill_process(child.process.pid);
    } else if (!group_->is_running(child.process.pid) &&
               now < child.start_time + kMinStandInLifetime) {
      retry_times_[stand_in.build] = now + kStandInRetryDelay;
    }
    return !group_->is_running(child.process.pid);
  });
  for (const StandIn& stand_in : stand_ins) {
    if (children_.contains(stand_in) || now < retry_times_[stand_in.build]) continue;
    const std::string build = to_string(stand_in.build);
    const std::string name =
        fmt::format("{}+{}.{}", parent_name_, stand_in.segment, build.substr(0, 4));
    ProcessSpec spec{.name = name,
                     .program = program_directory_ / build,
                     .arguments = {"chainkeeper", "instance", "--name=" + name,
                                   "--function=" + stand_in.segment}};
    std::ranges::copy(arguments_, std::back_inserter(spec.arguments));
    try {
      children_[stand_in] = {group_->start_process(spec), now};
      spdlog::info("started {}, a stand-in of build {}", name, build);
    } catch (const std::system_error& error) {
      spdlog::error("{}", error.what());
      retry_times_[stand_in.build] = now + kStandInRetryDelay;
    }
  }
}

}  // namespace chainkeeper
