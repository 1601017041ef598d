#include "block/storage/sidecar_files.h"

#include "block/storage/log_reader.h"

namespace tandemfs {
namespace {

struct FenceRecord {
  uint64_t boot_id = 0;
  uint64_t checksum = 0;  // Of boot_id, with seed 0.

  static FenceRecord create(uint64_t boot_id) {
    return {boot_id, compute_checksum(get_struct_bytes(boot_id), 0)};
  }
  bool operator==(const FenceRecord&) const = default;
};

// Returns null if there is no such file.
Result<std::unique_ptr<File>> open_if_present(const std::filesystem::path& path) {
  auto file = open_file(path, FileAccess::kReadOnly);
  if (!file && file.error().code == ENOENT) {
    return nullptr;
  }
  return file;
}

}  // namespace

std::filesystem::path get_log_path(const std::filesystem::path& image_path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(image_path, error);
  return (error ? image_path : target).string() + ".log";
}

Result<std::unique_ptr<File>> open_log_file(const File& image) {
  return open_if_present(get_log_path(image.get_path()));
}

Status recover_image(File& image) {
  const std::unique_ptr<File> log = TRY(open_log_file(image));
  if (!log) {
    return {};
  }
  TRY(replay_log(*log, image));
  return remove_file(log->get_path());
}

Result<uint64_t> FileFenceStore::load_boot_id() {
  const std::unique_ptr<File> file = TRY(open_if_present(path_));
  std::array<uint8_t, sizeof(FenceRecord)> bytes{};
  if (file && file->get_size() > 0) {
    TRY(file->read(0, bytes));
  }
  // A crash during the first save leaves zeros.
  const auto record = std::bit_cast<FenceRecord>(bytes);
  if (record != FenceRecord() && record != FenceRecord::create(record.boot_id)) {
    return make_error(EUCLEAN, "the fence state " + path_.string() +
                                   " is corrupt; verify the system clock, then delete the file");
  }
  return record.boot_id;
}

Status FileFenceStore::save_boot_id(uint64_t boot_id) {
  if (Status status = create_file(path_, sizeof(FenceRecord), Allocation::kSparse);
      !status && status.error().code != EEXIST) {
    return status;
  }
  const std::unique_ptr<File> file = TRY(open_file(path_, FileAccess::kReadWrite));
  return file->write(0, get_struct_bytes(FenceRecord::create(boot_id)), Durability::kDurable);
}

}  // namespace tandemfs
