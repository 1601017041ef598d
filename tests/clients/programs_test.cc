// Debian's programs, unmodified and with their own consistency checks, across nodes.

#include <fmt/format.h>

#include <atomic>
#include <sstream>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

class ProgramsTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 3, .volume_size = "8G"}); }

  // Runs `script` in the mount of `node`, and returns its output. $HOME is a local directory.
  std::string run_script(size_t node, const std::string& script) const {
    return run_checked_command({"env", "--ignore-environment", "--chdir", get_mount(node),
                                "PATH=/usr/bin:/bin", "HOME=" + get_directory().string(), "bash",
                                "-euo", "pipefail", "-c", script})
        .output;
  }

  // Creates ~/tree, with each kind of file and attribute that an archiver preserves.
  void create_source_tree() const {
    const Path tree = get_directory() / "tree";
    for (uint64_t index = 0; index < select_size(150, 10'000); ++index) {
      const Path directory = tree / std::to_string(index % 5) / std::to_string(index % 7);
      std::filesystem::create_directories(directory);
      write_file(directory / std::to_string(index), generate_data(index * 7919 % 90'000, index));
    }
    write_file(tree / "large", generate_data(select_size(3'000'000, 100'000'000), 1));
    write_file(tree / "new\nline \xff", "name");
    write_file(tree / std::string(255, 'n'), "long name");
    run_script(0, R"(cd ~/tree
      ln large hard-link; ln -s 0/0/0 symbolic-link; mkfifo fifo; mkdir -m 2750 empty
      truncate -s 20M sparse; echo end >>sparse; touch -d '2001-02-03 04:05:06.789' sparse
      setfattr -n user.origin -v test large; setfacl -m u:1234:r large; setfacl -dm g:99:rx empty
      chmod 444 0/0/0)");
  }

  void check_python_mailbox(const std::string& format) const {
    const uint64_t count = select_size(40, 400);
    const std::string command = fmt::format("python3 '{}' {} box", MAILBOX_SCRIPT, format);
    run_script(0, command + " add first 1");
    std::string output;
    std::atomic<int> writer_count = 2;
    run_in_parallel(3, [&](size_t node) {
      if (node == 2) {
        // Python replaces an mbox before it locks the new file, which races on any filesystem.
        wait_until([&] { return format != "mbox" || writer_count == 0; }, std::chrono::minutes(10));
        output = run_script(node, fmt::format("{} remove {}", command, 2 * count + 1));
      } else {
        run_script(node, fmt::format("{} add {} {}", command, node, count));
        --writer_count;
      }
    });
    std::multiset<std::string> expected = {"first-0"};
    for (uint64_t index = 0; index < 2 * count; ++index) {
      expected.insert(fmt::format("{}-{}", index % 2, index / 2));
    }
    std::istringstream subjects(output);
    EXPECT_EQ(std::multiset<std::string>(std::istream_iterator<std::string>(subjects), {}),
              expected);
  }

  // Each transaction moves one unit between two rows, and appends a row of 3,000 bytes.
  void check_sqlite() const {
    const uint64_t count = select_size(60, 5000);
    const std::string command = "sqlite3 -bail -cmd '.timeout 240000' database";
    run_script(0, fmt::format(R"({} 'PRAGMA journal_mode = DELETE;
      CREATE TABLE accounts(id, balance); INSERT INTO accounts VALUES (0, 0), (1, 0);
      CREATE TABLE transfers(balance UNIQUE, padding)')",
                              command));
    run_in_parallel(2, [&](size_t node) {
      run_script(node, fmt::format(R"(for _ in $(seq {}); do echo 'BEGIN IMMEDIATE;
        UPDATE accounts SET balance = balance + 2 * id - 1;
        INSERT INTO transfers SELECT balance, randomblob(3000) FROM accounts WHERE id = 1;
        COMMIT;'; done | {})",
                                   count, command));
    });
    EXPECT_EQ(run_script(2, command + R"( 'PRAGMA integrity_check; SELECT balance FROM accounts;
                                           SELECT count(*) FROM transfers')"),
              fmt::format("ok\n-{0}\n{0}\n{0}\n", 2 * count));
  }
};

TEST_F(ProgramsTest, PythonMaildir) { check_python_mailbox("Maildir"); }

TEST_F(ProgramsTest, PythonMbox) { check_python_mailbox("mbox"); }

TEST_F(ProgramsTest, SqliteFromTwoNodes) { check_sqlite(); }

// The upgrade step of CHANGELOG.md, for a database whose last commit is only in its WAL.
TEST_F(ProgramsTest, SqliteWriteAheadLogIsRefusedUntilTheDatabaseIsConverted) {
  run_script(0, R"(sqlite3 ~/database '.dbconfig no_ckpt_on_close on' 'PRAGMA journal_mode = WAL;
    CREATE TABLE messages(id); INSERT INTO messages VALUES (7)'
    test -s ~/database-wal; cp ~/database* .)");
  EXPECT_THAT(run_script(1, "! sqlite3 database 'INSERT INTO messages VALUES (8)' 2>&1"),
              testing::HasSubstr("disk I/O error"));
  run_script(1, "sqlite3 database 'PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = DELETE'");
  EXPECT_EQ(run_script(2, "sqlite3 database 'PRAGMA integrity_check; SELECT id FROM messages'"),
            "ok\n7\n");
}

TEST_F(ProgramsTest, RsyncAndTar) {
  create_source_tree();
  const std::string rsync = "rsync --archive --hard-links --acls --xattrs --delete ";
  const std::string compare = rsync + "--checksum --dry-run --itemize-changes ~/tree/ ";
  run_script(0, rsync + "--sparse ~/tree/ copy");
  EXPECT_EQ(run_script(1, compare + "copy"), "");

  run_script(0, "cd ~/tree; rm -r 1; mv 2 5; echo x | dd of=large seek=99 conv=notrunc");
  EXPECT_NE(run_script(2, compare + "copy"), "");
  run_script(1, rsync + "--inplace --no-whole-file --checksum ~/tree/ copy");
  EXPECT_EQ(run_script(2, compare + "copy"), "");

  const std::string tar = "tar --format=posix --sparse --acls --xattrs --file=archive.tar ";
  run_script(0, tar + "--create --directory=copy .");
  run_script(1, "mkdir extracted; " + tar + "--extract --same-permissions --directory=extracted");
  EXPECT_EQ(run_script(2, tar + "--compare --directory=extracted"), "");
  EXPECT_EQ(run_script(2, compare + "extracted"), "");
}

TEST_F(ProgramsTest, GitPushesFromTwoNodes) {
  const uint64_t count = select_size(6, 200);
  run_script(0,
             R"(git config --global user.name test; git config --global user.email test@test.invalid
    git config --global gc.autoDetach false; git init --bare --initial-branch=main shared.git
    git clone shared.git first; cd first; git commit --allow-empty -m first; git push origin HEAD:main)");
  run_in_parallel(2, [&](size_t node) {
    run_script(node, fmt::format(R"(git clone shared.git clone-{0}; cd clone-{0}
      for index in $(seq {1}); do
        seq "$index" 9000 >"file-{0}-$index"; git add .; git commit -m "$index"
        until git push; do git pull --rebase; done
      done)",
                                 node, count));
  });
  EXPECT_EQ(run_script(2,
                       "cd shared.git; git gc --quiet; git fsck --strict --no-dangling; git "
                       "rev-list --count main"),
            fmt::format("{}\n", 2 * count + 1));
  EXPECT_EQ(
      run_script(
          1, "cd clone-0; git pull --quiet --rebase; git fsck --no-dangling; git status --short"),
      "");
}

TEST_F(ProgramsTest, FioVerifiesOnAnotherNode) {
  for (const char* job :
       {"--ioengine=psync --rw=randwrite --bs=2k --fsync=64", "--ioengine=psync --rw=write --bs=1M",
        "--ioengine=libaio --rw=randwrite --bs=16k --direct=1 --iodepth=16"}) {
    SCOPED_TRACE(job);
    // Two nodes write adjacent ranges of one file, and then each verifies the other's.
    const uint64_t size_mib = select_size(2, 32);
    run_script(2, fmt::format("rm -f data; truncate -s {}M data", 2 * size_mib));
    const auto run_fio = [&](size_t node, size_t range, const char* mode) {
      run_script(node, fmt::format("fio --name=job --filename=data --size={}M --offset={}M "
                                   "--verify=crc32c --verify_state_save=0 {} {}",
                                   size_mib, range * size_mib, job, mode));
    };
    run_in_parallel(2, [&](size_t node) { run_fio(node, node, "--do_verify=1"); });
    run_in_parallel(2, [&](size_t node) { run_fio(node, 1 - node, "--verify_only"); });
    write_range(open_file(get_mount(2) / "data", O_WRONLY), 1000, "damaged");
    EXPECT_THROW(run_fio(0, 0, "--verify_only"), std::runtime_error);
  }
}

TEST_F(ProgramsTest, BinaryRunsAfterAnotherNodeReplacesOrOverwritesIt) {
  for (uint64_t round = 0; round < select_size(3, 100); ++round) {
    run_script(0, "cp /usr/bin/basename new; mv new program");
    EXPECT_EQ(run_script(1, "./program a/b"), "b\n");
    run_script(2, "cp /usr/bin/dirname program");
    EXPECT_EQ(run_script(1, "./program a/b"), "a\n");
  }
  run_script(0, "cp /bin/bash program");
  EXPECT_EQ(run_script(1, "./program -c 'rm ../0/program; printf %q \"$((6 * 7))\"'"), "42");
}

}  // namespace
}  // namespace tandemfs
