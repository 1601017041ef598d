#include "history/checker_fixture.h"

namespace tandemfs::history {
namespace {

TEST_F(Checker, RaceHasOneWinnerForAllReaders) {
  const uint64_t first = add_delivery({0, 10, 20});
  const uint64_t second = add_delivery({1, 11, 19});
  add_read({2, 30, 31}, 0, first);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_read({1, 32, 33}, 0, second);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, StaleReadIsLegalOnlyWithinTheClockErrorOfAnotherMachine) {
  add_delivery({0, 10, 20});
  add_read({1, 23, 24}, 0, 0);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
  options.clock_error = 2 * kMillisecond;
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_read({0, 21, 22}, 0, 0);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, DetectsBothNames) {
  const uint64_t file = add_delivery({0, 10, 11});
  add_move({0, 20, 40}, 0, 2);
  add_read({1, 21, 22}, 2, file);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_read({1, 23, 24}, 0, file);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, DetectsNeitherNameAfterACrashInRename) {
  faults = "0.025 3 kill node-0";
  add_delivery({0, 10, 11});
  add_move({0, 20, 25, ENOTCONN}, 0, 2);
  add_session(0, 3000);
  add_read({1, 30, 2500}, 0, 0);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_read({1, 2600, 2601}, 2, 0);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, InterruptedRenameCannotTakeEffectAfterItsNodeIsBack) {
  faults = "0.025 3 kill node-0";
  const uint64_t file = add_delivery({0, 20, 25, ECONNABORTED});
  add_session(0, 3000);
  add_read({1, 3100, 3101}, 0, 0);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_read({1, 3200, 3201}, 0, file);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, TemporaryNameDecidesAnInterruptedDelivery) {
  faults = "0.025 3 kill node-0";
  const uint64_t file = add_delivery({0, 20, 25, ENOTCONN});
  add_session(0, 3000);
  add_read({1, 3100, 3101}, 0, 0);
  add_audit();
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
  add_audit(file);
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[1].clear();
  add_read({1, 3100, 3101}, 0, file);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, DetectsTwoClaimsOfOneName) {
  add_delivery({0, 10, 11});
  add_move({1, 20, 30}, 0, 2);
  add_move({0, 20, 30, ENOENT}, 0, 2);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_move({2, 20, 30}, 0, 2);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, DetectsTwoLinksOntoOneName) {
  add_delivery({0, 10, 20}, 0, Kind::kLink);
  add_delivery({1, 10, 20, EEXIST}, 0, Kind::kLink);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_delivery({2, 10, 20}, 0, Kind::kLink);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, DetectsAcknowledgedDeliveryLostInACrash) {
  faults = "0.021 3 kill node-0";
  add_delivery({0, 10, 20});
  add_session(0, 3000);
  add_read({1, 30, 2500}, 0, 0);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, UnlinkMayVanishInACrashOnlyIfItHasNotReturnedAndNobodySawIt) {
  faults = "0.021 3 kill node-0";
  const uint64_t file = add_delivery({1, 10, 11});
  add_unlink({0, 20, 21});
  add_session(0, 3000);
  add_read({1, 40, 2500}, 0, file);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
  records[0].front().error = ENOTCONN;
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_read({0, 20, 21}, 0, 0);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, NoFaultThatItsNodeSurvivesMayHideAnUnlink) {
  const uint64_t file = add_delivery({1, 10, 11});
  add_unlink({0, 20, 21});
  add_read({1, 40, 2500}, 0, file);
  add_delivery({0, 5000, 5001}, 1);
  add_session(0, 6000);
  for (const char* fault : {"partition node-0", "stop node-0", "kill block", "stop block"}) {
    faults = std::string("0.03 2.7 ") + fault;
    EXPECT_EQ(find_violated_rules(), kNotLinearizable) << fault;
  }
}

TEST_F(Checker, NoReplaceFailsExactlyIfBothNamesExist) {
  add_delivery({0, 10, 11});
  add_record({1, 20, 21}, {.kind = Kind::kMoveNoReplace, .target = 2, .key = kGroup});
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[1].back().error = EEXIST;
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
  add_delivery({0, 12, 13}, 2);
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[1].back().error = 0;
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
  records[1].back().error = EEXIST;
  add_unlink({0, 14, 15});
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, ExchangeNeedsBothNamesAndSwapsThemAtOnce) {
  const uint64_t first = add_delivery({0, 10, 11});
  add_record({1, 20, 30, ENOENT}, {.kind = Kind::kExchange, .target = 2, .key = kGroup});
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[1].back().error = 0;
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
  add_delivery({0, 12, 13}, 2);
  add_read({2, 21, 22}, 2, first);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_read({2, 23, 24}, 0, first);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, RenameOfAClosedFileMustNotFailOnAFencedNode) {
  faults = "0.02 2.9 stop node-0";
  const uint64_t file = add_delivery({0, 20, 3000, EIO}, 0, Kind::kDeliver, kCreated);
  add_record({0, 19, 20}, {.kind = Kind::kClose, .value = file});
  add_record({0, 3001, 3002, ENOENT}, {.kind = Kind::kRemoveTemporary, .value = file});
  EXPECT_EQ(find_violated_rules(),
            (Rules{"errno (EIO from deliver)", "errno (ENOENT from remove-temporary)"}));
}

TEST_F(Checker, CreatedFileMustSurviveAFenceAndACrash) {
  faults = "0.008 2.9 stop node-1";
  const uint64_t file = make_file_id(1, 1000);
  add_record({1, 5, 6}, {.kind = Kind::kWriteTemporary, .source = kCreated, .value = file});
  add_audit();
  EXPECT_EQ(find_violated_rules(), Rules{"fsync"});
  add_session(1, 3000);
  EXPECT_EQ(find_violated_rules(), Rules{"fsync"});
}

TEST_F(Checker, NoFaultExcusesTheExitOfANode) {
  for (const char* insufficient_faults : {
           "1 2 kill block\n1 4 stop node-0\n5 5 fatal node-0",
           "1 2 kill block\n5 5 fatal node-0",
           "1 4 stop node-0\n5 5 fatal node-0",
           "1 2 kill block\n1 4 stop node-1\n5 5 fatal node-0",
           "1 2 kill block\n6 7 stop node-0\n8 8 fatal node-0",
           "1 2 kill block by SIGTERM\n1 4 stop node-0\n5 5 fatal node-0",
           "1 2 kill block\n1 4 stop node-0\n30 30 fatal node-0",
           "1 2 kill block\n1 4 stop node-0\n5 5 exit node-0",
       }) {
    faults = insufficient_faults;
    EXPECT_EQ(find_violated_rules(), Rules{"crash"}) << insufficient_faults;
  }
}

TEST_F(Checker, LateUnlinkMustNotRemoveAnotherFile) {
  faults = "0.03 2.7 stop node-0";
  add_delivery({1, 10, 11});
  add_unlink({0, 20, 21});
  add_delivery({1, 40, 2500});
  add_read({1, 2800, 2801}, 0, 0);
  EXPECT_EQ(find_violated_rules(), kNotLinearizable);
}

TEST_F(Checker, RenameOfAnOpenUnsyncedFileMustNotFailOnAFencedNode) {
  const Rules spurious_eio = {"errno (EIO from deliver)"};
  add_delivery({0, 20, 3000, EIO}, 0, Kind::kDeliver, kCreated);
  faults = "0.02 2.9 stop node-0";
  EXPECT_EQ(find_violated_rules(), spurious_eio);
  faults.reset();
  EXPECT_EQ(find_violated_rules(), spurious_eio);
}

TEST_F(Checker, LostBufferNeedsAFaultOfItsWriterAndFailsForGood) {
  options.permits_lost_buffers = true;
  const Rules spurious_eio = {"errno (EIO from deliver)"};
  const uint64_t file = add_delivery({0, 20, 3000, EIO}, 0, Kind::kDeliver, kCreated);
  faults = "0.02 2.9 stop node-1";
  EXPECT_EQ(find_violated_rules(), spurious_eio);
  faults = "0.02 2.9 stop node-0";
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_record({0, 3001, 3002}, {.kind = Kind::kClose, .value = file});
  EXPECT_EQ(find_violated_rules(), spurious_eio);
}

TEST_F(Checker, FailedRenameMustHaveNoEffect) {
  faults = "0.02 2.9 stop node-0";
  add_read({1, 4000, 4001}, 0, add_delivery({0, 20, 3000, EIO}, 0, Kind::kDeliver, kCreated));
  EXPECT_EQ(find_violated_rules(), (Rules{"errno (EIO from deliver)", "linearizable"}));
}

TEST_F(Checker, DetectsPartialFileWrongSizeAndSpuriousError) {
  const uint64_t file = add_delivery({0, 10, 11});
  add_read({1, 20, 21, EBADMSG}, 0, file);
  add_read({1, 22, 23, ESTALE}, 0, file);
  add_record({1, 24, 25}, {.kind = Kind::kStat, .key = kGroup, .value = get_file_size(file) - 1});
  EXPECT_EQ(find_violated_rules(),
            (Rules{"whole-file", "errno (ESTALE from read)", "linearizable"}));
}

TEST_F(Checker, AuditDetectsOldNameLostFileAndLostDirectory) {
  add_record({1, 5, 6},
             {.kind = Kind::kWriteTemporary, .source = kSynced, .value = make_file_id(1, 1000)});
  add_audit(add_delivery({0, 10, 11}), 0b100111);
  EXPECT_EQ(find_violated_rules(), (Rules{"temporary-name", "fsync", "reachable"}));
}

TEST_F(Checker, ListingMustShowExactlyOneFreshName) {
  add_record({0, 10, 20}, {.kind = Kind::kRenameToken, .key = 7});
  add_record({1, 15, 25}, {.kind = Kind::kSeeToken, .source = 1, .key = 7, .value = 0});
  add_record({2, 15, 25}, {.kind = Kind::kSeeToken, .source = 1, .key = 7, .value = 1});
  EXPECT_EQ(find_violated_rules(), Rules{});
  for (const auto [name_count, version] : {std::pair{0, 1}, {2, 1}, {1, 0}, {1, 2}}) {
    add_record({1, 21, 22}, {.kind = Kind::kSeeToken,
                             .source = static_cast<uint8_t>(name_count),
                             .key = 7,
                             .value = static_cast<uint64_t>(version)});
    EXPECT_EQ(find_violated_rules(), Rules{"listing"}) << name_count << " " << version;
    records[1].pop_back();
  }
}

TEST_F(Checker, ListingMustShowEachUnchangedFileOnce) {
  add_record({0, 10, 20}, {.kind = Kind::kListTokens});
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[0].back().value = 1;
  EXPECT_EQ(find_violated_rules(), Rules{"listing"});
}

TEST_F(Checker, TokenIsClaimedExactlyOnce) {
  add_record({0, 10, 20, ENOENT}, {.kind = Kind::kRenameToken});
  EXPECT_EQ(find_violated_rules(), Rules{"claim"});
  add_record({1, 10, 20}, {.kind = Kind::kRenameToken});
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_record({2, 10, 20}, {.kind = Kind::kRenameToken});
  EXPECT_EQ(find_violated_rules(), Rules{"claim"});
}

TEST_F(Checker, MtimeMustAdvanceAndThenBeStable) {
  add_stat({0, 1, 2}, 100);
  add_delivery({1, 10, 20}, 0, Kind::kDeliver, kSynced, kPolledKeyBase);
  add_stat({0, 19, 21}, 100);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_stat({2, 21, 22}, 100);
  EXPECT_EQ(find_violated_rules(), Rules{"mtime (missed a change)"});
  records[2].back().value = 300;
  add_stat({0, 30, 31}, 200);
  EXPECT_EQ(find_violated_rules(),
            (Rules{"mtime (went back)", "mtime (changed in a quiet directory)"}));
  records[0].back().value = 400;
  const Rules unstable = {"mtime (changed in a quiet directory)"};
  EXPECT_EQ(find_violated_rules(), unstable);
  records[0].back().value = 300;
  faults = "1 2 kill block";
  add_stat({1, 6000, 6001}, 300);
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[1].back().value = 301;
  EXPECT_EQ(find_violated_rules(), unstable);
}

TEST_F(Checker, DetectsDirectoryCycleAndSpuriousErrorsOfAMove) {
  const Rules not_linearizable = {"linearizable (tree)"};
  add_directory_move({0, 10, 20, EINVAL}, 0x1, 0x2);
  EXPECT_EQ(find_violated_rules(), not_linearizable);
  records[0].back().error = ENOENT;
  EXPECT_EQ(find_violated_rules(), not_linearizable);
  add_directory_move({1, 10, 20}, 0x2, 0x1);
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[0].back().error = 0;
  EXPECT_EQ(find_violated_rules(), not_linearizable);
}

TEST_F(Checker, DetectsFenceAndCrashThatNoFaultExplains) {
  faults = "1 4 stop node-0\n3 3 fence node-0\n1 4 kill lock-1";
  EXPECT_EQ(find_violated_rules(), Rules{});
  *faults += "\n3 3 fence node-1";
  add_move({2, 10, 11, ENOTCONN}, 0, 1);
  EXPECT_EQ(find_violated_rules(), (Rules{"healthy-node-fenced", "crash"}));
}

TEST_F(Checker, StallCountsForSurvivorsOnly) {
  options.max_stall = 3 * kSecond;
  faults = "1 6 stop node-0\n3 3 fence node-0";
  add_read({0, 1001, 6000}, 0, 0);
  add_read({1, 900, 3900}, 0, 0);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_read({2, 1100, 4200}, 0, 0);
  EXPECT_EQ(find_violated_rules(), Rules{"stall"});
}

TEST_F(Checker, FileLockMayWaitForASilentNodeButNotForOneThatHasEnded) {
  options.max_stall = 3 * kSecond;
  add_record({1, 2000, 8500}, {.kind = Kind::kIncrement, .value = 0});
  faults = "1 6 stop node-0\n3 3 fence node-0";
  EXPECT_EQ(find_violated_rules(), Rules{});
  for (const char* fault : {"1 5 stop node-0\n3 3 fence node-0", "1 6 kill node-0"}) {
    faults = fault;
    EXPECT_EQ(find_violated_rules(), Rules{"stall"}) << fault;
  }
}

TEST_F(Checker, StallExcludesOnlyTheHostDelaysWithinIt) {
  options.max_stall = 3 * kSecond;
  faults = "1 6 stop node-0\n3 3 fence node-0";
  add_read({1, 2000, 5500}, 0, 0);
  options.host_delays = {{0, 2200 * kMillisecond}, {5300 * kMillisecond, 9 * kSecond}};
  EXPECT_EQ(find_violated_rules(), Rules{"stall"});
  options.host_delays.emplace_back(3 * kSecond, 3200 * kMillisecond);
  EXPECT_EQ(find_violated_rules(), Rules{});
}

TEST_F(Checker, KillDoesNotExcuseACallThatHungWhileItsNodeDelivered) {
  faults = "60 61 kill node-0";
  add_read({0, 1000, 60'000, ECONNABORTED}, 0, 1);
  EXPECT_EQ(find_violated_rules(), Rules{});
  for (Time time_ms = 2000; time_ms < 30'000; time_ms += 1000) {
    add_delivery({0, time_ms, time_ms + 1});
  }
  EXPECT_EQ(find_violated_rules(), Rules{"progress"});
}

TEST_F(Checker, LongPauseRequiresAFenceInTheServersLogs) {
  faults = "1 6 stop node-0\n";
  EXPECT_EQ(find_violated_rules(), Rules{"fenced"});
  std::istringstream log("1970-01-01T00:00:03.100Z [warning] fencing node 0 (generation 1): lease");
  *faults += format_fault_line(parse_fences(log).at(0));
  EXPECT_EQ(find_violated_rules(), Rules{});
}

TEST(LogRule, MissingMajorityIsExpectedOnlyDuringAFaultOfALockServer) {
  const std::string prefix = "log/lock-0.log: 1970-01-01T00:00:10.000Z [error] ";
  const std::string line = prefix + "no node is admitted until a majority of the lock servers";
  const auto is_expected = [](const std::string& log_line, const std::string& fault_line) {
    std::istringstream input(fault_line);
    return is_expected_majority_error(log_line, parse_faults(input).value(), 2 * kSecond);
  };
  EXPECT_TRUE(is_expected(line, "8 12 partition lock-0"));
  EXPECT_TRUE(is_expected(line, "8 9 kill all"));
  EXPECT_FALSE(is_expected(line, "5 7 partition lock-0"));
  EXPECT_FALSE(is_expected(line, "11 12 partition lock-0"));
  EXPECT_FALSE(is_expected(line, "8 12 kill block"));
  EXPECT_FALSE(is_expected(prefix + "the volume lacks writes", "8 12 partition lock-0"));
}

TEST_F(Checker, FileLockExcludesOtherHoldersAndLostWriters) {
  add_record({0, 10, 11}, {.kind = Kind::kIncrement, .value = 0});
  add_record({1, 20, 21}, {.kind = Kind::kIncrement, .value = 1});
  add_record({2, 30, 31}, {.kind = Kind::kIncrement, .value = 2});
  EXPECT_EQ(find_violated_rules(), Rules{});
  for (const uint64_t repeated_or_unwritten_value : {1, 3}) {
    records[2].back().value = repeated_or_unwritten_value;
    EXPECT_EQ(find_violated_rules(), Rules{"file-lock"});
  }
  records[2].back().error = EIO;
  EXPECT_EQ(find_violated_rules(), Rules{"errno (EIO from increment)"});
  faults = "0.025 1 partition node-2";
  EXPECT_EQ(find_violated_rules(), Rules{"errno (EIO from increment)"});
}

TEST_F(Checker, LockHolderIsKilledOnlyAfterAFenceOrCrashOfItsFaultyNode) {
  add_killed_increment({0, 900, 5000});
  for (const char* cause : {"1 4 stop node-0\n3 3 fence node-0", "1 4 kill node-0", "1 4 kill all",
                            "1 4 partition node-0\n3 3 fence node-0"}) {
    faults = cause;
    EXPECT_EQ(find_violated_rules(), Rules{}) << cause;
  }
  for (const char* other_fault :
       {"", "1 2 stop node-0", "1 4 partition lock-0", "1 4 kill block\n4 4 fence node-0",
        "1 4 stop node-1\n3 3 fence node-1", "6 9 stop node-0\n8 8 fence node-0",
        "1 4 stop node-0 by reload\n3 3 fence node-0",
        "1 4 stop node-0 by SIGKILL of the node process\n3 3 fence node-0"}) {
    faults = other_fault;
    EXPECT_EQ(find_violated_rules(), Rules{"lock-holder-killed"}) << other_fault;
  }
}

TEST_F(Checker, FenceExcusesNeitherAHungIncrementNorALaterKill) {
  faults = "1 4 stop node-0\n3 3 fence node-0";
  add_killed_increment({0, 900, 5000});
  records[0].pop_back();
  EXPECT_EQ(find_violated_rules(), Rules{"progress"});
  records[0].clear();
  add_killed_increment({0, 9000, 9500});
  EXPECT_EQ(find_violated_rules(), Rules{"lock-holder-killed"});
}

TEST_F(Checker, KilledLockHolderCannotWriteLater) {
  faults = "1 4 stop node-0\n3 3 fence node-0";
  add_killed_increment({0, 900, 5000});
  add_record({1, 6000, 6001}, {.kind = Kind::kIncrement, .value = 1});
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_record({2, 7000, 7001}, {.kind = Kind::kIncrement, .value = 3});
  EXPECT_EQ(find_violated_rules(), Rules{"file-lock"});
}

TEST_F(Checker, LockedCounterMustNotGoBack) {
  faults = "0.005 1 kill node-0";
  add_record({0, 10, 11, ENOTCONN}, {.kind = Kind::kIncrement, .value = 0});
  add_record({1, 20, 21}, {.kind = Kind::kIncrement, .value = 1});
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_record({2, 30, 31}, {.kind = Kind::kIncrement, .value = 0});
  EXPECT_EQ(find_violated_rules(), Rules{"file-lock"});
}

TEST_F(Checker, AppendIsStoredOnceAndInOrder) {
  add_record({1, 10, 11}, {.kind = Kind::kAppend, .value = 1});
  add_record({2, 20, 21}, {.kind = Kind::kAppend, .value = 2});
  const auto check_content = [&](const std::vector<uint64_t>& entries) {
    records[0].clear();
    add_audit();
    for (uint64_t index = 0; index < entries.size(); ++index) {
      add_record(
          {0, 90'001, 90'002},
          {.kind = Kind::kSeeAppend, .key = index * kAppendLogCount, .value = entries[index]});
    }
    return find_violated_rules();
  };
  EXPECT_EQ(check_content({1, 2}), Rules{});
  EXPECT_EQ(check_content({2, 1}), Rules{"append"});
  EXPECT_EQ(check_content({1, 2, 2}), Rules{"append"});
  EXPECT_EQ(check_content({1}), Rules{"append"});
}

TEST_F(Checker, AppendMustSurviveAFenceAndACrash) {
  faults = "0.012 3 stop node-1";
  add_record({1, 10, 11}, {.kind = Kind::kAppend, .value = 1});
  add_record({2, 20, 2500}, {.kind = Kind::kStatAppendLog, .value = 0});
  EXPECT_EQ(find_violated_rules(), Rules{"append"});
  add_session(1, 4000);
  EXPECT_EQ(find_violated_rules(), Rules{"append"});
}

TEST_F(Checker, InodeNumberSurvivesALongAbsenceOfTheCreator) {
  const uint64_t file_id = add_delivery({0, 15'000, 15'001});
  records[0].front().start = 10 * kMillisecond;
  records[0].front().duration_us = 14'000'000;
  add_record({0, 10, 11}, {.kind = Kind::kStatFile, .key = 7, .value = file_id});
  add_record({1, 16'000, 16'001}, {.kind = Kind::kStatFile, .key = 7, .value = file_id});
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[1].back().key = 8;
  EXPECT_EQ(find_violated_rules(), Rules{"inode-number"});
  faults = "0.012 11 partition node-0";
  EXPECT_EQ(find_violated_rules(), Rules{"inode-number"});
}

TEST_F(Checker, InodeNumberIsReusedOnlyAfterItsFileIsGone) {
  const uint64_t first = add_delivery({0, 10, 11});
  add_record({1, 20, 21}, {.kind = Kind::kStatFile, .key = 7, .value = first});
  const uint64_t second = add_delivery({0, 30, 31});
  add_record({2, 40, 41}, {.kind = Kind::kStatFile, .key = 7, .value = second});
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_record({1, 50, 51}, {.kind = Kind::kStatFile, .key = 7, .value = first});
  EXPECT_EQ(find_violated_rules(), Rules{"inode-number"});
}

TEST(History, RefusesMissingLogAndMalformedFault) {
  EXPECT_FALSE(History::merge_logs({{.node = 0, .node_count = 2}}, std::nullopt, {}));
  std::istringstream input("# comment\n1 2 kill node-0\n3 4 melt node-0");
  EXPECT_NE(parse_faults(input).error().message.find("line 3"), std::string::npos);
}

TEST(History, EmptyHistoryDoesNotPass) {
  const History history = History::merge_logs({{.node_count = 1}}, std::nullopt, {}).value();
  EXPECT_EQ(check_history(history).violations.at(0).rule, "progress");
}

}  // namespace
}  // namespace tandemfs::history
