/* Stores, reads and removes whole files. See libtandemfs(3).
 *
 * The functions work on any filesystem, and are thread-safe. A change is atomic, and durable when
 * its call returns. Those that return int give 0, or -1 with errno set. The functions of watches
 * state their own rules. */

#ifndef TANDEMFS_H
#define TANDEMFS_H

#include <sys/types.h>
#include <time.h> /* NOLINT(modernize-deprecated-headers) */

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming) */

enum {
  TANDEMFS_MAX_FILE_SIZE = 1 << 30, /* Of a put. A larger one fails with EFBIG. */
  TANDEMFS_MAX_BATCH_SIZE = 4096    /* More operations fail with E2BIG. */
};

enum {
  TANDEMFS_NOREPLACE = 1 /* A put fails with EEXIST if the name exists. */
};

enum tandemfs_operation_kind { TANDEMFS_PUT = 1, TANDEMFS_GET, TANDEMFS_REMOVE };

struct tandemfs_xattr {
  const char* name;
  const void* value;
  size_t size;
};

/* What a put sets before the file gets its name, by the rules of fchown, fsetxattr and futimens. */
struct tandemfs_attributes {
  uid_t uid; /* (uid_t)-1 keeps the caller's. */
  gid_t gid;
  struct timespec access_time;
  struct timespec modification_time;
  const struct tandemfs_xattr* xattrs;
  size_t xattr_count;
};

struct tandemfs_operation {
  enum tandemfs_operation_kind kind;
  const char* name; /* One path component. */
  const void* data; /* The content of a put. */
  void* buffer;     /* Receives the content of a get. */
  size_t size;      /* Of `data` or `buffer`. */
  /* The remaining inputs are those of a put. */
  mode_t mode; /* As for open, or with `attributes` as for fchmod. */
  unsigned flags;
  const struct tandemfs_attributes* attributes; /* Optional. */

  int error;        /* The result: 0 or an errno value. */
  size_t file_size; /* Set by a get, also if it fails with ERANGE. */
};

/* A directory, prepared so that a call takes one request. It is an open file of its mount. */
struct tandemfs_channel;

enum tandemfs_event_kind {
  TANDEMFS_RESCAN = 1, /* List the directory: the watch has started, or may have lost events. */
  TANDEMFS_ADDED,      /* The name has a new file. */
  TANDEMFS_REMOVED
};

struct tandemfs_event {
  enum tandemfs_event_kind kind;
  char name[256]; /* Empty for TANDEMFS_RESCAN. */
};

/* The changes of a directory's names by all nodes. One thread at a time may use it. */
struct tandemfs_watch;

/* NOLINTEND(readability-identifier-naming) */

/* Stores `size` bytes as the file `name` in `directory`, a descriptor or AT_FDCWD. */
int tandemfs_put(int directory, const char* name, const void* data, size_t size, mode_t mode,
                 unsigned flags);

/* Returns NULL with errno set on failure. `directory` may be closed afterwards. */
struct tandemfs_channel* tandemfs_open_channel(int directory);
void tandemfs_close_channel(struct tandemfs_channel* channel);

int tandemfs_channel_put(struct tandemfs_channel* channel, const char* name, const void* data,
                         size_t size, mode_t mode, unsigned flags);

/* Runs the operations in no particular order, and sets the result of each. If any has failed, errno
 * is the error of the first. */
int tandemfs_run_batch(struct tandemfs_channel* channel, struct tandemfs_operation* operations,
                       size_t operation_count);

/* Returns NULL with errno set on failure, which is EOPNOTSUPP on another filesystem and on a node
 * without the setting rename_ioctl. */
struct tandemfs_watch* tandemfs_open_watch(int directory);
void tandemfs_close_watch(struct tandemfs_watch* watch);
/* Returns 1 with an event, or 0 after `timeout_ms`, which is negative for no timeout. */
int tandemfs_read_event(struct tandemfs_watch* watch, struct tandemfs_event* event, int timeout_ms);

#ifdef __cplusplus
}
#endif

#endif
