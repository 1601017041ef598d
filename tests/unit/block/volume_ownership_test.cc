#include "block/storage/volume_ownership.h"

#include <gmock/gmock.h>

#include <future>

#include "lossy_file.h"
#include "test_support.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class VolumeOwnershipTest : public testing::Test {
 protected:
  OwnerRecord create_record(OwnerState state, const std::function<void(OwnerRecord&)>& modify) {
    OwnerRecord record = OwnerRecord::create_local(image);
    record.state = state;
    modify(record);
    record.update_checksum();
    return record;
  }

  OwnerRecord create_foreign_record() {
    return create_record(OwnerState::kOwned, [](OwnerRecord& record) { record.device_number = 1; });
  }

  void write_record(const OwnerRecord& record) {
    require_value(write_sector_struct(image, kOwnerRecordOffset, record, Durability::kDurable));
  }

  // Makes another host write `value` during request `request_number` of this one.
  template <typename T>
  void inject_write(int request_number, uint64_t offset, T value) {
    disk.on_request = [=, this, request_count = 0](const File&, bool) mutable {
      if (++request_count == request_number) {
        image.overwrite(offset, get_struct_bytes(value));
      }
      return Status();
    };
  }

  LossyDisk disk;
  LossyFile image{disk, "image", create_volume_content(kMebibyte)};
};

TEST_F(VolumeOwnershipTest, OwnerIsAbsentOnlyIfItReleasedOrHeldTheSameLock) {
  const auto classify = [this](OwnerState state, const std::function<void(OwnerRecord&)>& modify) {
    return classify_owner(create_record(state, modify), OwnerRecord::create_local(image));
  };
  const auto keep_host = [](OwnerRecord&) {};
  const auto change_device = [](OwnerRecord& record) { ++record.device_number; };
  const auto reboot_host = [](OwnerRecord& record) {
    record.kernel_boot_id.fill('x');
    ++record.device_number;
  };
  EXPECT_EQ(classify(OwnerState::kOwned, keep_host), OwnerStatus::kAbsent);
  EXPECT_EQ(classify(OwnerState::kReleased, change_device), OwnerStatus::kAbsent);
  EXPECT_EQ(classify(OwnerState::kAcquiring, keep_host), OwnerStatus::kUnproven);
  EXPECT_EQ(classify(OwnerState::kOwned, reboot_host), OwnerStatus::kUnproven);
  EXPECT_EQ(classify(OwnerState::kOwned, change_device), OwnerStatus::kForeign);
  for (const bool is_clone : {false, true}) {
    const auto change_host = [&](OwnerRecord& record) {
      record.kernel_boot_id.fill('x');
      ++(is_clone ? record.host_name[0] : record.machine_id[0]);
    };
    EXPECT_EQ(classify(OwnerState::kOwned, change_host), OwnerStatus::kForeign);
  }
}

TEST_F(VolumeOwnershipTest, RefusalAndUndoneAcquisitionLeaveTheImageUnchanged) {
  require_value(require_value(VolumeOwnership::acquire(image))->undo_acquisition());
  EXPECT_TRUE(image.get_visible_content() == create_volume_content(kMebibyte));
  write_record(create_foreign_record());
  const Bytes content = image.get_visible_content();
  EXPECT_EQ(get_error_code(VolumeOwnership::acquire(image)), EBUSY);
  EXPECT_TRUE(image.get_visible_content() == content);
}

TEST_F(VolumeOwnershipTest, RebootedHostWaitsForTheLeaseAndKeepsTheBootId) {
  write_record(create_record(OwnerState::kOwned, [](OwnerRecord& record) {
    record.kernel_boot_id.fill('x');
    record.boot_id = 7;
  }));
  const Instant start_time = WriteLease::read_clock();
  EXPECT_EQ(require_value(VolumeOwnership::acquire(image))->load_boot_id(), 7);
  EXPECT_GT(WriteLease::read_clock() - start_time, kOwnerLeaseDuration);
}

TEST_F(VolumeOwnershipTest, TakeoverWaitsForTheLeaseThatTheRecordStates) {
  for (const auto& [state, accepts_standby, min_duration] :
       {std::tuple(OwnerState::kOwned, 1, kShortOwnerLeaseDuration),
        std::tuple(OwnerState::kOwned, 0, kOwnerLeaseDuration),
        std::tuple(OwnerState::kAcquiring, 1, kOwnerLeaseDuration)}) {
    OwnerRecord record = create_record(state, [](OwnerRecord& other) { other.device_number = 1; });
    record.accepts_standby = accepts_standby;
    record.update_checksum();
    write_record(record);
    const Instant start_time = WriteLease::read_clock();
    EXPECT_TRUE(VolumeOwnership::acquire(image, ForeignOwnerPolicy::kTakeOver,
                                         [](const std::string&) { return Status(); }));
    EXPECT_GT(WriteLease::read_clock() - start_time, min_duration);
  }
}

TEST_F(VolumeOwnershipTest, StandbyReplacesARestartedOwnerOnlyWithinTheFencedBootOfItsHost) {
  for (const bool has_rebooted : {true, false}) {
    const auto write_owner_record = [&](char kernel_boot_id) {
      write_record(create_record(OwnerState::kOwned, [&](OwnerRecord& record) {
        record.device_number = 1;
        record.accepts_standby = 1;
        record.kernel_boot_id.fill(kernel_boot_id);
        ++record.host_name[0];
      }));
      return Status();
    };
    require_value(write_owner_record('x'));
    const auto ownership = VolumeOwnership::acquire(
        image, ForeignOwnerPolicy::kTakeOver,
        [&](const std::string&) { return write_owner_record(has_rebooted ? 'y' : 'x'); },
        /*accepts_standby=*/true);
    EXPECT_EQ(get_error_code(ownership), has_rebooted ? EBUSY : 0);
  }
}

TEST_F(VolumeOwnershipTest, ContenderThatWritesTheRecordFirstWins) {
  const OwnerRecord record = create_foreign_record();
  inject_write(1, kOwnerRecordOffset, record);
  EXPECT_EQ(get_error_code(VolumeOwnership::acquire(image)), EBUSY);
  EXPECT_EQ(require_value(read_owner_record(image)), record);
}

TEST_F(VolumeOwnershipTest, ClaimOfAContenderForcesAWaitForItsLease) {
  inject_write(2, kClaimTokenOffset, uint64_t{1});
  const Instant start_time = WriteLease::read_clock();
  EXPECT_TRUE(VolumeOwnership::acquire(image));
  EXPECT_GT(WriteLease::read_clock() - start_time, kOwnerLeaseDuration);
}

// Bug 982. The other host has begun to serve when this one's write of the record lands.
TEST_F(VolumeOwnershipTest, LateContenderRestoresTheRecordOfTheOwnerThatItHasDisplaced) {
  const OwnerRecord record = create_foreign_record();
  inject_write(2, kClaimTokenOffset + kWriterRecordDistance, record);
  EXPECT_EQ(get_error_code(VolumeOwnership::acquire(image)), EBUSY);
  const OwnerRecord restored = require_value(read_owner_record(image)).value();
  EXPECT_TRUE(restored.is_valid() && is_same_host_boot(restored, record));
  EXPECT_NE(restored.token, record.token);
}

// Bug 982. The late contender was killed, or the late write was that of its release.
TEST_F(VolumeOwnershipTest, DisplacedOwnerIsFencedBeforeAnyOtherHostServes) {
  for (const OwnerState state : {OwnerState::kAcquiring, OwnerState::kReleased}) {
    write_record(create_record(state, [](OwnerRecord&) {}));
    const OwnerRecord writer = create_foreign_record();
    require_value(
        write_sector_struct(image, kClaimTokenOffset, writer.token, Durability::kDurable));
    require_value(write_sector_struct(image, kClaimTokenOffset + kWriterRecordDistance, writer,
                                      Durability::kDurable));
    EXPECT_EQ(get_error_code(VolumeOwnership::acquire(image)), EBUSY);
    int fence_count = 0;
    const auto ownership =
        VolumeOwnership::acquire(image, ForeignOwnerPolicy::kTakeOver, [&](const std::string&) {
          ++fence_count;
          return Status();
        });
    EXPECT_TRUE(ownership);
    EXPECT_EQ(fence_count, 1);
  }
}

TEST_F(VolumeOwnershipTest, WriterThatAnEarlierReleaseHasReplacedIsNotRestored) {
  require_value(write_sector_struct(image, kClaimTokenOffset + kWriterRecordDistance,
                                    create_foreign_record(), Durability::kDurable));
  const OwnerRecord record = create_record(OwnerState::kReleased, [](OwnerRecord&) {});
  require_value(write_sector_struct(image, kClaimTokenOffset, record.token, Durability::kDurable));
  write_record(record);
  EXPECT_TRUE(VolumeOwnership::acquire(image));
}

TEST_F(VolumeOwnershipTest, ReleaseKeepsTheRecordOfATakeover) {
  const auto ownership = require_value(VolumeOwnership::acquire(image));
  const OwnerRecord record = create_foreign_record();
  write_record(record);
  EXPECT_EQ(get_error_code(ownership->release()), EBUSY);
  EXPECT_FALSE(ownership->is_boot_current());
  EXPECT_EQ(require_value(read_owner_record(image)), record);
}

TEST(WriteLeaseTest, WriteWaitsForAnExtensionAndFailsAfterARevocation) {
  WriteLease lease;
  int write_count = 0;
  const auto run_write = [&] {
    return lease.run_write([&] {
      ++write_count;
      return Status();
    });
  };
  std::future<Status> status = std::async(std::launch::async, run_write);
  EXPECT_EQ(status.wait_for(50ms), std::future_status::timeout);
  lease.extend(WriteLease::read_clock() + 1h);
  EXPECT_TRUE(status.get());
  lease.revoke({EBUSY});
  EXPECT_EQ(get_error_code(run_write()), EBUSY);
  EXPECT_EQ(write_count, 1);
}

TEST(WriteLeaseDeathTest, ThreadThatIsDelayedAfterItsCheckDoesNotContinue) {
  const auto run_delayed_write = [] {
    WriteLease lease;
    lease.extend(WriteLease::read_clock() + kOwnerLeaseDuration);
    std::ignore = lease.run_write([&] {
      lease.revoke({EBUSY, "taken over"});
      std::this_thread::sleep_for(kOwnerLeaseDuration + 1s);
      return Status();
    });
  };
  EXPECT_EXIT(run_delayed_write(), testing::ExitedWithCode(EXIT_FAILURE), "taken over");
}

}  // namespace
}  // namespace tandemfs
