#include "simulation/workloads/block_reuse.h"

#include <fmt/format.h>

#include "format/directory_page.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWriter = 0;
constexpr uint32_t kNamesPerPage =
    DirectoryPage::kCapacity / (DirectoryEntry::kHeaderBytes + kMaxNameBytes);
// These need more buckets than a root page has children, and thus index pages.
constexpr uint32_t kLargeNameCount = 230 * kNamesPerPage;
constexpr uint32_t kKeptNameCount = 40;
constexpr uint32_t kDirectoryCount = 300;
constexpr uint32_t kLookupCount = 12;
// For the merges, and the return of the freed pages to the bitmaps.
constexpr Duration kReclaimTime = 5s;

std::string make_name(uint32_t index) { return fmt::format("{:_<{}}", index, kMaxNameBytes); }

class BlockReuse {
 public:
  explicit BlockReuse(SimulatedCluster& cluster) : cluster_(cluster) {}

  Status run_steps() {
    const InodeId large = TRY(create_directory("large", kLargeNameCount));
    TRY(look_up_names(large, /*expected_error=*/0));
    TRY(remove_names(large, kKeptNameCount, kLargeNameCount));
    cluster_.get_simulator().run_for(kReclaimTime);
    TRY(restart_writer());  // It then allocates the freed blocks first.

    TRY(create_directories(3));
    cluster_.get_simulator().run_for(1s);
    TRY(look_up_names(large, ENOENT));
    TRY(remove_directories(3));
    cluster_.get_simulator().run_for(kReclaimTime);
    TRY(restart_writer());

    TRY(create_directories(kNamesPerPage + 1));
    TRY(restart_writer());
    TRY(remove_directories(kNamesPerPage + 1));
    return remove_directory("large", large, kKeptNameCount);
  }

 private:
  FileSystem& get_writer() const { return cluster_.get_file_system(kWriter); }

  template <typename T>
  T run_on_node(uint32_t node, Task<T> task) {
    return cluster_.find_process({Role::kNode, node})->run(std::move(task), 2min);
  }

  Result<InodeId> create_inode(InodeId directory, const std::string& name, uint32_t mode) {
    const Attributes attributes =
        TRY(run_on_node(kWriter, get_writer().create({}, directory, name, {.mode = mode})));
    run_on_node(kWriter, drop_reference(get_writer(), attributes.id));
    return attributes.id;
  }

  static Task<> drop_reference(FileSystem& file_system, InodeId inode) {
    file_system.drop_references(inode, 1);
    co_return;
  }

  Result<InodeId> create_directory(const std::string& name, uint32_t name_count) {
    const InodeId directory = TRY(create_inode(get_writer().get_root(), name, S_IFDIR));
    for (uint32_t index = 0; index < name_count; ++index) {
      TRY(create_inode(directory, make_name(index), S_IFREG));
    }
    return directory;
  }

  Status remove_names(InodeId directory, uint32_t first_index, uint32_t end_index) {
    for (uint32_t index = first_index; index < end_index; ++index) {
      TRY(run_on_node(kWriter, get_writer().unlink({}, directory, make_name(index))));
    }
    return {};
  }

  Status remove_directory(const std::string& name, InodeId directory, uint32_t name_count) {
    TRY(remove_names(directory, 0, name_count));
    return run_on_node(kWriter, get_writer().remove_directory({}, get_writer().get_root(), name));
  }

  Status create_directories(uint32_t name_count) {
    while (directories_.size() < kDirectoryCount) {
      directories_.push_back(
          TRY(create_directory(std::to_string(directories_.size()), name_count)));
    }
    return {};
  }

  Status remove_directories(uint32_t name_count) {
    for (; !directories_.empty(); directories_.pop_back()) {
      TRY(remove_directory(std::to_string(directories_.size() - 1), directories_.back(),
                           name_count));
    }
    return {};
  }

  // Each other node looks up some of the names that are not kept.
  Status look_up_names(InodeId large, int expected_error) {
    for (uint32_t node = kWriter + 1; node < cluster_.get_settings().node_count; ++node) {
      FileSystem& file_system = cluster_.get_file_system(node);
      for (uint32_t count = 0; count < kLookupCount; ++count) {
        const std::string name = make_name(cluster_.get_simulator().get_random().draw_between(
            kKeptNameCount, kLargeNameCount - 1));
        const Result<Attributes> file = run_on_node(node, file_system.lookup({}, large, name));
        if (const int error = file ? 0 : file.error().code; error != expected_error) {
          return make_error(
              EIO, fmt::format("a lookup gave error {}, expected {}", error, expected_error));
        }
        if (file) {
          run_on_node(node, drop_reference(file_system, file->id));
        }
      }
    }
    return {};
  }

  Status restart_writer() {
    const Duration now = cluster_.get_simulator().get_elapsed_time();
    cluster_.get_fault_log().impairments.push_back({kWriter, now, now});
    cluster_.kill_process({Role::kNode, kWriter});
    const auto has_mounted = [this] {
      cluster_.start_process({Role::kNode, kWriter});
      return cluster_.is_mounted(kWriter);
    };
    return cluster_.get_simulator().run_until(has_mounted, 2min)
               ? Status()
               : make_error(ETIMEDOUT, "the writer has not mounted after its kill");
  }

  SimulatedCluster& cluster_;
  std::vector<InodeId> directories_;
};

}  // namespace

Status check_block_reuse(SimulatedCluster& cluster) { return BlockReuse(cluster).run_steps(); }

}  // namespace tandemfs
