#include "block/storage/log_area_file.h"

#include "base/check.h"

namespace tandemfs {
namespace {

class LogAreaFile final : public File {
 public:
  LogAreaFile(File& image, const LogArea& area) : image_(image), area_(area) {}

  const std::filesystem::path& get_path() const override { return image_.get_path(); }
  FileKind get_kind() const override { return FileKind::kLogArea; }
  FileId get_id() const override { return {}; }
  uint64_t get_device_number() const override { return image_.get_device_number(); }
  uint64_t get_size() const override { return area_.get_bytes(); }

  Status read(uint64_t offset, std::span<uint8_t> output) override {
    return visit_parts(offset, output, std::bind_front(&File::read, &image_));
  }

  Result<bool> discard(uint64_t /*offset*/, uint64_t /*length*/) override { return false; }

 protected:
  Status write_data(uint64_t offset, ByteSpan data, Durability durability) override {
    return visit_parts(offset, data, [&](uint64_t address, ByteSpan part) {
      return image_.write(address, part, durability);
    });
  }

  void try_write_concurrently(std::span<RangeWrite> writes) override {
    std::vector<RangeWrite> parts;
    for (const RangeWrite& write : writes) {
      std::ignore = visit_parts(write.offset, write.data, [&](uint64_t address, ByteSpan part) {
        parts.push_back({address, part});
        return Status();
      });
    }
    const bool is_written = image_.write_ranges(parts).has_value();
    for (RangeWrite& write : writes) {
      write.is_written = is_written;
    }
  }

  Status sync_data() override { return image_.sync(); }

 private:
  // Calls `visit(address, part)` for each contiguous part of a range.
  template <typename Span, typename Visitor>
  Status visit_parts(uint64_t offset, Span buffer, const Visitor& visit) const {
    CHECK(offset + buffer.size() <= get_size());  // What follows a part is a node's slot.
    while (!buffer.empty()) {
      const uint64_t length = std::min(buffer.size(), area_.part_bytes - offset % area_.part_bytes);
      TRY(visit(area_.get_address(offset), buffer.first(length)));
      offset += length;
      buffer = buffer.subspan(length);
    }
    return {};
  }

  File& image_;
  const LogArea area_;
};

}  // namespace

std::unique_ptr<File> open_log_area_file(File& image, const LogArea& area) {
  return std::make_unique<LogAreaFile>(image, area);
}

}  // namespace tandemfs
