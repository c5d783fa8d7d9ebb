#pragma once

#include <vector>

#include "traffic/capture.h"

namespace chainkeeper {

// Moves each first fragment just ahead of the earlier siblings that an edge would hold for it, and
// gives it their time. A capture is known in advance, so no other packet has to move.
void hoist_first_fragments(std::vector<CapturedPacket>& packets);

}  // namespace chainkeeper
