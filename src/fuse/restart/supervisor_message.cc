#include "fuse/restart/supervisor_message.h"

#include <sys/socket.h>

#include <boost/noncopyable.hpp>
#include <cstring>

namespace tandemfs {
namespace {

struct Message : boost::noncopyable {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof(control)};
};

}  // namespace

void send_supervisor_message(int socket, int device) {
  Message message;
  if (device == kNoDevice) {
    message.header.msg_controllen = 0;
  } else {
    cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
    control->cmsg_len = CMSG_LEN(sizeof(device));
    control->cmsg_level = SOL_SOCKET;
    control->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(control), &device, sizeof(device));
  }
  TEMP_FAILURE_RETRY(sendmsg(socket, &message.header, MSG_NOSIGNAL));
}

std::optional<FileDescriptor> receive_supervisor_message(int socket) {
  Message message;
  if (TEMP_FAILURE_RETRY(recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC)) <= 0) {
    return std::nullopt;
  }
  int device = kNoDevice;
  if (const cmsghdr* const control = CMSG_FIRSTHDR(&message.header)) {
    std::memcpy(&device, CMSG_DATA(control), sizeof(device));
  }
  return FileDescriptor(device);
}

}  // namespace tandemfs
