#include "base/check.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace tandemfs {

void abort_on_failed_check(const char* expression, const char* file, int line) {
  spdlog::critical("invariant violated at {}:{}: {}", file, line, expression);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace tandemfs
