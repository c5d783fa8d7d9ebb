// Lets a cluster continue once no instance has the libraries that it has run with.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/cluster_view.h"

namespace chainkeeper {

// After a power cut, the hosts with the cluster's libraries may only start later.
inline constexpr Duration kLibraryAdoptionDelay = 10s;

// Rows do not depend on libraries, as a planned stop shows. A batch that ran in part with the
// earlier ones can differ in its shared operations, and then halts its partition until `recover`.
class LibraryAdoption {
 public:
  // Erases from `next` the libraries that every instance of their segment has refused for
  // kLibraryAdoptionDelay, so that the next load sets them. Without `next` it starts from the
  // view's spec.
  void erase_refused_libraries(const ClusterView& view, MonotonicTime now,
                               std::optional<ClusterSpec>& next);

 private:
  std::map<std::string, MonotonicTime> refusal_times_;  // By owner, as in TableLayouts.
};

}  // namespace chainkeeper
