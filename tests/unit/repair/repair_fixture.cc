#include "unit/repair/repair_fixture.h"

#include <dirent.h>

namespace tandemfs {
namespace {

std::optional<StoredPage> describe_page(ByteSpan image) {
  const PageHeader header = get_page_header(image);
  StoredPage page{header.address, header.type};
  if (header.type == PageType::kFreedInode || header.type == PageType::kFreedPage) {
    return std::nullopt;
  }
  if (header.type == PageType::kInode) {
    page.owner_address = header.address;
  } else if (const auto directory = DirectoryPage::decode(image)) {
    page.owner_address = directory->inode_address;
    page.holds_names = directory->has_children == 0;
  } else if (const auto node = ExtentNodePage::decode(image)) {
    page.owner_address = node->inode_address;
  } else if (const auto xattrs = XattrPage::decode(image)) {
    page.owner_address = xattrs->inode_address;
  }
  return page;
}

}  // namespace

RepairTest::RepairTest()
    : FileSystemTest({.node_count = 2,
                      .disk_bytes = kVolumeBytes,
                      .format = {.journal_bytes = 2 * kMebibyte, .chunk_bytes = 64 * kKibibyte}}) {}

void RepairTest::SetUp() {
  FileSystemTest::SetUp();
  expect_faults();
  ASSERT_TRUE(set_attributes(0, root, {.mode = 0777}));
  caller.uid = kOwnerUid;
  if (has_mixed_chunks) {
    occupy_every_chunk();
  }
  const InodeId large = create_directory(0, root, "large");
  for (int index = 0; index < 200; ++index) {
    const std::string name = fmt::format("{:0200}", index);
    create_file(index % 2, large, name, name);
  }
  // Contention has spread those over many buckets. One node's names fill them instead.
  for (int index = 0; index < 200; ++index) {
    create_file(0, large, std::to_string(index));
  }
  const InodeId outer = create_directory(0, root, "a");
  create_file(1, create_directory(0, create_directory(1, outer, "b"), "c"), "deep", "deep");
  create_directory(0, root, "empty");
  ASSERT_TRUE(link(0, create_file(0, outer, "linked", "two names"), root, "link"));
  for (int index = 0; index < 3; ++index) {
    create_file(0, root, fmt::format("small-{}", index), std::string(9000, char('a' + index)));
  }
  const InodeId fragmented = create_file(1, root, "fragmented");
  for (uint64_t index = 0; index < 200; ++index) {
    ASSERT_TRUE(write(1, fragmented, 2 * index * kBlockBytes, std::to_string(index)));
  }
  FileSystem& node = get_node(0);
  ASSERT_TRUE(run(0, node.allocate_range(caller, create_file(0, root, "preallocated", "start"),
                                         FALLOC_FL_KEEP_SIZE, 0, 10 * kBlockBytes)));
  const InodeId attributed = create_file(0, root, "attributed", "content");
  const std::string acl = encode_acl(
      {{ACL_USER_OBJ, 6}, {ACL_USER, 0, 7}, {ACL_GROUP_OBJ, 4}, {ACL_MASK, 6}, {ACL_OTHER, 4}});
  const std::string value(5000, 'v');
  ASSERT_TRUE(run(0, node.set_xattr(caller, attributed, kAccessAclName, acl, 0)));
  ASSERT_TRUE(run(0, node.set_xattr(caller, attributed, "user.long", value, 0)));
  ASSERT_TRUE(run(0, node.create(caller, root, "symlink", {S_IFLNK | 0777, 0, "a/linked"})));
  ASSERT_TRUE(create(1, root, "fifo", S_IFIFO | 0600));
  // Freed units must stay free. The second file is still open, so a crash leaves it an orphan.
  drop_reference(0, create_file(0, root, "deleted", "deleted"));
  create_file(0, root, "orphan", "orphan");
  ASSERT_TRUE(unlink(0, root, "deleted") && unlink(0, root, "orphan"));
  caller.uid = 0;
}

void RepairTest::occupy_every_chunk() {
  const InodeId file = create_file(0, root, "filler");
  const auto allocate_range = [&](int mode, uint64_t offset, uint64_t length) {
    return run(
        0, get_node(0).allocate_range(caller, file, mode | FALLOC_FL_KEEP_SIZE, offset, length));
  };
  ASSERT_EQ(get_error(allocate_range(0, 0, kVolumeBytes)), ENOSPC);
  const uint64_t stride = superblock.chunk_bytes - kBlockBytes;
  for (uint64_t offset = 0; offset < kVolumeBytes; offset += stride) {
    ASSERT_TRUE(allocate_range(FALLOC_FL_PUNCH_HOLE, offset, stride - kBlockBytes));
  }
}

void RepairTest::kill_all_processes() {
  for (const HostId host : cluster.list_hosts()) {
    cluster.kill_process(host);
  }
}

// An unreadable file in `tree` would equal the same file after a repair that has left it so.
void RepairTest::record_intact_tree() {
  tree = read_tree();
  for (const auto& [path, state] : tree) {
    EXPECT_TRUE(state.size == 0 || state.content_hash != 0) << path;
  }
}

void RepairTest::stop_cleanly() {
  record_intact_tree();
  cluster.request_unmount(0);
  cluster.request_unmount(1);
  ASSERT_TRUE(simulator.run_until([this] { return !cluster.has_node_processes(); }));
  kill_all_processes();
  disk.lose_power(PowerLossMode::kKeepAll);
  index_pages();
}

void RepairTest::stop_by_power_loss() {
  record_intact_tree();
  // A link makes all earlier changes of its node durable.
  for (const uint32_t node : {0, 1}) {
    const std::string name = fmt::format("last-{}", node);
    ASSERT_TRUE(link(node, lookup(node, root, "link").value().id, root, name));
    tree["/" + name] = tree.at("/link");
  }
  kill_all_processes();
  disk.lose_power(PowerLossMode::kDropAll);
  index_pages();
}

void RepairTest::index_pages() {
  const auto replayed = disk.create_crash_image();
  ASSERT_TRUE(simulator.run(replay_journals(*replayed, std::nullopt)));
  const Bytes volume = replayed->read_immediately(0, superblock.get_volume_bytes());
  pages.clear();
  for (uint64_t address = 0; address < volume.size(); address += kSectorBytes) {
    const ByteSpan rest = ByteSpan(volume).subspan(address);
    const uint64_t page_bytes = std::min(rest.size(), get_page_bytes(get_page_header(rest).type));
    const auto image = extract_image(rest.first(page_bytes), address, superblock.volume_id);
    if (const auto page = image ? describe_page(*image) : std::nullopt) {
      pages.push_back(*page);
    }
  }
}

RepairReport RepairTest::run_repair(const RepairOptions& options) {
  changes.clear();
  RepairOptions logging_options = options;
  logging_options.on_change = [this](const std::string& description) {
    changes += description + "\n";
  };
  const Result<RepairReport> report = simulator.run(repair_volume(disk, logging_options));
  EXPECT_TRUE(report) << report.error().to_string();
  EXPECT_THAT(report.value().check.errors, testing::IsEmpty()) << changes;
  disk.lose_power(PowerLossMode::kDropAll);
  const uint64_t write_count = disk.get_statistics().write_count;
  const RepairReport second_report = simulator.run(repair_volume(disk, {})).value();
  EXPECT_FALSE(second_report.is_repaired);
  EXPECT_EQ(second_report.check.unreplayed_journal_count, 0);
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
  return *report;
}

Tree RepairTest::repair_and_read_tree() {
  EXPECT_TRUE(run_repair().is_repaired);
  mount_all_nodes();
  return read_tree();
}

Tree RepairTest::read_tree() {
  Tree output;
  read_subtree(root, "", output);
  return output;
}

void RepairTest::read_subtree(InodeId inode, const std::string& path, Tree& output) {
  const Attributes attributes = get_attributes(0, inode);
  FileState& state = output[path] = {inode.number * kSectorBytes, attributes.mode, attributes.uid};
  const auto names = run(0, get_node(0).list_xattrs(caller, inode)).value();
  for (const std::string& name : names) {
    // Damage behind a valid checksum may have moved the name to an unsupported namespace.
    state.xattrs[name] = run(0, get_node(0).get_xattr(caller, inode, name)).value_or("unreadable");
  }
  if (S_ISREG(attributes.mode) || S_ISLNK(attributes.mode)) {
    state.size = attributes.size;
    const Result<Bytes> content = run(0, get_node(0).read(inode, 0, 4 * kMebibyte));
    EXPECT_THAT(get_error(content), testing::AnyOf(0, EIO));
    if (content) {
      state.content_hash = std::hash<std::string_view>()(as_string_view(*content));
    }
  }
  for (const ListedEntry& entry :
       inode.is_directory ? list(0, inode) : std::vector<ListedEntry>()) {
    if (entry.name != "." && entry.name != "..") {
      const InodeId child = lookup(0, inode, entry.name).value().id;
      read_subtree(child, path + "/" + entry.name, output);
      drop_reference(0, child);
    }
  }
}

void RepairTest::remove_entries(InodeId directory) {
  drop_reference(1, create_file(1, directory, std::string(255, 'n'), "new"));
  for (const ListedEntry& entry : list(1, directory)) {
    if (entry.name == "." || entry.name == "..") {
      continue;
    }
    const InodeId child = lookup(1, directory, entry.name).value().id;
    if (entry.type == DT_DIR) {
      remove_entries(child);
      EXPECT_TRUE(remove_directory(1, directory, entry.name));
    } else {
      if (entry.type == DT_REG) {
        // Only a write of the whole block replaces a damaged one.
        const bool is_readable = run(1, get_node(1).read(child, 0, 2 * kBlockBytes)).has_value();
        EXPECT_TRUE(write(1, child, kBlockBytes, std::string(is_readable ? 9 : kBlockBytes, 'o')));
      }
      EXPECT_TRUE(unlink(1, directory, entry.name));
    }
    drop_reference(1, child);
  }
}

void RepairTest::expect_volume_is_usable() {
  remove_entries(root);
  simulator.run_for(std::chrono::seconds(20));
  const FsckReport report = check_crash_image();
  EXPECT_THAT(report.errors, testing::IsEmpty());
  EXPECT_EQ(report.file_count + report.orphan_count, 0);
  EXPECT_EQ(report.directory_count, 1);
}

std::vector<StoredPage> RepairTest::find_pages(const std::string& path, PageType type) const {
  std::vector<StoredPage> found;
  std::ranges::copy_if(pages, std::back_inserter(found), [&](const StoredPage& page) {
    return page.owner_address == get_address(path) && page.type == type;
  });
  return found;
}

Tree RepairTest::move_to_lost_and_found(Tree expected, const std::string& path,
                                        const Tree& actual) const {
  expected["/lost+found"] = {actual.at("/lost+found").address, S_IFDIR | 0700};
  for (const auto& [old_path, state] : tree) {
    if (old_path == path || old_path.starts_with(path + "/")) {
      expected.erase(old_path);
      expected[get_lost_path(path) + old_path.substr(path.size())] = state;
    }
  }
  return expected;
}

void RepairTest::edit_image(uint64_t address, PageType type,
                            const std::function<void(Bytes&)>& edit) {
  Bytes image = disk.read_immediately(address, get_page_bytes(type));
  const PageHeader header = get_page_header(image);
  image.resize(header.image_bytes);
  edit(image);
  seal_page(image, address, header.version, superblock.volume_id);
  disk.write_immediately(address, pad_image(image));
}

void RepairTest::edit_entries(const std::string& path,
                              const std::function<void(std::vector<DirectoryEntry>&)>& edit) {
  const auto directory_pages = find_pages(path, PageType::kDirectory);
  ASSERT_EQ(directory_pages.size(), 1);
  edit_page<DirectoryPage>(directory_pages[0].address, [&](DirectoryPage& page) {
    auto entries = decode_entries(page).value();
    edit(entries);
    std::ranges::sort(entries, {}, &DirectoryEntry::hash);
    page.items = encode_entries(entries);
  });
}

void RepairTest::add_entry(const std::string& path, std::string_view name,
                           const std::string& target) {
  edit_entries(path, [&](std::vector<DirectoryEntry>& entries) {
    entries.push_back({hash_name(superblock, name), get_address(target),
                       static_cast<uint8_t>(IFTODT(tree.at(target).mode)), name});
  });
}

void RepairTest::remove_entry(const std::string& path, std::string_view name) {
  edit_entries(path, [&](std::vector<DirectoryEntry>& entries) {
    EXPECT_EQ(std::erase_if(entries, [&](const auto& entry) { return entry.name == name; }), 1);
  });
}

}  // namespace tandemfs
