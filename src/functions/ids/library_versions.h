// Describes what the detector's results depend on outside its own program.
#pragma once

#include <string>

namespace chainkeeper::ids {

// For FunctionType::describe_libraries. Versions differ in the damaged input that they accept, in
// their descriptions of files, and in the steps that a search takes.
std::string describe_library_versions();

}  // namespace chainkeeper::ids
