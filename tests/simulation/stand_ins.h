#pragma once

#include <map>

#include "instance/stand_in_runner.h"
#include "simulation/network.h"

namespace chainkeeper::simulation {

// The stand-ins of one simulated instance. They end with it.
class SimulatedStandIns final : public StandInRunner {
 public:
  using Starter = std::function<Process&(const StandIn&)>;

  SimulatedStandIns(Network& network, std::set<BuildId> builds, Starter start_stand_in)
      : network_(network), builds_(std::move(builds)), start_stand_in_(std::move(start_stand_in)) {}

  std::set<BuildId> list_builds() const override { return builds_; }
  void run_stand_ins(const std::set<StandIn>& stand_ins) override { stand_ins_ = stand_ins; }

  void update_children() {
    std::erase_if(children_, [&](const auto& child) {
      if (!stand_ins_.contains(child.first) && child.second->is_alive())
        network_.kill(*child.second);
      return !child.second->is_alive();
    });
    for (const StandIn& stand_in : stand_ins_) {
      if (!children_.contains(stand_in)) children_[stand_in] = &start_stand_in_(stand_in);
    }
  }

 private:
  Network& network_;
  std::set<BuildId> builds_;
  Starter start_stand_in_;
  std::set<StandIn> stand_ins_;
  std::map<StandIn, Process*> children_;
};

}  // namespace chainkeeper::simulation
