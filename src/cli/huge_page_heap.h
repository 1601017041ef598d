#pragma once

namespace tandemfs {

// Asks for transparent huge pages for the memory that the heap obtains from now on. Requires
// tcmalloc. See journal/optimized-build.md.
void enable_huge_page_heap();

}  // namespace tandemfs
