// Linked into the tandemfs program of a sanitizer build.

// fuse_session_destroy frees neither the retrieve requests that the kernel has not answered, nor
// the mount point's path. A node avoids fuse_session_unmount, which frees the latter, because the
// path may lead to another mount by then.
extern "C" const char* __lsan_default_suppressions() {
  return "leak:^fuse_lowlevel_notify_retrieve$\nleak:^fuse_session_mount$\n";
}

extern "C" const char* __lsan_default_options() { return "print_suppressions=0"; }
