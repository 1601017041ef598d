#pragma once

// A reflink of a file that the block server is writing. One FICLONE would block those writes for a
// time in proportion to the file's extents. This copies it in short steps, and then the regions
// that have changed meanwhile.

#include <filesystem>

#include "base/file_descriptor.h"
#include "block/block_client.h"

namespace tandemfs {

class ReflinkCopy {
 public:
  // Creates `target_path`, with the owner and mode of `source_path`, which is `file` of the server
  // of `client`, and copies all data once.
  static Task<Result<ReflinkCopy>> start(BlockClient& client, ServedFile file,
                                         std::filesystem::path source_path,
                                         std::filesystem::path target_path);

  // Makes the copy equal to the source, if the server holds its writes throughout.
  Task<Status> copy_changes();

 private:
  ReflinkCopy(BlockClient& client, ServedFile file, std::filesystem::path source_path)
      : client_(&client), file_(file), source_path_(std::move(source_path)) {}

  Status open_files(const std::filesystem::path& target_path);
  Status copy_size();
  Status copy_all_data() const;
  Status copy_range(uint64_t offset, uint64_t length) const;
  tl::unexpected<Error> make_copy_error() const;

  BlockClient* client_;
  ServedFile file_;
  std::filesystem::path source_path_;
  FileDescriptor source_;
  FileDescriptor target_;
  uint64_t size_ = 0;
};

}  // namespace tandemfs
