#pragma once

#include <cstdint>

#include "base/result.h"

namespace tandemfs {

// The block server's persistent fencing state. A registration contains the boot id, so a restart
// invalidates all of them: saving a new boot id makes every earlier fence permanent, and a fence
// itself needs no I/O.
class FenceStore {
 public:
  virtual ~FenceStore() = default;
  // Returns 0 if none was ever saved.
  virtual Result<uint64_t> load_boot_id() = 0;
  // Durable on return.
  virtual Status save_boot_id(uint64_t boot_id) = 0;
  // False while another server may have started on the same volume, and once this one must exit.
  // The server then holds its replies. Thread-safe.
  virtual bool is_boot_current() const { return true; }
};

// For a read-only image, and for tests, which keep the object across simulated restarts of the
// block server.
class MemoryFenceStore final : public FenceStore {
 public:
  Result<uint64_t> load_boot_id() override { return boot_id_; }
  Status save_boot_id(uint64_t boot_id) override {
    boot_id_ = boot_id;
    return {};
  }

 private:
  uint64_t boot_id_ = 0;
};

}  // namespace tandemfs
