#pragma once

// Conversions between the types of libfuse and those of FileSystem.

#include <fuse_lowlevel.h>

#include "fs/types.h"

namespace tandemfs {

struct stat convert_to_stat(const Attributes& attributes);
struct statvfs convert_to_statvfs(const VolumeStatistics& statistics);

// `field_mask` combines FUSE_SET_ATTR_ values.
AttributeChanges convert_to_attribute_changes(const struct stat& values, int field_mask,
                                              bool has_file_handle);

// The R_OK, W_OK and X_OK bits that opening an existing file with `open_flags` requires.
int get_access_mask(int open_flags);

}  // namespace tandemfs
