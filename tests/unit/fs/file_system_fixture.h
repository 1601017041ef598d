#pragma once

#include <gmock/gmock.h>

#include "fsck/fsck.h"
#include "simulation/cluster/fault_injector.h"
#include "simulation/simulation_log.h"

namespace tandemfs {

template <typename T>
int get_error(const Result<T>& result) {
  return result ? 0 : result.error().code;
}

// A simulated cluster of two nodes with blocking calls. Each test ends with fsck of a crash image.
class FileSystemTest : public testing::Test {
 protected:
  explicit FileSystemTest(const ClusterSettings& settings = {.node_count = 2})
      : cluster(simulator, settings) {}

  void SetUp() override {
    mount_all_nodes();
    root = get_node(0).get_root();
  }
  void TearDown() override {
    EXPECT_THAT(cluster.get_errors(), testing::IsEmpty());
    EXPECT_THAT(check_crash_image().errors, testing::IsEmpty());
  }

  void mount_all_nodes() {
    cluster.start_all_processes();
    ASSERT_TRUE(simulator.run_until([this] { return cluster.are_all_nodes_mounted(); }));
  }
  FsckReport check_crash_image() {
    const auto image = cluster.get_disk().create_crash_image();
    return simulator.run(check_volume(*image)).value();
  }
  // Permits the expulsion of any node from now on.
  void expect_faults() { cluster.get_fault_log().impairments.push_back({.end = Duration::max()}); }

  // Requires that a node has been silent since the call at the latest.
  void wait_for_file_lock_release() {
    simulator.run_for(kFileLockReleaseLeases * cluster.get_settings().lease);
  }

  FileSystem& get_node(uint32_t node) { return cluster.get_file_system(node); }
  SimulatedProcess& get_process(uint32_t node) {
    return *cluster.find_process({Role::kNode, node});
  }
  template <typename T>
  T run(uint32_t node, Task<T> task) {
    return get_process(node).run(std::move(task), std::chrono::minutes(1));
  }

  Result<Attributes> create(uint32_t node, InodeId directory, std::string_view name,
                            uint32_t mode = S_IFREG | 0644) {
    return run(node, get_node(node).create(caller, directory, name, {.mode = mode}));
  }
  InodeId create_file(uint32_t node, InodeId directory, std::string_view name,
                      std::string_view content = {}) {
    const InodeId file = create(node, directory, name).value().id;
    EXPECT_TRUE(write(node, file, 0, content));
    return file;
  }
  InodeId create_directory(uint32_t node, InodeId directory, std::string_view name,
                           uint32_t permissions = 0755) {
    return create(node, directory, name, S_IFDIR | permissions).value().id;
  }
  Result<Attributes> lookup(uint32_t node, InodeId directory, std::string_view name) {
    return run(node, get_node(node).lookup(caller, directory, name));
  }
  void drop_reference(uint32_t node, InodeId inode) {
    const Scheduler::Activation activation(get_process(node));
    get_node(node).drop_references(inode, 1);
  }
  Attributes get_attributes(uint32_t node, InodeId inode) {
    return run(node, get_node(node).get_attributes(inode)).value();
  }
  Result<Attributes> set_attributes(uint32_t node, InodeId inode, const AttributeChanges& changes) {
    return run(node, get_node(node).set_attributes(caller, inode, changes));
  }
  Result<Attributes> link(uint32_t node, InodeId inode, InodeId directory, std::string_view name) {
    return run(node, get_node(node).link(caller, inode, directory, name));
  }
  Status unlink(uint32_t node, InodeId directory, std::string_view name) {
    return run(node, get_node(node).unlink(caller, directory, name));
  }
  Status remove_directory(uint32_t node, InodeId directory, std::string_view name) {
    return run(node, get_node(node).remove_directory(caller, directory, name));
  }
  Result<RenameResult> rename(uint32_t node, InodeId source_directory, std::string_view source_name,
                              InodeId target_directory, std::string_view target_name,
                              RenameMode mode = RenameMode::kReplace) {
    return run(node, get_node(node).rename(caller, source_directory, source_name, target_directory,
                                           target_name, mode));
  }
  Result<WriteResult> write(uint32_t node, InodeId file, std::optional<uint64_t> offset,
                            std::string_view content) {
    return run(node, get_node(node).write(caller, file, offset, as_byte_span(content)));
  }
  std::string read(uint32_t node, InodeId file, uint64_t offset = 0,
                   uint64_t length = 4 * kMebibyte) {
    return std::string(
        as_string_view(run(node, get_node(node).read(file, offset, length)).value()));
  }
  std::string read_path(uint32_t node, InodeId directory, std::string_view name) {
    const InodeId file = lookup(node, directory, name).value().id;
    std::string content = read(node, file);
    drop_reference(node, file);
    return content;
  }
  Status sync(uint32_t node, InodeId inode) { return run(node, get_node(node).sync(inode)); }
  VolumeStatistics get_statistics(uint32_t node) {
    return run(node, get_node(node).get_statistics()).value();
  }

  std::vector<ListedEntry> list(uint32_t node, InodeId directory) {
    return run(node, [](FileSystem& file_system, InodeId id) -> Task<std::vector<ListedEntry>> {
      const auto listing = file_system.open_listing(id);
      std::vector<ListedEntry> entries;
      while (true) {
        const auto batch =
            co_await listing->read_entries(entries.empty() ? 0 : entries.back().cookie, 7);
        if (batch.value().empty()) {
          co_return entries;
        }
        entries.insert(entries.end(), batch->begin(), batch->end());
      }
    }(get_node(node), directory));
  }

  Simulator simulator;
  SimulationLog log{simulator, std::getenv("TANDEMFS_TEST_VERBOSE") != nullptr};
  SimulatedCluster cluster;
  Credentials caller;
  InodeId root;
};

}  // namespace tandemfs
