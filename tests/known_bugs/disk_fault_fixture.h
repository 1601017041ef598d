#pragma once

#include "cluster/loop_device.h"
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

  // The image is a raw device with a log area.
  void start_cluster_on_device() {
    run_checked_command({"truncate", "--size", "256M", backing_path});
    disk.emplace(backing_path, get_directory() / "disk");
    const Path device = attach_loop_device(disk->get_path(0), kSectorBytes, device_descriptors);
    run_checked_command(
        make_tandemfs_command({"mkfs", device, "--nodes", "4", "--journal-size", "4M"}));
    std::filesystem::create_symlink(device, get_image_path());
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "data");
  }

  void TearDown() override {
    if (disk) {
      disk->set_stalled(false);
      kill_cluster();
      device_descriptors.clear();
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
  std::vector<FileDescriptor> device_descriptors;
};

}  // namespace tandemfs
