#pragma once

#include <system_error>
#include <thread>

#include "base/file_descriptor.h"

namespace tandemfs {

// Fails if the process is at its limit of threads or address space.
template <typename Function>
Status start_detached_thread(Function function) {
  try {
    std::thread(std::move(function)).detach();
  } catch (const std::system_error& error) {
    return make_system_error(error.code().value(), "cannot start a thread");
  }
  return {};
}

}  // namespace tandemfs
