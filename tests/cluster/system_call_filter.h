#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>

#include "cluster/file_helpers.h"

namespace tandemfs {

// Applies the seccomp `action` to each call with `number` of this thread and its future children.
// Returns the result of seccomp(2), which is -1 without CAP_SYS_ADMIN.
inline int filter_system_call(uint32_t number, uint32_t action, unsigned flags = 0) {
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, action),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(instructions), instructions};
  return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program));
}

// Blocks those calls until the returned listener answers them or is closed. It is readable while a
// call is blocked.
inline FileDescriptor intercept_system_call(uint32_t number) {
  return FileDescriptor(
      filter_system_call(number, SECCOMP_RET_USER_NOTIF, SECCOMP_FILTER_FLAG_NEW_LISTENER));
}

}  // namespace tandemfs
