#include "simulation/workloads/damaged_read.h"

#include <fmt/format.h>

#include "simulation/checker/file_content.h"
#include "simulation/cluster/stored_file.h"

namespace tandemfs {
namespace {

constexpr std::string_view kFileName = "damaged";
constexpr uint64_t kMaxContentBytes = 100 * kKibibyte;
// Exceeds the delay of the home writes.
constexpr std::chrono::seconds kWriteBackTime(2);

Task<Status> read_each_block(FileSystem& file_system, InodeId file, const Bytes& content,
                             uint64_t damaged_block) {
  for (uint64_t offset = 0; offset < content.size(); offset += kBlockBytes) {
    const Result<Bytes> block = co_await file_system.read(file, offset, kBlockBytes);
    const ByteSpan expected =
        ByteSpan(content).subspan(offset, std::min(kBlockBytes, content.size() - offset));
    if (offset == damaged_block * kBlockBytes ? block || block.error().code != EIO
                                              : !block || !std::ranges::equal(*block, expected)) {
      co_return make_error(EIO, fmt::format("wrong result of a read at offset {} of a file whose "
                                            "block {} is damaged",
                                            offset, damaged_block));
    }
  }
  co_return {};
}

Task<Result<InodeId>> write_file(FileSystem& file_system, const Bytes& content) {
  const Credentials caller;
  const Attributes file = CO_TRY(
      co_await file_system.create(caller, file_system.get_root(), kFileName, {.mode = S_IFREG}));
  CO_TRY(co_await file_system.write(caller, file.id, 0, content));
  file_system.drop_references(file.id, 1);
  co_return file.id;
}

}  // namespace

Status check_damaged_read(SimulatedCluster& cluster, uint32_t writer, uint32_t reader) {
  const auto run_on_node = [&](uint32_t node, auto task) {
    return cluster.find_process({Role::kNode, node})->run(std::move(task), std::chrono::minutes(2));
  };
  Random& random = cluster.get_simulator().get_random();
  const Bytes content = generate_data(1, random.draw_between(1, kMaxContentBytes));
  const InodeId file =
      TRY(run_on_node(writer, write_file(cluster.get_file_system(writer), content)));
  cluster.get_simulator().run_for(kWriteBackTime);
  const uint64_t damaged_block = random.draw_below(content.size()) / kBlockBytes;
  const bool is_damaged =
      StoredFile(cluster.get_disk(), cluster.get_superblock(), file.number * kSectorBytes)
          .damage_block(damaged_block);
  CHECK(is_damaged);
  FileSystem& file_system = cluster.get_file_system(reader);
  TRY(run_on_node(reader, read_each_block(file_system, file, content, damaged_block)));
  return run_on_node(reader, file_system.unlink({}, file_system.get_root(), kFileName));
}

}  // namespace tandemfs
