#include "store/dispatch/build_guard.h"

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

// An instance that is only paused or cut off usually returns sooner, and saves a load of all
// caches.
constexpr Duration kBuildLossTimeout = 1s;

}  // namespace

bool BuildGuard::can_activate(const InstanceLink& link, BatchIndex dispatched_batch) const {
  return has_logged_build(link) || dispatched_batch <= context_.state.get_checkpoint().batch ||
         context_.state.get_build(segment_index_) == BuildId{};
}

void BuildGuard::poll(const InstanceLink* active,
                      std::span<const std::unique_ptr<InstanceLink>> links) {
  const auto may_have_logged_build = [&](const auto& link) {
    return (has_logged_build(*link) || link->get_build() == BuildId{}) &&
           context_.store.peers.is_alive(link->get_id());
  };
  if (active != nullptr || std::ranges::any_of(links, may_have_logged_build)) {
    loss_time_.reset();
    if (active == nullptr || has_logged_build(*active)) return;
    return propose_build(active->get_build(), /*is_previous_lost=*/false);
  }
  loss_time_ = loss_time_.value_or(context_.store.now);
  const auto successor = std::ranges::find_if(links, &InstanceLink::is_warm);
  if (successor == links.end() || context_.store.now - *loss_time_ < kBuildLossTimeout) return;
  propose_build((*successor)->get_build(), /*is_previous_lost=*/true);
}

void BuildGuard::propose_build(BuildId build, bool is_previous_lost) {
  if (context_.is_changing_build()) return;
  const std::string& segment = context_.state.get_chain().segments[segment_index_].name;
  if (is_previous_lost) {
    spdlog::warn(
        "partition {}: no {} instance of build {} is left; restarting from the checkpoint with "
        "build {}",
        context_.partition, segment, to_string(context_.state.get_build(segment_index_)),
        to_string(build));
  }
  context_.propose(BuildEntry{segment, build, is_previous_lost});
  ++context_.build_entry_count;
}

}  // namespace chainkeeper
