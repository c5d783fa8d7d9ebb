// Finds the file data that an SMB message reads or writes ([MS-CIFS], [MS-SMB2]).
#pragma once

#include <string_view>
#include <vector>

namespace chainkeeper::ids {

// Appends to `data`. Returns false if `message` is malformed.
bool list_smb_data(std::string_view message, bool is_request, std::vector<std::string_view>& data);

}  // namespace chainkeeper::ids
