#pragma once

#include <future>
#include <system_error>
#include <vector>

namespace tandemfs {

// Waits for its threads on destruction. If the process exited instead, a thread that waits for a
// request would keep the device open, and nothing would fail that request.
class ThreadGroup {
 public:
  // Returns false if the process is at its limit of threads or address space.
  template <typename... Arguments>
  [[nodiscard]] bool start_thread(Arguments... arguments) {
    std::erase_if(results_, [](const std::future<void>& result) {
      return result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    try {
      results_.push_back(std::async(std::launch::async, arguments...));
    } catch (const std::system_error&) {
      return false;
    }
    return true;
  }

 private:
  std::vector<std::future<void>> results_;
};

}  // namespace tandemfs
