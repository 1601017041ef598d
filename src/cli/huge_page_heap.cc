#include "cli/huge_page_heap.h"

#include <gperftools/malloc_extension.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/bytes.h"

namespace tandemfs {
namespace {

constexpr size_t kHugePageBytes = 2 * kMebibyte;

class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(SysAllocator& base) : base_(base) {}

  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    size = round_up(size, kHugePageBytes);
    void* const memory = base_.Alloc(size, actual_size, std::max(alignment, kHugePageBytes));
    if (memory != nullptr) {
      madvise(memory, size, MADV_HUGEPAGE);
    }
    return memory;
  }

 private:
  SysAllocator& base_;
};

}  // namespace

void enable_huge_page_heap() {
  MallocExtension& extension = *MallocExtension::instance();
  extension.SetSystemAllocator(new HugePageAllocator(*extension.GetSystemAllocator()));
}

}  // namespace tandemfs
