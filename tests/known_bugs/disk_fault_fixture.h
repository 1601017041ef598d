#pragma once

#include "known_bugs/fault_fixture.h"
#include "known_bugs/faulty_disk.h"

namespace tandemfs {

// A cluster of two nodes whose image is on a FaultyDisk.
class DiskFaultFixture : public FaultFixture {
 protected:
  void start_cluster_on_disk(const std::string& settings = "") {
    run_checked_command(make_tandemfs_command(
        {"mkfs", backing_path, "--size", "256M", "--nodes", "4", "--journal-size", "4M"}));
    disk.emplace(backing_path, get_directory() / "disk");
    std::filesystem::create_symlink(disk->get_path(0), get_image_path());
    write_file(get_config_path(), "durability_mode = 'group_sync'\n" + settings);
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "data");
  }

  void TearDown() override {
    if (disk) {
      disk->set_stalled(false);
      kill_cluster();
      disk.reset();
      std::filesystem::rename(backing_path, get_image_path());
    }
    FaultFixture::TearDown();
  }

  bool wait_for_failed_operation() const {
    return wait_until([&] { return disk->has_failed_operation(); });
  }

  const Path backing_path = get_directory() / "backing.img";
  std::optional<FaultyDisk> disk;
};

}  // namespace tandemfs
