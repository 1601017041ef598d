// `tandemfs import`, compared with a description of each tree that the test makes itself.

#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <regex>

#include "cluster/hidden_callers.h"
#include "cluster/local_cluster.h"
#include "cluster/random_tree_changes.h"
#include "format/acl.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr uint64_t kSparseFileBytes = 20 * kMebibyte;

void set_xattr(const Path& path, const char* name, const std::string& value) {
  ASSERT_EQ(get_errno(lsetxattr(path.c_str(), name, value.data(), value.size(), 0)), 0) << path;
}

std::string describe_entry(const Path& path) {
  const struct stat status = get_status(path);
  std::string text = fmt::format("{:o} {}:{} {} {}", status.st_mode, status.st_uid, status.st_gid,
                                 get_modification_time_ns(path), status.st_rdev);
  for (const char* name :
       {"user.key", "trusted.key", "system.posix_acl_access", "system.posix_acl_default"}) {
    std::string value(100, '\0');
    value.resize(std::max<ssize_t>(lgetxattr(path.c_str(), name, value.data(), value.size()), 0));
    text += fmt::format(" {:?}", value);
  }
  if (!S_ISDIR(status.st_mode)) {
    const std::string content = S_ISREG(status.st_mode)   ? read_file(path)
                                : S_ISLNK(status.st_mode) ? fs::read_symlink(path).string()
                                                          : "";
    text += fmt::format(" {} links, {} bytes, hash {}", status.st_nlink, content.size(),
                        std::hash<std::string>()(content));
  }
  return text;
}

std::map<Path, std::string> describe_tree(const Path& base) {
  std::map<Path, std::string> entries = {{".", describe_entry(base)}};
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(base)) {
    const Path& path = entry.path();
    entries[path.lexically_relative(base)] = describe_entry(path);
  }
  return entries;
}

// Maps each name to the first name of its inode.
std::map<Path, Path> describe_links(const Path& base) {
  std::map<Path, Path> first_names;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(base)) {
    first_names[entry.path().lexically_relative(base)];
  }
  std::map<ino_t, Path> names_by_inode;
  for (auto& [path, first_name] : first_names) {
    first_name = names_by_inode.try_emplace(get_status(base / path).st_ino, path).first->second;
  }
  return first_names;
}

void set_times(const Path& path, time_t seconds) {
  const timespec times[] = {{seconds, 0}, {seconds, 0}};
  ASSERT_EQ(utimensat(AT_FDCWD, path.c_str(), times, AT_SYMLINK_NOFOLLOW), 0);
}

std::optional<Path> find_temporary_file(const Path& directory) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    if (entry.path().filename().string().starts_with(".tandemfs-import-")) {
      return entry.path();
    }
  }
  return std::nullopt;
}

class ImportTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .serves_rename_ioctl = true});
    fs::create_directory(source);
  }

  void create_mailboxes(int mailbox_count, int message_count) const {
    for (int mailbox = 0; mailbox < mailbox_count; ++mailbox) {
      const Path directory = source / fmt::format("user{}/cur", mailbox);
      fs::create_directories(directory);
      for (int message = 0; message < message_count; ++message) {
        const Path path = directory / std::to_string(message);
        write_file(path, generate_data(message % 100 == 50 ? 400'000 : 37 * message, message));
        ASSERT_EQ(chown(path.c_str(), 1000 + mailbox, 2000), 0);
      }
      ASSERT_EQ(chown(directory.c_str(), 1000 + mailbox, 2000), 0);
    }
  }

  void create_unusual_files() const {
    const std::string acl = encode_acl(
        {{ACL_USER_OBJ, 7}, {ACL_USER, 6, 77}, {ACL_GROUP_OBJ, 5}, {ACL_MASK, 7}, {ACL_OTHER, 0}});
    const Path directory = source / "un\nusual";
    fs::create_directories(directory / "empty");
    write_file(directory / "plain", "plain");
    write_file(directory / "acl", "acl");
    write_file(directory / "set-id", "program");
    write_file(directory / "large", generate_data(5'000'000, 1));
    const FileDescriptor sparse = open_file(directory / "sparse", O_CREAT | O_WRONLY);
    write_range(sparse, kSparseFileBytes / 2, "middle");
    ASSERT_EQ(ftruncate(sparse.get(), kSparseFileBytes), 0);
    fs::create_symlink("/absent", directory / "symlink");
    ASSERT_EQ(mkfifo((directory / "fifo").c_str(), 0640), 0);
    ASSERT_EQ(mknod((directory / "device").c_str(), S_IFCHR | 0600, makedev(1, 3)), 0);
    for (const char* name : {"set-id", "large", "symlink", "fifo"}) {
      ASSERT_EQ(lchown((directory / name).c_str(), 55, 66), 0);
      set_xattr(directory / name, "trusted.key", name);
    }
    ASSERT_EQ(chmod((directory / "set-id").c_str(), 06555), 0);
    set_xattr(directory / "acl", "system.posix_acl_access", acl);
    set_xattr(directory / "acl", "user.key", "value");
    set_xattr(directory, "system.posix_acl_default", acl);
    for (int index = 0; index < 8; ++index) {
      fs::create_directory(source / fmt::format("links{}", index));
      for (const char* name : {"set-id", "large", "fifo"}) {
        fs::create_hard_link(directory / name, source / fmt::format("links{}", index) / name);
      }
    }
    ASSERT_EQ(chmod(directory.c_str(), 03751), 0);
  }

  CommandLine make_import_command(CommandLine options = {}, size_t node = 0) const {
    options.insert(options.begin(), {"import", source, get_mount(node) / "copy", "--threads", "8"});
    return make_tandemfs_command(options);
  }

  std::string run_import(const CommandLine& options = {}) const {
    return run_checked_command(make_import_command(options)).output;
  }

  // Runs the rsync command of the manual, as it is printed.
  void remove_obsolete_entries() const {
    const std::string document = read_file(TANDEMFS_MIGRATION_DOCUMENT);
    std::smatch match;
    ASSERT_TRUE(std::regex_search(document, match, std::regex("rsync --[^`#]*/srv/mail/")));
    std::string script = match.str();
    boost::replace_all(script, "/srv/old", R"("$0")");
    boost::replace_all(script, "/srv/mail", R"("$1")");
    run_checked_command({"sh", "-c", script, source, copy});
  }

  // Each group of `groups` becomes the names of one file, and all files are alike.
  static void create_links(const Path& base, const std::vector<std::vector<Path>>& groups) {
    for (const std::vector<Path>& names : groups) {
      for (const Path& name : names) {
        fs::create_directories(base / name.parent_path());
        fs::remove(base / name);
        if (name == names[0]) {
          write_file(base / name, "content");
          set_times(base / name, 1000);
        } else {
          fs::create_hard_link(base / names[0], base / name);
        }
      }
    }
  }

  // Returns the sum of the exit codes.
  int run_shares(int share_count, const CommandLine& options = {}) const {
    int exit_code = 0;
    for (int index = 0; index < share_count; ++index) {
      CommandLine command = make_import_command(options);
      command.insert(command.end(), {"--shares", std::to_string(share_count), "--share-index",
                                     std::to_string(index)});
      exit_code += run_command(command).exit_code;
    }
    return exit_code;
  }

  // Starts an import of the large file "mailbox" in `directory`. Stops it once a temporary file has
  // at least `min_size` and fewer than `max_size` bytes, or the copy is complete.
  std::unique_ptr<Subprocess> start_paused_import(size_t node, uint64_t min_size, uint64_t max_size,
                                                  const Path& directory = ".") const {
    auto import = std::make_unique<Subprocess>(make_import_command({}, node));
    EXPECT_TRUE(wait_until([&] {
      std::error_code error;
      const uint64_t size =
          fs::file_size(find_temporary_file(copy / directory).value_or(""), error);
      return (!error && size >= min_size && size < max_size) ||
             fs::exists(copy / directory / "mailbox");
    }));
    import->send_signal(SIGSTOP);
    return import;
  }

  const Path source = get_directory() / "source";
  const Path copy = get_mount(1) / "copy";
};

TEST_F(ImportTest, CopyHasEveryProperty) {
  create_mailboxes(3, 300);
  create_unusual_files();
  EXPECT_THAT(run_import(), HasSubstr("932 files copied, 0 unchanged, 0 errors"));
  EXPECT_EQ(describe_tree(copy), describe_tree(source));
  EXPECT_LT(get_status(copy / "un\nusual/sparse").st_blocks, 100);
  EXPECT_TRUE(fs::equivalent(copy / "links0/large", copy / "links7/large"));
  EXPECT_GE(query_counter("node-0", "fuse.batch_operations"), 900);
  EXPECT_EQ(query_counter("node-0", "fuse.declined_batch_operations"), 0);
  EXPECT_THAT(run_import({"--verify"}), HasSubstr("932 files are equal, 0 errors"));
}

TEST_F(ImportTest, RepeatedImportCopiesOnlyWhatHasChanged) {
  create_mailboxes(2, 20);
  create_unusual_files();
  run_import();
  EXPECT_THAT(run_import(), HasSubstr("0 files copied, 72 unchanged, 0 errors"));
  EXPECT_EQ(describe_tree(copy), describe_tree(source));

  write_file(source / "user0/cur/1", std::string(37, 'x'));
  write_file(source / "user0/cur/new", "new");
  set_xattr(source / "user1/cur/2", "user.key", "value");
  write_file(source / "un\nusual/plain", "inherits no ACL");
  fs::create_hard_link(source / "links0/set-id", source / "user1/set-id");
  EXPECT_THAT(run_import(), HasSubstr("5 files copied, 69 unchanged, 0 errors"));
  EXPECT_EQ(describe_tree(copy), describe_tree(source));
}

TEST_F(ImportTest, VerificationNamesEachDifference) {
  create_mailboxes(1, 10);
  run_import();
  const struct stat status = get_status(copy / "user0/cur/1");
  write_range(open_file(copy / "user0/cur/1", O_WRONLY), 3, "xy");
  const timespec times[] = {status.st_atim, status.st_mtim};
  ASSERT_EQ(utimensat(AT_FDCWD, (copy / "user0/cur/1").c_str(), times, 0), 0);
  set_xattr(copy / "user0/cur/2", "user.key", "value");
  ASSERT_EQ(chmod((copy / "user0/cur/3").c_str(), 0), 0);
  fs::remove(copy / "user0/cur/4");
  const auto expected_tree = describe_tree(copy);
  const ProcessResult result = run_command(make_import_command({"--verify"}));
  EXPECT_EQ(result.exit_code, 1);
  for (const char* text : {"1\": the copy has other content", "2\": the copy has other extended",
                           "3\": the copy has another type, mode", "4\": open: No such file",
                           "6 files are equal, 5 errors"}) {
    EXPECT_THAT(result.error_output + result.output, HasSubstr(text));
  }
  EXPECT_EQ(describe_tree(copy), expected_tree);
}

TEST_F(ImportTest, KilledImportLeavesNoPartialFileAndResumes) {
  create_mailboxes(20, 150);
  create_unusual_files();
  const auto expected_tree = describe_tree(source);
  Subprocess import(make_import_command());
  while (query_counter("node-0", "fuse.batch_operations") < 300) {
  }
  import.send_signal(SIGKILL);
  EXPECT_NE(import.wait_for_exit().exit_code, 0);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(copy)) {
    const Path& path = entry.path();
    if (const auto expected = expected_tree.find(path.lexically_relative(copy));
        expected != expected_tree.end() && fs::is_regular_file(fs::symlink_status(path))) {
      EXPECT_TRUE(read_file(path) == read_file(source / expected->first)) << path;
    }
  }
  EXPECT_THAT(run_import(), testing::Not(HasSubstr(" 0 unchanged")));
  EXPECT_EQ(describe_tree(copy), expected_tree);
}

TEST_F(ImportTest, OverlappingRunsNameOnlyAWholeFile) {
  const std::string content = generate_data(48 * kMebibyte, 1);
  write_file(source / "mailbox", content);
  // A slow observer can miss a temporary file, so the attempt is repeated.
  EXPECT_TRUE(wait_until([&] {
    fs::remove_all(copy);
    const std::unique_ptr<Subprocess> first =
        start_paused_import(0, content.size() / 2, content.size());
    std::unique_ptr<Subprocess> second = start_paused_import(1, 0, content.size() / 2);
    const bool has_overlapped = !fs::exists(copy / "mailbox");
    second.reset();
    first->send_signal(SIGCONT);
    const ProcessResult result = first->wait_for_exit();
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
    EXPECT_TRUE(read_file(copy / "mailbox") == content);
    return has_overlapped;
  }));
}

// The test replaces a name as an overlapping run can, with a copy of its own.
TEST_F(ImportTest, RunFailsIfAnotherHasSeparatedItsLinks) {
  create_links(source, {{"links/1", "links/2"}, {"large/mailbox"}});
  write_file(source / "large/mailbox", generate_data(48 * kMebibyte, 1));
  for (const Path name : {"links/1", "links/2"}) {
    EXPECT_TRUE(wait_until([&] {
      fs::remove_all(copy);
      const std::unique_ptr<Subprocess> import =
          start_paused_import(0, 16 * kMebibyte, UINT64_MAX, "large");
      const bool is_linked_during_run = fs::exists(copy / "links/1") &&
                                        fs::exists(copy / "links/2") &&
                                        find_temporary_file(copy / "large");
      if (is_linked_during_run) {
        create_links(copy, {{name}});
        import->send_signal(SIGCONT);
        EXPECT_EQ(import->wait_for_exit().exit_code, 1);
      }
      return is_linked_during_run;
    }));
    run_import();
    EXPECT_EQ(describe_tree(copy), describe_tree(source));
  }
}

TEST_F(ImportTest, NextRunRemovesOnlyTemporaryFilesOfImports) {
  write_file(source / "mailbox", generate_data(48 * kMebibyte, 1));
  std::optional<Path> temporary_file;
  ASSERT_TRUE(wait_until([&] {
    fs::remove_all(copy);
    start_paused_import(0, 0, UINT64_MAX).reset();
    temporary_file = find_temporary_file(copy);
    return temporary_file.has_value();
  }));
  std::string foreign_name = temporary_file->filename();
  foreign_name.back() = foreign_name.back() == '0' ? '1' : '0';
  write_file(copy / foreign_name, "");
  write_file(source / "mailbox", "small");
  run_import();
  EXPECT_THAT(list_names(copy), testing::ElementsAre(foreign_name, "mailbox"));
}

TEST_F(ImportTest, LinksFollowTheSourceAndAreVerified) {
  const std::vector<std::vector<std::vector<Path>>> layouts = {
      {{"a/1", "b/1", "c/1", "d/1"}},
      {{"a/1", "b/1"}, {"c/1", "d/1"}},
      {{"a/1", "c/1"}, {"b/1", "d/1"}},
      {{"a/1", "b/1", "c/1", "d/1"}},
      {{"a/1"}, {"b/1"}, {"c/1"}, {"d/1"}}};
  for (const int share_count : {1, 3}) {
    for (const auto& groups : layouts) {
      create_links(source, groups);
      for (const char* name : {"a", "b", "c", "d"}) {
        set_times(source / name, 1000);
      }
      EXPECT_GT(run_shares(share_count, {"--verify"}), 0);
      EXPECT_EQ(run_shares(share_count), 0);
      EXPECT_EQ(describe_links(copy), describe_links(source));
      EXPECT_EQ(describe_tree(copy), describe_tree(source));
      EXPECT_EQ(run_shares(share_count, {"--verify"}), 0);
    }
  }
}

TEST_F(ImportTest, ChangeOfTheCopyHidesNoDifference) {
  create_links(source, {{"truncated", "truncated-link"}, {"rewritten"}, {"revoked"}});
  set_xattr(source / "revoked", "user.key", "value");
  ASSERT_EQ(run_shares(2), 0);
  fs::resize_file(copy / "truncated", 0);
  write_file(source / "rewritten", "CONTENT");
  ASSERT_EQ(removexattr((source / "revoked").c_str(), "user.key"), 0);
  for (const Path& path : {source / "rewritten", copy / "rewritten", copy / "revoked"}) {
    set_times(path, 1000);
  }
  EXPECT_THAT(run_import(), HasSubstr("4 files copied"));
  EXPECT_EQ(describe_tree(copy), describe_tree(source));
}

// One more name would exceed the limit of a file that has 65,000.
TEST_F(ImportTest, ImportNeedsNoAdditionalLink) {
  create_links(source, {{"first", "second"}});
  run_import();
  const struct stat status = get_status(copy / "first");
  EXPECT_EQ(run_shares(2), 0);
  EXPECT_THAT(list_names(copy), testing::ElementsAre("first", "second"));
  EXPECT_EQ(get_status(copy / "first").st_nlink, 2);
  EXPECT_EQ(get_status(copy / "first").st_ctim.tv_nsec, status.st_ctim.tv_nsec);
}

TEST_F(ImportTest, AccessTimesAndHolesAreKeptAndVerified) {
  create_mailboxes(100, 1);
  write_range(open_file(source / "sparse", O_CREAT | O_WRONLY), kMebibyte, "end");
  std::vector<Path> paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(source)) {
    paths.push_back(entry.path().lexically_relative(source));
  }
  for (const Path& path : paths) {
    set_times(source / path, 1000);
  }
  const auto has_old_time = [](const Path& path) { return get_status(path).st_atime == 1000; };
  const auto import_and_check_times = [&] {
    run_import();
    EXPECT_EQ(std::ranges::count_if(paths,
                                    [&](const Path& path) {
                                      return has_old_time(copy / path) &&
                                             has_old_time(source / path);
                                    }),
              paths.size());
  };
  import_and_check_times();
  write_range(open_file(copy / "sparse", O_WRONLY), 8192, std::string(1, '\0'));
  set_times(copy / "sparse", 1000);
  const timespec times[] = {{2000, 0}, {1000, 0}};
  ASSERT_EQ(utimensat(AT_FDCWD, (copy / "user0").c_str(), times, 0), 0);
  const std::string messages = run_command(make_import_command({"--verify"})).error_output;
  EXPECT_THAT(messages, HasSubstr("sparse\": the copy has data where the source has a hole"));
  EXPECT_THAT(messages, HasSubstr("user0\": the copy has a later access time"));
  import_and_check_times();
  run_import({"--verify"});
}

TEST_F(ImportTest, ProcedureOfTheManualFollowsEachChangeOfType) {
  const std::vector<std::function<void(const Path&)>> creators = {
      [](const Path& path) { write_file(path, "file"); },
      [](const Path& path) { create_links(path, {{"directory/file"}}); },
      [](const Path& path) { fs::create_symlink("absent", path); },
      [](const Path& path) { ASSERT_EQ(mkfifo(path.c_str(), 0644), 0); },
      [](const Path& path) { ASSERT_EQ(mknod(path.c_str(), S_IFCHR | 0600, makedev(1, 3)), 0); }};
  const size_t pair_count = creators.size() * creators.size();
  for (size_t index = 0; index < pair_count; ++index) {
    creators[index / creators.size()](source / std::to_string(index));
  }
  run_import();
  for (size_t index = 0; index < pair_count; ++index) {
    fs::remove_all(source / std::to_string(index));
    creators[index % creators.size()](source / std::to_string(index));
  }
  EXPECT_EQ(run_command(make_import_command()).exit_code, 1);
  EXPECT_EQ(read_file(copy / "5/directory/file"), "content");  // The source has a file "5".
  remove_obsolete_entries();
  run_import();
  EXPECT_EQ(describe_tree(copy), describe_tree(source));
}

class ChangingImportTest : public ImportTest, public testing::WithParamInterface<uint64_t> {};

// The seed decides the changes and the runs, but not how they interleave.
TEST_P(ChangingImportTest, ProcedureEndsWithEqualTreesAfterOverlappingAndKilledRuns) {
  RandomTreeChanges changes(source, get_directory() / "scratch", GetParam());
  std::mt19937_64 random(GetParam());
  const auto apply_changes = [&](uint64_t count, bool is_import_running) {
    for (; count > 0; --count) {
      changes.apply_change(/*may_overwrite=*/!is_import_running);
      usleep(is_import_running ? 2000 : 0);
    }
  };
  apply_changes(200, /*is_import_running=*/false);
  for (uint64_t round = 0; round < select_size(12, 300); ++round) {
    SCOPED_TRACE(round);
    {
      const Subprocess killed_import(make_import_command({}, 1));
      Subprocess import(
          make_import_command({"--shares", "2", "--share-index", std::to_string(random() % 2)}, 0));
      apply_changes(random() % 60, /*is_import_running=*/true);
      killed_import.send_signal(SIGKILL);
      ASSERT_THAT(import.wait_for_exit().exit_code, testing::AnyOf(0, 1));
    }
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(copy)) {
      if (fs::is_regular_file(entry.symlink_status()) &&
          !entry.path().filename().string().starts_with(".tandemfs-")) {
        ASSERT_TRUE(RandomTreeChanges::is_whole_file(entry)) << entry;
      }
    }
    apply_changes(20, /*is_import_running=*/false);
    remove_obsolete_entries();
    ASSERT_EQ(run_shares(1 + static_cast<int>(round % 2)), 0);
    ASSERT_EQ(describe_tree(copy), describe_tree(source));
    ASSERT_EQ(describe_links(copy), describe_links(source));
    run_import({"--verify"});
    apply_changes(40, /*is_import_running=*/false);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangingImportTest, testing::Values(1, 2));

TEST_F(ImportTest, NodesShareOneTree) {
  create_mailboxes(12, 30);
  create_unusual_files();
  std::array<uint64_t, 2> copied_counts{};
  run_in_parallel(2, [&](size_t node) {
    const CommandLine command =
        make_import_command({"--shares", "2", "--share-index", std::to_string(node)}, node);
    copied_counts[node] = std::stoul(run_checked_command(command).output);
  });
  EXPECT_EQ(copied_counts[0] + copied_counts[1], 392);
  EXPECT_THAT(copied_counts, testing::Each(testing::Gt(0)));
  EXPECT_TRUE(fs::equivalent(copy / "links0/large", copy / "links7/large"));
  EXPECT_THAT(run_import(), HasSubstr("0 files copied, 392 unchanged"));
  EXPECT_EQ(describe_tree(copy), describe_tree(source));
}

// Each tmpfs numbers its inodes alike, and most pairs of links share a tick of the coarse clock.
TEST_F(ImportTest, EqualInodeNumbersOfTwoFilesystemsAreNotLinked) {
  run_in_parallel(1, [&](size_t) {
    const std::array names = {"a", "b"};
    for (const char* name : names) {
      fs::create_directory(source / name);
      mount_private_tmpfs(source / name);
      fs::create_directory(source / name / "links");
    }
    for (int index = 0; index < 50; ++index) {
      const std::string file_name = std::to_string(index);
      for (const char* name : names) {
        write_file(source / name / file_name, name);
      }
      for (const char* name : names) {
        fs::create_hard_link(source / name / file_name, source / name / "links" / file_name);
      }
    }
    run_import();
    EXPECT_EQ(describe_tree(copy), describe_tree(source));
  });
}

TEST_F(ImportTest, UnreadableFileIsReportedAndTheRestIsCopied) {
  fs::create_directory(source / "closed");
  for (const char* name : {"first", "secret", "third"}) {
    write_file(source / name, name);
  }
  fs::permissions(source / "secret", fs::perms::none);
  fs::permissions(source / "closed", fs::perms::none);
  CommandLine command = make_import_command();
  command.insert(command.begin(), {"setpriv", "--bounding-set=-dac_override,-dac_read_search"});
  const ProcessResult result = run_command(command);
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.error_output, HasSubstr("secret\": open: Permission denied"));
  EXPECT_THAT(result.error_output, HasSubstr("closed\": opendir: Permission denied"));
  EXPECT_THAT(list_names(copy), testing::ElementsAre("closed", "first", "third"));
}

TEST_F(ImportTest, SymbolicLinkInTheDestinationIsNotFollowed) {
  create_mailboxes(1, 2);
  fs::create_directory(copy);
  fs::create_directory(get_directory() / "outside");
  fs::create_symlink(get_directory() / "outside", copy / "user0");
  EXPECT_THAT(run_command(make_import_command()).error_output,
              HasSubstr("user0\": open: Not a directory"));
  EXPECT_TRUE(fs::is_empty(get_directory() / "outside"));
}

TEST_F(ImportTest, InvalidArgumentsChangeNothing) {
  const auto get_output = [](const CommandLine& arguments) {
    return run_command(make_tandemfs_command(arguments)).error_output;
  };
  EXPECT_THAT(get_output({"import", source, source / "inner/"}), HasSubstr("contains the other"));
  EXPECT_THAT(get_output({"import", source / "absent", copy}), HasSubstr("No such file"));
  EXPECT_THAT(get_output({"import", source, copy, "--shares", "2", "--share-index", "2"}),
              HasSubstr("less than"));
  EXPECT_TRUE(fs::is_empty(source));
  EXPECT_FALSE(fs::exists(copy));
}

}  // namespace
}  // namespace tandemfs
