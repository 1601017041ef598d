# Time slices

A hashed directory that is much larger than a checkpoint [needs one scattered write for each delivery](large-directories.md#what-stands-in-the-way). [Time slices](../docs/format.md#time-slices) remove it.
