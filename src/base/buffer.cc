#include "base/buffer.h"

namespace tandemfs {

void Buffer::deallocate(const Buffer* buffer) { ::operator delete(const_cast<Buffer*>(buffer)); }

}  // namespace tandemfs
