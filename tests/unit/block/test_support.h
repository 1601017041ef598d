#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "base/check.h"
#include "base/result.h"
#include "block/storage/image_store.h"
#include "counters.h"

namespace tandemfs {

// Returns the value of a result that the rest of the test depends on.
template <typename T>
T require_value(Result<T> result) {
  EXPECT_TRUE(result) << result.error().to_string();
  CHECK(result);
  return take_value(result);
}

template <typename T>
int get_error_code(const Result<T>& result) {
  return result ? 0 : result.error().code;
}

// Zeros, after the signature by which the block server recognizes a volume.
inline Bytes create_volume_content(uint64_t size) {
  Bytes content(size);
  std::ranges::copy(kVolumeSignature, content.begin());
  return content;
}

// Makes `image` complete by itself, as a restart and a clean stop do.
inline Status replay_log(File& log, File& image, uint64_t cache_bytes = kMinCacheBytes) {
  return TRY(ImageStore::create(image, &log, {.cache_bytes = cache_bytes}))->close();
}

class OpenGate final : public WriteGate {
 public:
  Status run_write(const std::function<Status()>& write) override { return write(); }
};

// In /var/tmp, because /tmp may be a tmpfs without O_DIRECT.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { CHECK(mkdtemp(path_.data()) != nullptr); }
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path get_path(std::string_view name) const {
    return std::filesystem::path(path_) / name;
  }

 private:
  std::string path_ = "/var/tmp/tandemfs-block-XXXXXX";
};

}  // namespace tandemfs
