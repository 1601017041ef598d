#pragma once

// Where an image keeps its intent log: a raw device in the volume's log area, and a regular file in
// IMAGE.log. A file that was copied from a running device has the log in its area, until the next
// clean stop. A log exists while a block server runs, after one that did not stop cleanly, and
// after one that has left it to a standby.

#include "block/storage/file.h"
#include "format/log_area.h"

namespace tandemfs {

// IMAGE.log, beside the target if `image_path` is a symbolic link.
std::filesystem::path get_log_path(const std::filesystem::path& image_path);

// Returns nullopt if the superblock is invalid.
Result<std::optional<LogArea>> read_log_area(File& image);

// For a raw device on which an intent log was requested.
tl::unexpected<Error> make_missing_log_area_error(const std::filesystem::path& image_path);

// Whether `area` starts with the header of a log, or states that it is empty.
Result<bool> has_valid_log_header(File& image, const LogArea& area);

class LogLocation {
 public:
  // `image` outlives the result. `area` is nullopt if it is unknown.
  static Result<std::unique_ptr<LogLocation>> find(File& image, const std::optional<LogArea>& area);

  virtual ~LogLocation() = default;

  File& get_image() const { return image_; }
  virtual bool is_log_area() const = 0;
  // Completes "the intent log".
  virtual std::string get_name() const = 0;
  // For an image whose stamp requires a log that does not exist.
  virtual std::string describe_missing_log() const = 0;

  // Returns null if no log exists.
  virtual Result<std::unique_ptr<File>> open_log(FileAccess access) = 0;
  // Replaces any log with one that has no header. `log_bytes` is the size of IMAGE.log. Returns
  // null if its filesystem has no space for it.
  virtual Result<std::unique_ptr<File>> create_log(uint64_t log_bytes) = 0;
  // These two are durable, and succeed if no log exists.
  virtual Status remove_log() = 0;
  virtual Status remove_damaged_log() = 0;
  // The file in which remove_damaged_log keeps the log. Empty if it keeps none.
  virtual std::filesystem::path choose_damaged_log_path() const { return {}; }

 protected:
  explicit LogLocation(File& image) : image_(image) {}

 private:
  File& image_;
};

}  // namespace tandemfs
