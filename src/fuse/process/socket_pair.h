#pragma once

#include <sys/socket.h>

#include "base/file_descriptor.h"

namespace tandemfs {

struct SocketPair {
  FileDescriptor parent;
  FileDescriptor child;
};

inline Result<SocketPair> create_socket_pair() {
  int sockets[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets) != 0) {
    return make_system_error(errno, "cannot create a socket pair");
  }
  return SocketPair{FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

}  // namespace tandemfs
