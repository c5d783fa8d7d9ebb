// Creation of non-blocking IPv4 sockets.
#pragma once

#include <netinet/in.h>

#include <string>
#include <vector>

#include "base/node_id.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

sockaddr_in to_sockaddr(const SocketAddress& address);
SocketAddress from_sockaddr(const sockaddr_in& address);
SocketAddress get_local_address(const FileDescriptor& socket);

// Returns the MTU of the route to `address`, or the minimum of IPv4 if there is no route.
std::size_t get_route_mtu(const SocketAddress& address);

// Returns the result of setsockopt.
int set_option(const FileDescriptor& socket, int level, int name, int value);

// Returns a UDP socket with large buffers. Throws std::system_error if `address` is in use.
FileDescriptor open_datagram_socket(const SocketAddress& address);

// Returns a UDP socket with large buffers, whose address others may bind too (SO_REUSEPORT).
FileDescriptor open_shared_datagram_socket(const SocketAddress& address);

// Returns a listening TCP socket. Throws std::system_error if `address` is in use.
FileDescriptor open_stream_listener(const SocketAddress& address);

// The sockets of one node, all on one port.
struct NodeSockets {
  FileDescriptor listener;
  FileDescriptor control_datagrams;
  FileDescriptor bulk_datagrams;  // Receives the types from kFirstBulkDatagramType.
};

// Port 0 selects a free port. Throws std::system_error.
NodeSockets open_node_sockets(const SocketAddress& address);

// Returns a closed descriptor if the connection fails at once.
FileDescriptor start_connection(const SocketAddress& address);

// Returns a closed descriptor, with errno set, if no connection is waiting or none can be accepted.
FileDescriptor accept_connection(const FileDescriptor& listener);

// Asks for large kernel buffers, beyond the system's limit if the process may exceed it.
void enlarge_socket_buffers(const FileDescriptor& socket);

// Both say whether this process gets smaller buffers than it asks for, which Linux does silently.
std::vector<std::string> list_socket_buffer_problems();
void warn_about_small_socket_buffers();

}  // namespace chainkeeper
