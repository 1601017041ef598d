// Linked into the tandemfs program of a sanitizer build.

// libfuse frees its copy of the mount point's path only in fuse_session_unmount. A node avoids that
// call, because the path may lead to another mount by then.
extern "C" const char* __lsan_default_suppressions() { return "leak:^fuse_session_mount$"; }

extern "C" const char* __lsan_default_options() { return "print_suppressions=0"; }
