#include "store/dispatch/build_guard.h"

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

// A build is lost once packets have waited this long, which leaves the rest of 1 s for the switch.
// An instance that is only paused or cut off usually returns sooner, and saves a load of all
// caches.
constexpr Duration kBuildLossTimeout = 700ms;
// It must also have had no instance for this long, in which a replica that reaches one takes over.
constexpr Duration kBuildHandoverTimeout = 250ms;

}  // namespace

BuildId BuildGuard::get_lost_build() const {
  if (!context_.state.is_comparing()) return {};
  const BuildId original = context_.state.get_original_build(segment_index_);
  return original == context_.state.get_build(segment_index_) ? BuildId{} : original;
}

bool BuildGuard::can_activate(const InstanceLink& link, BatchIndex dispatched_batch) const {
  return has_logged_build(link) || dispatched_batch <= context_.state.get_checkpoint().batch ||
         context_.state.get_build(segment_index_) == BuildId{};
}

void BuildGuard::poll(const InstanceLink* active,
                      std::span<const std::unique_ptr<InstanceLink>> links) {
  if (is_halted_ && context_.state.is_comparing()) return propose_untried_build(links);
  std::optional<MonotonicTime>& loss_time = context_.build_loss_times[segment_index_];
  if (active != nullptr && !has_logged_build(*active)) {
    loss_time.reset();
    return propose_build(active->get_build(), /*is_previous_lost=*/false);
  }
  // If no instance reaches the shard, another build would not help.
  const auto successor = std::ranges::find_if(links, [&](const auto& link) {
    return !has_logged_build(*link) && link->is_warm() && !link->is_cut_from_shard();
  });
  const bool has_alternative = successor != links.end();
  const auto has_usable_instance = [&](BuildId build) {
    return std::ranges::any_of(links, [&](const auto& link) {
      return link->get_build() == build && context_.store.peers.is_alive(link->get_id()) &&
             !(has_alternative && link->is_cut_from_shard());
    });
  };
  if (has_usable_instance(context_.state.get_build(segment_index_))) return loss_time.reset();
  if (has_usable_instance(BuildId{})) return;  // It has not named its build yet.
  const MonotonicTime now = context_.store.now;
  loss_time = loss_time.value_or(now);
  if (!has_alternative || now - *loss_time < kBuildHandoverTimeout ||
      now - std::min(*loss_time, context_.stall_start.value_or(now)) < kBuildLossTimeout) {
    return;
  }
  propose_build((*successor)->get_build(), /*is_previous_lost=*/true);
}

void BuildGuard::propose_untried_build(std::span<const std::unique_ptr<InstanceLink>> links) {
  if (get_lost_build() == BuildId{}) return;
  const BatchIndex checkpoint = context_.state.get_checkpoint().batch;
  auto& halts = context_.halt_checkpoints;
  halts[{segment_index_, context_.state.get_build(segment_index_)}] = checkpoint;
  for (const auto& link : links) {
    const auto halt = halts.find({segment_index_, link->get_build()});
    if (link->is_warm() && !link->is_cut_from_shard() &&
        (halt == halts.end() || halt->second < checkpoint)) {
      return propose_build(link->get_build(), /*is_previous_lost=*/true);
    }
  }
}

void BuildGuard::propose_build(BuildId build, bool is_previous_lost) {
  if (context_.is_changing_build()) return;
  const std::string& segment = context_.state.get_chain().segments[segment_index_].name;
  if (is_previous_lost) {
    spdlog::warn(
        "partition {}: no {} instance of build {} can continue; restarting from the checkpoint "
        "with "
        "build {}",
        context_.partition, segment, to_string(context_.state.get_build(segment_index_)),
        to_string(build));
  }
  context_.build_loss_times[segment_index_].reset();
  context_.propose(BuildEntry{segment, build, is_previous_lost});
  ++context_.build_entry_count;
}

}  // namespace chainkeeper
