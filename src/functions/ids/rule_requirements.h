// The keyword `requires`, with which a feed offers different rules to different Suricata versions.
#pragma once

#include <string_view>

namespace chainkeeper::ids {

// Throws UnsupportedRule unless Suricata 7.0.10 without optional features meets `requirements`.
void check_requirements(std::string_view requirements);

}  // namespace chainkeeper::ids
