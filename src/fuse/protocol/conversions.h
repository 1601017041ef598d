#pragma once

// Conversions between the structures of the FUSE protocol and those of FileSystem.

#include <linux/fuse.h>

#include "fs/types.h"

namespace tandemfs {

fuse_attr convert_to_fuse_attributes(const Attributes& attributes);
fuse_kstatfs convert_to_fuse_statistics(const VolumeStatistics& statistics);
AttributeChanges convert_to_attribute_changes(const fuse_setattr_in& values);

// The R_OK, W_OK and X_OK bits that opening an existing file with `open_flags` requires.
int get_access_mask(int open_flags);

}  // namespace tandemfs
