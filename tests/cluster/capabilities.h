#pragma once

#include <gtest/gtest.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cluster/file_helpers.h"

namespace tandemfs {

// Runs `function` on a thread that keeps its user and has only the capabilities in `mask`.
inline void run_with_capabilities(uint32_t mask, const std::function<void()>& function) {
  run_in_parallel(1, [&](size_t) {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    __user_cap_data_struct sets[_LINUX_CAPABILITY_U32S_3] = {
        {.effective = mask, .permitted = mask}};
    ASSERT_EQ(syscall(SYS_capset, &header, sets), 0);
    function();
  });
}

inline void run_without_capabilities(const std::function<void()>& function) {
  run_with_capabilities(0, function);
}

}  // namespace tandemfs
