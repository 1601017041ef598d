#pragma once

#include "counters.h"
#include "file_system_fixture.h"

namespace tandemfs {

// Adds the faults that every mutation must survive.
class FaultInjectionTest : public FileSystemTest {
 protected:
  using FileSystemTest::FileSystemTest;

  // Cuts node 0 off before its open journal record is written, until it has been recovered.
  void isolate_first_node() {
    expect_faults();
    simulator.get_network().isolate("node0");
    simulator.run_for(std::chrono::seconds(3));
  }
  void end_isolation() { simulator.get_network().heal_all(); }

  void restart_after_power_loss(PowerLossMode mode = PowerLossMode::kDropAll) {
    expect_faults();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host, KillMode::kHost);
    }
    cluster.get_disk().lose_power(mode);
    EXPECT_THAT(check_crash_image().errors, testing::IsEmpty());
    mount_all_nodes();
  }

  uint64_t read_required_features() {
    const Bytes sector = cluster.get_disk().read_immediately(0, kSectorBytes);
    return decode_superblock(sector, kMaxVolumeBytes).value().required_features;
  }
};

}  // namespace tandemfs
