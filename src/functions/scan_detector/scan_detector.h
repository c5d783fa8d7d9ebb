// Blocks sources whose connection attempts fail on many distinct targets.
#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper {

// A simulation that scales the default timeouts down must scale `max_loss_report_delay` too.
FunctionType make_scan_detector_type(Duration max_loss_report_delay = kMaxEdgeLossReportDelay);

}  // namespace chainkeeper
