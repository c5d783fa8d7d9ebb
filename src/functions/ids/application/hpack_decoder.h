// Decodes HTTP/2 header blocks (RFC 7541) into the text of an HTTP/1 head.
#pragma once

#include <string>
#include <string_view>

namespace chainkeeper::ids {

// `table` is the dynamic table, as a header block that restores it, and is updated. `head` gets a
// start line and a line for each field, including the pseudo-headers, up to kMaxHttpHeadBytes.
// Returns false if `block` is malformed.
bool decode_header_block(std::string_view block, bool is_request, std::string& table,
                         std::string& head);

}  // namespace chainkeeper::ids
