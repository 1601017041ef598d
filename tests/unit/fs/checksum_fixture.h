#pragma once

#include <linux/falloc.h>

#include "recovery_fixture.h"
#include "simulation/checker/file_content.h"
#include "simulation/cluster/stored_file.h"

namespace tandemfs {

class ChecksumTest : public FaultInjectionTest {
 protected:
  using FaultInjectionTest::FaultInjectionTest;

  static std::string generate_content(uint32_t seed, uint64_t length) {
    return std::string(as_string_view(generate_data(seed, length)));
  }

  void wait_for_checkpoint() { simulator.run_for(std::chrono::seconds(10)); }
  StoredFile get_stored_file(InodeId file) {
    return {cluster.get_disk(), cluster.get_superblock(), file.number * kSectorBytes};
  }
  bool damage_block(InodeId file, uint64_t file_block) {
    wait_for_checkpoint();
    return get_stored_file(file).damage_block(file_block);
  }

  int try_read(uint32_t node, InodeId file, uint64_t offset, uint64_t length) {
    return get_error(run(node, get_node(node).read(file, offset, length)));
  }
  int try_allocate(uint32_t node, InodeId file, int mode, uint64_t offset, uint64_t length) {
    return get_error(run(node, get_node(node).allocate_range(caller, file, mode, offset, length)));
  }

  DataReport verify_image(SimulatedDisk& image) {
    image.set_latency({{}, {}, 0});
    const FsckReport report = simulator.run(check_volume_and_data(image)).value();
    EXPECT_THAT(report.errors, testing::IsEmpty());
    return report.data;
  }
  DataReport verify_data() { return verify_image(*cluster.get_disk().create_crash_image()); }
};

}  // namespace tandemfs
