#pragma once

namespace chainkeeper {

// Linux frees the memory of a dying process before it closes its sockets, so peers would learn of a
// crash later the more state the node has. Starts a child that shares the address space, and exits
// once this process's files are closed. Call it before any socket is open. Throws
// std::system_error.
void start_memory_holder();

}  // namespace chainkeeper
