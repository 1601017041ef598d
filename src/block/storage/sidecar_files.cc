#include "block/storage/sidecar_files.h"

#include <charconv>

#include "base/text_file.h"
#include "block/storage/log_reader.h"

namespace tandemfs {
std::filesystem::path get_log_path(const std::filesystem::path& image_path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(image_path, error);
  return (error ? image_path : target).string() + ".log";
}

Result<std::unique_ptr<File>> open_log_file(const File& image) {
  auto log = open_file(get_log_path(image.get_path()), FileAccess::kReadOnly);
  if (!log && log.error().code == ENOENT) {
    return nullptr;
  }
  return log;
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
  const Result<std::string> text = read_text_file(path_);
  if (!text) {
    return text.error().code == ENOENT ? Result<uint64_t>(0) : tl::unexpected(text.error());
  }
  int64_t boot_id = 0;
  std::from_chars(text->data(), text->data() + text->size(), boot_id);
  if (boot_id <= 0 || *text != std::to_string(boot_id) + "\n") {
    return make_error(EUCLEAN, "the fence state " + path_.string() +
                                   " is corrupt; verify the system clock, then delete the file");
  }
  return boot_id;
}

Status FileFenceStore::save_boot_id(uint64_t boot_id) {
  return write_text_file(path_, std::to_string(boot_id) + "\n", 0600, IfExists::kReplace);
}

}  // namespace tandemfs
