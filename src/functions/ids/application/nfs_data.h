// Finds the file data that an NFS message reads or writes (RFC 1813, RFC 8881).
#pragma once

#include <string_view>
#include <vector>

namespace chainkeeper::ids {

// Returns whether `message` is an RPC call of the NFS program (RFC 5531 section 9).
bool is_nfs_call(std::string_view message);

// Appends to `data`. Returns false if `message` is malformed.
bool list_nfs_data(std::string_view message, bool is_request, std::vector<std::string_view>& data);

}  // namespace chainkeeper::ids
